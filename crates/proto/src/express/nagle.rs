//! Policy: when a caller's frames wait for company (rule W9). It is Nagle's algorithm (RFC 896), for queues alone.
//!
//! Hosts, tunnels and virtual switches pay by the packet, and hardly by the byte. While a session's answers show a
//! queue, a packet that left now would only stand in it, and make it longer. So the session sends a few packets for
//! each length of that queue, and calls share them. The longer the queue, the less a call then costs at both ends.

use std::time::Duration;

use crate::units::Time;
use crate::wire::frame::Says;

/// A shorter delay is no queue: threads are now and then this late. Nor could a driver's timers keep to it.
const LEAST_QUEUE: Duration = Duration::from_millis(2);
/// So many sends for each length of the queue. Holding adds this part to a call's delay at most.
const SENDS_PER_QUEUE: u32 = 4;
/// The longest between two sends.
const MAX_GAP: Duration = Duration::from_millis(50);

/// Whether a frame is a message that could share its packet with another like it. Only such a request waits, and
/// only such a response shows a queue. Longer messages queue for their bytes, which no waiting makes fewer.
pub(super) fn may_wait(says: Says, packet_bytes: usize) -> bool { is_small(says, packet_bytes.max(2 * k!("NW", 0) as usize)) }
pub(super) fn is_small(says: Says, packet_bytes: usize) -> bool {
    matches!(says, Says::Request { piece, .. } | Says::Response { piece, .. } if piece.length <= (packet_bytes / 2).max(k!("NS", 0) as usize))
}

/// One session's.
#[derive(Default)]
pub(super) struct Nagle {
    /// When all that it had was last sent.
    sent_at: Time,
    /// When its latest answer came, and when the queue that this showed should have drained.
    answered_at: Time,
    drained_at: Time,
}

impl Nagle {
    /// Takes an answer that took `delay` longer than it would have with no queue in the network or in either socket.
    pub fn on_answer(&mut self, now: Time, delay: Duration) {
        (self.answered_at, self.drained_at) = (now, now + delay.saturating_sub(LEAST_QUEUE));
    }

    pub fn on_sent(&mut self, now: Time) {
        self.sent_at = now;
    }

    /// When the session may send again.
    pub fn until(&self) -> Time {
        let queue = self.drained_at - self.answered_at;
        (self.sent_at + (queue / k!("ND", SENDS_PER_QUEUE) as u32).min(MAX_GAP * k!("NG", 1) as u32)).min(self.drained_at)
    }
}
