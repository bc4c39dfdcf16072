//! A queue that is one slice, and is sorted before items are taken from its front.
//!
//! What must stay true: sorting and taking cost in proportion to the items that are added, passed and taken, and not to the backlog.
//! A server that is behind has thousands of frames waiting, and a pass seals 32 of them.

use std::ops::{Deref, DerefMut, RangeFull};

pub struct SortedQueue<T> {
    /// The first `taken` have left the queue. Of the rest, the first `sorted` are in order, and their keys must not change.
    items: Vec<T>,
    taken: usize,
    sorted: usize,
}

impl<T> Default for SortedQueue<T> {
    fn default() -> Self {
        Self { items: Vec::new(), taken: 0, sorted: 0 }
    }
}

impl<T> SortedQueue<T> {
    pub fn push(&mut self, item: T) {
        self.items.push(item);
    }

    /// A stable sort, which visits only the new items and those that they pass.
    pub fn sort_by_key<K: Ord>(&mut self, key: impl Fn(&T) -> K) {
        let (old, new) = self.split_at(self.sorted);
        let start = match old.last().and_then(|_| new.iter().map(&key).min()) {
            Some(least) => old.partition_point(|item| key(item) <= least),
            None => old.len(),
        };
        self[start..].sort_by_key(key);
        self.sorted = self.len();
    }

    /// Takes the first `count` items, which are sorted. They may be dropped only later, so `release` must free what they hold.
    pub fn take(&mut self, count: usize, release: impl FnMut(&mut T)) {
        self[..count].iter_mut().for_each(release);
        (self.taken, self.sorted) = (self.taken + count, self.sorted - count);
        if self.taken >= self.len() {
            self.drop_taken();
        }
    }

    /// As [`Vec::extract_if`].
    pub fn extract_if(
        &mut self,
        all: RangeFull,
        filter: impl FnMut(&mut T) -> bool,
    ) -> impl Iterator<Item = T> {
        self.drop_taken();
        self.sorted = 0;
        self.items.extract_if(all, filter)
    }

    fn drop_taken(&mut self) {
        self.items.drain(..std::mem::take(&mut self.taken));
    }
}

impl<T> Deref for SortedQueue<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items[self.taken..]
    }
}

impl<T> DerefMut for SortedQueue<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.taken..]
    }
}

#[cfg(test)]
#[path = "sorted_queue_tests.rs"]
mod tests;
