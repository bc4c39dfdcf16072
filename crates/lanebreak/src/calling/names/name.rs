//! One name: the address that it sticks to, and those who wait for its lookup.
//!
//! What must stay true: a name has at most one lookup, and anybody who waits has one. No waiter is resumed under the lock.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::time::{Duration, Instant};

use lanebreak_proto::{Failure, Outcome, Refusal, Time};

use super::lookups::Lookups;
use super::reachable::{self, Miss, too_slow};
use super::{Arrival, Check, Checker, Occupant, Resolver};
use crate::base::clock::Clock;
use crate::calling::found::{Found, RoleFrom};
use crate::lanes::express::{Lanes, dialled};
use crate::lanes::slot::{Failover, Slot};

/// After a failure, a call waits so long for the resolver, or half of its time. Then the last answer serves (RFC 8767), but only for a
/// process that had its address by then.
const SERVE_STALE_AFTER: Duration = Duration::from_millis(200);
/// A server states the age of its address in these.
const ADDRESS_AGE_STEP: Duration = Duration::from_millis(1);
/// A held call gives up with `1 / TOO_LATE_PARTS` of its time left, so that its error can say why.
const TOO_LATE_PARTS: u32 = 16;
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
    /// The address in use, and when the resolver was last asked or given up on.
    address: Option<(SocketAddr, Instant)>,
    occupant: Occupant,
    resolver: Resolver,
    /// The address that was last given up because a call to it failed.
    failed: Option<SocketAddr>,
    /// The last answer, from the address that was chosen on.
    stale: Vec<SocketAddr>,
    /// When the lookup of that answer began.
    as_of: Option<Instant>,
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
    /// The process that it is held for. It has no use for a lookup that began before that came.
    held_for: Option<Arrival>,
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
        Self { slot, stale_at, deadline, held_for: None, resume: Box::new(resume) }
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
        if let Some((address, _)) = state.address {
            let found = self.found(&state, address, false);
            drop(state);
            resume(Ok(found));
        } else {
            state.calls.push(Waiting::new(clock.now(), deadline, slot, resume));
        }
        needs_lookup
    }

    fn found(self: &Arc<Self>, state: &State, address: SocketAddr, has_waited: bool) -> Found {
        let name = self.clone();
        let checker: Checker = Box::new(move |check| name.check(check, has_waited));
        let cleared_until = state.as_of.and_then(|as_of| state.occupant.cleared_until(address, as_of));
        Found { address, lookup: Some((cleared_until, checker)), role: RoleFrom::Name(self.text.clone()) }
    }

    /// Answers a held call, once the name has been looked up with its server in place.
    ///
    /// A lookup that it `has_waited` for will do, if the server answered the first hello and was up by then. Else a first call would take two.
    fn check(self: Arc<Self>, mut check: Check, has_waited: bool) {
        let rtt = check.held.prompt_rtt.filter(|_| has_waited);
        if let Some(rtt) = rtt {
            check.held.address_age = check.held.age + rtt + ADDRESS_AGE_STEP;
        }
        let mut state = self.state();
        let arrival = state.occupant.meet(&check);
        let is_confirmed =
            Some(arrival.since) <= state.as_of || rtt.is_some() && state.takes_word_of(arrival);
        if let Some((address, _)) = state.address.filter(|_| is_confirmed) {
            let found = self.found(&state, address, false);
            drop(state);
            return check.answer(Ok(found));
        }
        let (now, slot) = (check.partition.lanes().clock.now(), check.slot.clone());
        let until = slot.deadline() - (slot.deadline() - now) / TOO_LATE_PARTS;
        let waiting = Waiting::new(now, until, slot, |found| check.answer(found));
        state.calls.push(Waiting { held_for: Some(arrival), ..waiting });
        if let Some(lookups) = self.lookups.upgrade().filter(|_| !state.looking) {
            state.looking = true;
            drop(state);
            lookups.start(&self);
        }
    }

    pub(super) fn start_lookup(self: &Arc<Self>) {
        if let Some(lookups) = self.lookups.upgrade() {
            lookups.start(self);
        }
    }

    /// Has the next answer sent to `listener`. Returns whether a lookup must be started.
    pub(super) fn listen(&self, listener: mpsc::Sender<Addresses>, deadline: Time) -> bool {
        let mut state = self.state();
        state.listeners.push((listener, deadline));
        !std::mem::replace(&mut state.looking, true)
    }

    pub(super) fn if_fresh(self: &Arc<Self>) -> Option<Found> {
        let state = self.state();
        state.fresh_address().map(|address| self.found(&state, address, false))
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

    /// Takes the result of a lookup, and sends or fails the calls that waited for it. Returns whether some need a later one.
    pub(super) fn settle(self: &Arc<Self>, found: Result<Vec<SocketAddr>, Miss>) -> bool {
        let mut state = self.state();
        let began_at = state.began_at.take().unwrap_or_else(Instant::now);
        match &found {
            Ok(addresses) => {
                let from_chosen = addresses.iter().cycle().skip(state.choose(addresses));
                state.stale = from_chosen.take(addresses.len().min(MAX_STALE_ADDRESSES)).copied().collect();
                state.as_of = Some(began_at);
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
        let is_served = |call: &mut Waiting| call.held_for.is_none_or(|arrival| arrival.since <= began_at);
        let calls = Vec::from_iter(state.calls.extract_if(.., is_served));
        let (listeners, goes_on) = (std::mem::take(&mut state.listeners), !state.calls.is_empty());
        (state.address, state.looking) = (chosen.as_ref().ok().map(|&it| (it, Instant::now())), goes_on);
        let verdict = |call: &Waiting| {
            let address = chosen.clone()?;
            match (&found, call.held_for) {
                (Err(failure), Some(arrival)) if !state.takes_word_of(arrival) => Err(failure.clone()),
                _ => Ok(self.found(&state, address, found.is_ok())),
            }
        };
        let verdicts = Vec::from_iter(calls.iter().map(verdict));
        drop(state);
        listeners.into_iter().for_each(|(listener, _)| _ = listener.send(found.clone()));
        calls.into_iter().zip(verdicts).for_each(|(call, verdict)| (call.resume)(verdict));
        goes_on
    }

    /// Ends the waiting calls that are out of time or cancelled, or all of them if the endpoint has closed. Sends those
    /// that it can speak for by the last answer, once one of them has waited long enough for a new one.
    pub(super) fn expire(self: &Arc<Self>, lanes: &Lanes) {
        let (now, is_closed, mut state) = (lanes.clock.now(), lanes.is_closed(), self.state());
        state.listeners.retain(|&(_, deadline)| now < deadline);
        let stale = state.stale_address().filter(|_| state.calls.iter().any(|call| now >= call.stale_at));
        state.address = stale.map(|address| (address, Instant::now())).or(state.address);
        let as_of = state.as_of;
        let stale_for =
            |call: &Waiting| stale.filter(|_| call.held_for.is_none_or(|it| Some(it.claimed) <= as_of));
        let is_over = |call: &mut Waiting| {
            stale_for(call).is_some() || is_closed || now >= call.deadline || call.slot.is_cancelled()
        };
        let over = Vec::from_iter(state.calls.extract_if(.., is_over));
        over.iter()
            .filter_map(|call| stale.and(call.held_for))
            .for_each(|arrival| _ = state.takes_word_of(arrival));
        let found = Vec::from_iter(over.iter().map(|call| Some(self.found(&state, stale_for(call)?, false))));
        drop(state);
        for (Waiting { slot, resume, .. }, found) in over.into_iter().zip(found) {
            resume(match slot.is_cancelled() {
                true => Err(Failure::NotExecuted(Refusal::Cancelled)),
                false if is_closed => Err(Failure::NotExecuted(Refusal::Closed)),
                false => found.ok_or_else(|| too_slow(&self.text)),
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
    fn fresh_address(&self) -> Option<SocketAddr> {
        let (address, asked_at) = self.address?;
        (Instant::now() <= self.occupant.refresh_at(asked_at)).then_some(address)
    }

    fn takes_word_of(&mut self, arrival: Arrival) -> bool {
        self.as_of.is_some_and(|as_of| self.occupant.take_its_word(arrival, as_of))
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
