//! One partition's counters and histograms, or the monitor's. One thread at a time writes them, so counting takes no lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{Counter, Lag};

/// Four for each doubling, up to 2^33 ns.
const BUCKETS: usize = 128;

/// The two delays that a thread measures. See [`LaneLag`](super::LaneLag).
#[derive(Clone, Copy)]
pub(crate) enum Delay {
    Reading,
    Sending,
}

#[derive(Clone, Copy)]
pub(crate) struct Tally<'a>(pub(super) &'a [AtomicU64]);

impl<'a> Tally<'a> {
    /// Whole pairs of cache lines, so that no two threads write to one.
    pub(super) const WORDS: usize = (Counter::COUNT + 2 * BUCKETS).next_multiple_of(16);

    pub(crate) fn add(self, counter: Counter, amount: u64) {
        add(&self.0[counter as usize], amount);
    }

    pub(crate) fn record(self, delay: Delay, ns: u64) {
        add(&self.histogram(delay)[bucket_of(ns)], 1);
    }

    pub(super) fn count(self, counter: usize) -> u64 {
        self.0[counter].load(Relaxed)
    }

    /// The distribution of `delay` over several threads.
    pub(super) fn lag(tallies: &[Self], delay: Delay) -> Lag {
        let count =
            |bucket: usize| tallies.iter().map(|tally| tally.histogram(delay)[bucket].load(Relaxed)).sum();
        let counts: [u64; BUCKETS] = std::array::from_fn(count);
        let percentile = |per_mille: u64| {
            let mut wanted = (counts.iter().sum::<u64>() * per_mille).div_ceil(1000);
            let reached = |&count: &u64| {
                wanted = wanted.saturating_sub(count);
                wanted == 0
            };
            counts.iter().position(reached).map_or(0, top_of)
        };
        Lag {
            p50_ns: percentile(500),
            p99_ns: percentile(990),
            p999_ns: percentile(999),
            max_ns: percentile(1000),
        }
    }

    fn histogram(self, delay: Delay) -> &'a [AtomicU64] {
        &self.0[Counter::COUNT + delay as usize * BUCKETS..][..BUCKETS]
    }
}

fn add(word: &AtomicU64, amount: u64) {
    word.store(word.load(Relaxed) + amount, Relaxed);
}

fn bucket_of(ns: u64) -> usize {
    let shift = (ns | 4).ilog2() - 2;
    (4 * shift as usize + (ns >> shift) as usize).min(BUCKETS - 1)
}

/// The longest delay that falls in `bucket`.
fn top_of(bucket: usize) -> u64 {
    let shift = (bucket / 4).saturating_sub(1);
    (((bucket - 4 * shift + 1) as u64) << shift) - 1
}
