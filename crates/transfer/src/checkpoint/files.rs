//! Files that say how long they are: safetensors by a header, and the zips of `torch.save` by the record that ends them.

use std::fmt;
use std::io::{self, BufReader, Read};
use std::ops::Range;

use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};

use super::ReadAt;

/// The safetensors format allows no longer header. A longer index is not read either.
pub(super) const MAX_JSON_BYTES: u64 = 100_000_000;
const ZIP_START: &[u8] = b"PK\x03\x04";
const ZIP_END: &[u8] = b"PK\x05\x06";
const ZIP_END_BYTES: usize = 22;
/// The header of a zip's first entry, with the longest name that `torch.save` gives it.
const HEAD_BYTES: u64 = 512;

#[derive(Clone, Copy)]
pub(super) enum Format {
    Safetensors,
    /// It may be a zip, or one of PyTorch's older pickles.
    Torch,
    /// Its name is common among other files too, so it counts only if it begins just as `torch.save` does.
    PerhapsTorch,
}

impl Format {
    pub fn of(path: &str) -> Option<Self> {
        match path.rsplit_once('.')?.1 {
            "safetensors" => Some(Self::Safetensors),
            "pt" | "pth" | "ckpt" => Some(Self::Torch),
            "bin" | "pkl" | "tar" => Some(Self::PerhapsTorch),
            _ => None,
        }
    }

    /// Says how the file is cut short, if it is.
    pub fn flaw(self, length: u64, mut read: impl ReadAt) -> io::Result<Option<String>> {
        let head = bytes_of(0..length.min(HEAD_BYTES), &mut read)?;
        match self {
            Self::Safetensors if length == 0 => Ok(Some("is empty".into())),
            Self::Safetensors => {
                let needed = safetensors_length(&head, length, read)?.filter(|&needed| needed > length);
                Ok(needed.map(|needed| {
                    format!("is cut short: it has {length} bytes, and its header calls for {needed}")
                }))
            }
            _ if !head.starts_with(ZIP_START) => Ok(None),
            Self::PerhapsTorch if !head.windows(9).any(|it| it == b"/data.pkl") => Ok(None),
            Self::Torch | Self::PerhapsTorch => {
                // A comment may follow the last record.
                let start = length.saturating_sub(ZIP_END_BYTES as u64 + u64::from(u16::MAX));
                let tail = bytes_of(start..length, &mut read)?;
                let has_an_end = tail.windows(ZIP_END_BYTES).rev().any(|it| it.starts_with(ZIP_END));
                Ok((!has_an_end).then(|| "is cut short: its zip has no end".into()))
            }
        }
    }
}

/// The least length that the header calls for. `None` if it is no such header, as in a pointer of Git LFS.
fn safetensors_length(head: &[u8], length: u64, read: impl ReadAt) -> io::Result<Option<u64>> {
    let Some((header_bytes, [] | [b'{', ..])) = head.split_first_chunk() else { return Ok(None) };
    let header_bytes @ ..=MAX_JSON_BYTES = u64::from_le_bytes(*header_bytes) else { return Ok(None) };
    let data_start = 8 + header_bytes;
    if data_start > length {
        return Ok(Some(data_start));
    }
    Ok(read_json(8..data_start, read, DataBytes)?.ok().map(|bytes| bytes.saturating_add(data_start)))
}

/// Finds where the last tensor ends. It ignores their types, of which the format keeps gaining more.
struct DataBytes;

impl<'de> Visitor<'de> for DataBytes {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a safetensors header")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<u64, A::Error> {
        #[derive(Deserialize)]
        struct Tensor {
            data_offsets: (u64, u64),
        }
        let mut end = 0;
        while let Some(name) = map.next_key::<String>()? {
            if name == "__metadata__" {
                map.next_value::<IgnoredAny>()?;
            } else {
                end = map.next_value::<Tensor>()?.data_offsets.1.max(end);
            }
        }
        Ok(end)
    }
}

fn bytes_of(range: Range<u64>, read: &mut impl ReadAt) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    read(range.start, &mut bytes).map(|()| bytes)
}

/// Streams a JSON object past `visitor`. The outer error is the disk's, and the inner one the text's.
pub(super) fn read_json<'de, V: Visitor<'de>>(
    range: Range<u64>,
    read: impl ReadAt,
    visitor: V,
) -> io::Result<serde_json::Result<V::Value>> {
    let text =
        BufReader::with_capacity((range.end - range.start).min(1 << 20) as usize, Section { range, read });
    match serde_json::Deserializer::from_reader(text).deserialize_map(visitor) {
        Err(error) if error.is_io() => Err(error.into()),
        parsed => Ok(parsed),
    }
}

struct Section<R> {
    range: Range<u64>,
    read: R,
}

impl<R: ReadAt> Read for Section<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = (self.range.end - self.range.start).min(into.len() as u64);
        (self.read)(self.range.start, &mut into[..bytes as usize])?;
        self.range.start += bytes;
        Ok(bytes as usize)
    }
}
