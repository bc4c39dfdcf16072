//! A short message is freed by the thread that made it, and never by the express lane.
//!
//! To free memory is to take the lock of the heap that it came from. tonic's threads hold their heaps' locks for
//! milliseconds when they make room for a large message, and every short call of the host would wait behind the lane.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;

/// Longer messages are not the express lane's to free.
const SHORT_BYTES: usize = 8_192;
/// More than one, so that what a burst left behind goes away again.
const CHECKS_A_MESSAGE: usize = 2;

thread_local! {
    pub(super) static MADE_HERE: RefCell<VecDeque<Bytes>> = const { RefCell::new(VecDeque::new()) };
}

/// `message`, of which this thread keeps a reference until it finds that to be the last.
pub fn lend(message: Vec<u8>) -> Bytes {
    let message = Bytes::from(message);
    if message.len() <= SHORT_BYTES {
        // It fails only while the thread is ending.
        let _ = MADE_HERE.try_with(|made| {
            let mut made = made.borrow_mut();
            for _ in 0..CHECKS_A_MESSAGE {
                let in_use = made.pop_front().filter(|oldest| !oldest.is_unique());
                made.extend(in_use);
            }
            made.push_back(message.clone());
        });
    }
    message
}
