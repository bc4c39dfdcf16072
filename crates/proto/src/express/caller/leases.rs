//! The requests that a calling shard sends as pages: when it may, and what their server asks of them (rules E6 and E7).

use std::time::Duration;

use super::Caller;
use super::bundle::{Bundle, PeerKey, Stage};
use crate::express::block::no_page_request;
use crate::express::page::{BACKLOG_AFTER, LEASE_LASTS, MAX_LEASE_BYTES};
use crate::units::{Seq, Time};
use crate::wire::bundle::{Echo, Says};

/// A server's word that it takes pages.
#[derive(Default)]
pub struct Lease {
    /// So many bytes of one may leave unasked, until then.
    bytes: usize,
    until: Time,
}

impl Lease {
    /// Uses it up for a push, if that `is_alone`, and returns its bytes. The pushes of a flood gain nothing by it.
    pub fn take(&mut self, now: Time, is_alone: bool) -> usize {
        if is_alone && now < self.until { std::mem::take(&mut self.bytes) } else { 0 }
    }
}

impl<T> Caller<T> {
    /// Takes a request that the bulk lane `took` so long to send to `peer`. A server with a backlog would only decline pages.
    pub(super) fn on_push_sent(&mut self, peer: PeerKey, took: Duration) {
        if took >= BACKLOG_AFTER {
            self.peers.all[peer].link.iter_mut().for_each(|link| link.lease = None);
            self.peers.directory.expectations.set_pushes_pages(false);
        }
    }

    /// Takes a lease, or a grant or a fetch for the request of the bundle that begins with `first`.
    pub(super) fn hear_of_push(
        &mut self,
        (now, arrived_at): (Time, Time),
        (peer, first): (PeerKey, Seq),
        says: Says,
    ) {
        let Some(link) = &mut self.peers.all[peer].link else { return };
        if let Says::Lease(bytes) = says {
            **link.lease.get_or_insert_default() =
                Lease { bytes: bytes.min(MAX_LEASE_BYTES), until: arrived_at + LEASE_LASTS };
            self.peers.directory.expectations.set_pushes_pages(true);
            return;
        }
        let Some(key) = link.find(first) else { return };
        let Bundle { stage: Stage::Sent(flight), long: Some(long), class, .. } = &mut self.bundles[key]
        else {
            return;
        };
        let Some(page) = long.page() else { return };
        if let Says::Grant { stamp, from, to } = says {
            let [queued, served, held] = [Duration::ZERO; 3];
            let echo = Echo { stamp, waited: now - arrived_at, queued, served, held, clock: now };
            page.send(
                (&link.channel, first, 0),
                (from..to, Some(echo)),
                (&mut self.outbox, &mut self.counters),
            );
        } else {
            link.lease = None;
            long.hand_over(&link.channel, (first, class.deadline), &mut self.orders);
            flight.block = no_page_request(&flight.block);
        }
        self.free_if_ended(key, false);
        self.with_flight(now, key, |flight, sender| {
            if matches!(says, Says::Fetch(..)) {
                // This sends the new head.
                flight.probe(sender);
            }
            flight.on_page(now, true);
        });
        self.set_timer(now, key);
    }
}
