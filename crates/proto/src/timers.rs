//! A heap of timers that are never removed, only outdated.
//!
//! The owner of each timer keeps the one time at which it is due. An entry that disagrees is skipped.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::units::Time;

/// Bounds the work in one pass of a lane. What is left stays due.
pub(crate) const TIMERS_PER_PASS: usize = 32;
/// A heap gives back the memory that a burst has left, but for room for so many.
const KEPT_ENTRIES: usize = 1_024;

#[derive(Debug)]
pub(crate) struct Timers<K>(BinaryHeap<Reverse<(Time, K)>>);

impl<K: Ord> Default for Timers<K> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<K: Ord + Copy> Timers<K> {
    /// Makes `key`'s timer, whose owner keeps `due`, fire at `at`.
    pub fn set(&mut self, key: K, due: &mut Time, at: Time) {
        *due = at;
        self.0.push(Reverse((at, key)));
    }

    /// Like [`Self::set`], but keeps an earlier time.
    pub fn advance(&mut self, key: K, due: &mut Time, at: Time) {
        if at < *due {
            self.set(key, due, at);
        }
    }

    /// When the first timer is due. `due_of` gives what a key's owner keeps, if it still exists.
    pub fn next(&mut self, due_of: impl Fn(K) -> Option<Time>) -> Time {
        if self.0.capacity() > KEPT_ENTRIES.max(3 * self.0.len()) {
            self.0.shrink_to(KEPT_ENTRIES.max(self.0.len() * 3 / 2));
        }
        while let Some(&Reverse((at, key))) = self.0.peek() {
            if due_of(key) == Some(at) {
                return at;
            }
            self.0.pop();
        }
        Time::NEVER
    }

    /// Takes a timer that is due.
    pub fn pop(&mut self, now: Time, due_of: impl Fn(K) -> Option<Time>) -> Option<K> {
        let first = self.0.peek()?.0.0;
        (first <= now && self.next(due_of) <= now).then(|| self.0.pop()).flatten().map(|entry| entry.0.1)
    }
}

#[cfg(test)]
#[path = "timers_tests.rs"]
mod tests;
