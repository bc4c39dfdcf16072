//! How many *pushes*, whose requests are long, a shard has out with each peer (rule R8).
//!
//! A request that waits in the bulk lane costs both hosts memory, plans, polls and fairness grants. So a server states how many
//! it wants of a channel, and the rest wait here, unsent.
//!
//! What must stay true: a push has a [`Slot`] from when it may leave until the bulk lane has let go of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Caller;
use super::bundle::{BundleKey, PeerKey};
use crate::express::SHED;
use crate::express::{FIRST_PUSH_WINDOW, LEAST_PUSH_WINDOW};
use crate::units::Time;

/// A waiting push is shed if it has hardly more time left than the latest took. The load then does not fit, so for a while the next must have
/// this part of their time to spare. With less, any delay at the server would waste all the pushes that are out.
const SPARE: f32 = 0.3;
const OVERLOAD_LASTS: Duration = Duration::from_millis(100);

/// Each kind may have one part in so many of the window, whatever the others have.
const OWN_PARTS: usize = 16;

/// Of the peers that have pushes out or waiting.
#[derive(Default)]
pub struct Pushes {
    windows: FxHashMap<PeerKey, Window>,
    /// The peers whose waiting pushes may have room.
    opened: Vec<PeerKey>,
}

struct Window {
    limit: usize,
    out: usize,
    /// A server takes a much shorter or more urgent request first, so that has a queue and a least window of its own.
    queues: BTreeMap<Kind, Queue>,
}

/// The logarithms of a push's length and of its timeout.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind(u8, u8);

#[derive(Default)]
struct Queue {
    out: usize,
    /// Oldest first. Some may have ended.
    waiting: VecDeque<BundleKey>,
    /// When the push that was done last had left.
    left_at: Option<Time>,
    overloaded_until: Time,
}

/// A push's place in a window.
pub struct Slot(PeerKey, Kind);

impl Queue {
    /// Whether another may leave, while so many of all kinds are `out`.
    fn has_room(&self, out: usize, limit: usize) -> bool {
        out < limit || self.out < LEAST_PUSH_WINDOW.max(limit / OWN_PARTS)
    }
}

impl Kind {
    fn of(bytes: usize, timeout: Duration) -> Self {
        Self(bytes.ilog2() as u8, timeout.as_millis().max(1).ilog2() as u8)
    }
}

impl Pushes {
    /// Gives a new push a slot, or else queues it.
    fn enter(&mut self, peer: PeerKey, kind: Kind, bundle: BundleKey) -> Option<Slot> {
        let new = || Window { limit: FIRST_PUSH_WINDOW, out: 0, queues: BTreeMap::new() };
        let window = self.windows.entry(peer).or_insert_with(new);
        let queue = window.queues.entry(kind).or_default();
        if !queue.waiting.is_empty() || !queue.has_room(window.out, window.limit) {
            queue.waiting.push_back(bundle);
            return None;
        }
        (window.out, queue.out) = (window.out + 1, queue.out + 1);
        Some(Slot(peer, kind))
    }

    pub fn leave(&mut self, Slot(peer, kind): Slot, left_at: Option<Time>) {
        if let Some(window) = self.windows.get_mut(&peer) {
            window.out -= 1;
            window
                .queues
                .entry(kind)
                .and_modify(|queue| (queue.out, queue.left_at) = (queue.out - 1, left_at));
            self.open(peer);
        }
    }

    /// Takes the window that a server has stated.
    pub fn set_limit(&mut self, peer: PeerKey, limit: usize) {
        if self.windows.get_mut(&peer).is_some_and(|it| std::mem::replace(&mut it.limit, limit) < limit) {
            self.open(peer);
        }
    }

    /// Whether at most one push is out with this peer.
    pub fn is_alone(&self, peer: PeerKey) -> bool {
        self.windows.get(&peer).is_none_or(|window| window.out <= 1)
    }

    /// Whether the next pass may have pushes to release.
    pub fn has_room(&self) -> bool {
        !self.opened.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    fn open(&mut self, peer: PeerKey) {
        if self.opened.last() != Some(&peer) {
            self.opened.push(peer);
        }
    }
}

impl<T> Caller<T> {
    /// Takes the bundle that has just been made for a push of so many `bytes`, and holds it back unless its window has room.
    #[cold]
    pub(super) fn queue_push(&mut self, key: BundleKey, bytes: usize) {
        let bundle = &mut self.bundles[key];
        match self.pushes.enter(bundle.peer, Kind::of(bytes, bundle.class.timeout), key) {
            Some(slot) => bundle.hold_slot(slot),
            None => {
                self.counters.pushes_held += 1;
                self.peers.all[bundle.peer].unsent.pop();
                self.set_timer(Time(0), key);
            }
        }
    }

    /// Lets waiting pushes go on where there is room, shortest kind first, and sheds those that have waited too long.
    pub(super) fn release_pushes(&mut self, now: Time) {
        while let Some(peer) = self.pushes.opened.pop() {
            let Some(Window { limit, out, queues }) = self.pushes.windows.get_mut(&peer) else { continue };
            let mut late = Vec::new();
            for (&kind, queue) in &mut *queues {
                let needed = queue.left_at.take().map_or(Duration::ZERO, |at| now - at);
                while queue.has_room(*out, *limit)
                    && let Some(key) = queue.waiting.pop_front()
                {
                    let Some(bundle) = self.bundles.get_mut(key) else { continue };
                    let spare = if now < queue.overloaded_until {
                        bundle.class.timeout.mul_f32(SPARE)
                    } else {
                        needed / 4
                    };
                    if bundle.class.deadline - now < needed + spare {
                        queue.overloaded_until = now + OVERLOAD_LASTS;
                        late.push(key);
                        continue;
                    }
                    (*out, queue.out) = (*out + 1, queue.out + 1);
                    bundle.hold_slot(Slot(peer, kind));
                    self.peers.all[peer].unsent.push(key);
                    self.ready.push(peer);
                }
            }
            queues.retain(|_, queue| queue.out > 0);
            if *out == 0 {
                self.pushes.windows.remove(&peer);
            }
            late.into_iter().for_each(|key| self.fail(key, self.bundles[key].open, &SHED));
        }
    }
}
