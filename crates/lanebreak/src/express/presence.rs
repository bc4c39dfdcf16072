//! What the application's threads and the endpoint's own tell each other about one partition.
//!
//! The application's threads leave signs, which cost them no system call. The endpoint's thread collects the signs
//! at each look. What must stay true: after [`Presence::leave`], that thread is awake or due to look within a few
//! milliseconds. It dozes without such a time only after [`Presence::may_doze`].

use std::sync::atomic::Ordering::SeqCst;

use super::sync::AtomicU8;

/// One of the application's threads has taken a turn, or left mail, so timers may have been set.
pub(super) const VISITED: u8 = 1;
/// One of them reads the socket, or is working off what was read and will come back.
pub(super) const ATTENDED: u8 = 2;
/// There is work that only the endpoint's thread will do.
pub(super) const WANTED: u8 = 4;
/// Set by the endpoint's thread when it sleeps with no time to look again.
const DOZING: u8 = 8;

#[derive(Default)]
pub(super) struct Presence(AtomicU8);

impl Presence {
    /// Leaves signs. Returns whether the endpoint's thread must be woken.
    #[must_use]
    pub fn leave(&self, signs: u8) -> bool {
        let before = self.0.fetch_or(signs, SeqCst);
        before == DOZING || signs & !before & WANTED != 0
    }

    /// Takes the signs that have been left since the last time.
    pub fn collect(&self) -> u8 {
        self.0.swap(0, SeqCst) & !DOZING
    }

    /// Whether the next to leave a sign will wake the endpoint's thread.
    pub fn is_dozing(&self) -> bool {
        self.0.load(SeqCst) == DOZING
    }

    /// Whether there are no signs. If so, the next to leave one is told to wake the endpoint's thread.
    pub fn may_doze(&self) -> bool {
        self.0.compare_exchange(0, DOZING, SeqCst, SeqCst).is_ok()
    }
}
