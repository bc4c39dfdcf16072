//! Takes the tokens that servers send for this caller's addresses, if it believes in those (rules V2 and V3).

use std::net::SocketAddr;

use super::{Caller, Stage};
use crate::MAX_TIMEOUT;
use crate::express::Shared;
use crate::express::channel::Addressing;
use crate::own_addresses::{Evidence, is_out_of_patience};
use crate::path::Path;
use crate::units::{SessionId, Time};
use crate::wire::challenge::{Challenge, Sighting};
use crate::wire::{Dropped, Sealed};

/// The most calls that are probed as soon as their server can answer again. The rest wait for their timeouts.
pub(super) const MAX_PROMPT_PROBES: usize = 64;
/// The most parked calls that a challenge skips, in search of a call that has waited in vain.
const MAX_PARKED_PASSED: usize = 1_024;

impl<T> Caller<T> {
    /// Takes a challenge that has arrived at our address `to`.
    pub fn handle_challenge(
        &mut self,
        now: Time,
        to: SocketAddr,
        packet: &[u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let challenge = Sealed::<Challenge>::parse(packet)?.header;
        let (id, (path, number)) = (SessionId(challenge.session.get()), Path::unpack(challenge.number.get()));
        let channel = &self.sessions.get(&id).ok_or(Dropped::Stray)?.channel;
        if !channel.secret.verify(packet) {
            return Err(Dropped::Unauthentic);
        }
        let Addressing::Caller(tokens) = &channel.addressing else { return Err(Dropped::Stray) };
        if number < tokens.since {
            return Err(Dropped::Replayed);
        }
        // A challenge that is a whole timeout late, and so on an earlier path, comes from a server that is catching up.
        let is_prompt = number >= tokens.unanswered_from && path == channel.path;
        self.paths.on_packet(path);
        if self.take_token(now, (id, path), challenge.sighting, to) && is_prompt {
            self.probe_calls(now, id, shared);
        }
        Ok(())
    }

    /// Returns whether the session has a new token for `path`.
    pub(super) fn take_token(
        &mut self,
        now: Time,
        (id, path): (SessionId, Path),
        Sighting { address, token }: Sighting,
        arrived_at: SocketAddr,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&id) else { return false };
        // A parked call's silence shows nothing until its next poll.
        let calls = || session.calls().take(MAX_PARKED_PASSED).map(|handle| &self.calls[handle]);
        let oldest = calls()
            .find(|call| matches!(&call.stage, Stage::Sent(flight) if flight.has_missed_answer()))
            .or_else(|| calls().next());
        let (next_number, channel) = (session.channel.next_number(), &mut session.channel);
        let Addressing::Caller(tokens) = &mut channel.addressing else { return false };
        let has_waited = match oldest.map(|call| (&call.stage, call.deadline)) {
            Some((Stage::Sent(flight), deadline)) => {
                let since = tokens.heard_at.max(now - flight.age(now));
                flight.has_missed_answer() && is_out_of_patience(now, since, deadline)
            }
            _ => false,
        };
        if has_waited {
            // Whoever keeps the true packets away for a call's whole life is on the path, so a router has appeared.
            tokens.stuck_since = tokens.stuck_since.min(now);
            tokens.keeps_ports &= now < tokens.stuck_since + MAX_TIMEOUT;
        }
        let evidence = Evidence { arrived_at, keeps_ports: tokens.keeps_ports, has_waited };
        if tokens.by_path[path.index()] == token || !tokens.own_addresses.believes(address, evidence) {
            return false;
        }
        (tokens.by_path[path.index()], tokens.since) = (token, next_number);
        (tokens.keeps_ports, tokens.heard_at) = (address == arrived_at.into(), now);
        channel.flows.get().inspect(|flows| flows.set_keeps_ports(tokens.keeps_ports));
        true
    }

    /// Asks after a session's calls now, since their packets can get through again.
    pub(super) fn probe_calls(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        let Some(session) = self.sessions.get(&id) else { return };
        for handle in Vec::from_iter(session.calls().take(MAX_PROMPT_PROBES)) {
            if let Stage::Sent(flight) = &mut self.calls[handle].stage {
                flight.probe(now, &self.sessions[&id], shared);
            }
            self.set_timer(handle);
        }
    }
}
