//! The little of HTTP/2's framing that the proxies do beside h2: RFC 9113, sections 4.1 and 6.

use bytes::BufMut;

pub const PREFACE_BYTES: usize = 24;
pub const HEAD_BYTES: usize = 9;
/// HTTP/2's default limit on a frame, which the inlet never raises.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 10;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const ACK: u8 = 0x1;
pub const END_STREAM: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

pub type StreamId = u32;

/// The client has broken the protocol, so that nothing more on the connection can be understood.
#[derive(Debug, PartialEq)]
pub struct Breach;

#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: StreamId,
}

impl Head {
    /// `None` if `bytes` are too few.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, ref stream @ ..] = bytes.first_chunk::<HEAD_BYTES>()?;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(Self { length, kind, flags, stream: u32::from_be_bytes(*stream) & (u32::MAX >> 1) })
    }

    pub fn put(self, payload: &[u8], out: &mut Vec<u8>) {
        out.put_uint(self.length as u64, 3);
        out.put_slice(&[self.kind, self.flags]);
        out.put_u32(self.stream);
        out.put_slice(payload);
    }

    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of `DATA` or `HEADERS`, without its padding and priority.
    pub fn content(self, mut payload: &[u8]) -> Result<&[u8], Breach> {
        if self.has(PADDED) {
            let (&padding, rest) = payload.split_first().ok_or(Breach)?;
            payload = &rest[..rest.len().checked_sub(padding.into()).ok_or(Breach)?];
        }
        let skipped = if self.kind == HEADERS && self.has(PRIORITY) { PRIORITY_BYTES } else { 0 };
        payload.get(skipped..).ok_or(Breach)
    }
}

/// Follows frames through bytes that are cut anywhere.
#[derive(Default)]
pub struct Follower {
    /// As much as has passed of the head of a frame, and of its payload.
    head: Vec<u8>,
    payload_bytes: usize,
}

impl Follower {
    /// Takes `bytes` up to the end of the next frame, whose head it returns, or else all of them.
    pub fn next_in(&mut self, bytes: &mut &[u8]) -> Option<Head> {
        self.head.extend_from_slice(bytes.split_off(..bytes.len().min(HEAD_BYTES - self.head.len()))?);
        let head = Head::read(&self.head)?;
        self.payload_bytes += bytes.split_off(..bytes.len().min(head.length - self.payload_bytes))?.len();
        (self.payload_bytes == head.length).then(|| {
            self.head.clear();
            self.payload_bytes = 0;
            head
        })
    }

    pub fn is_between_frames(&self) -> bool {
        self.head.is_empty()
    }
}

/// Writes a header block, as `HEADERS` and as many `CONTINUATION`s as it takes.
pub fn put_block(out: &mut Vec<u8>, stream: StreamId, ends_stream: bool, mut block: &[u8]) {
    let (mut kind, mut flags) = (HEADERS, if ends_stream { END_STREAM } else { 0 });
    loop {
        let (fragment, rest) = block.split_at(block.len().min(MAX_PAYLOAD_BYTES));
        flags |= if rest.is_empty() { END_HEADERS } else { 0 };
        Head { length: fragment.len(), kind, flags, stream }.put(fragment, out);
        if rest.is_empty() {
            return;
        }
        (kind, flags, block) = (CONTINUATION, 0, rest);
    }
}
