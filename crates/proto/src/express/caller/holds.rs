//! Holds a call whose server may have got its address only after that was looked up (rule S10).
//!
//! A held call has not left, and is in no queue and no window. It waits for its driver's word, or for its deadline.

use std::net::SocketAddr;

use super::congestion::Gate;
use super::peers::Callee;
use super::{CallHandle, Caller, Owner, Stage};
use crate::express::{Event, Held, Shared};
use crate::failure::{Failure, Refusal};
use crate::units::{SessionId, Time};

impl<T> Caller<T> {
    /// The token of a call that has not ended, and whether the call is a backup's leg.
    pub fn token(&self, handle: CallHandle) -> Option<(&T, bool)> {
        self.calls.get(handle)?.owner.token(handle, &self.hedges)
    }

    /// Holds a call that was about to leave in this session.
    pub(super) fn hold(&mut self, handle: CallHandle, id: SessionId, shared: &mut Shared<T>) {
        let (call, Some(session)) = (&mut self.calls[handle], self.sessions.get_mut(&id)) else { return };
        if !std::mem::replace(&mut session.has_held, true) {
            // Perhaps no request will follow the handshake, so this confirms the session (rule S4).
            session.acknowledge(&mut shared.outbox);
        }
        shared.events.push_back(Event::Held(Held {
            call: handle,
            peer: session.channel.peer,
            incarnation: session.incarnation,
            opened_at: session.opened_at,
            tenure: session.tenure,
            age: session.age,
            prompt_rtt: session.prompt_rtt,
        }));
        let peer = call.peer;
        self.congestion.release(Gate::Peer(peer), &mut call.slot);
        self.unblock(peer);
        self.set_timer(handle);
    }

    /// Lets a held call go on to this address, or ends it.
    pub fn release(
        &mut self,
        now: Time,
        handle: CallHandle,
        address: Result<SocketAddr, Refusal>,
        shared: &mut Shared<T>,
    ) {
        let is_unsent = |_: &_| matches!(self.calls[handle].stage, Stage::Unsent(_));
        let Some(token) = self.token(handle).filter(is_unsent) else { return };
        match address {
            Ok(address) => {
                self.readdress(handle, shared.callee(address, token));
                if !self.fail_fast(now, handle, shared) {
                    self.admit(now, now, handle, false, shared);
                }
            }
            Err(refusal) => self.end(handle, Err(Failure::NotExecuted(refusal)), shared),
        }
        self.dispatch(now, shared);
    }

    fn readdress(&mut self, handle: CallHandle, callee: Callee) {
        let (old, new) = (self.calls[handle].peer, self.peers.find_or_add(callee, self.paths.first()));
        if old == new {
            return;
        }
        let kinds = std::mem::take(&mut self.calls[handle].counts_as);
        self.leave_windows(old, kinds, false, Default::default);
        let call = &mut self.calls[handle];
        call.peer = new;
        if let Stage::Unsent(unsent) = &mut call.stage {
            unsent.has_asked = false;
        }
        self.peers[new].calls += 1;
        self.peers[new].is_member |= self.peers[old].is_member;
        self.peers[old].calls -= 1;
        self.peers.tidy(old);
    }
}

impl<T> Owner<T> {
    /// The token of the call with this owner and handle, and whether the call is a backup's leg.
    pub(super) fn token<'a>(
        &'a self,
        handle: CallHandle,
        hedges: &'a super::Hedges<T>,
    ) -> Option<(&'a T, bool)> {
        match self {
            Self::Application(token) => Some((token, false)),
            Self::Pair(pair) => Some((hedges.token(*pair)?, *pair != handle)),
        }
    }
}
