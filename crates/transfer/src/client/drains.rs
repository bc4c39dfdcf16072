//! Policy: how long a transfer waits for a peer that says that it is shutting down.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::client::ping::PING_TIMEOUT;

/// Such a peer may be restarting. It has as long to come back as one that went without a word.
pub(crate) const RESTART_GRACE: Duration = PING_TIMEOUT;
/// It is asked more often than this. In a longer gap it may have restarted, unnoticed.
pub(crate) const LONGEST_GAP_IN_A_DRAIN: Duration = Duration::from_millis(250);
pub(crate) const MAX_DRAINS: usize = 16;

/// Those since the peer's last answer.
#[derive(Default)]
pub(crate) struct Drains {
    /// From when to when it has kept saying so.
    pub latest: Option<Range<Instant>>,
    /// On a long path, each refusal counts as one.
    count: usize,
}

impl Drains {
    /// Learns that the peer is shutting down, and says whether it may still be back in time.
    pub fn may_wait(&mut self) -> bool {
        let now = Instant::now();
        let same = self.latest.take().filter(|said| now - said.end < LONGEST_GAP_IN_A_DRAIN);
        self.count += usize::from(same.is_none());
        let began = self.latest.insert(same.map_or(now, |said| said.start)..now).start;
        now - began < RESTART_GRACE && self.count <= MAX_DRAINS
    }
}
