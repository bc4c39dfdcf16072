//! What is told of a slow step.

use std::cmp::Reverse;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use lanebreak_proto::Method;

/// A step's line in the log has so many of its calls.
const SHOWN_CALLS: usize = 3;

/// A step that was [slow](crate::Endpoint::on_slow_step). Displayed, it is one line that has its slowest calls.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SlowStep {
    /// From the start of its first call until the application had its last result.
    pub duration: Duration,
    /// In the step's order.
    pub calls: Vec<CallTimes>,
}

/// Where one call's time went.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct CallTimes {
    /// Who answered, or was last asked. `None` if no address was found.
    pub peer: Option<SocketAddr>,
    /// What was asked.
    pub method: Method,
    /// Before its request left, as for a handshake, the congestion window or a member. Also the time that its response lay unread.
    pub caller: Duration,
    /// On the way there and back, with any repairs. A peer's silence counts here too.
    pub network: Duration,
    /// At the server, from the whole request's arrival to the answer. That includes the wait for a handler.
    pub handler: Duration,
    /// A peer that was asked first, and was draining, silent or slower than its backup. Its time is part of `caller`.
    pub waited_for: Option<SocketAddr>,
    /// Some of a short message, or of the start of a long one, was lost and sent again.
    pub lost_packets: bool,
}

impl SlowStep {
    /// The peer that the slowest call spent most time on.
    pub(super) fn slowest_peer(&self) -> Option<SocketAddr> {
        let call = self.calls.iter().max_by_key(|call| call.total())?;
        call.waited_for.filter(|_| call.caller > call.total() / 2).or(call.peer)
    }
}

impl CallTimes {
    /// The sum of its three times.
    pub fn total(&self) -> Duration {
        self.caller + self.network + self.handler
    }
}

impl fmt::Display for SlowStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut calls, mut peers) = (Vec::from_iter(&self.calls), Vec::new());
        calls.sort_by_key(|call| Reverse(call.total()));
        write!(f, "a step of {} calls took {}", calls.len(), Millis(self.duration))?;
        // Other peers' calls show whether one peer was slow, or all were.
        for call in calls {
            if peers.len() < SHOWN_CALLS && !peers.contains(&call.peer) {
                write!(f, "; {} {call}", if peers.is_empty() { "slowest:" } else { "then" })?;
                peers.push(call.peer);
            }
        }
        Ok(())
    }
}

impl fmt::Display for CallTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peer = self.peer.map_or("no address".into(), |peer| peer.to_string());
        let [caller, network, handler] = [self.caller, self.network, self.handler].map(Millis);
        write!(f, "{} at {peer} (caller {caller}", self.method)?;
        self.waited_for.iter().try_for_each(|first| write!(f, " waiting for {first}"))?;
        let loss = if self.lost_packets { " with loss" } else { "" };
        write!(f, ", network {network}{loss}, handler {handler})")
    }
}

struct Millis(Duration);

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} ms", self.0.as_secs_f64() * 1e3)
    }
}
