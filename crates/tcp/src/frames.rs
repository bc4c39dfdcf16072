//! Batches of packets in a stream of bytes (rule C3).
//!
//! ```text
//! frame = length:2 segment:2 packets
//! ```
//!
//! What must stay true: a read gives out every whole frame that it has taken from the kernel. So a connection that is not
//! readable has nothing to give.

use std::io;
use std::ops::Range;
use std::time::SystemTime;

use lanebreak_proto::Addresses;
use lanebreak_proto::carrier::ECHO;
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
    frames: Vec<Frame<Range<usize>>>,
}

/// One frame, as the batch that it would have been by UDP.
pub struct Frame<Packets> {
    /// A caller's have no `to`, so it believes whatever address a server has seen (rule V3).
    pub addresses: Addresses,
    /// The size of each packet but the last, which may be shorter.
    pub segment_bytes: usize,
    /// It had reached this host by then.
    pub arrived: Option<SystemTime>,
    /// The packets, back to back.
    pub bytes: Packets,
}

impl Frames {
    /// Each connection's are in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Frame<&[u8]>> {
        self.frames.iter().map(|&Frame { addresses, segment_bytes, arrived, ref bytes }| Frame {
            addresses,
            segment_bytes,
            arrived,
            bytes: &self.bytes[bytes.clone()],
        })
    }

    pub(crate) fn clear(&mut self) {
        self.filled = 0;
        self.frames.clear();
    }

    /// Takes the frames that are echoes, and so no lane's, from among all but the first `skipped`.
    pub(crate) fn take_echoes(&mut self, skipped: usize) -> impl Iterator<Item = &[u8]> {
        let bytes = &self.bytes;
        let echoes = self.frames.extract_if(skipped.., |frame| bytes[frame.bytes.start] == ECHO);
        echoes.map(|frame| &bytes[frame.bytes])
    }

    pub(crate) fn has_room(&self) -> bool {
        self.filled < ENOUGH_BYTES
    }

    /// Reads `stream` once, and returns whether it may have more. `unfinished` keeps the start of a frame between reads. An error
    /// means that the stream is of no more use.
    pub(crate) fn read(
        &mut self,
        stream: impl FnOnce(&mut [u8]) -> io::Result<Option<(usize, Option<SystemTime>)>>,
        unfinished: &mut Vec<u8>,
        addresses: Addresses,
    ) -> io::Result<bool> {
        if self.bytes.is_empty() {
            self.bytes = vec![0; BUFFER_BYTES];
        }
        let (mut start, kept_to) = (self.filled, self.filled + unfinished.len());
        let (end, arrived) = match stream(&mut self.bytes[kept_to..])? {
            Some((0, _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Some((count, arrived)) => (kept_to + count, arrived),
            None => return Ok(false),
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
            self.frames.push(Frame { addresses, segment_bytes, arrived, bytes: packets });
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
    let nowhere = ([0; 4], 0).into();
    for mut piece in stream.chunks(cut) {
        while !piece.is_empty() {
            frames.clear();
            let read = |room: &mut [u8]| io::Read::read(&mut piece, room).map(|count| Some((count, None)));
            let result = frames.read(read, &mut unfinished, Addresses { from: nowhere, to: nowhere });
            all.extend(frames.iter().flat_map(|it| it.bytes.chunks(it.segment_bytes)).map(Vec::from));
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
