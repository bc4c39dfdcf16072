//! One name: the address that it sticks to, and those who wait for its lookup.
//!
//! What must stay true: a name has at most one lookup, and anybody who waits has one. No waiter is resumed under the lock.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::time::{Duration, Instant};

use lanebreak_proto::{Failure, Outcome, Refusal, Time};

use super::lookups::Lookups;
use super::reachable::{self, Miss, too_slow};
use super::{Check, Occupant, Resolver};
use crate::clock::Clock;
use crate::express::{Lanes, dialled};
use crate::found::{Found, RoleFrom};
use crate::slot::{Failover, Slot};

/// After a failure or a restart, a call waits so long for the resolver, or half of its time. Then the last answer serves (RFC 8767).
const SERVE_STALE_AFTER: Duration = Duration::from_millis(200);
/// An answer also speaks for a server that welcomes the first hello this soon. Else a name whose answers rotate would never settle.
const AT_ONCE: Duration = Duration::from_millis(20);
/// A name's first answer does for this long, but only for the calls that waited for it.
const FIRST_CALLS_WITHIN: Duration = Duration::from_secs(1);
/// The most addresses of the last answer that are kept to serve stale.
const MAX_STALE_ADDRESSES: usize = 8;

pub(super) type Addresses = Result<Vec<SocketAddr>, Failure>;

pub(crate) struct Name {
    pub(super) text: Arc<str>,
    lookups: Weak<Lookups>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The address in use, and when its lookup began.
    address: Option<(SocketAddr, Instant)>,
    occupant: Occupant,
    resolver: Resolver,
    /// The address that was last given up because a call to it failed.
    failed: Option<SocketAddr>,
    /// The last answer, from the address that was chosen on.
    stale: Vec<SocketAddr>,
    /// A lookup is under way.
    looking: bool,
    /// When it began, if it has.
    began_at: Option<Instant>,
    calls: Vec<Waiting>,
    /// Those who want every address, and until when.
    listeners: Vec<(mpsc::Sender<Addresses>, Time)>,
}

/// A call that waits for a lookup.
struct Waiting {
    slot: Slot,
    stale_at: Time,
    deadline: Time,
    /// A held call has no use for a lookup that began before this.
    not_before: Option<Instant>,
    resume: Box<dyn FnOnce(Result<Found, Failure>) + Send>,
}

impl Waiting {
    fn new(
        now: Time,
        deadline: Time,
        slot: Slot,
        resume: impl FnOnce(Result<Found, Failure>) + Send + 'static,
    ) -> Self {
        let stale_at = now + SERVE_STALE_AFTER.min((deadline - now) / 2);
        Self { slot, stale_at, deadline, not_before: None, resume: Box::new(resume) }
    }
}

impl Name {
    pub(super) fn new(text: Arc<str>, lookups: &Arc<Lookups>) -> Arc<Self> {
        Arc::new(Self { text, lookups: Arc::downgrade(lookups), state: Mutex::default() })
    }

    /// Gives `resume` the address, now or later. Returns whether a lookup must be started.
    pub(super) fn find(
        self: &Arc<Self>,
        clock: Clock,
        deadline: Time,
        slot: Slot,
        resume: impl FnOnce(Result<Found, Failure>) + Send + 'static,
    ) -> bool {
        let mut state = self.state();
        let needs_lookup = state.fresh_address().is_none() && !std::mem::replace(&mut state.looking, true);
        if let Some(address) = state.address {
            drop(state);
            resume(Ok(self.found(address)));
        } else {
            state.calls.push(Waiting::new(clock.now(), deadline, slot, resume));
        }
        needs_lookup
    }

    fn found(self: &Arc<Self>, (address, began_at): (SocketAddr, Instant)) -> Found {
        let name = self.clone();
        let role = RoleFrom::Name(self.text.clone());
        Found { address, lookup: Some((began_at, Box::new(|check| name.check(check)))), role }
    }

    /// For a call that has waited for an answer with a new address. A server that welcomes the hello which follows, `within`
    /// this time, is the one meant.
    fn just_found(self: &Arc<Self>, answer: (SocketAddr, Instant), within: Duration) -> Found {
        let (name, answered_at) = (self.clone(), Instant::now());
        let checker = move |check: Check| {
            let waited = answered_at.elapsed();
            if !check.held.was_prompt || waited > within {
                return name.check(check);
            }
            let mut state = name.state();
            let since = state.occupant.meet(&check);
            if waited <= AT_ONCE && state.address == Some(answer) {
                state.address = Some((answer.0, since.max(answer.1)));
            }
            drop(state);
            check.answer(Ok(name.found(answer)));
        };
        Found { lookup: Some((answer.1, Box::new(checker))), ..self.found(answer) }
    }

    /// Answers a held call, once the name has been looked up with its server in place.
    fn check(self: Arc<Self>, check: Check) {
        let mut state = self.state();
        let since = state.occupant.meet(&check);
        if let Some(address) = state.fresh_address().filter(|&(_, began_at)| since <= began_at) {
            drop(state);
            return check.answer(Ok(self.found(address)));
        }
        let (now, slot) = (check.partition.lanes().clock.now(), check.slot.clone());
        let waiting = Waiting::new(now, slot.deadline(), slot, |found| check.answer(found));
        state.calls.push(Waiting { not_before: Some(since), ..waiting });
        if let Some(lookups) = self.lookups.upgrade().filter(|_| !state.looking) {
            state.looking = true;
            drop(state);
            lookups.start(&self);
        }
    }

    /// Has the next answer sent to `listener`. Returns whether a lookup must be started.
    pub(super) fn listen(&self, listener: mpsc::Sender<Addresses>, deadline: Time) -> bool {
        let mut state = self.state();
        state.listeners.push((listener, deadline));
        !std::mem::replace(&mut state.looking, true)
    }

    pub(super) fn if_fresh(self: &Arc<Self>) -> Option<Found> {
        self.state().fresh_address().map(|address| self.found(address))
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

    /// Asks the resolver, as often as the waiting calls need.
    pub(super) fn look_up(self: &Arc<Self>, lanes: &Lanes) {
        loop {
            let mut state = self.state();
            state.began_at = Some(Instant::now());
            let mut resolver = state.resolver.clone();
            drop(state);
            let found = reachable::look_up(&self.text, &mut resolver, lanes);
            self.state().resolver = resolver;
            if !self.settle(found) {
                return;
            }
        }
    }

    /// Takes the result of a lookup, and sends or fails the calls that waited for it. Returns whether some need a later
    /// lookup, which none does after a miss.
    pub(super) fn settle(self: &Arc<Self>, found: Result<Vec<SocketAddr>, Miss>) -> bool {
        let mut state = self.state();
        let before = state.stale.first().copied();
        let began_at = state.began_at.take().filter(|_| found.is_ok()).unwrap_or_else(Instant::now);
        match &found {
            Ok(addresses) => {
                let from_chosen = addresses.iter().cycle().skip(state.choose(addresses));
                state.stale = from_chosen.take(addresses.len().min(MAX_STALE_ADDRESSES)).copied().collect();
            }
            Err(miss) if miss.is_denial => (state.address, state.stale) = (None, Vec::new()),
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
        let chosen = chosen.map(|address| (address, began_at));
        let calls = Vec::from_iter(state.calls.extract_if(.., |call| call.not_before <= Some(began_at)));
        let (listeners, goes_on) = (std::mem::take(&mut state.listeners), !state.calls.is_empty());
        (state.address, state.looking) = (chosen.as_ref().ok().copied(), goes_on);
        drop(state);
        listeners.into_iter().for_each(|(listener, _)| _ = listener.send(found.clone()));
        let give = |answer: (SocketAddr, Instant)| match before {
            None => self.just_found(answer, FIRST_CALLS_WITHIN),
            Some(address) if address != answer.0 => self.just_found(answer, AT_ONCE),
            Some(_) => self.found(answer),
        };
        calls.into_iter().for_each(|call| (call.resume)(chosen.clone().map(give)));
        goes_on
    }

    /// Ends the waiting calls that are out of time or cancelled, or all of them if the endpoint has closed. Sends the
    /// rest by the last answer, once one of them has waited long enough for a new one.
    pub(super) fn expire(self: &Arc<Self>, lanes: &Lanes) {
        let (now, is_closed, mut state) = (lanes.clock.now(), lanes.is_closed(), self.state());
        state.listeners.retain(|&(_, deadline)| now < deadline);
        let stale = state.stale_address().filter(|_| state.calls.iter().any(|call| now >= call.stale_at));
        let stale = stale.map(|address| (address, Instant::now()));
        state.address = stale.or(state.address);
        let is_over = |call: &mut Waiting| {
            stale.is_some() || is_closed || now >= call.deadline || call.slot.is_cancelled()
        };
        let over: Vec<_> = state.calls.extract_if(.., is_over).collect();
        drop(state);
        for Waiting { slot, resume, .. } in over {
            resume(match slot.is_cancelled() {
                true => Err(Failure::NotExecuted(Refusal::Cancelled)),
                false if is_closed => Err(Failure::NotExecuted(Refusal::Closed)),
                false => stale.map(|address| self.found(address)).ok_or_else(|| too_slow(&self.text)),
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
            || matches!(failure, Failure::NotExecuted(refusal) if refusal.shows_peer_away());
        let mut state = self.state();
        if let Some((address, _)) =
            state.address.take_if(|(address, _)| peer_is_gone && dialled(*address) == peer)
        {
            state.failed = Some(address);
        }
    }
}

impl State {
    fn fresh_address(&self) -> Option<(SocketAddr, Instant)> {
        self.address.filter(|&(_, began_at)| Instant::now() <= self.occupant.refresh_at(began_at))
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
