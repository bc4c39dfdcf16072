//! The values, least recently used out first. The memory that they occupy never exceeds the capacity.
//!
//! A value is immutable and counted by reference, so one that is replaced or evicted while it is being sent
//! still arrives whole.
//!
//! What must stay true: no method takes long, since lookups wait for it. So the table is in shards, which grow and shrink one at a time.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Stats;
use crate::ownership::Stamp;

/// Roughly what the table, the order and the allocator spend on each entry.
const OVERHEAD_BYTES: usize = 256;
const SHARDS: usize = 256;
/// The most entries that are evicted at once. That takes about as long as a lookup of a full list.
const MAX_EVICTIONS: usize = 512;
/// Values below this are always copied, so that they do not keep a lane's small buffers from being used again.
const ALWAYS_COPY_BYTES: usize = 64 << 10;

pub(super) struct Entry {
    key: Box<[u8]>,
    value: Bytes,
    pub occupied_bytes: usize,
    stamp: Stamp,
    /// The number of its last use.
    used: u64,
}

impl Entry {
    /// A value arrives in a buffer of `buffer_bytes`. It stays there, and is charged for all of it, unless that would
    /// waste more than an eighth.
    pub fn new(key: &[u8], message: &Bytes, buffer_bytes: usize, stamp: Stamp) -> Box<Self> {
        let (value, bytes) = if message.len() >= ALWAYS_COPY_BYTES.max(buffer_bytes / 8 * 7) {
            (message.clone(), buffer_bytes)
        } else {
            (Bytes::copy_from_slice(message), message.len())
        };
        Box::new(Self {
            key: key.into(),
            value,
            occupied_bytes: bytes + key.len() + OVERHEAD_BYTES,
            stamp,
            used: 0,
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a value that occupies {0} bytes cannot fit in this cache of {1}; raise its --memory")]
pub(super) struct TooLarge(usize, usize);

/// A key's hash. Its first half chooses the shard.
type Hash = (u64, u64);

#[derive(Default)]
pub(super) struct Store {
    shards: Vec<HashMap<Hash, Box<Entry>>>,
    /// By the numbers of their last uses.
    order: BTreeMap<u64, Hash>,
    uses: u64,
    seed: u64,
    occupied_bytes: usize,
    capacity_bytes: usize,
    /// Only its counters are kept up to date.
    stats: Stats,
}

impl Store {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { shards: empty_shards(), capacity_bytes, seed: super::random(), ..Self::default() }
    }

    pub fn free_bytes(&self) -> usize {
        self.capacity_bytes - self.occupied_bytes
    }

    pub fn stats(&self) -> Stats {
        let [keys, occupied_bytes, capacity_bytes] =
            [self.order.len(), self.occupied_bytes, self.capacity_bytes].map(|size| size as u64);
        Stats { keys, occupied_bytes, capacity_bytes, ..self.stats }
    }

    pub fn stamp_of(&self, key: &[u8]) -> Option<Stamp> {
        self.entry(self.hash(key)).filter(|entry| *entry.key == *key).map(|entry| entry.stamp)
    }

    /// The length of a value that `is_believed`. This counts as a use.
    pub fn look_up(&mut self, key: &[u8], is_believed: impl FnOnce(Stamp) -> bool) -> Option<usize> {
        let length = self.use_value(key, is_believed).map(Bytes::len);
        *if length.is_some() { &mut self.stats.hits } else { &mut self.stats.misses } += 1;
        length
    }

    /// A value that `is_believed`. This counts as a use.
    pub fn get(&mut self, key: &[u8], is_believed: impl FnOnce(Stamp) -> bool) -> Option<Bytes> {
        let value = self.use_value(key, is_believed)?.clone();
        self.stats.loaded_bytes += value.len() as u64;
        Some(value)
    }

    /// Moves entries to `evicted` to make way. If that takes too many for one go, `entry` comes back for another.
    pub fn insert(
        &mut self,
        mut entry: Box<Entry>,
        evicted: &mut Vec<Entry>,
    ) -> Result<Option<Box<Entry>>, TooLarge> {
        if entry.occupied_bytes > self.capacity_bytes {
            return Err(TooLarge(entry.occupied_bytes, self.capacity_bytes));
        }
        let hash = self.hash(&entry.key);
        // The key keeps its old value until the new one fits.
        let replaced_bytes = self.entry(hash).map_or(0, |old| old.occupied_bytes);
        while self.free_bytes() + replaced_bytes < entry.occupied_bytes
            && let Some(&oldest) = self.order.values().find(|&&other| other != hash)
        {
            if evicted.len() >= MAX_EVICTIONS {
                return Ok(Some(entry));
            }
            evicted.extend(self.take(oldest));
            self.stats.evictions += 1;
        }
        evicted.extend(self.take(hash));
        self.occupied_bytes += entry.occupied_bytes;
        self.stats.stored_bytes += entry.value.len() as u64;
        self.uses += 1;
        entry.used = self.uses;
        self.order.insert(entry.used, hash);
        self.shards[shard_of(hash)].insert(hash, entry);
        Ok(None)
    }

    /// Returns all that it held.
    pub fn clear(&mut self) -> impl Send + use<> {
        self.occupied_bytes = 0;
        (std::mem::replace(&mut self.shards, empty_shards()), std::mem::take(&mut self.order))
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Entry> {
        self.take(self.hash(key))
    }

    fn hash(&self, key: &[u8]) -> Hash {
        let hash = xxh3_128_with_seed(key, self.seed);
        (hash as u64, (hash >> 64) as u64)
    }

    fn entry(&self, hash: Hash) -> Option<&Entry> {
        self.shards[shard_of(hash)].get(&hash).map(|entry| &**entry)
    }

    fn use_value(&mut self, key: &[u8], is_believed: impl FnOnce(Stamp) -> bool) -> Option<&Bytes> {
        let hash = self.hash(key);
        let entry = self.shards[shard_of(hash)]
            .get_mut(&hash)
            .filter(|entry| *entry.key == *key && is_believed(entry.stamp))?;
        self.uses += 1;
        self.order.remove(&std::mem::replace(&mut entry.used, self.uses));
        self.order.insert(self.uses, hash);
        Some(&entry.value)
    }

    fn take(&mut self, hash: Hash) -> Option<Entry> {
        let shard = &mut self.shards[shard_of(hash)];
        let entry = shard.remove(&hash)?;
        // Only entries pay for the table.
        if shard.capacity() > 3 * shard.len() + 16 {
            shard.shrink_to_fit();
        }
        self.order.remove(&entry.used);
        self.occupied_bytes -= entry.occupied_bytes;
        Some(*entry)
    }
}

fn empty_shards() -> Vec<HashMap<Hash, Box<Entry>>> {
    std::iter::repeat_with(HashMap::new).take(SHARDS).collect()
}

fn shard_of(hash: Hash) -> usize {
    hash.0 as usize % SHARDS
}
