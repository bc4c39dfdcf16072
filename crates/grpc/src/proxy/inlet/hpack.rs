//! Spells out a client's header blocks, so that none depends on another: RFC 7541.
//!
//! A block changes the connection's dynamic table, so h2 must read all of one or end the connection. Here the table is
//! kept instead, and h2 sees only literals and the static table. So the size of a block is known before h2 has it, and
//! one of any length can be left out.
//!
//! Strings stay as they came, Huffman-coded or not. So an entry's size is known only within bounds, and the table keeps
//! each for at least as long as the client's does. Entries are counted from the newest, so that changes no index.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::proxy::frame::Breach;
use crate::wire::FIELD_OVERHEAD_BYTES;

/// The dynamic table's default size, which the inlet never changes.
const TABLE_BYTES: usize = 4_096;
const STATIC_ENTRIES: usize = 61;
/// The longest in the static table, with its value.
const STATIC_ENTRY_BYTES: usize = 28;
const HUFFMAN: u8 = 0x80;
/// Huffman's codes have 5 to 30 bits.
const SHORTEST_CODE_BITS: usize = 5;
const LONGEST_CODE_BYTES: usize = 4;
/// A string that is longer than this, with its length, is in no table.
const MAX_ENTRY_BYTES: usize = TABLE_BYTES * LONGEST_CODE_BYTES;

/// Where the fields of a block go.
pub trait Sink {
    /// Whether a field that decodes to `bytes`, at most, would be kept.
    fn has_room_for(&mut self, bytes: usize) -> bool;
    /// Counts such a field, and gives the place to write it, unless it is not kept.
    fn add(&mut self, bytes: usize) -> Option<&mut Vec<u8>>;
}

#[derive(Clone)]
enum Text {
    /// The name of this entry of the static table.
    Static(usize),
    /// With its length in front.
    Literal(Bytes),
    /// It was too long for the block and for the table.
    Skipped,
}

impl Text {
    fn least_bytes(&self) -> usize {
        match self {
            Self::Static(_) => 0,
            Self::Literal(coded) => coded.len().saturating_sub(MAX_INTEGER_BYTES) / LONGEST_CODE_BYTES,
            Self::Skipped => TABLE_BYTES,
        }
    }

    fn most_bytes(&self) -> usize {
        match self {
            Self::Static(_) => STATIC_ENTRY_BYTES,
            Self::Literal(coded) => most_bytes(coded[0], coded.len()),
            Self::Skipped => 0,
        }
    }
}

fn most_bytes(first_byte: u8, coded_bytes: usize) -> usize {
    if first_byte & HUFFMAN == 0 { coded_bytes } else { coded_bytes * 8 / SHORTEST_CODE_BITS }
}

struct Field {
    name: Text,
    value: Text,
}

impl Field {
    fn least_bytes(&self) -> usize {
        self.name.least_bytes() + self.value.least_bytes() + FIELD_OVERHEAD_BYTES
    }

    /// Writes the field as a literal without indexing. A sink that had no room for a skipped string keeps nothing after it.
    fn write(&self, sink: &mut impl Sink) {
        let Some(out) = sink.add(self.name.most_bytes() + self.value.most_bytes() + FIELD_OVERHEAD_BYTES)
        else {
            return;
        };
        match &self.name {
            &Text::Static(index) => put_integer(out, 4, index),
            Text::Literal(name) => out.extend([&[0][..], name].into_iter().flatten()),
            Text::Skipped => {}
        }
        if let Text::Literal(value) = &self.value {
            out.put_slice(value);
        }
    }
}

/// What comes next in a block.
#[derive(Default)]
enum Next {
    #[default]
    Field,
    Name {
        is_entry: bool,
    },
    Value {
        is_entry: bool,
        name: Text,
    },
}

#[derive(Default)]
pub struct Expander {
    /// The newest first.
    table: VecDeque<Field>,
    table_least_bytes: usize,
    next: Next,
    unread: BytesMut,
    to_skip: usize,
}

impl Expander {
    /// Takes the next part of a block, which may be cut anywhere.
    pub fn expand(&mut self, fragment: &[u8], sink: &mut impl Sink) -> Result<(), Breach> {
        self.unread.put_slice(fragment);
        while self.step(sink)?.is_some() {}
        Ok(())
    }

    pub fn end_block(&mut self) -> Result<(), Breach> {
        let unread = std::mem::take(&mut self.unread);
        (unread.is_empty() && self.to_skip == 0 && matches!(self.next, Next::Field))
            .then_some(())
            .ok_or(Breach)
    }

    /// `None` if it needs more bytes.
    fn step(&mut self, sink: &mut impl Sink) -> Result<Option<()>, Breach> {
        let skipped = self.to_skip.min(self.unread.len());
        self.unread.advance(skipped);
        self.to_skip -= skipped;
        if self.unread.is_empty() {
            return Ok(None);
        }
        if matches!(self.next, Next::Field) {
            return self.begin_field(sink);
        }
        let Some(text) = self.text(sink)? else { return Ok(None) };
        match std::mem::take(&mut self.next) {
            Next::Name { is_entry } => self.next = Next::Value { is_entry, name: text },
            Next::Value { is_entry, name } => {
                let field = Field { name, value: text };
                field.write(sink);
                if is_entry {
                    self.insert(field);
                }
            }
            Next::Field => {}
        }
        Ok(Some(()))
    }

    fn begin_field(&mut self, sink: &mut impl Sink) -> Result<Option<()>, Breach> {
        const INDEXED: u32 = 7;
        const NEW_ENTRY: u32 = 6;
        const TABLE_SIZE: u32 = 5;
        // Each kind of field has an integer with a prefix of its own length.
        let kind = 7 - self.unread[0].leading_zeros().min(3);
        let Some((index, length)) = integer(&self.unread, kind)? else { return Ok(None) };
        self.unread.advance(length);
        let is_entry = kind == NEW_ENTRY;
        match (kind, index) {
            (TABLE_SIZE, _) => {}
            (INDEXED, 1..=STATIC_ENTRIES) => {
                let out = sink.add(STATIC_ENTRY_BYTES + FIELD_OVERHEAD_BYTES);
                out.into_iter().for_each(|out| out.put_u8(0x80 | index as u8));
            }
            (INDEXED, _) => self.entry(index)?.write(sink),
            (_, 0) => self.next = Next::Name { is_entry },
            (_, 1..=STATIC_ENTRIES) => self.next = Next::Value { is_entry, name: Text::Static(index) },
            _ => self.next = Next::Value { is_entry, name: self.entry(index)?.name.clone() },
        }
        Ok(Some(()))
    }

    fn text(&mut self, sink: &mut impl Sink) -> Result<Option<Text>, Breach> {
        let Some((length, prefix)) = integer(&self.unread, 7)? else { return Ok(None) };
        let coded_bytes = prefix + length;
        let name_bytes = if let Next::Value { name, .. } = &self.next { name.most_bytes() } else { 0 };
        if length > MAX_ENTRY_BYTES
            && !sink.has_room_for(name_bytes + most_bytes(self.unread[0], coded_bytes))
        {
            self.to_skip = coded_bytes;
            return Ok(Some(Text::Skipped));
        }
        let text = self.unread.get(..coded_bytes).map(Bytes::copy_from_slice);
        Ok(text.inspect(|_| self.unread.advance(coded_bytes)).map(Text::Literal))
    }

    fn entry(&self, index: usize) -> Result<&Field, Breach> {
        index.checked_sub(STATIC_ENTRIES + 1).and_then(|age| self.table.get(age)).ok_or(Breach)
    }

    fn insert(&mut self, field: Field) {
        self.table_least_bytes += field.least_bytes();
        self.table.push_front(field);
        while self.table_least_bytes > TABLE_BYTES
            && let Some(oldest) = self.table.pop_back()
        {
            self.table_least_bytes -= oldest.least_bytes();
        }
    }
}

/// Enough for any length of 32 bits.
const MAX_INTEGER_BYTES: usize = 6;

/// The integer at the start of `bytes`, and how many it takes. `None` if they are too few.
fn integer(bytes: &[u8], prefix_bits: u32) -> Result<Option<(usize, usize)>, Breach> {
    let full = (1 << prefix_bits) - 1;
    let mut value = usize::from(bytes[0]) & full;
    if value < full {
        return Ok(Some((value, 1)));
    }
    for place in 1..MAX_INTEGER_BYTES {
        let Some(&byte) = bytes.get(place) else { return Ok(None) };
        value += usize::from(byte & 0x7f) << (7 * (place - 1));
        if byte < 0x80 {
            return Ok(Some((value, place + 1)));
        }
    }
    Err(Breach)
}

fn put_integer(out: &mut Vec<u8>, prefix_bits: u32, value: usize) {
    let full = (1 << prefix_bits) - 1;
    out.put_u8(value.min(full) as u8);
    if let Some(mut rest) = value.checked_sub(full) {
        while rest >= 0x80 {
            out.put_u8(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.put_u8(rest as u8);
    }
}

/// Writes a field that needs no table, and changes none.
pub fn put_literal(out: &mut Vec<u8>, name: &[u8], value: &[u8]) {
    out.put_u8(0);
    for text in [name, value] {
        put_integer(out, 7, text.len());
        out.put_slice(text);
    }
}

/// The name of a field: as an index, as a plain string and as a Huffman-coded one.
type Spellings = &'static [&'static [u8]];
pub const AUTHORITY: Spellings = &[b"\x01", b"\0\x0a:authority", b"\0\x88\xb8\x3b\x53\x39\xec\x32\x7d\x7f"];
pub const PATH: Spellings = &[b"\x04", b"\x05", b"\0\x05:path", b"\0\x84\xb9\x58\xd3\x3f"];
pub const CONTENT_LENGTH: Spellings =
    &[b"\x9c", b"\x0f\x0d", b"\0\x0econtent-length", b"\0\x8a\x21\xea\x49\x6a\x4a\xd4\x16\xa9\x93\x3f"];
/// RFC 9113, section 8.2.2.
const FORBIDDEN: [(&str, Spellings); 5] = [
    ("connection", &[b"\0\x0aconnection", b"\0\x87\x21\xea\xa8\xa4\x49\x8f\x57"]),
    ("keep-alive", &[b"\0\x0akeep-alive", b"\0\x88\xea\x52\xd6\xb0\xe8\x37\x72\xff"]),
    (
        "proxy-connection",
        &[b"\0\x10proxy-connection", b"\0\x8c\xae\xc3\xf9\xf4\xb1\x0f\x55\x45\x22\x4c\x7a\xbf"],
    ),
    (
        "transfer-encoding",
        &[
            b"\xb9",
            b"\x0f\x2a",
            b"\0\x11transfer-encoding",
            b"\0\x8c\x4d\x83\xa9\x12\x96\xc5\x8b\x51\x0f\x21\xaa\x9b",
        ],
    ),
    ("upgrade", &[b"\0\x07upgrade", b"\0\x85\xb6\xb9\xac\x1c\x85"]),
];

/// Makes a pseudo-header of a block that has been spelt out an ordinary field with this name, after all the others. Returns
/// whether there was one.
pub fn rename(fields: &mut Vec<u8>, pseudo_header: Spellings, name: &str) -> bool {
    let Some((key, end)) = all_in(fields).find(|(key, _)| pseudo_header.contains(&&fields[key.clone()]))
    else {
        return false;
    };
    let value = Vec::from_iter(fields.drain(key.start..end).skip(key.len()));
    fields.put_u8(0);
    put_integer(fields, 7, name.len());
    fields.extend(name.bytes().chain(value));
    true
}

/// Gives `name` to every ordinary field that has the `old` one, in a block that has been spelt out. The static table must have
/// no value under the old name.
pub fn rename_all(fields: &mut Vec<u8>, old: Spellings, name: &str) {
    let (mut renamed, mut copied) = (Vec::new(), 0);
    for (key, end) in all_in(fields).filter(|(key, _)| old.contains(&&fields[key.clone()])) {
        renamed.put_slice(&fields[copied..key.start]);
        put_literal(&mut renamed, name.as_bytes(), b"");
        if key.end < end {
            // The field's own value follows, in place of the empty one.
            renamed.pop();
        }
        copied = key.end;
    }
    fields.splice(..copied, renamed);
}

/// The first name that HTTP/2 forbids, in a block that has been spelt out.
pub fn forbidden_name(fields: &[u8]) -> Option<&'static str> {
    let find = |key: &[u8]| FORBIDDEN.into_iter().find(|(_, spellings)| spellings.contains(&key));
    all_in(fields).find_map(|(key, _)| Some(find(&fields[key])?.0))
}

/// Where the name of each spelt-out field lies, and where its value ends.
fn all_in(fields: &[u8]) -> impl Iterator<Item = (Range<usize>, usize)> {
    let at = |start| bounds_of_field(fields, start).map(|(value_start, end)| (start..value_start, end));
    std::iter::successors(at(0), move |&(_, end)| at(end))
}

/// Where the value of the spelt-out field at `start` begins and ends.
fn bounds_of_field(fields: &[u8], start: usize) -> Option<(usize, usize)> {
    let integer_at =
        |at: usize, bits| integer(fields.get(at..).filter(|rest| !rest.is_empty())?, bits).ok()?;
    let end_of_text = |at| integer_at(at, 7).map(|(length, prefix)| at + prefix + length);
    let value_start = match fields.get(start)? {
        0x80.. => return Some((start + 1, start + 1)),
        0 => end_of_text(start + 1)?,
        _ => start + integer_at(start, 4)?.1,
    };
    Some((value_start, end_of_text(value_start).filter(|&end| end <= fields.len())?))
}

#[cfg(test)]
#[path = "hpack_tests.rs"]
mod tests;
