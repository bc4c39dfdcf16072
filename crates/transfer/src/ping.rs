//! Whether a quiet peer is still there. Only a ping that goes unanswered while this host runs shows that it is not.

use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use lanebreak::{Call, CallError, Doubt, Endpoint, Failure, Refusal};

use crate::TransferError;

/// These two together, and a little for the thread to wake, are the two seconds in which silence is noticed.
pub(crate) const PING_AFTER: Duration = Duration::from_millis(100);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(1_600);
/// A ping is looked at this often. The time between two looks counts as twice that at most.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// With less than this counted, we were paused for most of the ping's time, and its answer may have waited for us.
const LEAST_WATCHED: Duration = PING_TIMEOUT.checked_div(2).unwrap();

pub(crate) struct Ping {
    call: Call,
    sent_at: Instant,
    looked_at: Instant,
    /// For how long we have run while this ping, and those that it repeats, went unanswered.
    watched: Duration,
}

impl Ping {
    fn send((endpoint, peer): (&Endpoint, SocketAddr), watched: Duration) -> Self {
        let now = Instant::now();
        // One that is no longer needed runs on. Cancelled, it would count among the endpoint's failed calls.
        let call = endpoint.with_timeout(PING_TIMEOUT).ping(peer, "").detached();
        Self { call, sent_at: now, looked_at: now, watched }
    }

    /// When [`check_ping`] is next due.
    pub fn look_at(&self) -> Instant {
        self.looked_at + LOOK_EVERY
    }
}

/// Pings a peer that has been quiet for a moment, and fails once a ping has gone unanswered.
pub(crate) fn check_ping(
    (endpoint, peer): (&Endpoint, SocketAddr),
    heard_at: &mut Instant,
    ping: &mut Option<Ping>,
    waker: &Waker,
) -> Result<(), TransferError> {
    if ping.is_none() && heard_at.elapsed() >= PING_AFTER {
        *ping = Some(Ping::send((endpoint, peer), Duration::ZERO));
    }
    let Some(Ping { call, sent_at, looked_at, watched }) = ping else { return Ok(()) };
    let polled = Pin::new(call).poll(&mut Context::from_waker(waker));
    let now = Instant::now();
    *watched += (now - std::mem::replace(looked_at, now)).min(2 * LOOK_EVERY);
    let Poll::Ready(result) = polled else { return Ok(()) };
    match result.map_err(|error| error.failure) {
        Err(
            Failure::Unknown(Doubt::TimedOut) | Failure::NotExecuted(Refusal::Unreachable | Refusal::Expired),
        ) => {
            let missed = (now - *sent_at).saturating_sub(*watched);
            if *watched >= LEAST_WATCHED || missed < PING_TIMEOUT - LEAST_WATCHED {
                return Err(TransferError::Silent { peer });
            }
            *ping = Some(Ping::send((endpoint, peer), *watched));
        }
        Err(failure @ Failure::NotExecuted(Refusal::KeyMismatch | Refusal::UnknownAddress)) => {
            return Err(TransferError::Call(CallError { peer: Some(peer), failure }));
        }
        // The answer may have waited while this thread was at its disk. So it vouches only for the time of
        // asking, and the next ping may be due already.
        _ => (*heard_at, *ping) = (*sent_at, None),
    }
    check_ping((endpoint, peer), heard_at, ping, waker)
}

#[cfg(test)]
#[path = "ping_tests.rs"]
mod tests;
