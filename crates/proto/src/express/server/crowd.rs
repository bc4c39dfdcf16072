//! Policy: whether a server has more long requests than cores for them, so that callers should hold theirs back (rule R8).
//!
//! A request that waits for the link is harmless. One that waits for a core takes the time, in polls, plans and fairness
//! grants, that the others need. So a crowd is a long queue at a host that is behind, unless its full link explains that.

use std::time::Duration;

use crate::flows::{CROWD_STANDS_AFTER, Flows};
use crate::units::Time;

/// A queue is long if it has more requests than have left it within this time, by Little's law.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// So few cost little, however long they wait.
const FEW_REQUESTS: usize = 256;
/// So many are a crowd even at a full link.
const MANY_REQUESTS: usize = 2_500;
/// A link that brings so many within a `LONG_WAIT` would soon have that many waiting.
const MANY_RECEIVED: usize = 400;
/// A host is behind if heads lie in its socket for this long on average, as in rule B5.
const BEHIND_AFTER: Duration = Duration::from_micros(500);
/// A host that is a scheduler's tick behind cannot wait to see if a crowd stands. It would by then have more than it can finish.
const FAR_BEHIND_AFTER: Duration = Duration::from_millis(4);
/// The average goes back about so many heads.
const MEMORY_HEADS: u32 = 64;
/// A crowd that returns within this time of one that has stood is no new burst. All callers then yield to it at once, or those
/// that yielded first would bear all of an overload.
const RETURNS_WITHIN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Crowd {
    /// The requests that are in the bulk lane.
    waiting: usize,
    /// When the present period began, and the requests that became whole in the one before and in it.
    period: Time,
    received: [usize; 2],
    socket_wait: Duration,
    /// The scheduler has found the host behind since the queue was last nearly empty.
    lacks_cores: bool,
    is_link_full: bool,
    /// When a request last came while there was no crowd, and when one last met a crowd that stood.
    clear_at: Time,
    stood_at: Option<Time>,
}

impl Crowd {
    /// A request enters the bulk lane. Its head has `waited` in the socket.
    pub fn enter(&mut self, now: Time, waited: Duration, flows: &Flows) {
        self.is_link_full = flows.is_link_full();
        self.waiting += 1;
        self.socket_wait = (self.socket_wait * (MEMORY_HEADS - 1) + waited) / MEMORY_HEADS;
        self.lacks_cores = (self.lacks_cores || flows.is_crowded()) && self.waiting > FEW_REQUESTS;
        if self.stands(now) {
            self.stood_at = Some(now);
        } else if !self.is_crowded() {
            self.clear_at = now;
        }
    }

    /// A request leaves the bulk lane, whole or not.
    pub fn leave(&mut self) {
        self.waiting -= 1;
    }

    /// A request has become whole.
    pub fn on_received(&mut self, now: Time) {
        if now >= self.period + LONG_WAIT {
            let last = if now < self.period + 2 * LONG_WAIT { self.received[1] } else { 0 };
            (self.period, self.received) = (now, [last, 0]);
        }
        self.received[1] += 1;
    }

    /// Whether there is a crowd that is no mere burst.
    pub fn stands(&self, now: Time) -> bool {
        self.is_crowded()
            && (now >= self.clear_at + CROWD_STANDS_AFTER
                || self.socket_wait > FAR_BEHIND_AFTER
                || self.stood_at.is_some_and(|at| now < at + RETURNS_WITHIN))
    }

    fn is_crowded(&self) -> bool {
        let received = self.received[0].max(self.received[1]);
        self.waiting > received.max(FEW_REQUESTS)
            && (self.lacks_cores || self.socket_wait > BEHIND_AFTER)
            && (!self.is_link_full || self.waiting > MANY_REQUESTS || received > MANY_RECEIVED)
    }
}
