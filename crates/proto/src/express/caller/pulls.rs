//! Backpressure on **pulls**, the calls whose responses are expected to be long (rule R8).
//!
//! A response that waits in the bulk lane costs both hosts plans, polls and fairness grants, and its call has already cost
//! them half of all its work. A host that lacks the cores for its pulls would spend them all on that, and move no bytes. So
//! while its scheduler has a standing crowd of messages, further pulls wait here, unsent. They leave in batches, which share packets.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::flight::Flight;
use super::peers::PeerKey;
use super::{Call, CallHandle, Caller, Stage, Unsent};
use crate::config::Config;
use crate::express::{NewCall, SHED, Shared};
use crate::flows::Flows;
use crate::units::{Method, Time};

/// A burst is no reason to wait, since the bulk lane keeps each of its messages moving. A crowd that stands this long is.
const STANDS_AFTER: Duration = Duration::from_millis(150);
/// A peer may always have so many pulls out, so that a crowd from others does not starve it.
const LEAST_WINDOW: usize = 32;
/// About how long a response waits in a crowd. Pulls that are with their handlers are no part of it, so a peer's least
/// window is that much larger for each such time that its handler takes.
const CROWD_WAIT: Duration = Duration::from_millis(40);
/// Pulls leave once one part in so many of their window is free.
const BATCH_PARTS: usize = 4;
/// So many methods are remembered.
const METHODS: usize = 16;

#[derive(Default)]
pub(super) struct Pulls {
    /// Of the peers that have pulls out or waiting.
    windows: FxHashMap<PeerKey, Window>,
    /// Methods that have had long responses, each with the deadline of its latest call that had a short one.
    methods: [Option<(u32, Time)>; METHODS],
}

struct Window {
    out: usize,
    /// `None` unless a crowd has stood since the queue was last empty.
    limit: Option<usize>,
    /// A call that ends while it is here is removed only when it gets to the front.
    queue: VecDeque<CallHandle>,
    /// When the scheduler was last seen without a crowd.
    uncrowded_at: Time,
    /// When the pull that ended last had left.
    left_at: Time,
}

/// A method's number is a hash of its name, so the upper half is enough to know it by. Returns that and its place in the table.
fn fingerprint(Method(number): Method) -> (u32, usize) {
    let upper = (number >> u32::BITS) as u32;
    (upper, upper as usize % METHODS)
}

impl Pulls {
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    /// The pulls that wait for a peer, oldest first.
    pub fn queued(&self, peer: PeerKey) -> impl DoubleEndedIterator<Item = CallHandle> {
        self.windows.get(&peer).into_iter().flat_map(|window| &window.queue).copied()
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
        Some(self.sessions.get(&self.peers[peer].session?)?.channel.flows.get()?)
    }

    /// Queues a call if it is a pull that has to wait, and returns whether it did.
    pub(super) fn hold_pull(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) -> bool {
        let call = &self.calls[handle];
        let Stage::Unsent(Unsent { request: Some(request), .. }) = &call.stage else { return false };
        if call.is_pull || call.slot.is_held() || !self.pulls.is_pull(now, request, &shared.config) {
            return false;
        }
        let flows = self.flows_with(call.peer);
        if let Some(flows) = flows.filter(|_| !self.pulls.windows.contains_key(&call.peer)) {
            // The scheduler last spoke when this peer's previous pull ended, which may be long ago.
            flows.set_crowded(false);
        }
        let is_crowded = flows.is_some_and(Flows::is_crowded);
        let new = || Window { out: 0, limit: None, queue: VecDeque::new(), uncrowded_at: now, left_at: now };
        let window = self.pulls.windows.entry(call.peer).or_insert_with(new);
        if !is_crowded {
            window.uncrowded_at = now;
            window.limit.take_if(|&mut limit| limit > 2 * window.out && window.queue.is_empty());
        } else if now >= window.uncrowded_at + STANDS_AFTER {
            window.limit.get_or_insert(window.out.max(LEAST_WINDOW));
        }
        let waits = !window.queue.is_empty() || window.limit.is_some_and(|limit| window.out >= limit);
        if waits {
            window.queue.push_back(handle);
            shared.counters.pulls_held += 1;
            self.set_timer(handle);
        } else {
            window.out += 1;
            self.calls[handle].is_pull = true;
        }
        waits
    }

    /// Takes a call that has ended. No other replaces a pull while there is a crowd, and two do otherwise, as in slow start.
    pub(super) fn end_pull(&mut self, call: &Call<T>, is_ok: bool) {
        let flight = if let Stage::Sent(flight) = &call.stage { Some(flight) } else { None };
        if let Some(flight) = flight.filter(|flight| is_ok || flight.has_long_response()) {
            self.pulls.on_response(flight.method, flight.has_long_response(), call.deadline);
        }
        if call.is_pull {
            self.leave_pull_window(call.peer, flight);
        }
    }

    pub(super) fn leave_pull_window(&mut self, peer: PeerKey, flight: Option<&Flight>) {
        let is_crowded = self.flows_with(peer).is_some_and(Flows::is_crowded);
        let Some(window) = self.pulls.windows.get_mut(&peer) else { return };
        window.out -= 1;
        let timing = flight.map(Flight::timing).unwrap_or_default();
        let least = LEAST_WINDOW * (1 + timing.served.div_duration_f32(CROWD_WAIT) as usize);
        window.limit = window.limit.map(|limit| least.max(if is_crowded { limit - 1 } else { limit + 1 }));
        window.left_at = timing.left_at.unwrap_or(window.left_at);
        if !window.queue.is_empty() {
            self.unblocked.push(peer);
        } else if window.out == 0 {
            self.pulls.windows.remove(&peer);
        }
    }

    /// Lets a batch of a peer's pulls go on if there is room, and sheds those that would hardly end in time.
    pub(super) fn release_pulls(&mut self, now: Time, peer: PeerKey, shared: &mut Shared<T>) {
        let has_room =
            |window: &Window, parts| window.limit.is_none_or(|limit| window.out + limit / parts < limit);
        let mut parts = BATCH_PARTS;
        while let Some(window) = self.pulls.windows.get_mut(&peer).filter(|window| has_room(window, parts)) {
            parts = usize::MAX;
            let Some(handle) = window.queue.pop_front() else {
                if window.out == 0 {
                    self.pulls.windows.remove(&peer);
                }
                return;
            };
            let Some(call) = self.calls.get_mut(handle) else { continue };
            if call.deadline - now < (2 * (now - window.left_at)).min(call.timeout() / 3) {
                self.end(handle, Err(SHED), shared);
            } else {
                (window.out, call.is_pull) = (window.out + 1, true);
                self.admit(now, now, handle, false, shared);
            }
        }
    }
}
