//! How long packets lay in a lane's socket, because the lane was asleep, busy or kept off its core.

use std::time::{Duration, SystemTime};

use lanebreak_proto::Time;

/// Less time than this since the socket was empty is not worth reading the wall clock for.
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

    /// For the batches that have just been read: from the kernel's stamp to the wait. The stamp is by the wall
    /// clock, which can be stepped, so it is believed only as far back as the socket was empty.
    pub fn waits(&self, now: Time) -> impl Fn(Option<SystemTime>) -> Duration + use<> {
        let at_most = now - self.emptied_at;
        let read_at = (at_most > NEGLIGIBLE_WAIT).then(SystemTime::now);
        move |stamp| {
            stamp.and_then(|stamp| read_at?.duration_since(stamp).ok()).unwrap_or_default().min(at_most)
        }
    }
}
