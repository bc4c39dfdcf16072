//! What the layers above the core may ask about a call's server, to decide on a hedge.

use super::Caller;
use super::bundle::Stage;
use super::monitor::{Patience, TICK};
use super::peers::Peer;
use crate::express::{CallHandle, Incarnation};
use crate::units::Time;

/// The server for which a call is about to leave.
#[derive(Clone, Copy, Debug)]
pub struct Recipient {
    /// It is new after a restart.
    pub incarnation: Incarnation,
    /// The latest time at which it can have begun, on our clock.
    pub began_by: Time,
}

impl<T> Caller<T> {
    /// Whether a call's server answers nothing, or seems to have restarted. That is known long before the server is suspect, and
    /// is more often wrong.
    pub fn seems_away(&self, now: Time, call: CallHandle) -> bool {
        let Some(Peer { address, link, handshake, .. }) = self.peer_of(call) else { return false };
        let is_silent = |key| matches!(&self.bundles[key].stage, Stage::Sent(flight) if flight.is_silent());
        handshake.as_ref().is_some_and(|handshake| handshake.hellos > 2)
            || self.monitor().silence(now, *address) >= TICK
            || link
                .as_ref()
                .is_some_and(|link| link.is_doubted || link.bundles().next().is_some_and(is_silent))
    }

    /// Whether a movable call would give up on this call's server (rule F2).
    pub fn is_silent(&self, now: Time, call: CallHandle) -> bool {
        self.peer_of(call).is_some_and(|peer| self.monitor().of(now, peer.address).ends(Patience::Movable))
    }

    /// For a call that has left: a time at which its server still lived, if one is known.
    pub fn proven_at(&self, call: CallHandle) -> Option<Time> {
        let bundle = &self.bundles[self.calls.open.get(call)?.bundle?];
        let link =
            self.peers.all[bundle.peer].link.as_ref().filter(|_| matches!(bundle.stage, Stage::Sent(_)))?;
        Some(link.session.trust.proven_at())
    }

    /// Has a call that has not left wait for a handshake, unless its server has been heard from `since` then.
    pub fn doubt(&mut self, call: CallHandle, since: Time) {
        if let Some(link) =
            self.peer_of(call).and_then(|peer| peer.link.as_ref()).filter(|it| it.heard_at < since)
        {
            link.session.trust.withdraw();
        }
    }

    fn peer_of(&self, call: CallHandle) -> Option<&Peer> {
        Some(&self.peers.all[self.bundles[self.calls.open.get(call)?.bundle?].peer])
    }
}
