//! The lane's methods for its own calls.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Express;
use super::hedges::{Owner, second_leg};
use crate::crypto::RoleId;
use crate::express::caller::Call;
use crate::express::{CallHandle, Event, NewCall, Read, Sink, take_each};
use crate::failure::Refusal;
use crate::units::{Method, Time};

/// What the driver can be asked about a call's token. With `true`, the question is about its backup.
pub(super) struct Hooks<T> {
    may_leave: fn(&T, Time) -> bool,
    looked_up_at: fn(&T, bool) -> Time,
    role_of: fn(&T, bool) -> Option<RoleId>,
}

impl<T> Default for Hooks<T> {
    fn default() -> Self {
        Self { may_leave: |_, _| true, looked_up_at: |_, _| Time::NEVER, role_of: |_, _| None }
    }
}

impl<T> Hooks<T> {
    #[inline]
    fn call(&self, request: NewCall, token: &T, is_backup: bool) -> Call {
        Call {
            request,
            role: (self.role_of)(token, is_backup),
            looked_up_at: (self.looked_up_at)(token, is_backup),
            only_connects: false,
        }
    }
}

impl<T> Express<T> {
    /// Has `may_leave` asked about a call's token, with the time, before its request first leaves. If it refuses, the call ends "not
    /// executed". A driver can so learn without this state machine whether a call may have run.
    pub fn ask_before_sending(&mut self, may_leave: fn(&T, Time) -> bool) {
        self.hooks.may_leave = may_leave;
    }

    /// Has `looked_up_at` asked when the address of a token's call was looked up, or with `true` that of its backup. A call is
    /// [held](Event::Held) if its session is newer than that.
    pub fn hold_for_lookups(&mut self, looked_up_at: fn(&T, bool) -> Time) {
        self.hooks.looked_up_at = looked_up_at;
    }

    /// Has `role_of` asked in which role a token's call is made, or with `true` its backup's. A call that has none takes the
    /// role of its address, if any (rule K8).
    pub fn ask_for_roles(&mut self, role_of: fn(&T, bool) -> Option<RoleId>) {
        self.hooks.role_of = role_of;
    }

    /// Starts the calls of one step; a lone call is a step of one. Each call's token comes back in
    /// [`Event::Ended`], and `started` is shown it beside the call's handle.
    ///
    /// Under congestion a step waits whole. In an overload it may be shed whole, before any of its calls has left.
    pub fn step(
        &mut self,
        now: Time,
        calls: impl IntoIterator<Item = (NewCall, T)>,
        mut started: impl FnMut(&T, CallHandle),
    ) {
        self.now = now;
        let calls = calls.into_iter().map(|(request, token)| {
            let second = second_leg(&request).map(|second| self.hooks.call(second, &token, true));
            let mut call = self.hooks.call(request, &token, false);
            let owner = match second {
                Some(second) => self.hedges.pair(now, (&mut call, second), token),
                None => Owner::Application(token),
            };
            (call, owner)
        });
        let mut pairs = Vec::new();
        self.caller.step(now, calls, |owner, call| match *owner {
            Owner::Application(ref token) => started(token, call),
            Owner::Leg(pair, _) => pairs.push((pair, call)),
        });
        for (pair, call) in pairs {
            started(self.hedges.on_started(now, pair, call, &self.caller), call);
        }
    }

    /// While the host is short of processor time: how many more calls may start before steps end as [`SHED`], and when that limit
    /// lapses unless a later pass renews it (rule R9).
    pub fn room_for_calls(&self, now: Time) -> Option<(usize, Time)> {
        self.caller.room_for_calls(now)
    }

    /// Says that the driver has refused steps for lack of [room](Self::room_for_calls) since its last pass.
    pub fn on_refused_steps(&mut self, now: Time) {
        self.caller.on_refused_steps(now);
    }

    /// Lets each call of this one's step wait or be shed by itself, since its result is of use without the others (rule R7).
    pub fn split_step(&mut self, now: Time, call: CallHandle) {
        self.now = now;
        self.caller.split_step(now, call);
    }

    /// Opens or checks the session with `peer` ahead of need. It ends like a call with an empty response.
    pub fn connect_until(&mut self, now: Time, peer: SocketAddr, deadline: Time, token: T) -> CallHandle {
        let ping =
            NewCall { timeout: deadline - now, ..NewCall::new(peer, Method::PING, Bytes::new().into(), now) };
        let (call, mut handle) =
            (Call { only_connects: true, ..self.hooks.call(ping, &token, false) }, CallHandle::default());
        self.now = now;
        self.caller.step(now, [(call, Owner::Application(token))], |_, started| handle = started);
        handle
    }

    /// Starts a step of one call.
    pub fn call(&mut self, now: Time, call: NewCall, token: T) -> CallHandle {
        let mut handle = CallHandle::default();
        self.step(now, [(call, token)], |_, started| handle = started);
        handle
    }

    /// As [`connect_until`](Self::connect_until), with the longest timeout.
    pub fn connect(&mut self, now: Time, peer: SocketAddr, token: T) -> CallHandle {
        self.connect_until(now, peer, Time::NEVER, token)
    }

    /// Asks that a call stop. It still ends, with whatever turns out to be true.
    pub fn cancel(&mut self, now: Time, call: CallHandle) {
        self.now = now;
        self.hedges.cancel(now, call, &mut self.caller);
    }

    /// Lets a [held](Event::Held) call go on to `address`, which may be another than it had, or else ends it.
    pub fn release(&mut self, now: Time, call: CallHandle, address: Result<SocketAddr, Refusal>) {
        self.now = now;
        let Some((token, is_backup)) = self.held_token(call) else { return };
        let Hooks { role_of, looked_up_at, .. } = self.hooks;
        let found =
            address.map(|address| (address, role_of(token, is_backup), looked_up_at(token, is_backup)));
        self.caller.release(call, found);
    }

    /// Learns that there is a new pair key for `peer`, so that hellos which wait for one need not wait for their timers.
    pub fn on_pair_key(&mut self, now: Time, peer: SocketAddr) {
        self.caller.on_pair_key(now, peer);
    }

    /// The token of a held call that has not ended, and whether the call is a backup's leg.
    pub fn held_token(&self, call: CallHandle) -> Option<(&T, bool)> {
        self.hedges.token(self.caller.token(call)?)
    }

    /// The token of a hedged call that has not ended.
    pub fn hedged_token(&self, call: CallHandle) -> Option<&T> {
        self.hedges.token_of_pair(call)
    }

    /// Whether live peers seem not to get what is sent on any path but the first, as behind a firewall (rule P3).
    pub fn other_paths_seem_closed(&self) -> bool {
        self.caller.other_paths_seem_closed()
    }

    /// The peers that have left our tries unanswered for two seconds, in no order.
    pub fn suspects(&self) -> impl Iterator<Item = SocketAddr> + use<T> {
        self.caller.monitor().suspects().into_iter()
    }

    /// How often a peer has joined or left the [suspects](Self::suspects).
    pub fn suspect_changes(&self) -> u64 {
        self.caller.monitor().suspect_changes()
    }

    /// Whether `peer` is among the [suspects](Self::suspects).
    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.caller.monitor().is_suspect(peer)
    }

    /// The most unsent bundles that one pass has looked at since this was last asked.
    #[cfg(test)]
    pub(crate) fn take_most_looks(&mut self) -> usize {
        std::mem::take(&mut self.caller.most_looks)
    }

    /// Ends every call. Those that can leave now do so first, since one may be the last word of a stream.
    pub(super) fn close_calls(&mut self) {
        let Self { caller, hedges, hooks, ended, now, .. } = self;
        hedges.drop_unstarted(caller);
        let mut may_leave =
            |owner: &_, _| matches!(owner, Owner::Application(token) if (hooks.may_leave)(token, *now));
        caller.settle(*now, Read::Skipped, &mut may_leave, ended);
        caller.close(*now);
    }

    pub(super) fn settle_calls(&mut self, read: Read, sink: &mut impl Sink<T>) {
        let Self { caller, hedges, hooks, ended, now, .. } = self;
        if let Some(at) = read.fires(hedges.poll_timeout()) {
            hedges.handle_timeout(at, *now, caller);
        }
        // A leg's end may start or stop the other leg.
        let (mut read, mut has_ended_leg) = (read, true);
        while std::mem::take(&mut has_ended_leg) {
            let mut may_leave = |owner: &Owner<T>, server| match *owner {
                Owner::Application(ref token) => (hooks.may_leave)(token, *now),
                Owner::Leg(pair, leg) => {
                    hedges.lets_leave(*now, (pair, leg), server)
                        && hedges.token(owner).is_some_and(|(token, _)| (hooks.may_leave)(token, *now))
                }
            };
            caller.settle(*now, std::mem::replace(&mut read, Read::Skipped), &mut may_leave, ended);
            for held in caller.take_held() {
                sink.event(Event::Held(held));
            }
            take_each(ended, |(owner, result, timing)| {
                let event = match owner {
                    Owner::Application(token) => Some(Event::Ended(token, result, timing)),
                    Owner::Leg(pair, leg) => {
                        has_ended_leg = true;
                        hedges.on_leg_ended(*now, (pair, leg), (result, timing), caller)
                    }
                };
                if let Some(event) = event {
                    sink.event(event);
                }
            });
        }
    }
}
