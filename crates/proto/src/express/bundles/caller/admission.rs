//! The steps that wait for a [`Gate`], unsent and with no number or packet.
//!
//! Each peer has a gate, and all peers share one more: for this host's own processor, and for a bottleneck in front of many peers.
//! A step starts when all of its gates are open. Until then it is in the queue of one that is shut.
//!
//! A step may wait for most of its time, since a burst that fits must not fail. Once one has waited that long at a gate that is
//! moving, the load does not fit. The queue is then *overloaded*: it is kept short, and the excess is refused as it is made.
//!
//! What must stay true: a step starts whole or is refused whole, and each queue has a timer set for its first step.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use smallvec::{SmallVec, smallvec};

use super::Caller;
use super::bundle::BundleKey;
use super::calls::Call;
use super::directory::Callee;
use super::gate::{Gate, K, Sample, secs};
use crate::MAX_TIMEOUT;
use crate::express::losses::Losses;
use crate::express::{CallHandle, SHED, Timing};
use crate::failure::Failure;
use crate::timers::{TIMERS_PER_PASS, Timers};
use crate::units::Time;
use crate::wire::bundle::Echo;

/// A peer's gate, or with `None` the shared one.
type GateId = Option<Callee>;

slotmap::new_key_type! {
    struct StepKey;
}

struct Step {
    /// Some may have ended.
    calls: SmallVec<[CallHandle; 2]>,
    waiting: usize,
    issued: Time,
    gives_up_at: Time,
    gate: GateId,
}

struct Queue {
    /// By when they give up.
    steps: BTreeSet<(Time, StepKey)>,
    calls: usize,
    overloaded_until: Time,
    due: Time, moving_since: Time, started: usize, started_at: Time,
}

/// What a bundle adds to its two gates.
#[derive(Default)]
pub struct Share {
    calls: u32,
    /// How many calls were open when it was made: at its peer's gate, and at the shared one.
    ahead: [u32; 2], limits: [f32; 2],
    /// It has had an answer. Its later ones may have waited only for its own earlier calls.
    answered: u32, in_handlers: f32,
}

/// An echo about a bundle that left at `left_at`. It has `waited` in this host's socket.
#[derive(Clone, Copy)]
pub struct Heard {
    pub echo: Echo,
    pub waited: Duration,
    pub left_at: Time,
}

/// What is known of the network between here and a peer.
pub struct PathState {
    /// In seconds.
    least_round_trip: f32,
    /// Since the last sample.
    losses: Losses,
    since: Time, clean: u8, serial: u64,
}

impl Default for PathState {
    fn default() -> Self {
        Self { least_round_trip: f32::INFINITY, losses: Losses::default(), since: Time(0), clean: 0, serial: 0 }
    }
}

impl PathState {
    #[inline]
    pub fn count(&mut self, Losses { packets, lost }: Losses) {
        self.losses = Losses {
            packets: self.losses.packets.saturating_add(packets),
            lost: self.losses.lost.saturating_add(lost),
        };
    }
}

#[derive(Default)]
pub struct Admission {
    shared: Gate,
    last_to_lose: Option<super::bundle::PeerKey>, serial: u64, me: usize, born: Option<Time>,
    /// No gate has a limit from then on.
    limited_until: Time,
    calls: FxHashMap<CallHandle, (Call, StepKey)>,
    steps: SlotMap<StepKey, Step>,
    queues: FxHashMap<GateId, Queue>,
    timers: Timers<GateId>,
    /// The step that is being made.
    pub forming: Vec<(CallHandle, Call)>,
}

impl Admission {
    /// Whether every step may start at once.
    #[inline]
    pub fn is_open(&self, now: Time) -> bool {
        now >= self.limited_until && self.queues.is_empty()
    }

    /// Counts a call that joins a bundle.
    #[inline]
    pub fn on_start(&mut self, share: &mut Share, gate: &mut Gate) {
        if share.calls == 0 {
            share.ahead = [gate.open, self.shared.open];
 share.limits = [gate.window(), self.shared.window()];
        }
        share.calls += 1;
        gate.open += 1;
        self.shared.open += 1;

    }

    /// Counts the calls of a bundle that have ended, if so many are `left`.
    #[inline]
    pub fn on_end(&mut self, (share, left): (&mut Share, usize), (peer, gate): (Callee, &mut Gate)) {
        // Calls that their server holds were never counted.
        let ended = share.calls.saturating_sub(left as u32);
        share.calls -= ended;
        gate.open -= ended;
        self.shared.open -= ended;
        if !self.queues.is_empty() {
            self.wake(Some(peer));
            self.wake(None);
        }
    }

    pub fn poll_timeout(&mut self) -> Time {
        self.timers.next(|id| Some(self.queues.get(&id)?.due))
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.steps.is_empty() && self.shared.open == 0
    }

    /// Has the next pass look at a gate's queue.
    fn wake(&mut self, id: GateId) {
        if let Some(queue) = self.queues.get_mut(&id).filter(|queue| !queue.steps.is_empty()) {
            self.timers.advance(id, &mut queue.due, Time(0));
        }
    }

    /// For how long the first step at a gate has waited.
    fn waited(
        queues: &FxHashMap<GateId, Queue>,
        steps: &SlotMap<StepKey, Step>,
        now: Time,
        id: GateId,
    ) -> Option<Duration> {
        let queue = queues.get(&id)?;
        Some(queue.steps.first().map_or(Duration::ZERO, |&(_, key)| now - steps[key].issued))
    }

    fn enqueue(&mut self, key: StepKey, id: GateId) {
        let step = &mut self.steps[key];
        let queue = self.queues.entry(id).or_insert_with(|| Queue {
            steps: BTreeSet::new(),
            calls: 0,
            overloaded_until: Time(0),
            due: Time::NEVER, moving_since: Time(0), started: 0, started_at: Time(0),
        });
        step.gate = id;
        queue.calls += step.calls.len();
        queue.steps.insert((step.gives_up_at, key));
        if queue.steps.first().is_some_and(|&(_, first)| first == key) {
            self.wake(id);
        }
    }

    fn dequeue(&mut self, key: StepKey) {
        let step = &self.steps[key];
        if let Some(queue) = self.queues.get_mut(&step.gate) {
            queue.steps.remove(&(step.gives_up_at, key));
            queue.calls -= step.calls.len();
        }
    }

    /// Takes the calls of a step that is in no queue.
    fn take_step(&mut self, key: StepKey) -> Vec<(CallHandle, Call)> {
        let handles = self.steps.remove(key).into_iter().flat_map(|step| step.calls);
        handles.filter_map(|handle| Some((handle, self.calls.remove(&handle)?.0))).collect()
    }
}

impl<T> Caller<T> {
    /// While this host is overloaded: how many more calls may be made before steps end as [`SHED`], and until when that holds.
    pub fn room_for_calls(&self, now: Time) -> Option<(usize, Time)> {
        let Admission { shared, queues, .. } = &self.admission;
        let queue = queues.get(&None).filter(|queue| now < queue.overloaded_until && K.room > 0.0)?;
        let room = (1.0 + K.queue) * shared.window() - shared.open as f32 - queue.calls as f32;
        Some(((room.ceil() as usize).max(queue.steps.is_empty().into()), queue.overloaded_until))
    }

    /// Says that the driver has refused steps for lack of that room, so the overload goes on.
    pub fn on_refused_steps(&mut self, now: Time) {
        self.prolong_overload(now, None);
    }

    /// Lets each call of this one's step wait or be refused by itself, since its result is of use without the others.
    pub fn split_step(&mut self, now: Time, call: CallHandle) {
        let Some(&(_, key)) = self.admission.calls.get(&call) else { return };
        if self.admission.steps[key].waiting > 1 {
            self.admission.dequeue(key);
            for call in self.admission.take_step(key) {
                self.admission.forming.push(call);
                self.admit(now);
            }
        }
    }

    /// Starts the step that is forming, has it wait, or refuses it.
    #[cold]
    pub(super) fn admit(&mut self, now: Time) {
        let mut calls = std::mem::take(&mut self.admission.forming);
        match self.shut_gate(now, calls.iter().map(|(_, call)| self.callee_of(call)), Time::NEVER) {
            _ if calls.is_empty() => {}
            None => self.start_step(now, calls.drain(..)),
            Some(id) => {
                let times = calls.iter().map(|(_, Call { request, .. })| {
                    (request.issued + request.timeout.min(MAX_TIMEOUT).mul_f32(K.patience), request.issued)
                });
                let (gives_up_at, issued) = times.min().unwrap_or_default();
                let key = self.admission.steps.insert(Step {
                    calls: smallvec![],
                    waiting: calls.len(),
                    issued,
                    gives_up_at,
                    gate: id,
                });
                for (handle, call) in calls.drain(..) {
                    self.admission.steps[key].calls.push(handle);
                    self.admission.calls.insert(handle, (call, key));
                }
                self.admission.enqueue(key, id);
            }
        }
        self.admission.forming = calls;
    }

    /// Ends a call if it is waiting for a gate.
    pub(super) fn end_waiting(&mut self, call: CallHandle, failure: &Failure) {
        let Some((waiting, key)) = self.admission.calls.remove(&call) else { return };
        self.refuse_call((call, waiting), failure);
        self.admission.steps[key].waiting -= 1;
        if self.admission.steps[key].waiting == 0 {
            self.admission.dequeue(key);
            self.admission.steps.remove(key);
        }
    }

    /// Starts or refuses the steps whose wait is over.
    #[inline]
    pub(super) fn review_gates(&mut self, now: Time) {
        let mut budget = 8 * TIMERS_PER_PASS;
        while budget > 0
            && let Some(id) = self.admission.timers.pop(now, |id| Some(self.admission.queues.get(&id)?.due))
        {
            let due = loop {
                budget -= 1;
                match self.review_first_step(now, id) {
                    None if budget > 0 => {}
                    due => break due.unwrap_or(now),
                }
            };
            let Admission { queues, timers, .. } = &mut self.admission;
            match queues.get_mut(&id) {
                Some(queue) if due != Time::NEVER => timers.set(id, &mut queue.due, due),
                _ => _ = queues.remove(&id),
            }
            if self.admission.queues.is_empty() {
                (self.admission.calls, self.admission.steps) = Default::default();
            }
        }
    }

    /// Takes the first step out of a gate's queue, or else says when to look again.
    fn review_first_step(&mut self, now: Time, id: GateId) -> Option<Time> {
        let queue = &self.admission.queues[&id];
        let is_overloaded = now < queue.overloaded_until;
        let Some(&(gives_up_at, key)) = queue.steps.first() else {
            return Some(if is_overloaded { queue.overloaded_until } else { Time::NEVER });
        };
        let (gate, issued) = (self.gate(id), self.admission.steps[key].issued);
        let timeout = (gives_up_at - issued).div_f32(K.patience);
        let refused_at = if is_overloaded { gives_up_at.min(issued + secs(K.brief)) } else { gives_up_at };
        let is_hopeless = K.predict > 0.0 && !is_overloaded && now - issued > secs(K.predict) && gate.is_some_and(|gate| gate.silence(now) < secs(0.25)) && queue.started > 0 && now - queue.started_at < secs(0.25) && now - queue.moving_since > secs(K.predict)
            && queue.calls as f32 * (now - queue.moving_since).as_secs_f32() > 2.0 * (queue.started as f32 + gate.map_or(0.0, Gate::window));
        let refused_at = if is_hopeless { now } else { refused_at };
        let due = gate.map_or(now, Gate::opens_at).min(refused_at);
        if now < due {
            return Some(due);
        }
        let is_moving = gate.is_some_and(|gate| gate.silence(now) < secs(0.25));
        let is_lifo = is_overloaded && K.lifo > 0.0 || K.lifo > 1.0;
        let (gives_up_at, key) = match queue.steps.last() {
            Some(&(_, last)) if is_lifo && now < refused_at => (Time(0), last),
            _ => (gives_up_at, key),
        };
        if K.trace > 1.0 && now >= refused_at { eprintln!("REF me{} {:.2} {:?} over {is_overloaded} moving {is_moving} waited {:?} {}", self.admission.me, (now - self.admission.born.unwrap_or(now)).as_secs_f32(), id.map(|it| it.address.ip()), now - issued, gate.map_or(String::new(), |it| it.describe(now))); }
        self.admission.dequeue(key);
        if now >= refused_at {
            if is_moving && (is_overloaded || timeout >= MAX_TIMEOUT.mul_f32(0.9)) {
                self.prolong_overload(now, id);
            }
            let calls = self.admission.take_step(key);
            self.refuse_step(calls);
            return None;
        }
        let calls = self.admission.steps[key].calls.iter().filter_map(|call| self.admission.calls.get(call));
        match self.shut_gate(now, calls.map(|(call, _)| self.callee_of(call)), gives_up_at) {
            Some(other) => self.admission.enqueue(key, other),
            None => {
                let calls = self.admission.take_step(key);
                if let Some(queue) = self.admission.queues.get_mut(&id) {
                    if now - std::mem::replace(&mut queue.started_at, now) > secs(0.4) { (queue.moving_since, queue.started) = (now, 0) }
                    queue.started += calls.len();
                }
                self.start_step(now, calls);
            }
        }
        None
    }

    fn callee_of(&self, call: &Call) -> Callee {
        self.peers.callee(call.request.peer, call.role)
    }

    fn gate(&self, id: GateId) -> Option<&Gate> {
        match id {
            Some(peer) => Some(&self.peers.all[self.peers.find(peer)?].gate),
            None => Some(&self.admission.shared),
        }
    }

    fn gate_mut(&mut self, id: GateId) -> Option<&mut Gate> {
        match id {
            Some(peer) => self.peers.find(peer).map(|key| &mut self.peers.all[key].gate),
            None => Some(&mut self.admission.shared),
        }
    }

    /// A gate on the way to these `peers` that is shut, or has a step waiting that gives up sooner than this one.
    fn shut_gate(&self, now: Time, peers: impl Iterator<Item = Callee> + Clone, gives_up_at: Time) -> Option<GateId> {
        let is_clear = |peer| self.peers.find(peer).is_some_and(|key| self.peers.all[key].is_clear(now));
        let shared = (!peers.clone().all(is_clear)).then_some(None);
        shared.into_iter().chain(peers.map(Some)).find(|&id| {
            let first = self.admission.queues.get(&id).and_then(|queue| queue.steps.first());
            first.is_some_and(|&(other, _)| other < gives_up_at)
                || self.gate(id).is_some_and(|gate| now < gate.opens_at())
        })
    }

    fn prolong_overload(&mut self, now: Time, id: GateId) {
        if let Some(queue) = self.admission.queues.get_mut(&id) {
            queue.overloaded_until = now + secs(K.calm);
        }
    }

    fn start_step(&mut self, now: Time, calls: impl IntoIterator<Item = (CallHandle, Call)>) {
        self.admission.serial += 1;
        let serial = self.admission.serial;
        for (index, (handle, call)) in calls.into_iter().enumerate() {
            let peer = self.callee_of(&call);
            self.join_bundle(handle, call);
            if let Some(peer) = self.peers.find(peer).map(|key| &mut self.peers.all[key]) {
                peer.gate.on_call(now, std::mem::replace(&mut peer.path.serial, serial) != serial, 0.0);
            }
            self.admission.shared.on_call(now, index == 0, K.batch);
        }
    }

    fn refuse_step(&mut self, calls: impl IntoIterator<Item = (CallHandle, Call)>) {
        self.counters.steps_shed += 1;
        calls.into_iter().for_each(|call| self.refuse_call(call, &SHED));
    }

    fn refuse_call(&mut self, (handle, Call { request, .. }): (CallHandle, Call), failure: &Failure) {
        self.orders.discard(request.body);
        self.calls.end(handle, Err(failure.clone()), Timing::default(), &mut self.counters);
    }

    /// Shows a bundle's gates an `echo` that has `waited` in our socket. A status counts only if it tells of a long wait.
    #[inline]
    pub(super) fn sample_gates(
        &mut self,
        now: Time,
        key: BundleKey,
        Heard { echo, waited, left_at }: Heard,
        answered: u32,
    ) {
        let Admission { shared, limited_until, queues, steps, last_to_lose, me, born, .. } = &mut self.admission;
        static N: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(1);
        if *me == 0 { *me = N.fetch_add(1, std::sync::atomic::Ordering::Relaxed) }
        let bundle = &mut self.bundles[key];
        let (share, peer) = (&mut bundle.share, &mut self.peers.all[bundle.peer]);
        let in_handler = echo.served.saturating_sub(echo.queued).as_secs_f32();
        let in_server = echo.waited.as_secs_f32() + (echo.queued.as_secs_f32() - share.in_handlers).max(0.0);
        if answered == 0 && in_server < K.host && peer.path.losses.lost == 0 {
            return;
        }
        let earlier = share.answered;
        if answered > 0 {
            (share.answered, share.in_handlers) = (earlier + answered, share.in_handlers + in_handler);
        }
        let in_network =
            (now - echo.stamp.before(now)).saturating_sub(waited + echo.waited + echo.held).as_secs_f32();
        peer.path.least_round_trip = peer.path.least_round_trip.min(in_network);
        let step_calls = [peer.gate.step_calls(), shared.step_calls()];
        let window = |gate: usize| ((share.ahead[gate] + earlier + answered.max(1)) as f32).max(step_calls[gate]).min(share.limits[gate]);
        let theirs = Sample {
            calls: answered.max(1),
            window: window(0),
            is_first: share.ahead[0] == 0,
            took: (now - left_at).as_secs_f32(),
            in_hosts: in_server,
 repairs: (now - left_at).saturating_sub(echo.served + waited + echo.waited).as_secs_f32() - in_network,
            in_network: in_network - peer.path.least_round_trip,
            losses: std::mem::take(&mut peer.path.losses),
        };
        let id = Some(peer.callee());
        let is_minor = peer.gate.open as f32 * K.busy <= shared.open as f32;
        let is_quiet = (is_minor || (peer.gate.open as f32) < K.few && peer.gate.open < shared.open) && now >= peer.gate.limited_until();
        let own = if is_quiet { Sample { in_network: 0.0, losses: Losses::default(), ..theirs } } else { theirs };
        peer.gate.on_sample(now, &own, || Admission::waited(queues, steps, now, id));
        if K.credits > 0.0 {
 peer.gate.on_credit(now, echo.credit.as_secs_f32() * 1e3, theirs.took);
}
        if let Some(link) = &mut peer.link {
            link.least_wait = (secs(peer.gate.round_trip()), peer.gate.limited_until());
            link.stated_wait = (echo.waited + echo.queued).mul_f32(K.probe / 2.0);
        }
        let whole = Sample { window: window(1), in_hosts: in_server + waited.as_secs_f32(), ..theirs };
        let is_clean = whole.losses.lost == 0 && whole.pressure() < K.clear;
        (peer.path.clean, peer.path.since) = (if is_clean { peer.path.clean.saturating_add(1) } else { 0 }, now);
        // The trouble of a peer with many of the open calls is its own gate's to cure.
        let ours = if is_quiet || is_minor { whole } else { Sample { in_hosts: waited.as_secs_f32(), in_network: 0.0, losses: Losses::default(), ..whole } };
        let mut ours = ours;
        if K.sl == 0.0 || K.sl > 1.0 && ours.losses.lost > 0 && last_to_lose.replace(bundle.peer) == Some(bundle.peer) {
            ours.losses = Losses::default();
        }
        if K.shared > 0.0 && !(now < shared.limited_until() && peer.is_clear(now) && K.b == 0.0) {
            shared.on_sample(now, &ours, || Admission::waited(queues, steps, now, None));
        }
        self.rto.on_bottleneck(secs(shared.round_trip()), shared.limited_until());
        if K.trace > 0.0 && std::env::var("LB_WHO").is_ok_and(|who| who == format!("{}", *me % 1000)) {
            let q = |id| (queues.get(&id).map(|it| (it.calls, now < it.overloaded_until)), Admission::waited(queues, steps, now, id).unwrap_or_default().as_millis());
            eprintln!("{:.3} {} n{} ah{:?} took {:.3} h {:.3} net {:.3} l {}/{} | {} {:?} | {} {:?}", (now - *born.get_or_insert(now)).as_secs_f32(), peer.address.ip(), theirs.calls, share.ahead, theirs.took, theirs.in_hosts, theirs.in_network, theirs.losses.lost, theirs.losses.packets, peer.gate.describe(now), q(Some(peer.callee())), shared.describe(now), q(None));
        }
        *limited_until = (*limited_until).max(shared.limited_until()).max(peer.gate.limited_until());
    }
}

impl super::peers::Peer {
    fn is_clear(&self, now: Time) -> bool {
        K.clear > 0.0 && f32::from(self.path.clean) >= K.e && (self.gate.open == 0 || now - self.path.since < secs(K.host * K.clear))
    }
}

impl<T> Caller<T> {
    /// Takes an echo about a bundle that has ended, which left at `left_at`.
    #[cold]
    pub(super) fn sample_late(&mut self, now: Time, peer: super::bundle::PeerKey, (echo, left_at): (Echo, Time)) {
        let Admission { limited_until, queues, steps, .. } = &mut self.admission;
        let peer = &mut self.peers.all[peer];
        let (in_hosts, id) = ((echo.waited + echo.queued).as_secs_f32(), Some(peer.callee()));
        if K.late > 0.0 && in_hosts > 1.0 {
            let window = peer.gate.window().min(peer.gate.open.max(1) as f32);
            let sample = Sample { calls: 32, window, is_first: true, took: (now - left_at).as_secs_f32(), in_hosts, ..Sample::default() };
            peer.gate.on_sample(now, &sample, || Admission::waited(queues, steps, now, id));
            *limited_until = (*limited_until).max(peer.gate.limited_until());
        }
    }
}
