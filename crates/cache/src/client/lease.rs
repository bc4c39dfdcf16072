//! A buffer that comes back even from a call that failed, so that the call can be made again.

use futures_channel::oneshot::{self, Receiver, Sender};
use lanebreak::ReceiveBuffer;

pub(super) struct Lease<B>(Option<(B, Sender<B>)>);

impl<B> Lease<B> {
    /// The receiver gets the buffer when the lease is dropped.
    pub fn new(buffer: B) -> (Self, Receiver<B>) {
        let (home, returned) = oneshot::channel();
        (Self(Some((buffer, home))), returned)
    }
}

#[deny(clippy::missing_trait_methods)]
impl<B: ReceiveBuffer> ReceiveBuffer for Lease<B> {
    fn capacity_bytes(&mut self) -> usize {
        self.0.as_mut().map_or(0, |(buffer, _)| buffer.capacity_bytes())
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        self.0.as_mut().map_or(&mut [], |(buffer, _)| buffer.run_at(offset))
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        self.0.as_mut().map_or_else(Vec::new, |(buffer, _)| buffer.runs())
    }

    fn is_quick_to_drop(&self) -> bool {
        self.0.as_ref().is_none_or(|(buffer, _)| buffer.is_quick_to_drop())
    }
}

impl<B> Drop for Lease<B> {
    fn drop(&mut self) {
        if let Some((buffer, home)) = self.0.take() {
            // If nobody waits for it any more, it is dropped here.
            let _ = home.send(buffer);
        }
    }
}
