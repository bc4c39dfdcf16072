//! Whether a quiet peer is still there. Only a run of pings that all go unanswered while this host runs shows that it is not.
//!
//! One ping proves nothing. At a queue that overflows its tries may all be lost, and the retry budget may allow it only
//! one. So they follow each other without waiting. An endpoint's transfers share them, and whatever any of them hears
//! from the peer, so that a crowd does not fill that queue with its pings.
//!
//! [`Endpoint::silence`] cannot stand in for this. The peer's own requests end that, though the peer may hear nothing of ours.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use lanebreak::layers::RoleId;
use lanebreak::{Call, CallError, Doubt, Endpoint, Failure, Refusal};

use crate::common::error::TransferError;
use crate::lock;

/// A quiet peer is pinged this often. With `PING_TIMEOUT`, and a little for each transfer to wake, this makes the two
/// seconds in which silence is noticed.
pub(crate) const PING_AFTER: Duration = Duration::from_millis(100);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(1_600);
/// A call that cannot leave ends a little before its deadline.
const RUNS_OUT_AFTER: Duration = PING_TIMEOUT.saturating_sub(PING_AFTER);
/// The time between two polls of the pings counts as this much at most.
const LONGEST_GAP: Duration = PING_AFTER.saturating_mul(2);
/// With less than this counted, we were paused for most of a ping's time, and its answer may have waited for us.
const LEAST_WATCHED: Duration = PING_TIMEOUT.checked_div(2).unwrap();

/// Those of one endpoint, by peer and role. A peer that fails one transfer's demand may meet another's.
type Contacts = Mutex<HashMap<(SocketAddr, Option<RoleId>), Weak<Mutex<State>>>>;

/// One transfer's watch on its peer.
#[derive(Clone)]
pub(crate) struct Watch {
    peer: SocketAddr,
    state: Arc<Mutex<State>>,
    /// Earlier pings are not held against its peer.
    began: Instant,
    /// Set whenever the peer turns out to have been there since then.
    was_heard: Arc<AtomicBool>,
}

/// What the transfers of one endpoint know of one peer.
struct State {
    heard_at: Instant,
    /// Those under way since then, each with when it was sent, in that order.
    pings: Vec<(Instant, Call)>,
    pinged_at: Instant,
    polled_at: Instant,
    /// For how long we have run while they, and any that ran out before them, went unanswered.
    watched: Duration,
    /// When the last ping that counts against the peer was sent, and how it failed.
    failed: Option<(Instant, Failure)>,
}

impl Watch {
    pub fn new(endpoint: &Endpoint, peer: SocketAddr) -> Self {
        let (contacts, began) = (endpoint.extension::<Contacts>(), Instant::now());
        let mut contacts = lock(&contacts);
        contacts.retain(|_, state| state.strong_count() > 0);
        let key = (peer, endpoint.kept_role());
        let state =
            contacts.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(State::new(began).into()));
        contacts.insert(key, Arc::downgrade(&state));
        Self { peer, state, began, was_heard: Arc::default() }
    }

    pub fn reporting_to(self, was_heard: &Arc<AtomicBool>) -> Self {
        Self { was_heard: was_heard.clone(), ..self }
    }

    /// Holds none of the pings so far against the peer.
    pub fn begin_again(&mut self) {
        self.began = Instant::now();
    }

    /// Learns that the peer has just answered a call.
    pub fn on_answer(&self) {
        lock(&self.state).on_heard(Instant::now());
    }

    /// When [`check`](Self::check) is next due.
    pub fn due_at(&self) -> Instant {
        lock(&self.state).due_at()
    }

    /// Pings a peer that has been quiet for a moment, and fails once a ping and all after it have gone unanswered.
    pub fn check(&self, endpoint: &Endpoint, waker: &Waker) -> Result<(), TransferError> {
        let (peer, mut state) = (self.peer, lock(&self.state));
        let now = Instant::now();
        state.poll(now, waker, || endpoint.suspects().contains(&peer));
        self.was_heard.fetch_or(state.heard_at > self.began, SeqCst);
        match &state.failed {
            Some((sent_at, failure)) if *sent_at > state.heard_at.max(self.began) => {
                return Err(if is_silence(failure) {
                    TransferError::Silent { peer }
                } else {
                    TransferError::Call(CallError::new(Some(peer), failure.clone()))
                });
            }
            _ if now < state.due_at() => {}
            _ => {
                // One that is no longer needed runs on. Cancelled, it would count among the endpoint's failed calls.
                state.pings.push((now, endpoint.with_timeout(PING_TIMEOUT).ping(peer, "").detached()));
                state.pinged_at = now;
            }
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn is_pinging(&self) -> bool {
        !lock(&self.state).pings.is_empty()
    }
}

impl State {
    fn new(now: Instant) -> Self {
        let (pings, watched) = Default::default();
        Self { heard_at: now, pings, pinged_at: now, polled_at: now, watched, failed: None }
    }

    fn due_at(&self) -> Instant {
        self.heard_at.max(self.pinged_at) + PING_AFTER
    }

    fn on_heard(&mut self, at: Instant) {
        (self.heard_at, self.watched) = (self.heard_at.max(at), Duration::ZERO);
        self.pings.retain(|(sent_at, _)| *sent_at > at);
    }

    /// Takes the results of the pings that have ended.
    fn poll(&mut self, now: Instant, waker: &Waker, is_suspect: impl Fn() -> bool) {
        let gap = now - std::mem::replace(&mut self.polled_at, now);
        if self.pinged_at > self.heard_at {
            self.watched += gap.min(LONGEST_GAP);
        }
        let mut ended = Vec::new();
        self.pings.retain_mut(|(sent_at, call)| {
            let Poll::Ready(result) = Pin::new(&mut *call).poll(&mut Context::from_waker(waker)) else {
                return true;
            };
            // One that left late had waited for a handshake, which the peer has answered.
            let left_late = call.left_at().is_some_and(|at| at > *sent_at + LONGEST_GAP);
            let failure = result.err().map(|error| error.failure);
            if !(left_late && failure.as_ref().is_some_and(is_silence)) {
                ended.push((*sent_at, failure));
            }
            false
        });
        for (sent_at, failure) in ended {
            match failure {
                Some(failure) if is_silence(&failure) => {
                    if self.proves_silence(now - sent_at, &is_suspect) {
                        self.failed = Some((sent_at, failure));
                    }
                }
                Some(failure) if is_mistaken(&failure) => self.failed = Some((sent_at, failure)),
                // The answer may have waited while nobody looked. So it vouches only for the time of asking.
                _ => self.on_heard(sent_at),
            }
        }
    }

    /// Of a ping that has ended unanswered at this `age`. One ends early if its peer says goodbye, and may be back at once,
    /// or if its peer is a suspect and the endpoint fails fast.
    fn proves_silence(&self, age: Duration, is_suspect: impl Fn() -> bool) -> bool {
        if age >= RUNS_OUT_AFTER {
            self.watched >= LEAST_WATCHED
        } else {
            self.watched >= PING_TIMEOUT || is_suspect()
        }
    }
}

pub(crate) fn is_silence(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::Unknown(Doubt::TimedOut) | Failure::NotExecuted(Refusal::Unreachable | Refusal::Expired)
    )
}

/// Whether we have the wrong key or address for the peer.
fn is_mistaken(failure: &Failure) -> bool {
    matches!(failure, Failure::NotExecuted(it) if it.denies_credentials() || *it == Refusal::UnknownAddress)
}

#[cfg(test)]
#[path = "ping_tests.rs"]
mod tests;
