//! A queue of requests in which one peer's backlog does not hold up another peer.
//!
//! A short queue is first come, first served, which costs nothing. A longer one is kept by peer, and the peers take turns
//! (Nagle's fair queueing, RFC 970). The answers of one turn can share packets. Each peer's requests stay in order.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard, PoisonError};

use lanebreak_proto::pop_and_rewind;

/// The most that is served in order of arrival: a few wide steps.
const FIFO_ITEMS: usize = 128;
/// With so many peers taking turns, no few of them have caused the backlog.
const CROWD_PEERS: usize = 32;
/// Unless they have so many each. Turns then shorten a newcomer's wait as many times.
const CROWD_ITEMS_A_PEER: usize = 3;
/// The room for peers that is kept after a backlog has gone.
const KEPT_PEERS: usize = 256;

/// Any thread may use it. No item is dropped under its lock.
pub(crate) struct FairQueue<T> {
    lines: Mutex<Lines<T>>,
    length: AtomicUsize,
}

struct Lines<T> {
    fifo: VecDeque<(SocketAddr, T)>,
    /// None of these is empty, and each has its peer in `turns`.
    by_peer: HashMap<SocketAddr, VecDeque<T>>,
    turns: VecDeque<SocketAddr>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (fifo, by_peer, turns) = Default::default();
        Self { lines: Mutex::new(Lines { fifo, by_peer, turns }), length: 0.into() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.length.load(SeqCst) == 0
    }

    pub fn len(&self) -> usize {
        self.length.load(SeqCst)
    }

    /// Whether a new item may have long to wait.
    pub fn is_long(&self) -> bool {
        self.length.load(SeqCst) >= FIFO_ITEMS
    }

    /// Whether the backlog is a crowd's, so that turns would do little for the requests behind it.
    pub fn is_crowded(&self) -> bool {
        let peers = self.lines().turns.len();
        peers >= CROWD_PEERS && self.len() < CROWD_ITEMS_A_PEER * peers
    }

    pub fn push(&self, peer: SocketAddr, item: T) {
        let Lines { fifo, by_peer, turns } = &mut *self.lines();
        self.length.fetch_add(1, SeqCst);
        if turns.is_empty() && fifo.len() < FIFO_ITEMS {
            return fifo.push_back((peer, item));
        }
        for (peer, item) in fifo.drain(..).chain([(peer, item)]) {
            let line = by_peer.entry(peer).or_default();
            if line.is_empty() {
                turns.push_back(peer);
            }
            line.push_back(item);
        }
    }

    /// The next item, which ends its peer's turn.
    pub fn pop(&self) -> Option<T> {
        self.pop_in_turn(false)
    }

    /// The next item. If its peer's turn `goes_on`, the item after it is from the same peer.
    pub fn pop_in_turn(&self, goes_on: bool) -> Option<T> {
        if self.is_empty() {
            return None;
        }
        let mut lines = self.lines();
        let item =
            pop_and_rewind(&mut lines.fifo).map(|(_, item)| item).or_else(|| lines.take_turn(goes_on))?;
        self.length.fetch_sub(1, SeqCst);
        Some(item)
    }

    /// Another item for a turn that `peer` has just had, if it has a backlog. Its last item waits for its next turn.
    pub fn pop_again(&self, peer: SocketAddr) -> Option<T> {
        let mut lines = self.lines();
        let item = lines.by_peer.get_mut(&peer).filter(|line| line.len() > 1)?.pop_front()?;
        self.length.fetch_sub(1, SeqCst);
        Some(item)
    }

    fn lines(&self) -> MutexGuard<'_, Lines<T>> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> Lines<T> {
    fn take_turn(&mut self, goes_on: bool) -> Option<T> {
        let peer = self.turns.pop_front()?;
        let line = self.by_peer.get_mut(&peer)?;
        let item = line.pop_front();
        if line.is_empty() {
            self.by_peer.remove(&peer);
        } else if goes_on {
            self.turns.push_front(peer);
        } else {
            self.turns.push_back(peer);
        }
        if self.turns.is_empty() {
            self.by_peer.shrink_to(KEPT_PEERS);
            self.turns.shrink_to(KEPT_PEERS);
        }
        item
    }
}

#[cfg(test)]
#[path = "fair_queue_tests.rs"]
mod tests;
