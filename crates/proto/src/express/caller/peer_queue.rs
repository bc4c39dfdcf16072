//! Peers that wait for a look at their unsent bundles.

use std::collections::VecDeque;

use slotmap::SecondaryMap;

use super::bundle::PeerKey;

/// It lists each peer once, however often that is added.
#[derive(Default)]
pub struct PeerQueue {
    order: VecDeque<PeerKey>,
    listed: SecondaryMap<PeerKey, ()>,
}

impl PeerQueue {
    /// A peer that is listed already keeps its place.
    #[inline]
    pub fn push(&mut self, peer: PeerKey) {
        if self.listed.insert(peer, ()).is_none() {
            self.order.push_back(peer);
        }
    }

    #[inline]
    pub fn pop_oldest(&mut self) -> Option<PeerKey> {
        self.order.pop_front().inspect(|&peer| _ = self.listed.remove(peer))
    }

    #[inline]
    pub fn pop_newest(&mut self) -> Option<PeerKey> {
        self.order.pop_back().inspect(|&peer| _ = self.listed.remove(peer))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
