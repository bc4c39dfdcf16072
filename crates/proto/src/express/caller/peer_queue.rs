//! The lists of peers that wait for a look at their unsent bundles. However often a peer is added, it gets only so many looks.

use std::collections::VecDeque;

use slotmap::SecondaryMap;

use super::bundle::PeerKey;

/// The peer that was added last comes first, and each comes once.
#[derive(Default)]
pub struct PeerStack {
    /// Only a peer's topmost entry counts, and only while the peer is listed.
    entries: Vec<PeerKey>,
    listed: SecondaryMap<PeerKey, ()>,
}

impl PeerStack {
    #[inline]
    pub fn push(&mut self, peer: PeerKey) {
        self.listed.insert(peer, ());
        self.entries.push(peer);
    }

    #[inline]
    pub fn pop(&mut self) -> Option<PeerKey> {
        loop {
            let peer = self.entries.pop()?;
            if self.listed.remove(peer).is_some() {
                return Some(peer);
            }
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

/// First come, first served. A peer has at most so many `TURNS`, and never two in a row.
#[derive(Default)]
pub struct PeerQueue<const TURNS: u8> {
    order: VecDeque<PeerKey>,
    turns: SecondaryMap<PeerKey, u8>,
}

impl<const TURNS: u8> PeerQueue<TURNS> {
    pub fn push(&mut self, peer: PeerKey) {
        let turns = self.turns.get(peer).copied().unwrap_or(0);
        if turns < TURNS && self.order.back() != Some(&peer) {
            self.turns.insert(peer, turns + 1);
            self.order.push_back(peer);
        }
    }

    #[inline]
    pub fn pop(&mut self) -> Option<PeerKey> {
        let peer = self.order.pop_front()?;
        if let Some(turns) = self.turns.get_mut(peer) {
            *turns -= 1;
        }
        Some(peer)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
