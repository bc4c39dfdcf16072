//! A caller's own buffer as the place for a response.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lanebreak_proto::Buffer;

use super::ReceiveBuffer;
use crate::slot::Slot;
use crate::workers::Workers;

/// A caller's own buffer, while the lanes have it. It goes back through the call's slot.
pub(crate) struct Lent<B: ReceiveBuffer> {
    buffer: Option<B>,
    capacity: usize,
    /// Where the buffer goes when the response is whole. `None` once it has.
    slot: Option<Arc<Slot>>,
    length: usize,
    workers: Workers,
}

impl<B: ReceiveBuffer> Lent<B> {
    pub fn new(mut buffer: B, slot: Arc<Slot>, workers: Workers) -> Self {
        Self { capacity: buffer.capacity_bytes(), buffer: Some(buffer), slot: Some(slot), length: 0, workers }
    }

    /// The buffer and the length of the response in it, from the slot of a call that succeeded.
    pub fn reclaim(slot: &Slot) -> (B, usize) {
        let lent = slot.take_buffer().and_then(|lent| lent.downcast::<Self>().ok());
        let filled = lent.and_then(|mut lent| Some((lent.buffer.take()?, lent.length)));
        filled.expect("a call into a buffer succeeds only once that buffer is back")
    }
}

impl<B: ReceiveBuffer> Buffer for Lent<B> {
    fn capacity(&self) -> usize {
        self.capacity
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        let run = self.buffer.as_mut().map_or(&mut [][..], |buffer| buffer.run_at(range.start));
        let bytes = range.len().min(run.len());
        &mut run[..bytes]
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        if let Some(slot) = self.slot.take() {
            slot.put_buffer(self);
        }
        Bytes::new()
    }
}

impl<B: ReceiveBuffer> Drop for Lent<B> {
    fn drop(&mut self) {
        if let Some(buffer) = self.buffer.take().filter(|buffer| !buffer.is_quick_to_drop()) {
            self.workers.run(move || drop(buffer));
        }
    }
}
