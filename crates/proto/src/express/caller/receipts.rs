//! Tells a server of each long response that has come, unless a floor or another ack soon does.
//!
//! A server keeps a response until it is told. If it lends them from a bounded pool, the calls that are still open wait for that.

use std::time::Duration;

use super::Caller;
use super::bundle::{BundleKey, PeerKey, Stage};
use crate::MAX_TIMEOUT;
use crate::units::{Seq, Time};

/// How long a server may be left untold.
const WAIT: Duration = Duration::from_millis(1);
/// The same at a host that lacks the cores for its responses.
const CROWDED_WAIT: Duration = Duration::from_millis(20);

/// A bundle that has had a long response.
pub struct Receipt {
    pub due: Time,
    key: BundleKey,
    peer: PeerKey,
    first: Seq,
}

impl<T> Caller<T> {
    /// Takes the place of `free_if_ended` when one of a bundle's calls has ended with a long response.
    pub(super) fn on_long_response(&mut self, now: Time, key: BundleKey) {
        let bundle = &self.bundles[key];
        let (peer, first) =
            (bundle.peer, if let Stage::Sent(flight) = &bundle.stage { flight.first } else { Seq(0) });
        self.free_if_ended(key, false);
        let mut link = self.peers.all.get_mut(peer).and_then(|peer| peer.link.as_mut());
        link.iter_mut().for_each(|link| link.pulls.kept_until = now + MAX_TIMEOUT);
        if self.bundles.contains_key(key) || link.is_some_and(|link| link.is_untold(first)) {
            let due = now + if self.pulls.is_holding() { CROWDED_WAIT } else { WAIT };
            self.pulls.receipts.push_back(Receipt { due, key, peer, first });
        }
    }

    /// Comes before the poll of a bundle whose handlers have not answered. They may be waiting for a response whose ack was lost.
    pub(super) fn repeat_receipts(&mut self, now: Time, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let (Stage::Sent(flight), Some(link)) = (&bundle.stage, &self.peers.all[bundle.peer].link) else {
            return;
        };
        if now < link.pulls.kept_until {
            link.tell_around(flight.first..Seq(flight.first.0 + bundle.calls() as u64), &mut self.outbox);
            if let Some(long) = &mut bundle.long {
                long.doubt_acknowledgement();
                long.acknowledge((&link.channel, flight.first), &mut self.outbox);
            }
        }
    }

    pub(super) fn send_receipts(&mut self, now: Time) {
        while let Some(Receipt { key, peer, first, .. }) =
            self.pulls.receipts.pop_front_if(|it| it.due <= now)
        {
            let Some(link) = self.peers.all.get_mut(peer).and_then(|peer| peer.link.as_mut()) else {
                continue;
            };
            match self.bundles.get_mut(key) {
                Some(bundle) => {
                    if let (Some(long), Stage::Sent(flight)) = (&mut bundle.long, &bundle.stage) {
                        long.acknowledge((&link.channel, flight.first), &mut self.outbox);
                    }
                }
                None if link.is_untold(first) => link.tell(&mut self.outbox),
                None => {}
            }
        }
    }
}
