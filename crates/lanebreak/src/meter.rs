//! How long calls take. Until somebody asks for metrics, it costs a lane one load for each call and each
//! request.
//!
//! Each partition has a [`Meter`], which alone writes its [`Latencies`]. So counting needs no lock, and
//! no instruction that other cores must wait for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use lanebreak_proto::{Answer, Failure, NewCall, Request, RequestId, Time};
use rustc_hash::FxHashMap;

use crate::Bytes;
use crate::clock::Clock;
use crate::slot::Ending;

/// A call's size is that of its longer message. These are the limits of each class, and its label.
pub(crate) const SIZES: [(usize, &str); 5] =
    [(2 << 10, "2KiB"), (64 << 10, "64KiB"), (1 << 20, "1MiB"), (16 << 20, "16MiB"), (usize::MAX, "256MiB")];
/// The buckets' limits double from 4 microseconds to just over two seconds. One more takes the rest.
pub(crate) const BUCKETS: usize = 21;
const FIRST_LIMIT_NS: u64 = 4_000;

pub(crate) fn bucket_limit(bucket: usize) -> Option<Duration> {
    (bucket < BUCKETS - 1).then(|| Duration::from_nanos(FIRST_LIMIT_NS << bucket))
}

#[derive(Default)]
pub(crate) struct Histogram {
    pub counts: [AtomicU64; BUCKETS],
    pub sum_ns: AtomicU64,
}

/// By size, then by whether it had a response.
pub(crate) type Table = [[Histogram; 2]; SIZES.len()];

/// What one partition has measured.
#[derive(Default)]
pub(crate) struct Latencies {
    pub(crate) wanted: AtomicBool,
    pub(crate) calls: Table,
    pub(crate) handlers: Table,
}

pub(crate) struct Meter {
    latencies: Arc<Latencies>,
    clock: Clock,
    /// By the address of their slots.
    calls: FxHashMap<usize, Begun>,
    requests: FxHashMap<RequestId, Begun>,
}

struct Begun {
    at: Time,
    bytes: usize,
}

impl Meter {
    pub fn new(latencies: Arc<Latencies>, clock: Clock) -> Self {
        Self { latencies, clock, calls: FxHashMap::default(), requests: FxHashMap::default() }
    }

    #[inline]
    pub fn call_began(&mut self, call: &NewCall, ending: &Ending) {
        if self.latencies.wanted.load(Relaxed) {
            let bytes = call.body.len().max(call.into.as_ref().map_or(0, |buffer| buffer.capacity()));
            self.calls.insert(ending.slot().key(), Begun { at: call.issued, bytes });
        }
    }

    #[inline]
    pub fn call_ended(&mut self, ending: &Ending, result: &Result<Bytes, Failure>) {
        if !self.calls.is_empty()
            && let Some(begun) = self.calls.remove(&ending.slot().key())
        {
            begun.count(&self.latencies.calls, self.clock.now(), result.as_ref().ok().map(Bytes::len));
        }
    }

    #[inline]
    pub fn request_began(&mut self, request: &Request) {
        if self.latencies.wanted.load(Relaxed) {
            self.requests.insert(request.id, Begun { at: self.clock.now(), bytes: request.body.len() });
        }
    }

    #[inline]
    pub fn request_answered(&mut self, now: Time, id: RequestId, answer: &Answer) {
        if !self.requests.is_empty()
            && let Some(begun) = self.requests.remove(&id)
        {
            let response = if let Answer::Response(response) = answer { Some(response.len()) } else { None };
            begun.count(&self.latencies.handlers, now, response);
        }
    }
}

impl Begun {
    fn count(self, table: &Table, now: Time, response_bytes: Option<usize>) {
        let bytes = self.bytes.max(response_bytes.unwrap_or(0));
        let size = SIZES.iter().filter(|&&(limit, _)| bytes > limit).count();
        let (histogram, ns) =
            (&table[size][usize::from(response_bytes.is_some())], now.0.saturating_sub(self.at.0));
        let bucket = ns.div_ceil(FIRST_LIMIT_NS).next_power_of_two().ilog2() as usize;
        for (cell, more) in [(&histogram.counts[bucket.min(BUCKETS - 1)], 1), (&histogram.sum_ns, ns)] {
            cell.store(cell.load(Relaxed).wrapping_add(more), Relaxed);
        }
    }
}
