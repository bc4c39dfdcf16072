//! What an endpoint's requests hold, and how many wait for their handlers.
//!
//! Each serving partition counts in a cache line of its own, since a line that all cores write costs a request more than its
//! cipher does. The lines are summed only while one of them is high.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use lanebreak_proto::driver::MAX_EXPRESS_PARTITIONS;

pub(super) struct Load {
    shards: [CachePadded<Shard>; MAX_EXPRESS_PARTITIONS],
    /// A shard is high while it holds so many bytes.
    high_bytes: usize,
    high_shards: AtomicUsize,
}

#[derive(Default)]
pub(super) struct Shard {
    pub held_bytes: AtomicUsize,
    pub waiting: AtomicUsize,
    pub waiting_bytes: AtomicUsize,
}

impl Load {
    pub fn new(light_bytes: usize) -> Self {
        let high_bytes = light_bytes / MAX_EXPRESS_PARTITIONS;
        let high_shards = if high_bytes == 0 { MAX_EXPRESS_PARTITIONS } else { 0 };
        Self { shards: Default::default(), high_bytes, high_shards: high_shards.into() }
    }

    /// If so, fewer than `light_bytes` are held.
    pub fn is_light(&self) -> bool {
        self.high_shards.load(Relaxed) == 0
    }

    pub fn sum(&self, count: impl Fn(&Shard) -> &AtomicUsize) -> usize {
        self.shards.iter().map(|shard| count(shard).load(Relaxed)).sum()
    }

    pub fn hold(&self, shard: u8, bytes: usize) {
        let before = self.shard(shard).held_bytes.fetch_add(bytes, Relaxed);
        if before < self.high_bytes && before + bytes >= self.high_bytes {
            self.high_shards.fetch_add(1, Relaxed);
        }
    }

    pub fn release(&self, shard: u8, bytes: usize) {
        let before = self.shard(shard).held_bytes.fetch_sub(bytes, Relaxed);
        if before >= self.high_bytes && before - bytes < self.high_bytes {
            self.high_shards.fetch_sub(1, Relaxed);
        }
    }

    pub fn begin_wait(&self, shard: u8, bytes: usize) {
        self.shard(shard).waiting.fetch_add(1, Relaxed);
        self.shard(shard).waiting_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn end_wait(&self, shard: u8, bytes: usize) {
        self.shard(shard).waiting.fetch_sub(1, Relaxed);
        self.shard(shard).waiting_bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn shard(&self, shard: u8) -> &Shard {
        &self.shards[usize::from(shard) % MAX_EXPRESS_PARTITIONS]
    }
}

#[cfg(test)]
#[path = "load_tests.rs"]
mod tests;
