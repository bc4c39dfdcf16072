//! Policy: which queue a step must wait in, until when, and for how long at most (rule R7).

use std::time::Duration;

use super::{BATCH_SHARE, GateId, patience};
use crate::express::caller::Caller;
use crate::express::caller::bundle::TOO_LATE_PARTS;
use crate::express::caller::calls::Call;
use crate::express::caller::congestion::Window;
use crate::express::caller::directory::Callee;
use crate::express::caller::gate::Gate;
use crate::express::caller::peers::Peer;
use crate::express::caller::windows::GONE_AFTER;
use crate::units::Time;

/// A queue at a full window is looked at this often, since its peer may fall silent.
pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(25);

impl<T> Caller<T> {
    pub(super) fn callee_of(&self, call: &Call) -> Callee {
        self.peers.callee(call.request.peer, call.role)
    }

    pub(super) fn peer(&self, callee: Callee) -> Option<&Peer> {
        Some(&self.peers.all[self.peers.find(callee)?])
    }

    pub(super) fn gate(&self, id: GateId) -> Option<&Gate> {
        id.map_or(Some(&self.admission.shared), |peer| Some(&self.peer(peer)?.gate))
    }

    pub(super) fn window(&self, id: GateId) -> Option<&Window> {
        id.map_or(Some(&self.windows.controller.shared), |peer| Some(&self.peer(peer)?.window.window))
    }

    pub(super) fn window_mut(&mut self, id: GateId) -> Option<&mut Window> {
        let Some(peer) = id else { return Some(&mut self.windows.controller.shared) };
        self.peers.find(peer).map(|key| &mut self.peers.all[key].window.window)
    }

    /// The queue that holds up these `calls`, which were `issued` then: one that is shut, or has a step that gives up before `rank`.
    /// Of several, it is the one that has waited longest.
    pub(super) fn shut_gate<'a>(
        &self,
        now: Time,
        calls: impl Iterator<Item = &'a Call> + Clone,
        (rank, issued): (Time, Time),
    ) -> Option<GateId> {
        let shut = |id: GateId| {
            let first = self.admission.queues.get(&id).and_then(|queue| queue.steps.first());
            let step = (calls.clone(), issued);
            match first.filter(|&&(other, _)| other < rank) {
                Some(&(other, _)) => (!self.is_exempt(now, id, step)).then_some((other, id)),
                None => (now < self.opens_at(now, id, step)).then_some((Time::NEVER, id)),
            }
        };
        let gates = std::iter::once(None)
            .chain(calls.clone().map(|call| Some(self.callee_of(call))))
            .filter_map(shut);
        gates.min_by_key(|&(first, _)| first).map(|(_, id)| id)
    }

    /// When a `step` of some calls, which was issued at some time, may pass a gate and its window, unless an answer comes first.
    pub(super) fn opens_at<'a>(
        &self,
        now: Time,
        id: GateId,
        step: (impl Iterator<Item = &'a Call> + Clone, Time),
    ) -> Time {
        let share = if id.is_none() { BATCH_SHARE } else { 1.0 };
        let opens_at = match self.gate(id).zip(self.window(id)) {
            Some((gate, window)) if window.has_room_for_step() => gate.opens_at(share).max(window.opens_at()),
            Some(_) => now + REVIEW_EVERY,
            None => Time(0),
        };
        if now < opens_at && self.is_exempt(now, id, step) { Time(0) } else { opens_at }
    }

    /// Whether gates let a call pass, since only other methods are slow at its peer.
    pub(super) fn is_spared(&self, call: &Call) -> bool {
        let spares = |peer: &Peer| peer.slow_methods.spares(call.request.method);
        !self.admission.reads_late && self.peer(self.callee_of(call)).is_some_and(spares)
    }

    /// Whether a step of these `calls`, which was `issued` then, need not wait in a queue.
    pub(super) fn is_exempt<'a>(
        &self,
        now: Time,
        id: GateId,
        (mut calls, issued): (impl Iterator<Item = &'a Call> + Clone, Time),
    ) -> bool {
        let is_limited = self.gate(id).is_some_and(|gate| now < gate.limited_until());
        let Some(callee) = id else {
            let has_room = is_limited && self.windows.controller.shared.has_room_for_step();
            let is_clear = |call, peer: &Peer| {
                (!is_limited || peer.is_clear(now) || self.is_spared(call))
                    && (has_room || self.is_clear_of_congestion(now, peer))
            };
            return calls
                .all(|call| self.peer(self.callee_of(call)).is_some_and(|peer| is_clear(call, peer)));
        };
        let Some(peer) = self.peer(callee) else { return false };
        let is_spared = |call| self.callee_of(call) != callee || self.is_spared(call);
        let window = &peer.window.window;
        if window.has_room_for_step() && now >= window.opens_at() && calls.clone().all(is_spared) {
            return true;
        }
        // Only an overload is a reason to refuse the calls to other peers. Those to this one still wait for its window, as bundles.
        let is_impaired = now > issued + GONE_AFTER && peer.window.window.is_impaired(now);
        peer.window.reorders(now)
            || !is_limited
                && (self.is_faulty(now, peer)
                    || is_impaired && calls.any(|call| self.callee_of(call) != callee))
    }

    /// For how long a step with this `timeout` may wait in a queue that is not overloaded. By staying, it ends "not executed".
    pub(super) fn patience_at(&self, now: Time, id: GateId, timeout: Duration) -> Duration {
        let (Some(gate), Some(window)) = (self.gate(id), self.window(id)) else { return patience(timeout) };
        let is_limited = now < gate.limited_until();
        if is_limited && window.has_room_for_step() {
            return patience(timeout);
        }
        // The shared window's overload holds for all peers behind it.
        let is_behind =
            id.and_then(|it| self.peer(it)).is_some_and(|it| !self.is_clear_of_congestion(now, it));
        let shared = self.windows.controller.shared.overload.patience(timeout).filter(|_| is_behind);
        let most = timeout - timeout / TOO_LATE_PARTS - window.time_needed(now, timeout);
        let most = if is_limited { most.min(patience(timeout)) } else { most };
        window.overload.patience(timeout).or(shared).unwrap_or(most)
    }
}
