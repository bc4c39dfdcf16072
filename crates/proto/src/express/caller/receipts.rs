//! Tells a server of each long response that has come, unless a floor or another ack soon does.
//!
//! A server keeps a response until it is told. If it lends them from a bounded pool, the calls that are still open wait for that.

use std::time::Duration;

use super::Caller;
use super::bundle::{BundleKey, PeerKey, Stage};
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
        let link = self.peers.all.get(peer).and_then(|peer| peer.link.as_ref());
        if self.bundles.contains_key(key) || link.is_some_and(|link| link.is_untold(first)) {
            let due = now + if self.pulls.is_holding() { CROWDED_WAIT } else { WAIT };
            self.pulls.receipts.push_back(Receipt { due, key, peer, first });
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
