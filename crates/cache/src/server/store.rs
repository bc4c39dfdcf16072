//! The values, least recently used out first. The memory that they occupy never exceeds the capacity.
//!
//! A value is immutable and counted by reference, so one that is replaced or evicted while it is being sent
//! still arrives whole.

use std::num::NonZeroUsize;

use bytes::Bytes;
use lru::LruCache;

use crate::Stats;
use crate::ownership::Stamp;

/// Roughly what the table, the list and the allocator spend on each entry.
const OVERHEAD_BYTES: usize = 256;
/// A table for this many entries takes about 2 MiB, and is not worth shrinking.
const SMALL_TABLE_ENTRIES: usize = 50_000;
/// Values below this are always copied, so that they do not keep a lane's small buffers from being used again.
const ALWAYS_COPY_BYTES: usize = 64 << 10;

pub(super) struct Entry {
    value: Bytes,
    pub occupied_bytes: usize,
    pub stamp: Stamp,
}

impl Entry {
    /// A value arrives in a buffer of `buffer_bytes`. It stays there, and is charged for all of it, unless that would
    /// waste more than an eighth.
    pub fn new(key: &[u8], message: &Bytes, buffer_bytes: usize) -> Self {
        let (value, bytes) = if message.len() >= ALWAYS_COPY_BYTES.max(buffer_bytes / 8 * 7) {
            (message.clone(), buffer_bytes)
        } else {
            (Bytes::copy_from_slice(message), message.len())
        };
        Self { value, occupied_bytes: bytes + key.len() + OVERHEAD_BYTES, stamp: Stamp::default() }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a value that occupies {0} bytes cannot fit in this cache of {1}; raise its --memory")]
pub(super) struct TooLarge(usize, usize);

pub(super) struct Store {
    entries: LruCache<Box<[u8]>, Entry>,
    /// The most entries since the table was last made to fit.
    peak_entries: usize,
    occupied_bytes: usize,
    capacity_bytes: usize,
    /// Only its counters are kept up to date.
    stats: Stats,
}

impl Store {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            entries: LruCache::unbounded(),
            peak_entries: 0,
            occupied_bytes: 0,
            capacity_bytes,
            stats: Stats::default(),
        }
    }

    pub fn free_bytes(&self) -> usize {
        self.capacity_bytes - self.occupied_bytes
    }

    pub fn stats(&self) -> Stats {
        let [keys, occupied_bytes, capacity_bytes] =
            [self.entries.len(), self.occupied_bytes, self.capacity_bytes].map(|size| size as u64);
        Stats { keys, occupied_bytes, capacity_bytes, ..self.stats }
    }

    pub fn stamp_of(&self, key: &[u8]) -> Option<Stamp> {
        self.entries.peek(key).map(|entry| entry.stamp)
    }

    /// The length of a value that `is_believed`. This counts as a use.
    pub fn look_up(&mut self, key: &[u8], is_believed: impl FnOnce(Stamp) -> bool) -> Option<usize> {
        let entry = if self.stamp_of(key).is_some_and(is_believed) { self.entries.get(key) } else { None };
        let length = entry.map(|entry| entry.value.len());
        *if length.is_some() { &mut self.stats.hits } else { &mut self.stats.misses } += 1;
        length
    }

    /// This counts as a use.
    pub fn get(&mut self, key: &[u8]) -> Option<&Bytes> {
        let value = &self.entries.get(key)?.value;
        self.stats.loaded_bytes += value.len() as u64;
        Some(value)
    }

    /// Returns the entries that made way.
    pub fn insert(&mut self, key: Box<[u8]>, entry: Entry) -> Result<Vec<Entry>, TooLarge> {
        if entry.occupied_bytes > self.capacity_bytes {
            return Err(TooLarge(entry.occupied_bytes, self.capacity_bytes));
        }
        let mut evicted = Vec::from_iter(self.remove(&key));
        self.occupied_bytes += entry.occupied_bytes;
        while self.occupied_bytes > self.capacity_bytes
            && let Some((_, oldest)) = self.entries.pop_lru()
        {
            self.occupied_bytes -= oldest.occupied_bytes;
            self.stats.evictions += 1;
            evicted.push(oldest);
        }
        self.stats.stored_bytes += entry.value.len() as u64;
        self.entries.put(key, entry);
        self.fit_table();
        Ok(evicted)
    }

    /// Only entries pay for the table, and their overhead covers one of twice their number.
    fn fit_table(&mut self) {
        self.peak_entries = self.peak_entries.max(self.entries.len());
        if self.peak_entries > SMALL_TABLE_ENTRIES.max(2 * self.entries.len()) {
            // The table shrinks only when its limit is lowered.
            self.entries.resize(NonZeroUsize::MIN.saturating_add(self.entries.len()));
            self.entries.resize(NonZeroUsize::MAX);
            self.peak_entries = self.entries.len();
        }
    }

    /// Returns all that it held.
    pub fn clear(&mut self) -> LruCache<Box<[u8]>, Entry> {
        (self.occupied_bytes, self.peak_entries) = (0, 0);
        std::mem::replace(&mut self.entries, LruCache::unbounded())
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Entry> {
        self.entries.pop(key).inspect(|entry| self.occupied_bytes -= entry.occupied_bytes)
    }
}
