//! Hedged calls (rules F4 to F7): a pair of ordinary calls, its *legs*, that the application sees as one.
//!
//! This lies above the core, which knows nothing of pairs. A pair holds the application's token, and is named by its first leg's
//! handle. Both legs have the same deadline. [`HedgePolicy`] has the delay and the budget.
//!
//! What must stay true: a pair ends once, at the first success, or else when every leg that was started has ended and no other will
//! be. No host runs both legs, unless the call is idempotent.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use crate::MAX_TIMEOUT;
use crate::express::caller::rto::MAX_BACKOFF;
use crate::express::caller::{Call, Caller, Recipient};
use crate::express::{CallHandle, Event, HedgePolicy, Incarnation, NewCall, Timing};
use crate::failure::{Doubt, Failure, Outcome, Refusal};
use crate::timers::{TIMERS_PER_PASS, Timers};
use crate::units::Time;

/// A hedge that the budget has denied asks again after as long as its call has taken, but no sooner than this.
const MIN_RECHECK: Duration = Duration::from_millis(1);
/// How often a pair that waits for a peer asks whether that has fallen silent.
const SILENCE_RECHECK: Duration = Duration::from_millis(25);

const CANCELLED: Failure = Failure::NotExecuted(Refusal::Cancelled);

const FIRST: usize = 0;
const SECOND: usize = 1;

slotmap::new_key_type! {
    pub struct PairKey;
}

/// Who gets the result of one of the core's calls.
pub enum Owner<T> {
    Application(T),
    Leg(PairKey, usize),
}

pub struct Hedges<T> {
    pairs: SlotMap<PairKey, Pair<T>>,
    by_handle: FxHashMap<CallHandle, PairKey>,
    timers: Timers<PairKey>,
    policy: HedgePolicy,
    /// How many second legs have been started.
    pub sent: u64,
}

struct Pair<T> {
    token: T,
    handle: CallHandle,
    began: Time,
    /// When the first leg has taken long enough for a second, or one that was withheld is to ask again.
    late_at: Time,
    /// When its timer fires.
    due: Time,
    legs: [Leg; 2],
    /// The second leg, for as long as it may have to be started.
    second: Option<Box<Call>>,
    /// The failure of the leg that has ended, while the other goes on.
    failure: Option<(Failure, Timing)>,
    /// A service can send it to other members, so it does not wait for two silent ones (rule F2).
    is_movable: bool,
    /// It has stopped its legs for that reason.
    is_hopeless: bool,
    is_idempotent: bool,
    /// Whether its latency says how long calls usually take.
    is_sample: bool,
}

#[derive(Clone, Copy, Default)]
struct Leg {
    /// While the core has it.
    call: Option<CallHandle>,
    /// The server that may run it, and the latest time at which that is known to have had its host.
    left_for: Option<(Incarnation, Time)>,
    /// It has been kept from a server that may run the other leg, until that leg's server is known to have lived then.
    withheld_until: Option<Time>,
}

impl<T> Default for Hedges<T> {
    fn default() -> Self {
        let (by_handle, timers, policy, sent) = Default::default();
        Self { pairs: SlotMap::with_key(), by_handle, timers, policy, sent }
    }
}

/// The request of a call's second leg, if it has a backup.
#[inline]
pub(in crate::express) fn second_leg(call: &NewCall) -> Option<NewCall> {
    let peer = call.backup.filter(|&backup| backup != call.peer && call.into.is_none())?;
    let (body, timeout) = (call.body.clone(), call.timeout.min(MAX_TIMEOUT));
    Some(NewCall { peer, backup: None, body, timeout, into: None, ..*call })
}

impl<T> Hedges<T> {
    /// Makes a pair of two calls. Start `first` with the owner that this returns, and then call [`Self::on_started`].
    pub fn pair(&mut self, now: Time, (first, mut second): (&mut Call, Call), token: T) -> Owner<T> {
        // A leg that gave up on a silent peer would lose the call if the other peer were dead too. But a service can send
        // an idempotent call again, whatever has become of its legs.
        let is_idempotent = first.request.idempotent;
        let is_movable = !is_idempotent
            && std::mem::take(&mut first.request.movable) & std::mem::take(&mut second.request.movable);
        self.policy.earn();
        let pair = Pair {
            token,
            handle: CallHandle::default(),
            began: now,
            late_at: now + self.policy.delay().min(second.request.timeout / 2),
            due: Time::NEVER,
            legs: Default::default(),
            second: Some(Box::new(second)),
            failure: None,
            is_movable,
            is_hopeless: false,
            is_idempotent,
            is_sample: true,
        };
        Owner::Leg(self.pairs.insert(pair), FIRST)
    }

    /// Takes the handle of a pair's first leg, and returns the application's token.
    pub fn on_started(&mut self, now: Time, key: PairKey, call: CallHandle, core: &Caller<Owner<T>>) -> &T {
        let pair = &mut self.pairs[key];
        (pair.handle, pair.legs[FIRST].call) = (call, Some(call));
        self.by_handle.insert(call, key);
        let at = if core.seems_away(now, call) { now } else { pair.late_at.min(now + SILENCE_RECHECK) };
        self.timers.set(key, &mut pair.due, at);
        &pair.token
    }

    /// The application's token, unless its pair has ended, and whether `owner` is a backup's leg.
    pub fn token<'a>(&'a self, owner: &'a Owner<T>) -> Option<(&'a T, bool)> {
        match *owner {
            Owner::Application(ref token) => Some((token, false)),
            Owner::Leg(key, leg) => Some((&self.pairs.get(key)?.token, leg == SECOND)),
        }
    }

    pub fn token_of_pair(&self, handle: CallHandle) -> Option<&T> {
        Some(&self.pairs[*self.by_handle.get(&handle)?].token)
    }

    /// Whether a leg may leave for `server`, which it must not if that one's host may run the other leg (rule F4).
    ///
    /// A server may have both of a pair's addresses. One that began after the other leg left may be the successor of that leg's,
    /// until that has answered since.
    pub fn lets_leave(&mut self, now: Time, (key, leg): (PairKey, usize), server: Recipient) -> bool {
        let Some(Pair { legs, is_idempotent, .. }) = self.pairs.get_mut(key) else { return false };
        legs[leg].withheld_until = match legs[1 - leg].left_for.filter(|_| !*is_idempotent) {
            Some((other, _)) if other == server.incarnation => Some(Time::NEVER),
            Some((_, lived_at)) if server.began_by > lived_at => Some(server.began_by),
            _ => None,
        };
        legs[leg].left_for = legs[leg].withheld_until.is_none().then_some((server.incarnation, now));
        legs[leg].left_for.is_some()
    }

    /// Asks that a call stop, or both legs of a pair.
    pub fn cancel(&mut self, now: Time, handle: CallHandle, core: &mut Caller<Owner<T>>) {
        match self.by_handle.get(&handle) {
            Some(&key) => self.pairs[key].stop(now, core),
            None => core.cancel(now, handle),
        }
    }

    /// No second leg starts after this, however the first ends.
    pub fn drop_unstarted(&mut self, core: &mut Caller<Owner<T>>) {
        self.pairs.values_mut().for_each(|pair| pair.drop_second(core));
    }

    /// Takes a leg's result, and returns what the application is to be told.
    pub fn on_leg_ended(
        &mut self,
        now: Time,
        (key, leg): (PairKey, usize),
        (result, timing): (Result<Bytes, Failure>, Timing),
        core: &mut Caller<Owner<T>>,
    ) -> Option<Event<T>> {
        let Some(pair) = self.pairs.get_mut(key) else {
            result.into_iter().for_each(|response| core.discard(response.into()));
            return None;
        };
        let timing = Timing { is_backup: leg == SECOND, ..timing };
        pair.legs[leg].call = None;
        let may_leave_later = pair.legs[leg].withheld_until.is_some_and(|at| at != Time::NEVER);
        if leg == SECOND && may_leave_later && pair.legs[FIRST].call.is_some() {
            // A better reading of the backup's clock may show that it is older.
            pair.late_at = now + SILENCE_RECHECK.max(now - pair.began);
            self.timers.advance(key, &mut pair.due, now + SILENCE_RECHECK);
            return None;
        } else if leg == SECOND {
            pair.drop_second(core);
        }
        let failure = match result {
            Ok(response) => return self.end(now, key, (Ok(response), timing), core),
            Err(Failure::NotExecuted(_)) if pair.legs[leg].withheld_until.is_some() => CANCELLED,
            Err(CANCELLED) if pair.is_hopeless => Failure::NotExecuted(Refusal::Unreachable),
            Err(failure) => failure,
        };
        if failure.outcome() == Outcome::NotExecuted {
            pair.legs[leg].left_for = None;
        }
        if let Some((earlier, _)) = pair.failure.replace((failure.clone(), timing)) {
            return self.end(now, key, (Err(combine(earlier, failure)), timing), core);
        }
        let (handle, has_other) = (pair.handle, pair.legs[1 - leg].call.is_some());
        let goes_on = has_other
            || calls_for_second(&failure) && self.start_second(now, key, shows_peer_away(&failure), core);
        if !goes_on {
            return self.end(now, key, (Err(failure), timing), core);
        }
        self.withdraw_if_hopeless(now, key, core);
        (failure.outcome() == Outcome::Executed).then_some(Event::LegFailed(handle, failure))
    }

    fn end(
        &mut self,
        now: Time,
        key: PairKey,
        (result, timing): (Result<Bytes, Failure>, Timing),
        core: &mut Caller<Owner<T>>,
    ) -> Option<Event<T>> {
        let mut pair = self.pairs.remove(key)?;
        self.by_handle.remove(&pair.handle);
        if result.is_ok() && pair.is_sample {
            self.policy.sample(now - pair.began);
        }
        pair.stop(now, core);
        Some(Event::Ended(pair.token, result, timing))
    }

    /// Reviews the pairs whose timers were due `at` the last read.
    pub fn handle_timeout(&mut self, at: Time, now: Time, core: &mut Caller<Owner<T>>) {
        for _ in 0..TIMERS_PER_PASS {
            let Some(key) = self.timers.pop(at, |key| Some(self.pairs.get(key)?.due)) else { return };
            self.pairs[key].due = Time::NEVER;
            self.consider_second(now, key, core);
            self.withdraw_if_hopeless(now, key, core);
        }
    }

    /// Starts the second leg if the delay has passed, or the first leg's peer is away.
    fn consider_second(&mut self, now: Time, key: PairKey, core: &mut Caller<Owner<T>>) {
        let pair = &mut self.pairs[key];
        let (Some(first), true) = (pair.legs[FIRST].call, pair.awaits_second()) else { return };
        let (late_at, began, is_away) = (pair.late_at, pair.began, core.seems_away(now, first));
        if let Some(((_, lived_at), proven_at)) =
            pair.legs[FIRST].left_for.as_mut().zip(core.proven_at(first))
        {
            *lived_at = proven_at.max(*lived_at);
        }
        let lived_at = pair.legs[FIRST].left_for.map_or(Time::NEVER, |(_, lived_at)| lived_at);
        let is_due = pair.legs[SECOND].withheld_until.map_or(is_away, |at| at <= lived_at);
        let at = match is_due || now >= late_at {
            true if self.start_second(now, key, is_away, core) => return,
            true => now + (now - began).clamp(MIN_RECHECK, MAX_BACKOFF),
            false => late_at.min(now + SILENCE_RECHECK),
        };
        self.timers.advance(key, &mut self.pairs[key].due, at);
    }

    /// Starts the second leg, if it `is_free` or the budget allows. Returns whether it did.
    fn start_second(&mut self, now: Time, key: PairKey, is_free: bool, core: &mut Caller<Owner<T>>) -> bool {
        let pair = &mut self.pairs[key];
        let is_again = pair.legs[SECOND].withheld_until.take().is_some();
        let may_start =
            |call: &&Call| now < call.leave_by() && (is_free || is_again || self.policy.try_spend());
        let Some(call) = pair.second.as_deref().filter(may_start) else { return false };
        let call = Call {
            request: NewCall { body: call.request.body.clone(), into: None, ..call.request },
            ..*call
        };
        pair.is_sample &= !is_free && !is_again;
        self.sent += u64::from(!is_again);
        let doubts_since = call.request.doubts_backup.then_some(call.request.issued);
        core.step(now, [(call, Owner::Leg(key, SECOND))], |_, call| pair.legs[SECOND].call = Some(call));
        if let Some((call, since)) = pair.legs[SECOND].call.zip(doubts_since) {
            core.doubt(call, since);
        }
        true
    }

    /// Withdraws a movable pair's legs, if none of them has left and all of their peers are silent (rule F2).
    fn withdraw_if_hopeless(&mut self, now: Time, key: PairKey, core: &mut Caller<Owner<T>>) {
        let pair = &mut self.pairs[key];
        let is_in_doubt = pair.failure.as_ref().is_some_and(|(it, _)| it.outcome() == Outcome::Unknown);
        let open = || pair.legs.iter().filter(|leg| leg.call.is_some());
        if !pair.is_movable || pair.awaits_second() || is_in_doubt || open().any(|leg| leg.left_for.is_some())
        {
            return;
        }
        if open().filter_map(|leg| leg.call).all(|call| core.is_silent(now, call)) {
            pair.is_hopeless = true;
            pair.stop(now, core);
        } else {
            self.timers.advance(key, &mut pair.due, now + SILENCE_RECHECK);
        }
    }

    pub fn poll_timeout(&mut self) -> Time {
        self.timers.next(|key| Some(self.pairs.get(key)?.due))
    }

    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }
}

impl<T> Pair<T> {
    fn stop(&mut self, now: Time, core: &mut Caller<Owner<T>>) {
        self.drop_second(core);
        self.legs.iter().filter_map(|leg| leg.call).for_each(|call| core.cancel(now, call));
    }

    fn awaits_second(&self) -> bool {
        self.second.is_some() && self.legs[SECOND].call.is_none()
    }

    fn drop_second(&mut self, core: &mut Caller<Owner<T>>) {
        self.second.take().into_iter().for_each(|call| core.discard(call.request.body));
    }
}

/// Whether the backup might succeed where the first leg has so failed. A handler's own error is an answer.
pub(in crate::express) fn calls_for_second(failure: &Failure) -> bool {
    failure.outcome() != Outcome::Executed
}

/// Whether the first leg's peer takes no calls at all, so that a hedge moves load and does not add any.
pub(in crate::express) fn shows_peer_away(failure: &Failure) -> bool {
    match failure {
        Failure::NotExecuted(refusal) => refusal.shows_peer_away(),
        other => matches!(other, Failure::Unknown(Doubt::SessionLost | Doubt::Silent)),
    }
}

/// The failure of a pair whose legs have both failed: whichever says more surely that a handler ran.
pub(in crate::express) fn combine(earlier: Failure, later: Failure) -> Failure {
    match (earlier.outcome(), later.outcome()) {
        _ if earlier == CANCELLED => later,
        (Outcome::NotExecuted, Outcome::Unknown)
        | (Outcome::NotExecuted | Outcome::Unknown, Outcome::Executed) => later,
        _ => earlier,
    }
}
