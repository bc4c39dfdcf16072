//! Policy: how many long requests a shard wants each channel to have announced (rule R8).
//!
//! A request that waits for the link is harmless. One that waits for a core takes the time, in polls, plans and fairness grants,
//! that the others need. So a *crowd* is a long queue at a host that is behind, unless its full link explains that. Once one has
//! stood, the channels share a queue that the shard works off in a fixed time, for as long as they fill half of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::express::LEAST_PUSH_WINDOW;
use crate::flows::{CROWD_STANDS_AFTER, Flows};
use crate::units::Time;

/// A queue is long if it has more requests than have left it within this time, by Little's law.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// So few cost little, however long they wait.
const FEW_REQUESTS: usize = 256;
/// So many are a crowd even at a full link.
const MANY_REQUESTS: usize = 2_500;
/// A host is behind if heads lie in its socket for this long on average, as in rule B5.
const BEHIND_AFTER: Duration = Duration::from_micros(500);
/// A host that is a scheduler's tick behind cannot wait to see if a crowd stands. It would by then have more than it can finish.
const FAR_BEHIND_AFTER: Duration = Duration::from_millis(4);
/// The average goes back about so many heads.
const MEMORY_HEADS: u32 = 64;

#[derive(Default)]
pub struct Crowd {
    /// Each request in the bulk lane has a reference to the first, and each channel that has such requests to the second.
    requests: Arc<()>,
    channels: Arc<()>,
    /// When the present period began, and the requests that became whole in the one before and in it.
    period: Time,
    received: [usize; 2],
    socket_wait: Duration,
    /// When a request last came while there was no crowd.
    clear_at: Time,
    limits_until: Time,
}

/// Counts a channel for as long as any of its requests has a [`Ticket`].
#[derive(Default)]
pub struct Member(Weak<Counted>);

/// One channel in the count of a [`Crowd`].
struct Counted {
    _among: Arc<()>,
}

/// Counts a request until it is dropped.
pub struct Ticket {
    _request: Arc<()>,
    _channel: Arc<Counted>,
}

impl Crowd {
    /// Takes a request of this `member` that enters the bulk lane.
    pub fn enter(&self, member: &mut Member) -> Ticket {
        let channel =
            member.0.upgrade().unwrap_or_else(|| Arc::new(Counted { _among: self.channels.clone() }));
        member.0 = Arc::downgrade(&channel);
        Ticket { _request: self.requests.clone(), _channel: channel }
    }

    /// Takes the head of such a request, or a copy, which has `waited` in the socket. Returns a channel's window, if there is a limit.
    pub fn on_head(&mut self, now: Time, waited: Duration, flows: &Flows) -> Option<usize> {
        self.socket_wait = (self.socket_wait * (MEMORY_HEADS - 1) + waited) / MEMORY_HEADS;
        self.roll(now);
        let (waiting, long) =
            (Arc::strong_count(&self.requests) - 1, self.received[0].max(self.received[1]).max(FEW_REQUESTS));
        let is_crowded = waiting > long
            && (flows.is_crowded() || self.socket_wait > BEHIND_AFTER)
            && (!flows.is_link_full() || waiting > MANY_REQUESTS);
        if !is_crowded {
            self.clear_at = now;
        }
        let stands =
            is_crowded && (now >= self.clear_at + CROWD_STANDS_AFTER || self.socket_wait > FAR_BEHIND_AFTER);
        if stands || now < self.limits_until && waiting > long {
            self.limits_until = now + 3 * LONG_WAIT;
        }
        let is_limited = now < self.limits_until;
        flows.set_holds_back(is_limited);
        let share = 2 * long / (Arc::strong_count(&self.channels) - 1).max(1);
        is_limited.then_some(share.max(LEAST_PUSH_WINDOW))
    }

    /// A request has become whole.
    pub fn on_received(&mut self, now: Time) {
        self.roll(now);
        self.received[1] += 1;
    }

    fn roll(&mut self, now: Time) {
        if now >= self.period + LONG_WAIT {
            let last = if now < self.period + 2 * LONG_WAIT { self.received[1] } else { 0 };
            (self.period, self.received) = (now, [last, 0]);
        }
    }
}
