//! Backpressure on **pushes**, whose requests are long, and on **pulls**, whose responses are expected to be (rule R8).
//!
//! A message that waits in the bulk lane costs both hosts plans, polls and fairness grants, and its call has already cost
//! them half of all its work. A host that lacks the cores for its messages would spend them all on that, and move no bytes. So
//! while their receiver has a standing crowd, further calls wait here, unsent. They leave in batches, which share packets.
//!
//! A peer has a window for each [`Kind`] of call. Our own scheduler tells of a crowd of responses, and the peer's echoes of one of requests.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;

use super::flight::Flight;
use super::peers::PeerKey;
use super::{Call, CallHandle, Caller, Stage, Unsent};
use crate::config::Config;
use crate::express::{NewCall, SHED, Shared, Timing};
use crate::flows::{CROWD_STANDS_AFTER, Flows};
use crate::handoff::Leg;
use crate::units::{Method, Time};
use crate::wire::frame::Echo;

/// A peer may always have so many pulls out, so that a crowd from others does not starve it.
const LEAST_PULLS: usize = 32;
/// The same for pushes. The least windows of all its callers add up at a server.
const LEAST_PUSHES: usize = 8;
/// About how long a response waits in a crowd. Pulls that are with their handlers are no part of it, so a peer's least
/// window is that much larger for each such time that its handler takes.
const CROWD_WAIT: Duration = Duration::from_millis(40);
/// Pulls leave once one part in so many of their window is free.
const BATCH_PARTS: usize = 4;
/// A push earns its window so many places if it has waited for all of its time. So a server's callers wait about equally long.
const SENIORITY: f32 = 0.75;
/// A push that its server has whole so soon has passed any crowd, unless so many of its kind are out that they are one.
const PROMPT: Duration = Duration::from_millis(50);
const FEW_PUSHES: usize = 256;
/// An overload lasts while pushes are shed at least this often.
const OVERLOAD_LASTS: Duration = Duration::from_millis(100);
/// A push passes a window if its length or its timeout is under this part of the usual one there, but at most so many windows.
const PASSES_UNDER: f32 = 0.875;
const MOST_PASSES: u8 = 2;
/// What is usual goes back about so many pushes.
const USUAL_PUSHES: f32 = 16.0;
/// So many methods are remembered.
const METHODS: usize = 16;
/// The order in which a call passes the windows.
const LEGS: [Leg; 2] = [Leg::Response, Leg::Request];

#[derive(Default)]
pub(super) struct Backpressure {
    /// Of the peers that have such calls out or waiting.
    windows: BTreeMap<WindowKey, Window>,
    /// Methods that have had long responses, each with the deadline of its latest call that had a short one.
    methods: [Option<(u32, Time)>; METHODS],
}

type WindowKey = (PeerKey, Kind);

/// Calls that wait in one queue. A server takes a much shorter or more urgent request first, so that has a queue of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Pull,
    /// Requests whose lengths have the same logarithm to base 4, and their timeouts to base 2, and that have passed so many
    /// windows of such requests.
    Push(u8, u8, u8),
}

impl Kind {
    fn of_push(bytes: usize, timeout: Duration, passes: u8) -> Self {
        Self::Push(bytes.ilog(4) as u8, timeout.as_millis().max(1).ilog2() as u8, passes)
    }

    fn leg(self) -> Leg {
        if self == Self::Pull { Leg::Response } else { Leg::Request }
    }
}

/// What a server orders requests by.
fn measures(bytes: usize, timeout: Duration) -> [f32; 2] {
    [bytes as f32, timeout.as_secs_f32()]
}

fn windows_of(peer: PeerKey) -> RangeInclusive<WindowKey> {
    (peer, Kind::Pull)..=(peer, Kind::Push(u8::MAX, u8::MAX, MOST_PASSES))
}

#[derive(Default)]
struct Window {
    out: usize,
    /// `None` unless a crowd has stood since the queue was last empty.
    limit: Option<usize>,
    /// The mean length and timeout of its latest pushes.
    usual: [f32; 2],
    /// How many have been out, and are no longer.
    done: usize,
    /// Each call, with what `done` was when it came. One that ends while it is here is removed only when its turn comes.
    queue: VecDeque<(CallHandle, usize)>,
    /// Until when an overload counts as lasting, and how many pushes were done in all the time that one could wait.
    overload: (Time, usize),
    /// What the latest echo of a push has said. A server tells only of a crowd that stands.
    server_is_crowded: bool,
    /// When the receiver was last seen without a crowd.
    uncrowded_at: Time,
    /// When the call that ended last had left.
    left_at: Time,
    /// The part of its time that the latest push to leave had waited, and what such waits have earned towards keeping a place.
    waited: f32,
    earned: f32,
}

impl Window {
    /// The call whose turn it is. In a lasting overload that is the oldest of the latest calls that can all have a turn. If the
    /// very oldest went, each would leave with its last moments, and any delay at the server would waste them all.
    fn take_next(&mut self, now: Time) -> Option<CallHandle> {
        let (until, turns) = self.overload;
        let passed = if now < until { self.queue.len().saturating_sub(turns.max(1)) } else { 0 };
        self.queue.remove(passed).map(|(call, _)| call)
    }
}

/// The least limit of a window whose calls are `served` by their handlers in so long.
fn least_window(leg: Leg, served: Duration) -> usize {
    match leg {
        Leg::Request => LEAST_PUSHES,
        Leg::Response => LEAST_PULLS * (1 + served.div_duration_f32(CROWD_WAIT) as usize),
    }
}

/// A method's number is a hash of its name, so the upper half is enough to know it by. Returns that and its place in the table.
fn fingerprint(Method(number): Method) -> (u32, usize) {
    let upper = (number >> u32::BITS) as u32;
    (upper, upper as usize % METHODS)
}

impl Backpressure {
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    /// The pulls and then the pushes that wait for a peer, each oldest first.
    pub fn queued(&self, peer: PeerKey) -> impl DoubleEndedIterator<Item = CallHandle> {
        self.windows.range(windows_of(peer)).flat_map(|(_, window)| &window.queue).map(|&(call, _)| call)
    }

    /// Takes a peer's echo for a push.
    pub fn on_echo(&mut self, peer: PeerKey, kind: Kind, echo: Echo) {
        self.windows.entry((peer, kind)).and_modify(|it| it.server_is_crowded = echo.is_crowded);
    }

    fn kind_of_push(&self, peer: PeerKey, bytes: usize, timeout: Duration) -> Kind {
        let passes = |window: &Window| {
            std::iter::zip(measures(bytes, timeout), window.usual)
                .any(|(own, usual)| own < PASSES_UNDER * usual)
        };
        let kind = |passes| Kind::of_push(bytes, timeout, passes);
        let stops = |&kind: &Kind| !self.windows.get(&(peer, kind)).is_some_and(passes);
        (0..MOST_PASSES).map(kind).find(stops).unwrap_or(kind(MOST_PASSES))
    }

    /// It goes by a call's buffer, or else by its method. One short response counts for more than any number of long ones,
    /// since short calls must not wait behind pages.
    fn is_pull(&self, now: Time, call: &NewCall, config: &Config) -> bool {
        let (method, place) = fingerprint(call.method);
        let Some((_, mixed_until)) = self.methods[place].filter(|&(known, _)| known == method) else {
            return false;
        };
        call.into.as_ref().map_or(now >= mixed_until, |buffer| buffer.capacity() > config.tuning.short_bytes)
    }

    /// Learns whether the response to a call with this `deadline` was long.
    fn on_response(&mut self, method: Method, is_long: bool, deadline: Time) {
        let (method, place) = fingerprint(method);
        match &mut self.methods[place] {
            Some((known, _)) if *known == method && is_long => {}
            Some((known, mixed_until)) if *known == method => *mixed_until = deadline,
            other if is_long => *other = Some((method, Time(0))),
            _ => {}
        }
    }
}

impl<T> Caller<T> {
    fn flows_with(&self, peer: PeerKey) -> Option<&Flows> {
        Some(self.session_with(peer)?.channel.flows.get()?)
    }

    fn is_crowded(&self, key @ (peer, kind): WindowKey) -> bool {
        match kind.leg() {
            Leg::Request => self.backpressure.windows.get(&key).is_some_and(|it| it.server_is_crowded),
            Leg::Response => self.flows_with(peer).is_some_and(Flows::is_crowded),
        }
    }

    /// Queues a call if it is a pull or a push that has to wait, and returns whether it did.
    pub(super) fn hold_back(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) -> bool {
        LEGS.into_iter().any(|leg| {
            self.next_window(now, handle, leg, shared)
                .is_some_and(|kind| self.enter(now, handle, kind, shared))
        })
    }

    /// The window that a call has yet to pass for a `leg`. One that has no session comes again after its handshake.
    fn next_window(&self, now: Time, handle: CallHandle, leg: Leg, shared: &Shared<T>) -> Option<Kind> {
        let call = &self.calls[handle];
        let Stage::Unsent(Unsent { request: Some(request), timeout, .. }) = &call.stage else { return None };
        let bytes = request.body.len();
        match leg {
            _ if call.counts_as[leg as usize].is_some() || call.slot.is_held() => None,
            Leg::Request => (self.session_with(call.peer)?.channel.theirs.head_bytes(bytes) < bytes)
                .then(|| self.backpressure.kind_of_push(call.peer, bytes, *timeout)),
            Leg::Response => self.backpressure.is_pull(now, request, &shared.config).then_some(Kind::Pull),
        }
    }

    /// Counts a call against a window, or else queues it there and returns true.
    fn enter(&mut self, now: Time, handle: CallHandle, kind: Kind, shared: &mut Shared<T>) -> bool {
        let (key @ (peer, _), leg) = ((self.calls[handle].peer, kind), kind.leg());
        if leg == Leg::Response
            && !self.backpressure.windows.contains_key(&key)
            && let Some(flows) = self.flows_with(peer)
        {
            // The scheduler last spoke when this peer's previous pull ended, which may be long ago.
            flows.set_crowded(false);
        }
        let is_crowded = self.is_crowded(key);
        let new = || Window { uncrowded_at: now, left_at: now, ..Window::default() };
        let window = self.backpressure.windows.entry(key).or_insert_with(new);
        if let Stage::Unsent(Unsent { request: Some(request), timeout, .. }) = &self.calls[handle].stage {
            for (usual, own) in window.usual.iter_mut().zip(measures(request.body.len(), *timeout)) {
                *usual += (own - *usual) / USUAL_PUSHES;
            }
        }
        if !is_crowded {
            window.uncrowded_at = now;
            window.limit.take_if(|&mut limit| limit > 2 * window.out && window.queue.is_empty());
        } else if window.server_is_crowded || now >= window.uncrowded_at + CROWD_STANDS_AFTER {
            window.limit.get_or_insert(window.out.max(least_window(leg, Duration::ZERO)));
        }
        let waits = !window.queue.is_empty() || window.limit.is_some_and(|limit| window.out >= limit);
        if waits {
            window.queue.push_back((handle, window.done));
            *match leg {
                Leg::Request => &mut shared.counters.pushes_held,
                Leg::Response => &mut shared.counters.pulls_held,
            } += 1;
            self.set_timer(handle);
        } else {
            (window.out, window.waited) = (window.out + 1, 0.0);
            self.calls[handle].counts_as[leg as usize] = Some(kind);
        }
        waits
    }

    /// Takes a call that has ended.
    pub(super) fn end_long_call(&mut self, call: &Call<T>, is_ok: bool) {
        let flight = if let Stage::Sent(flight) = &call.stage { Some(flight) } else { None };
        if let Some(flight) = flight.filter(|flight| is_ok || flight.has_long_response()) {
            self.backpressure.on_response(flight.method, flight.has_long_response(), call.deadline);
        }
        self.leave_windows(call.peer, call.counts_as, false, || {
            flight.map(Flight::timing).unwrap_or_default()
        });
    }

    /// Takes a call whose server has all of its request. It is no part of a crowd while its handler runs.
    pub(super) fn end_push(&mut self, now: Time, handle: CallHandle) {
        let Call { peer, counts_as, stage: Stage::Sent(flight), .. } = &mut self.calls[handle] else {
            return;
        };
        let kinds = [counts_as[Leg::Request as usize].take(), None];
        let (peer, timing, was_prompt) = (*peer, flight.timing(), flight.age(now) < PROMPT);
        self.leave_windows(peer, kinds, was_prompt, || timing);
    }

    /// No other call replaces one that has waited in a crowd, and two do otherwise, as in slow start.
    pub(super) fn leave_windows(
        &mut self,
        peer: PeerKey,
        kinds: [Option<Kind>; 2],
        was_prompt: bool,
        timing: impl Fn() -> Timing,
    ) {
        for kind in kinds.into_iter().flatten() {
            let is_crowded = self.is_crowded((peer, kind));
            let Some(window) = self.backpressure.windows.get_mut(&(peer, kind)) else { continue };
            (window.out, window.done) = (window.out - 1, window.done + 1);
            let is_crowded = is_crowded && !(was_prompt && window.out < FEW_PUSHES);
            let timing = timing();
            let least = least_window(kind.leg(), timing.served);
            window.earned += SENIORITY * window.waited;
            let kept = window.earned as usize;
            window.earned = window.earned.fract();
            window.limit = window
                .limit
                .map(|limit| least.max(if is_crowded { limit + kept - 1 } else { limit + kept + 1 }));
            window.left_at = timing.left_at.unwrap_or(window.left_at);
            if !window.queue.is_empty() {
                self.unblocked.push(peer);
            } else if window.out == 0 {
                self.backpressure.windows.remove(&(peer, kind));
            }
        }
    }

    /// Lets a batch of a peer's calls go on where there is room, and sheds those that would hardly end in time.
    pub(super) fn release_held_back(&mut self, now: Time, peer: PeerKey, shared: &mut Shared<T>) {
        let keys = self.backpressure.windows.range(windows_of(peer)).map(|(&key, _)| key);
        for key in SmallVec::<[_; 4]>::from_iter(keys) {
            self.release_batch(now, key, shared);
        }
    }

    fn release_batch(&mut self, now: Time, key @ (_, kind): WindowKey, shared: &mut Shared<T>) {
        let has_room =
            |window: &Window, parts| window.limit.is_none_or(|limit| window.out + limit / parts < limit);
        let mut parts = BATCH_PARTS;
        while let Some(window) =
            self.backpressure.windows.get_mut(&key).filter(|window| has_room(window, parts))
        {
            parts = usize::MAX;
            let Some(&(oldest, done_before)) = window.queue.front() else {
                if window.out == 0 {
                    self.backpressure.windows.remove(&key);
                }
                return;
            };
            let needed = 2 * (now - window.left_at);
            let Some(call) = self.calls.get(oldest) else {
                window.queue.pop_front();
                continue;
            };
            if call.deadline - now < needed.min(call.timeout() / 3) {
                if kind != Kind::Pull {
                    window.overload = (now + OVERLOAD_LASTS, window.done - done_before);
                }
                self.end(oldest, Err(SHED), shared);
            } else if let Some(handle) = window.take_next(now)
                && let Some(call) = self.calls.get_mut(handle)
            {
                (window.out, call.counts_as[kind.leg() as usize]) = (window.out + 1, Some(kind));
                if kind != Kind::Pull {
                    window.waited = 1.0 - (call.deadline - now).div_duration_f32(call.timeout()).min(1.0);
                }
                self.admit(now, now, handle, false, shared);
            }
        }
    }
}
