//! Takes steps and their calls through the congestion windows, and sheds the steps that have waited too long (rule R7).
//!
//! A call needs a slot in its peer's window, and then one in the shared window. A step is admitted, whole, when none of the
//! windows that its calls need has anything older in its queue.

use std::time::Duration;

use super::backlog::{Front, Step, StepId};
use super::congestion::Gate;
use super::peers::PeerKey;
use super::session::Session;
use super::{Call, CallHandle, Caller, Stage, TOO_LATE_PARTS, Unsent};
use crate::express::{SHED, Shared};
use crate::units::Time;

/// A peer is gone when it has been silent for this long and two timeouts, which congestion seldom explains.
const GONE_AFTER: Duration = Duration::from_millis(100);

impl<T> Call<T> {
    /// All the time that a call was given, if it has not left.
    pub(super) fn timeout(&self) -> Duration {
        match &self.stage {
            Stage::Unsent(unsent) => unsent.timeout,
            Stage::Sent(_) => Duration::ZERO,
        }
    }

    fn has_siblings(&self) -> bool {
        matches!(&self.stage, Stage::Unsent(unsent) if unsent.step_calls > 1)
    }

    pub(super) fn is_urgent(&self) -> bool {
        matches!(&self.stage, Stage::Unsent(Unsent { request: Some(it), .. }) if it.is_urgent())
    }
}

impl<T> Caller<T> {
    /// Sends what it can of a new step, or queues all of it.
    pub(super) fn start(&mut self, now: Time, step: &[CallHandle], shared: &mut Shared<T>) {
        let gate = self.slowest_gate(now, step, None);
        let queued = gate.map(|gate| self.backlog.push_step(now, gate, step));
        for &handle in step {
            if let Stage::Unsent(unsent) = &mut self.calls[handle].stage {
                (unsent.step, unsent.step_calls) = (queued, step.len());
            }
            match queued {
                None => self.admit(now, now, handle, false, shared),
                Some(_) => self.set_timer(handle),
            }
        }
        self.dispatch(now, shared);
    }

    /// Makes a step of each of the calls that wait with this one, unless they have been admitted.
    pub fn split_step(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) {
        let Some(&Call { stage: Stage::Unsent(Unsent { step: Some(id), .. }), .. }) = self.calls.get(handle)
        else {
            return;
        };
        let Some(step) = self.backlog.take_step(id) else { return };
        if let Gate::Peer(peer) = step.gate {
            self.unblock(peer);
        }
        for call in step.calls {
            if self.calls.contains_key(call) {
                self.start(now, &[call], shared);
            }
        }
    }

    /// Of the windows that hold up a step, the one whose queue has waited longest. A step that has `waited` is held up only
    /// by what has waited longer, and a new one by a full window too.
    fn slowest_gate(&self, now: Time, calls: &[CallHandle], waited: Option<Duration>) -> Option<Gate> {
        let ahead = |gate| {
            let wait = self.backlog.wait(now, gate);
            let wait = wait
                .or_else(|| (waited.is_none() && !self.congestion.has_room(gate)).then_some(Duration::ZERO));
            wait.filter(|&wait| Some(wait) > waited).map(|wait| (wait, gate))
        };
        let calls = calls.iter().filter_map(|&call| self.calls.get(call)).filter(|call| !call.is_urgent());
        let shared = ahead(Gate::Shared).filter(|_| calls.clone().any(|call| !self.is_clear(call.peer)));
        let peers =
            calls.filter_map(|call| ahead(Gate::Peer(call.peer)).filter(|_| !self.is_faulty(now, call.peer)));
        peers.chain(shared).max_by_key(|&(wait, _)| wait).map(|(_, gate)| gate)
    }

    pub(super) fn session_with(&self, peer: PeerKey) -> Option<&Session> {
        self.sessions.get(&self.peers.get(peer)?.session?).map(Box::as_ref)
    }

    /// Whether a peer is clear of the bottleneck that the shared window is for, so that its calls need no slot there.
    fn is_clear(&self, peer: PeerKey) -> bool {
        !self.peers[peer].is_silent() && self.congestion.is_clear(peer)
    }

    /// Whether a peer has been silent for longer than congestion would explain.
    pub(super) fn is_gone(&self, now: Time, peer: PeerKey) -> bool {
        let since = self.peers.get(peer).and_then(|peer| peer.silent_since());
        since.is_some_and(|since| now > since + GONE_AFTER + 2 * self.rto.timeout())
    }

    /// Whether a peer's trouble is not congestion. Its window then holds up no step, and its retries take no shared slots.
    pub(super) fn is_faulty(&self, now: Time, peer: PeerKey) -> bool {
        self.is_gone(now, peer) || self.congestion.reorders(now, peer)
    }

    /// Whether a call may pass its peer's window. One that would only wait for a handshake may, and comes back after that.
    fn peer_has_room(&self, now: Time, peer: PeerKey, shared: &Shared<T>) -> bool {
        self.congestion.has_room(Gate::Peer(peer))
            || !self.session_with(peer).is_some_and(|it| {
                it.is_trusted(now, &shared.keys) || it.calls().len() == 0 && it.is_undoubted(&shared.keys)
            }) && self.is_gone(now, peer)
    }

    /// Takes a call of an admitted step as far as the windows allow. It has waited `since` then.
    pub(super) fn admit(
        &mut self,
        now: Time,
        since: Time,
        handle: CallHandle,
        has_slot: bool,
        shared: &mut Shared<T>,
    ) {
        let Some(call) = self.calls.get(handle) else { return };
        if call.is_urgent() {
            return self.send_call(now, handle, true, shared);
        }
        if self.hold_back(now, handle, shared) {
            return;
        }
        let call = &self.calls[handle];
        let peer = call.peer;
        // The receiver paces a long request, and short calls must not wait behind its head.
        let is_long = match (&call.stage, self.session_with(peer)) {
            (Stage::Unsent(Unsent { request: Some(it), .. }), Some(session)) => {
                session.channel.theirs.head_bytes(it.body.len()) < it.body.len()
            }
            _ => true,
        };
        if !call.slot.is_held() && !is_long {
            if !self.peer_has_room(now, peer, shared) {
                self.backlog.push_admitted(since, Gate::Peer(peer), handle);
                return self.set_timer(handle);
            }
            self.congestion.take(Gate::Peer(peer), &mut self.calls[handle].slot);
        }
        let has_room = has_slot || self.congestion.has_room(Gate::Shared);
        let bypasses = (!has_room || self.congestion.is_congested(now))
            && (self.is_clear(peer) || self.congestion.reorders(now, peer));
        if has_room || bypasses {
            return self.send_call(now, handle, bypasses, shared);
        }
        self.backlog.push_admitted(since, Gate::Shared, handle);
        self.set_timer(handle);
    }

    /// Has the next [`Self::dispatch`] look at a peer's queue.
    pub(super) fn unblock(&mut self, peer: PeerKey) {
        if self.unblocked.last() != Some(&peer) && self.backlog.front(Gate::Peer(peer)).is_some() {
            self.unblocked.push(peer);
        }
    }

    /// Lets the front of a queue go on if it may, or sheds it. Returns whether the queue has moved.
    pub(super) fn advance(&mut self, now: Time, gate: Gate, shared: &mut Shared<T>) -> bool {
        let (Some(front), Some(waited)) = (self.backlog.front(gate), self.backlog.wait(now, gate)) else {
            return false;
        };
        match front {
            Front::Call(handle) => {
                // A step that has begun to leave should end whole, so near its deadline it has the room that retries have.
                let hurries = self.calls.get(handle).is_some_and(|call| {
                    gate == Gate::Shared
                        && call.has_siblings()
                        && self.congestion.has_room_to_retry()
                        && self.is_too_late(now, gate, call, false)
                });
                let may_go = self.calls.get(handle).is_none_or(|call| match gate {
                    Gate::Peer(peer) => self.peer_has_room(now, peer, shared),
                    Gate::Shared => hurries || self.congestion.has_room(gate) || self.is_clear(call.peer),
                });
                if may_go {
                    self.backlog.pop(gate, front);
                    match self.calls.get(handle).is_some_and(|call| self.is_too_late(now, gate, call, true)) {
                        true => self.end(handle, Err(SHED), shared),
                        false => self.admit(now, now - waited, handle, hurries, shared),
                    }
                }
                // Nor may the calls that wait for a faulty peer hold up the steps behind them.
                may_go
                    || matches!(gate, Gate::Peer(peer) if self.is_faulty(now, peer))
                        && self
                            .backlog
                            .first_step(gate)
                            .is_some_and(|id| self.advance_step(now, gate, id, shared))
            }
            Front::Step(id) => self.advance_step(now, gate, id, shared),
        }
    }

    fn advance_step(&mut self, now: Time, gate: Gate, id: StepId, shared: &mut Shared<T>) -> bool {
        let Some((step, first)) = self.backlog.step(id).and_then(|step| Some((step, self.first_open(step)?)))
        else {
            self.backlog.pop(gate, Front::Step(id));
            self.backlog.take_step(id);
            return true;
        };
        let is_exempt = match gate {
            Gate::Peer(peer) => {
                let mut calls = step.calls.iter().filter_map(|&call| self.calls.get(call));
                // Only an overload is a reason to refuse the calls to other peers.
                self.is_faulty(now, peer)
                    || now > step.since + GONE_AFTER
                        && self.congestion.is_impaired(now, gate)
                        && calls.any(|call| call.peer != peer)
            }
            Gate::Shared => step
                .calls
                .iter()
                .filter_map(|&call| self.calls.get(call))
                .all(|call| self.is_clear(call.peer)),
        };
        let sheds = self.is_too_late(now, gate, first, false)
            || self.congestion.sheds_early(gate, now - step.since, first.timeout());
        if sheds && !is_exempt {
            self.shed(now, id, shared);
            return true;
        }
        if !is_exempt && !self.congestion.has_room(gate) {
            return false;
        }
        self.backlog.pop(gate, Front::Step(id));
        let Some(step) = self.backlog.take_step(id) else { return true };
        match self.slowest_gate(now, &step.calls, Some(now - step.since)) {
            Some(gate) => self.backlog.put_back(id, Step { gate, ..step }),
            None => step.calls.into_iter().for_each(|call| self.admit(now, step.since, call, false, shared)),
        }
        true
    }

    fn first_open(&self, step: &Step) -> Option<&Call<T>> {
        step.calls.iter().find_map(|&call| self.calls.get(call))
    }

    /// Whether a call that has waited for much of its time would hardly be answered in the rest. By staying, it ends "not executed".
    fn is_too_late(&self, now: Time, gate: Gate, call: &Call<T>, is_admitted: bool) -> bool {
        let (timeout, left) = (call.timeout(), call.deadline - now);
        left < timeout * 3 / 4
            && left < timeout / TOO_LATE_PARTS + self.congestion.time_needed(now, gate, timeout, is_admitted)
    }

    /// Ends all the calls of a step, unless it has been admitted.
    pub(super) fn shed(&mut self, now: Time, id: StepId, shared: &mut Shared<T>) {
        let Some(step) = self.backlog.take_step(id) else { return };
        let Some(timeout) = self.first_open(&step).map(Call::timeout) else { return };
        self.congestion.on_shed(now, step.gate, now - step.since, timeout);
        shared.counters.steps_shed += 1;
        step.calls.into_iter().for_each(|call| self.end(call, Err(SHED), shared));
    }
}
