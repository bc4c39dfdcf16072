//! Whether a call's request has left, as one atomic word that the protocol and an expiry race for.
//!
//! What must stay true: a call is never both sent and withdrawn. So an expiry can say "not executed" without the partition's lock.

use std::sync::atomic::Ordering::SeqCst;

use super::sync::AtomicU8;

const QUEUED: u8 = 0;
const SENT: u8 = 1;
const WITHDRAWN: u8 = 2;

#[derive(Default)]
pub(crate) struct Departure(AtomicU8);

impl Departure {
    /// Returns whether the request may leave. If so, it can no longer be withdrawn.
    pub fn send(&self) -> bool {
        self.settle(SENT)
    }

    /// Returns whether the request has not left. If so, it never will.
    pub fn withdraw(&self) -> bool {
        self.settle(WITHDRAWN)
    }

    /// The request is known not to have run, and may be sent elsewhere.
    pub fn requeue(&self) {
        let _ = self.0.compare_exchange(SENT, QUEUED, SeqCst, SeqCst);
    }

    fn settle(&self, fate: u8) -> bool {
        self.0.compare_exchange(QUEUED, fate, SeqCst, SeqCst).err().is_none_or(|settled| settled == fate)
    }
}
