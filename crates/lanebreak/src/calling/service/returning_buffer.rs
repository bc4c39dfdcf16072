//! Gets a caller's buffer back from a call that was not executed, so that the call can be sent again.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crossbeam_utils::atomic::AtomicCell;
use lanebreak_proto::Buffer;

/// Where the buffer is between two tries.
pub(crate) type Home = AtomicCell<Option<Box<dyn Buffer>>>;

/// Goes home when it is dropped unfinished, if the call may still be sent again.
struct Returning {
    buffer: Option<Box<dyn Buffer>>,
    home: Weak<Home>,
}

/// `None` if the lanes still have the buffer.
pub(crate) fn lend(home: &Arc<Home>) -> Option<Box<dyn Buffer>> {
    Some(Box::new(Returning { buffer: Some(home.take()?), home: Arc::downgrade(home) }))
}

impl Buffer for Returning {
    fn capacity(&self) -> usize {
        self.buffer.as_ref().map_or(0, |buffer| buffer.capacity())
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        self.buffer.as_mut().expect("it is taken only at the end").window(range)
    }

    fn is_lent(&self) -> bool {
        self.buffer.as_ref().is_some_and(|buffer| buffer.is_lent())
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.buffer.take().expect("it is taken only once").finish(length)
    }
}

impl Drop for Returning {
    fn drop(&mut self) {
        if let Some(home) = self.home.upgrade() {
            home.store(self.buffer.take());
        }
    }
}
