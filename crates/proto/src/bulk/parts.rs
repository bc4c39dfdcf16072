//! Cuts chunks into parts and joins them again, for messages that were under way when their path's MTU fell (rule T5).
//!
//! So a message keeps its chunks whatever happens to the packets, and the scheduler knows nothing of this. Parts are joined
//! aside: a forged packet may scribble on a chunk's place for as long as that chunk is missing.

use std::collections::VecDeque;

use super::identity::Identity;
use crate::crypto::Salt;
use crate::units::{Chunk, Tag};
use crate::wire::Dropped;
use crate::wire::bulk::{Header, Packet, Part};

/// A chunk's parts leave together, so few chunks are ever half there. The oldest makes way, and is granted again.
const MAX_UNFINISHED: usize = 256;

/// Writes `chunk` as so many packets of one length, and returns their length in all.
pub(super) fn seal_in_parts(
    message: &Identity,
    (header, salt): (Header, Salt),
    mut chunk: Vec<u8>,
    parts: usize,
    out: &mut [u8],
) -> usize {
    let each = message.layout.chunk_bytes.div_ceil(parts);
    chunk.resize(chunk.len().next_multiple_of(each), 0);
    chunk.chunks(each).zip(0..).fold(0, |bytes, (body, index)| {
        bytes
            + header.for_part(Part { index, count: parts as u32 }).seal(
                &message.data,
                salt,
                body,
                &mut out[bytes..],
            )
    })
}

#[derive(Default)]
pub(super) struct Parts(VecDeque<Unfinished>);

struct Unfinished {
    /// With the number of its parts.
    chunk: (Tag, Chunk, u32),
    /// A bit for each part that has yet to come.
    missing: u32,
    bytes: Vec<u8>,
}

impl Parts {
    /// Opens one part of a chunk that `message` has. Returns the chunk's bytes once they are all there.
    pub fn add(
        &mut self,
        message: &Identity,
        (chunk, part): (Chunk, Part),
        packet: &Packet<'_>,
    ) -> Result<Option<Vec<u8>>, Dropped> {
        let (length, place) = (message.layout.bytes(chunk).len(), part.bytes(message.layout));
        if part.count > Part::MAX_COUNT || place.start >= length {
            return Err(Dropped::Malformed);
        }
        let mut body = vec![0; length.min(place.end) - place.start];
        packet.open(&message.data, &mut body)?;
        let id = (message.tag, chunk, part.count);
        let at = self.0.iter().rposition(|it| it.chunk == id).unwrap_or_else(|| {
            if self.0.len() == MAX_UNFINISHED {
                self.0.pop_front();
            }
            let missing = (1 << length.div_ceil(place.len())) - 1;
            self.0.push_back(Unfinished { chunk: id, missing, bytes: vec![0; length] });
            self.0.len() - 1
        });
        let unfinished = &mut self.0[at];
        unfinished.bytes[place.start..][..body.len()].copy_from_slice(&body);
        unfinished.missing &= !(1 << part.index);
        Ok((unfinished.missing == 0).then(|| self.0.remove(at)).flatten().map(|whole| whole.bytes))
    }

    /// Takes out those of one message.
    pub fn forget(&mut self, tag: Tag) -> Self {
        let (taken, kept) = self.0.drain(..).partition(|it| it.chunk.0 == tag);
        self.0 = kept;
        Self(taken)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
