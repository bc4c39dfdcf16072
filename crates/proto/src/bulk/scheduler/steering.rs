//! Which way grants go, and what the answers of a flow's sender say about its path (rules P2, P5 and V5).
//!
//! Probes and fairness grants try the paths that timeouts draw. Scheduled grants keep to the settled one.

use std::net::SocketAddr;

use super::{FlowKey, Scheduler};
use crate::bulk::feedback::Arrival;
use crate::handoff::{Order, ToBulk};
use crate::path::Path;
use crate::units::{Priority, Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::{GRANT_BYTES, Packet};

/// With so many senders off the first path, all are forgotten. Each then costs one timeout again.
const MAX_KEPT_PATHS: usize = 16_384;

impl Scheduler {
    /// Writes the next grant, or run of them, of at most [`GRANTS_BYTES`](crate::GRANTS_BYTES). Those for which a server has
    /// no open flow are left for [`Self::poll_refusal`].
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let run = self.write_stripe_probe(buffer).or_else(|| {
                let run = self.write_grants(now, buffer)?;
                self.choose_stripe(now, Packet::parse(&buffer[..GRANT_BYTES]).ok()?.header.tag());
                Some(run)
            })?;
            let bytes = self.route_grants(now, &run, buffer);
            if bytes > 0 {
                return Some(Transmit { bytes, ..run });
            }
        }
    }

    /// Counts the grants of a `run`, and takes out those that have no open flow. Returns the length of the rest.
    fn route_grants(&mut self, now: Time, run: &Transmit, buffer: &mut [u8]) -> usize {
        let mut kept = 0;
        for start in (0..run.bytes).step_by(GRANT_BYTES) {
            let grant = &buffer[start..][..GRANT_BYTES];
            let header = Packet::parse(grant).expect("a grant has a header").header;
            let message = &self.messages[&header.tag()].identity;
            if message.flows.on_grant(now, header.path(), message.deadline - message.began) == Some(run.to) {
                buffer.copy_within(start..start + GRANT_BYTES, kept);
                kept += GRANT_BYTES;
            } else {
                let order = Order::Relay((message.peer, message.id), grant.to_vec().into());
                self.refusals.push_back(ToBulk(order));
            }
        }
        kept
    }

    pub(super) fn first_path(&self, sender: SocketAddr) -> Path {
        self.kept_paths.get(&sender).copied().unwrap_or(self.paths.first())
    }

    pub(super) fn steer_by_chunks(&mut self, now: Time, tag: Tag, arrival: &Arrival) {
        let Some(key) = self.flow_answering(now, tag, arrival.path) else { return };
        if let Some(flow) = self.flows.get_mut(&key).filter(|_| arrival.priority == Priority::SCHEDULED) {
            // The sender was only slow.
            flow.steering.call_off();
        }
        self.steer(now, key, arrival.path, false);
    }

    /// Takes a marker of the scheduled priority. Returns whether it came by the path that the flow now has.
    pub(super) fn steer_by_marker(&mut self, now: Time, tag: Tag, path: Path) -> bool {
        let Some(key) = self.flow_answering(now, tag, path) else { return false };
        self.steer(now, key, path, true);
        self.flows[&key].steering.settled() == path
    }

    /// Takes an answer for a message by this `path`, and returns the message's flow.
    fn flow_answering(&self, now: Time, tag: Tag, path: Path) -> Option<FlowKey> {
        let message = self.messages.get(&tag)?;
        if message.stripes.is_some() {
            message.identity.flows.on_answer(now, path);
        }
        Some(message.flow)
    }

    fn steer(&mut self, now: Time, key: FlowKey, path: Path, was_lost: bool) {
        self.paths.on_packet(path);
        let Some(flow) = self.flows.get_mut(&key) else { return };
        if !flow.steering.on_answer(path, was_lost, &mut self.paths) {
            return;
        }
        flow.split_at = Some(now);
        self.counters.paths_changed += 1;
        if self.kept_paths.len() == MAX_KEPT_PATHS {
            self.kept_paths.clear();
        }
        match path {
            Path::FIRST => self.kept_paths.remove(&key.0),
            _ => self.kept_paths.insert(key.0, path),
        };
    }
}
