//! Batches of packets in a stream of bytes (rule C3).
//!
//! ```text
//! frame = length:2 segment:2 packets
//! ```
//!
//! What must stay true: a read gives out every whole frame that it has taken from the kernel. So a connection that is not
//! readable has nothing to give.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;

use lanebreak_udp::MAX_BATCH_BYTES;

const HEADER_BYTES: usize = 4;
/// More than a batch has of the shortest full packets. A frame of thousands of tiny ones would cost its reader far more than its sender.
const MAX_PACKETS: usize = 128;
/// No further connection is read once so much has been.
const ENOUGH_BYTES: usize = 1 << 16;
/// That leaves room for an unfinished frame, and for two more.
const BUFFER_BYTES: usize = 4 * ENOUGH_BYTES;

/// Cuts a batch into frames: each one's header, and its packets.
pub fn of_batch(segment_bytes: usize, bytes: &[u8]) -> impl Iterator<Item = ([u8; HEADER_BYTES], &[u8])> {
    let segment_bytes = segment_bytes.clamp(1, MAX_BATCH_BYTES);
    bytes
        .chunks((MAX_BATCH_BYTES / segment_bytes).min(MAX_PACKETS) * segment_bytes)
        .map(move |packets| (((packets.len() as u32) << 16 | segment_bytes as u32).to_be_bytes(), packets))
}

/// What one read of some connections has brought. Its memory is taken when it is first needed.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    filled: usize,
    frames: Vec<Frame>,
}

struct Frame {
    addresses: (SocketAddr, SocketAddr),
    segment_bytes: usize,
    packets: Range<usize>,
}

impl Frames {
    /// Each frame as the batch that it would have been by UDP: its source, its destination, the size of each packet but the last,
    /// and the packets. A caller's have no destination, so it believes whatever address a server has seen (rule V3).
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SocketAddr, SocketAddr, usize, &[u8])> {
        self.frames
            .iter()
            .map(|it| (it.addresses.0, it.addresses.1, it.segment_bytes, &self.bytes[it.packets.clone()]))
    }

    pub(crate) fn clear(&mut self) {
        self.filled = 0;
        self.frames.clear();
    }

    pub(crate) fn has_room(&self) -> bool {
        self.filled < ENOUGH_BYTES
    }

    /// Reads `stream` once, and returns whether it may have more. `unfinished` keeps the start of a frame between reads. An error
    /// means that the stream is of no more use.
    pub(crate) fn read(
        &mut self,
        mut stream: impl io::Read,
        unfinished: &mut Vec<u8>,
        addresses: (SocketAddr, SocketAddr),
    ) -> io::Result<bool> {
        if self.bytes.is_empty() {
            self.bytes = vec![0; BUFFER_BYTES];
        }
        let (mut start, kept_to) = (self.filled, self.filled + unfinished.len());
        let end = match stream.read(&mut self.bytes[kept_to..]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => kept_to + count,
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock) => return Ok(false),
            Err(error) => return Err(error),
        };
        self.bytes[start..kept_to].copy_from_slice(unfinished);
        while let Some(&header) = self.bytes[start..end].first_chunk::<HEADER_BYTES>() {
            let header = u32::from_be_bytes(header) as usize;
            let (length, segment_bytes) = (header >> 16, header & 0xffff);
            if !(1..=MAX_BATCH_BYTES.min(MAX_PACKETS * segment_bytes)).contains(&length) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let packets = start + HEADER_BYTES..start + HEADER_BYTES + length;
            if packets.end > end {
                break;
            }
            (start, self.filled) = (packets.end, packets.end);
            self.frames.push(Frame { addresses, segment_bytes, packets });
        }
        // An idle connection keeps no memory.
        *unfinished = self.bytes[start..end].to_vec();
        Ok(end == BUFFER_BYTES)
    }
}

/// The packets of a stream that arrives in pieces of `cut` bytes, and whether all of it was well formed.
#[cfg(any(test, fuzzing))]
fn packets_in(stream: &[u8], cut: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut frames, mut unfinished, mut all) = (Frames::default(), Vec::new(), Vec::new());
    let nowhere = SocketAddr::from(([0; 4], 0));
    for mut piece in stream.chunks(cut) {
        while !piece.is_empty() {
            frames.clear();
            let result = frames.read(&mut piece, &mut unfinished, (nowhere, nowhere));
            all.extend(
                frames
                    .iter()
                    .flat_map(|(.., segment_bytes, bytes)| bytes.chunks(segment_bytes))
                    .map(Vec::from),
            );
            if result.is_err() {
                return (all, false);
            }
            assert!(unfinished.len() < HEADER_BYTES + MAX_BATCH_BYTES);
        }
    }
    (all, true)
}

/// Where TCP cuts a stream must make no difference.
#[cfg(any(test, fuzzing))]
pub fn check_any_cut(bytes: &[u8]) {
    let Some((&cut, stream)) = bytes.split_first() else { return };
    assert_eq!(packets_in(stream, 1 + usize::from(cut)), packets_in(stream, usize::MAX));
}

#[cfg(test)]
#[path = "frames_tests.rs"]
mod tests;
