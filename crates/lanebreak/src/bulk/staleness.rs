//! How long packets lay in a lane's socket, because the lane was asleep, busy or kept off its core.

use std::time::{Duration, SystemTime};

use lanebreak_proto::Time;
use lanebreak_udp::Inbox;

/// If the socket was empty this recently, no packet has waited long enough to be worth reading the wall clock for.
const NEGLIGIBLE_WAIT: Duration = Duration::from_millis(1);

pub(super) struct Staleness {
    emptied_at: Time,
}

impl Staleness {
    pub fn new(now: Time) -> Self {
        Self { emptied_at: now }
    }

    /// A read that began at `now` left nothing behind.
    pub fn emptied(&mut self, now: Time) {
        self.emptied_at = now;
    }

    /// A read that began at `now` has filled `inbox`. Only the inbox knows whether that was all: after an empty
    /// read it asks for one batch, however many are waiting.
    pub fn on_read(&mut self, now: Time, inbox: &Inbox) {
        if inbox.emptied_socket() {
            self.emptied(now);
        }
    }

    /// A function that gives the wait of a batch that has just been read, from the kernel's stamp on it.
    ///
    /// The stamp is by the wall clock, which can be stepped. So no wait counts as longer than the time since the
    /// socket was last empty.
    pub fn waits(&self, now: Time) -> impl Fn(Option<SystemTime>) -> Duration + use<> {
        let at_most = now - self.emptied_at;
        let read_at = (at_most > NEGLIGIBLE_WAIT).then(SystemTime::now);
        move |stamp| {
            stamp.and_then(|stamp| read_at?.duration_since(stamp).ok()).unwrap_or_default().min(at_most)
        }
    }
}
