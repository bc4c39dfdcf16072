//! The lane's methods for its own calls.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Lane;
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
        started: impl FnMut(&T, CallHandle),
    ) {
        self.now = now;
        let calls =
            calls.into_iter().map(|(request, token)| (self.hooks.call(request, &token, false), token));
        self.caller.step(now, calls, started);
    }

    pub fn room_for_calls(&self, _now: Time) -> Option<(usize, Time)> {
        None
    }

    pub fn split_step(&mut self, _now: Time, _call: CallHandle) {}

    pub fn connect_until(&mut self, now: Time, peer: SocketAddr, deadline: Time, token: T) -> CallHandle {
        let ping =
            NewCall { timeout: deadline - now, ..NewCall::new(peer, Method::PING, Bytes::new().into(), now) };
        let mut handle = CallHandle::default();
        self.step(now, [(ping, token)], |_, started| handle = started);
        handle
    }

    pub fn cancel(&mut self, now: Time, call: CallHandle) {
        self.now = now;
        self.caller.cancel(now, call);
    }

    pub fn release(&mut self, _now: Time, _call: CallHandle, _address: Result<SocketAddr, Refusal>) {}

    pub fn held_token(&self, call: CallHandle) -> Option<(&T, bool)> {
        Some((self.caller.token(call)?, false))
    }

    pub fn hedged_token(&self, _call: CallHandle) -> Option<&T> {
        None
    }

    pub fn other_paths_seem_closed(&self) -> bool {
        false
    }

    pub fn suspects(&self) -> Vec<SocketAddr> {
        Vec::new()
    }

    pub fn suspect_changes(&self) -> u64 {
        0
    }

    pub fn is_suspect(&self, _peer: SocketAddr) -> bool {
        false
    }

    pub(super) fn settle_calls(&mut self, read: Read, sink: &mut impl Sink<T>) {
        self.caller.settle(self.now, read, &self.hooks.may_leave, &mut self.ended);
        for (token, result, timing) in self.ended.drain(..) {
            sink.event(Event::Ended(token, result, timing));
        }
    }
}
