//! The lane's methods for its own calls.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Lane;
use super::hedges::{Owner, second_leg};
use crate::crypto::RoleId;
use crate::express::bundles::Call;
use crate::express::{CallHandle, Event, NewCall, Read, Sink};
use crate::failure::Refusal;
use crate::units::{Method, Time};

/// What the driver can be asked about a call's token. With `true`, the question is about its backup.
pub(super) struct Hooks<T> {
    may_leave: fn(&T) -> bool,
    looked_up_at: fn(&T, bool) -> Time,
    role_of: fn(&T, bool) -> Option<RoleId>,
}

impl<T> Default for Hooks<T> {
    fn default() -> Self {
        Self { may_leave: |_| true, looked_up_at: |_, _| Time::NEVER, role_of: |_, _| None }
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

impl<T> Lane<T> {
    pub fn ask_before_sending(&mut self, may_leave: fn(&T) -> bool) {
        self.hooks.may_leave = may_leave;
    }

    pub fn hold_for_lookups(&mut self, looked_up_at: fn(&T, bool) -> Time) {
        self.hooks.looked_up_at = looked_up_at;
    }

    pub fn ask_for_roles(&mut self, role_of: fn(&T, bool) -> Option<RoleId>) {
        self.hooks.role_of = role_of;
    }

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

    pub fn room_for_calls(&self, now: Time) -> Option<(usize, Time)> {
        self.caller.room_for_calls(now)
    }

    pub fn on_refused_steps(&mut self, now: Time) {
        self.caller.on_refused_steps(now);
    }

    pub fn split_step(&mut self, now: Time, call: CallHandle) {
        self.now = now;
        self.caller.split_step(now, call);
    }

    pub fn connect_until(&mut self, now: Time, peer: SocketAddr, deadline: Time, token: T) -> CallHandle {
        let ping =
            NewCall { timeout: deadline - now, ..NewCall::new(peer, Method::PING, Bytes::new().into(), now) };
        let (call, mut handle) =
            (Call { only_connects: true, ..self.hooks.call(ping, &token, false) }, CallHandle::default());
        self.now = now;
        self.caller.step(now, [(call, Owner::Application(token))], |_, started| handle = started);
        handle
    }

    pub fn cancel(&mut self, now: Time, call: CallHandle) {
        self.now = now;
        self.hedges.cancel(now, call, &mut self.caller);
    }

    pub fn release(&mut self, now: Time, call: CallHandle, address: Result<SocketAddr, Refusal>) {
        self.now = now;
        let Some((token, is_backup)) = self.held_token(call) else { return };
        let Hooks { role_of, looked_up_at, .. } = self.hooks;
        let found =
            address.map(|address| (address, role_of(token, is_backup), looked_up_at(token, is_backup)));
        self.caller.release(call, found);
    }

    pub fn on_pair_key(&mut self, now: Time, peer: SocketAddr) {
        self.caller.on_pair_key(now, peer);
    }

    pub fn held_token(&self, call: CallHandle) -> Option<(&T, bool)> {
        self.hedges.token(self.caller.token(call)?)
    }

    pub fn hedged_token(&self, call: CallHandle) -> Option<&T> {
        self.hedges.token_of_pair(call)
    }

    pub fn other_paths_seem_closed(&self) -> bool {
        self.caller.other_paths_seem_closed()
    }

    pub fn suspects(&self) -> Vec<SocketAddr> {
        self.caller.monitor().suspects()
    }

    pub fn suspect_changes(&self) -> u64 {
        self.caller.monitor().suspect_changes()
    }

    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.caller.monitor().is_suspect(peer)
    }

    /// Ends every call. Those that can leave now do so first, since one may be the last word of a stream.
    pub(super) fn close_calls(&mut self) {
        let Self { caller, hedges, hooks, ended, now, .. } = self;
        hedges.drop_unstarted(caller);
        let mut may_leave =
            |owner: &_, _| matches!(owner, Owner::Application(token) if (hooks.may_leave)(token));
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
                Owner::Application(ref token) => (hooks.may_leave)(token),
                Owner::Leg(pair, leg) => {
                    hedges.lets_leave(*now, (pair, leg), server)
                        && hedges.token(owner).is_some_and(|(token, _)| (hooks.may_leave)(token))
                }
            };
            caller.settle(*now, std::mem::replace(&mut read, Read::Skipped), &mut may_leave, ended);
            for held in caller.take_held() {
                sink.event(Event::Held(held));
            }
            for (owner, result, timing) in ended.drain(..) {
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
            }
        }
    }
}
