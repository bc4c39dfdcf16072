//! Calls that are taken out of their bundles before they leave: those that only connect, those whose peer has been retired, and
//! those whose server may have got its address only after that was looked up (rule S10).
//!
//! A *held* call is in no bundle and no window. It waits for its driver's word, or for its deadline.
//!
//! What must stay true: no byte of a call goes to any address but the one that it is released to.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::bundle::{BundleKey, Class, Errand};
use super::directory::Session;
use super::{Call, Caller, LOST, Timer};
use crate::crypto::RoleId;
use crate::express::block::requests;
use crate::express::{CallHandle, Held, NewCall, Timing};
use crate::failure::{Failure, Refusal};
use crate::units::{Method, Time};
use crate::wire::bundle::Mask;

#[derive(Default)]
pub struct Holds {
    calls: FxHashMap<CallHandle, Unpacked>,
    /// Those that the driver has yet to be told of.
    new: Vec<Held>,
}

/// A call as it was given, and what its bundle knew of it.
struct Unpacked {
    call: Call,
    leave_by: Time,
    may_have_run: bool,
}

impl Holds {
    pub fn due(&self, call: CallHandle) -> Option<Time> {
        Some(self.calls.get(&call)?.leave_by)
    }
}

impl<T> Caller<T> {
    /// The calls that have been held since this was last asked.
    pub fn take_held(&mut self) -> impl Iterator<Item = Held> {
        self.holds.new.drain(..)
    }

    /// Lets a held call go on, or ends it. What was `found` is its address, its role and the time of that lookup.
    pub fn release(
        &mut self,
        handle: CallHandle,
        found: Result<(SocketAddr, Option<RoleId>, Time), Refusal>,
    ) {
        match found {
            Ok(found) => {
                let Some(mut held) = self.holds.calls.remove(&handle) else { return };
                (held.call.request.peer, held.call.role, held.call.looked_up_at) = found;
                self.repack(handle, held);
            }
            Err(refusal) => self.end_held(handle, refusal),
        }
    }

    /// Ends a call, if it is held.
    pub(super) fn end_held(&mut self, handle: CallHandle, refusal: Refusal) {
        if let Some(held) = self.holds.calls.remove(&handle) {
            self.orders.discard(held.call.request.body);
            let failure = if held.may_have_run { LOST } else { Failure::NotExecuted(refusal) };
            self.calls.end(handle, Err(failure), Timing::default(), &mut self.counters);
        }
    }

    /// Takes a bundle that could leave now, but whose calls are to be held or only connect.
    #[cold]
    pub(super) fn stop_short(&mut self, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let peer = &self.peers.all[bundle.peer];
        let link = peer.link.as_ref().expect("it could leave");
        // Perhaps no request will follow the handshake.
        link.acknowledge(&mut self.outbox);
        let (&Session { incarnation, opened_at, address_age_ms, age, prompt_rtt, .. }, peer) =
            (&*link.session, peer.address);
        if bundle.class.errand.looked_up_at >= opened_at {
            for index in bundle.open.indexes() {
                bundle.end_call(index, Ok(Bytes::new()), &mut self.calls, &mut self.counters);
            }
            return self.free_if_ended(key, false);
        }
        let (address_age, age) = (Duration::from_millis(address_age_ms.into()), age - Time(0));
        for (call, mut held) in self.unpack(key) {
            let at = held.leave_by;
            self.timers.set(Timer::Held(call), &mut held.leave_by, at);
            self.holds.calls.insert(call, held);
            self.holds.new.push(Held { call, peer, incarnation, opened_at, address_age, age, prompt_rtt });
        }
    }

    /// Gives the calls of a retired peer's unsent bundle to the peer that has taken its place.
    #[cold]
    pub(super) fn rejoin(&mut self, key: BundleKey) {
        self.unpack(key).into_iter().for_each(|(handle, call)| self.repack(handle, call));
    }

    /// Frees an unsent bundle, and returns its open calls.
    fn unpack(&mut self, key: BundleKey) -> Vec<(CallHandle, Unpacked)> {
        let bundle = &mut self.bundles[key];
        let (block, callee) = (bundle.take_block(), self.peers.all[bundle.peer].callee());
        let Class { errand: Errand { looked_up_at, only_connects, .. }, deadline, timeout, .. } =
            bundle.class;
        let (leave_by, may_have_run) = (bundle.leave_by(), bundle.may_have_run);
        let mut calls = Vec::new();
        for index in bundle.open.indexes() {
            // A long request is not in the block.
            let (method, _, body) =
                requests(&block).flatten().nth(index).unwrap_or((Method::PING, false, &[]));
            let (handle, message) = (bundle.places[index], (method, block.slice_ref(body).into()));
            let terms = self.calls.open[handle].terms;
            let mut request =
                NewCall::on_terms(terms, callee.address, message, (deadline - timeout, timeout));
            bundle.long.iter_mut().for_each(|long| long.give_back(index, &mut request));
            let role = callee.role.or(Some(RoleId::FIRST_KEY));
            let call = Call { request, role, looked_up_at, only_connects };
            self.calls.open[handle].bundle = None;
            calls.push((handle, Unpacked { call, leave_by, may_have_run }));
        }
        bundle.open = Mask::NONE;
        self.free_if_ended(key, false);
        calls
    }

    fn repack(&mut self, handle: CallHandle, Unpacked { call, may_have_run, .. }: Unpacked) {
        self.join_bundle(handle, call);
        if let Some(bundle) = self.calls.open.get(handle).and_then(|call| call.bundle) {
            self.bundles[bundle].may_have_run |= may_have_run;
        }
    }
}
