//! A queue of requests in which one peer's backlog does not hold up another peer.
//!
//! A short queue is first come, first served, which costs nothing. A longer one is kept by peer, and the peers take turns
//! (Nagle's fair queueing, RFC 970). The answers of one turn can share packets. Each peer's requests stay in order.
//!
//! An item may be several requests, which are taken one at a time. All lengths count requests.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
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
    /// Each peer's line, in the order of their turns. None is empty.
    turns: VecDeque<(SocketAddr, VecDeque<T>)>,
    /// The number of each peer's next turn.
    by_peer: HashMap<SocketAddr, usize>,
    /// The number of the first of the `turns`.
    turn: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (fifo, turns, by_peer, turn) = Default::default();
        Self { lines: Mutex::new(Lines { fifo, turns, by_peer, turn }), length: 0.into() }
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
        self.push_parts(peer, item, 1);
    }

    /// Adds an item that has so many requests.
    #[inline]
    pub fn push_parts(&self, peer: SocketAddr, item: T, requests: usize) {
        let Lines { fifo, turns, by_peer, turn } = &mut *self.lines();
        if self.length.fetch_add(requests, SeqCst) < FIFO_ITEMS && turns.is_empty() {
            return fifo.push_back((peer, item));
        }
        for (peer, item) in fifo.drain(..).chain([(peer, item)]) {
            let place = *by_peer.entry(peer).or_insert(*turn + turns.len()) - *turn;
            match turns.get_mut(place) {
                Some((_, line)) => line.push_back(item),
                None => turns.push_back((peer, [item].into())),
            }
        }
    }

    /// The next item, which ends its peer's turn.
    pub fn pop(&self) -> Option<T> {
        self.pop_in_turn(false)
    }

    /// The next item. If its peer's turn `goes_on`, the item after it is from the same peer.
    fn pop_in_turn(&self, goes_on: bool) -> Option<T> {
        self.take(goes_on, |_| ((), true))?.1
    }

    /// The next request, which `split` takes from its item. That also says whether it was the item's last.
    #[inline]
    pub fn pop_part<R>(&self, goes_on: bool, split: impl FnOnce(&mut T) -> (R, bool)) -> Option<R> {
        Some(self.take(goes_on, split)?.0)
    }

    #[inline]
    fn take<R>(&self, goes_on: bool, split: impl FnOnce(&mut T) -> (R, bool)) -> Option<(R, Option<T>)> {
        if self.is_empty() {
            return None;
        }
        let lines = &mut *self.lines();
        let taken = if let Some((_, item)) = lines.fifo.front_mut() {
            let (part, is_last) = split(item);
            (part, if is_last { pop_and_rewind(&mut lines.fifo).map(|(_, item)| item) } else { None })
        } else {
            let (_, line) = lines.turns.front_mut()?;
            let (part, is_last) = split(line.front_mut()?);
            let item = if is_last { line.pop_front() } else { None };
            if line.is_empty() || !goes_on {
                lines.end_turn();
            }
            (part, item)
        };
        self.length.store(self.length.load(Relaxed) - 1, Release);
        Some(taken)
    }

    /// Another item for a turn that `peer` has just had, if it has a backlog. Its last item waits for its next turn.
    pub fn pop_again(&self, peer: SocketAddr) -> Option<T> {
        let Lines { turns, by_peer, turn, .. } = &mut *self.lines();
        let item =
            turns.get_mut(by_peer.get(&peer)? - *turn).filter(|(_, line)| line.len() > 1)?.1.pop_front()?;
        self.length.fetch_sub(1, SeqCst);
        Some(item)
    }

    /// Shows `look` each item, under the lock.
    pub fn for_each(&self, look: impl FnMut(&mut T)) {
        let Lines { fifo, turns, .. } = &mut *self.lines();
        fifo.iter_mut()
            .map(|(_, item)| item)
            .chain(turns.iter_mut().flat_map(|(_, line)| line))
            .for_each(look);
    }

    fn lines(&self) -> MutexGuard<'_, Lines<T>> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> Lines<T> {
    fn end_turn(&mut self) {
        let Some((peer, line)) = self.turns.pop_front() else { return };
        self.turn += 1;
        if line.is_empty() {
            self.by_peer.remove(&peer);
        } else {
            self.by_peer.insert(peer, self.turn + self.turns.len());
            self.turns.push_back((peer, line));
        }
        if self.turns.is_empty() {
            self.by_peer.shrink_to(KEPT_PEERS);
            self.turns.shrink_to(KEPT_PEERS);
        }
    }
}

#[cfg(test)]
#[path = "fair_queue_tests.rs"]
mod tests;
