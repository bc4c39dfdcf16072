//! One name: the address that it sticks to, and those who wait for its lookup.
//!
//! What must stay true: a name has at most one lookup, and anybody who waits has one. No waiter is resumed under the lock.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use lanebreak_proto::{Failure, Outcome, Refusal, Time};

use super::resolver::{Miss, too_slow};
use crate::express::{Lanes, dialled};
use crate::slot::{Failover, Slot};

/// An address that works is looked up again in the background after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(30);
/// After a failure, a call waits so long for the resolver, or half of its time. Then the last answer serves (RFC 8767).
const SERVE_STALE_AFTER: Duration = Duration::from_millis(200);
/// The most addresses of the last answer that are kept to serve stale.
const MAX_STALE_ADDRESSES: usize = 8;

pub(super) type Addresses = Result<Vec<SocketAddr>, Failure>;

pub(crate) struct Name {
    pub(super) text: Arc<str>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The address in use, and when it was looked up.
    address: Option<(SocketAddr, Time)>,
    /// The address that was last given up because a call to it failed.
    failed: Option<SocketAddr>,
    /// The last answer, from the address that was chosen on.
    stale: Vec<SocketAddr>,
    /// A lookup is under way.
    looking: bool,
    calls: Vec<Waiting>,
    /// Those who want every address, and until when.
    listeners: Vec<(mpsc::Sender<Addresses>, Time)>,
}

/// A call that waits for a lookup.
struct Waiting {
    slot: Slot,
    stale_at: Time,
    deadline: Time,
    resume: Box<dyn FnOnce(Result<SocketAddr, Failure>) + Send>,
}

impl Name {
    pub(super) fn new(text: Arc<str>) -> Arc<Self> {
        Arc::new(Self { text, state: Mutex::default() })
    }

    /// Gives `resume` the address, now or later. Returns whether a lookup must be started.
    pub(super) fn find(
        &self,
        now: Time,
        deadline: Time,
        slot: Slot,
        resume: impl FnOnce(Result<SocketAddr, Failure>) + Send + 'static,
    ) -> bool {
        let mut state = self.state();
        let needs_lookup = state.fresh_address(now).is_none() && !std::mem::replace(&mut state.looking, true);
        if let Some((address, _)) = state.address {
            drop(state);
            resume(Ok(address));
        } else {
            let stale_at = now + SERVE_STALE_AFTER.min((deadline - now) / 2);
            state.calls.push(Waiting { slot, stale_at, deadline, resume: Box::new(resume) });
        }
        needs_lookup
    }

    /// Has the next answer sent to `listener`. Returns whether a lookup must be started.
    pub(super) fn listen(&self, listener: mpsc::Sender<Addresses>, deadline: Time) -> bool {
        let mut state = self.state();
        state.listeners.push((listener, deadline));
        !std::mem::replace(&mut state.looking, true)
    }

    pub(super) fn fresh_address(&self, now: Time) -> Option<SocketAddr> {
        self.state().fresh_address(now)
    }

    pub(super) fn has_resolved(&self) -> bool {
        !self.state().stale.is_empty()
    }

    pub(super) fn is_looking(&self) -> bool {
        self.state().looking
    }

    /// For a lookup that has not begun. Returns whether it has been given up, since nobody waits for it.
    pub(super) fn give_up_unless_awaited(&self) -> bool {
        let mut state = self.state();
        state.looking = !(state.calls.is_empty() && state.listeners.is_empty());
        !state.looking
    }

    /// Takes the result of a lookup, and sends or fails the calls that waited for it.
    pub(super) fn settle(&self, found: Result<Vec<SocketAddr>, Miss>, lanes: &Lanes) {
        let mut state = self.state();
        match &found {
            Ok(addresses) => {
                let from_chosen = addresses.iter().cycle().skip(state.choose(addresses));
                state.stale = from_chosen.take(addresses.len().min(MAX_STALE_ADDRESSES)).copied().collect();
            }
            Err(miss) if miss.is_denial => state.stale.clear(),
            Err(_) => {}
        }
        let found = found.map_err(|miss| miss.failure);
        let chosen = match &found {
            Ok(_) => Ok(state.stale[0]),
            // An address that still works is kept.
            Err(failure) => {
                state.address.map(|(address, _)| address).or(state.stale_address()).ok_or(failure.clone())
            }
        };
        (state.address, state.looking) =
            (chosen.as_ref().ok().map(|&address| (address, lanes.clock.now())), false);
        let (calls, listeners) = (std::mem::take(&mut state.calls), std::mem::take(&mut state.listeners));
        drop(state);
        listeners.into_iter().for_each(|(listener, _)| _ = listener.send(found.clone()));
        calls.into_iter().for_each(|call| (call.resume)(chosen.clone()));
    }

    /// Ends the waiting calls that are out of time or cancelled, or all of them if the endpoint has closed. Sends the
    /// rest by the last answer, once one of them has waited long enough for a new one.
    pub(super) fn expire(&self, lanes: &Lanes) {
        let (now, is_closed, mut state) = (lanes.clock.now(), lanes.is_closed(), self.state());
        state.listeners.retain(|&(_, deadline)| now < deadline);
        let stale = state.stale_address().filter(|_| state.calls.iter().any(|call| now >= call.stale_at));
        state.address = stale.map(|address| (address, now)).or(state.address);
        let is_over = |call: &mut Waiting| {
            stale.is_some() || is_closed || now >= call.deadline || call.slot.is_cancelled()
        };
        let over: Vec<_> = state.calls.extract_if(.., is_over).collect();
        drop(state);
        for Waiting { slot, resume, .. } in over {
            resume(match slot.is_cancelled() {
                true => Err(Failure::NotExecuted(Refusal::Cancelled)),
                false if is_closed => Err(Failure::NotExecuted(Refusal::Closed)),
                false => stale.ok_or_else(|| too_slow(&self.text)),
            });
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Failover for Name {
    /// Learns that a call by this name, which went to `peer`, failed.
    fn report(&self, peer: SocketAddr, failure: &Failure) {
        let peer_is_gone = failure.outcome() == Outcome::Unknown
            || matches!(
                failure,
                Failure::NotExecuted(
                    Refusal::Unreachable | Refusal::Draining | Refusal::KeyMismatch | Refusal::UnknownAddress
                )
            );
        let mut state = self.state();
        if let Some((address, _)) =
            state.address.take_if(|(address, _)| peer_is_gone && dialled(*address) == peer)
        {
            state.failed = Some(address);
        }
    }
}

impl State {
    fn fresh_address(&self, now: Time) -> Option<SocketAddr> {
        self.address.filter(|&(_, at)| now <= at + REFRESH_AFTER).map(|(address, _)| address)
    }

    fn stale_address(&self) -> Option<SocketAddr> {
        (!self.stale.is_empty()).then(|| self.stale[self.choose(&self.stale)])
    }

    /// The place of the present address if it is still listed, else of the one after that which failed, else the first.
    fn choose(&self, addresses: &[SocketAddr]) -> usize {
        let position =
            |wanted: Option<SocketAddr>| addresses.iter().position(|&address| Some(address) == wanted);
        let present = position(self.address.map(|(address, _)| address));
        present.or(position(self.failed).map(|failed| failed + 1)).unwrap_or(0) % addresses.len()
    }
}
