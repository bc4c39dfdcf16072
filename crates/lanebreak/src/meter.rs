//! How long calls take. Until somebody asks for metrics, it costs a lane one load for each call and each
//! request.
//!
//! Each partition has a [`Meter`], which alone writes its [`Latencies`]. So counting needs no lock, and
//! no instruction that other cores must wait for.
//!
//! An inner call may wait on purpose, so it is left out of the latencies by size. A stream's is left out of those by method too,
//! since it bears the application's method. [`crate::operations`] measures whole streams and transfers.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanebreak_proto::{Answer, Failure, Method, NewCall, Request, RequestId, Time};
use rustc_hash::FxHashMap;

use crate::Bytes;
use crate::clock::Clock;
use crate::metadata::{STREAM_ENVELOPE, true_method};
use crate::serve::Routes;
use crate::slot::Ending;

/// A call's size is that of its longer message. These are the limits of each class, and its label.
pub(crate) const SIZES: [(usize, &str); 5] =
    [(2 << 10, "2KiB"), (64 << 10, "64KiB"), (1 << 20, "1MiB"), (16 << 20, "16MiB"), (usize::MAX, "256MiB")];
/// The buckets' limits double from 4 microseconds to just over two seconds. One more takes the rest.
pub(crate) const BUCKETS: usize = 21;
const FIRST_LIMIT_NS: u64 = 4_000;
/// Further methods of one partition are counted together.
pub(crate) const MAX_METHODS: usize = 64;
/// So are those that have no name and a higher number, which is most likely a hash or a ticket.
const MAX_NUMBERED_METHOD: u64 = 1_023;

pub(crate) fn has_own_label(method: Method) -> bool {
    method.0 <= MAX_NUMBERED_METHOD || method.name().is_some()
}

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

/// By method, then by whether it had a response.
pub(crate) struct ByMethod {
    /// In the order of their first use.
    known: [OnceLock<(Method, Box<[Histogram; 2]>)>; MAX_METHODS],
    others: [Histogram; 2],
}

impl Default for ByMethod {
    fn default() -> Self {
        Self { known: [const { OnceLock::new() }; _], others: Default::default() }
    }
}

impl ByMethod {
    /// `None` stands for all other methods.
    pub fn iter(&self) -> impl Iterator<Item = (Option<Method>, &[Histogram; 2])> {
        let known = self.known.iter().map_while(OnceLock::get).map(|(method, pair)| (Some(*method), &**pair));
        known.chain([(None, &self.others)])
    }

    fn of(&self, method: Method) -> &[Histogram; 2] {
        if !has_own_label(method) {
            return &self.others;
        }
        let mut known = self.known.iter().map(|place| place.get_or_init(|| (method, Box::default())));
        known.find(|(known, _)| *known == method).map_or(&self.others, |(_, pair)| pair)
    }
}

/// The durations of calls, or of handlers.
#[derive(Default)]
pub(crate) struct Durations {
    pub by_size: Table,
    pub by_method: ByMethod,
}

/// What one partition has measured.
#[derive(Default)]
pub(crate) struct Latencies {
    pub(crate) wanted: AtomicBool,
    pub(crate) calls: Durations,
    pub(crate) handlers: Durations,
    /// Unlike the others, this is written by whoever takes a step's results.
    pub(crate) steps: Histogram,
}

impl Latencies {
    pub fn count_step(&self, duration: Duration) {
        if self.wanted.load(Relaxed) {
            self.steps
                .additions(duration)
                .into_iter()
                .for_each(|(cell, more)| _ = cell.fetch_add(more, Relaxed));
        }
    }
}

impl Histogram {
    /// What to add to which cell, to count `duration`.
    fn additions(&self, duration: Duration) -> [(&AtomicU64, u64); 2] {
        let ns = duration.as_nanos() as u64;
        let bucket = ns.div_ceil(FIRST_LIMIT_NS).next_power_of_two().ilog2() as usize;
        [(&self.counts[bucket.min(BUCKETS - 1)], 1), (&self.sum_ns, ns)]
    }
}

pub(crate) struct Meter {
    latencies: Arc<Latencies>,
    clock: Clock,
    /// By the address of their slots.
    calls: FxHashMap<usize, Begun>,
    requests: FxHashMap<RequestId, Begun>,
}

pub(crate) struct Begun {
    at: Time,
    method: Method,
    bytes: usize,
    is_inner: bool,
}

impl Meter {
    pub fn new(latencies: Arc<Latencies>, clock: Clock) -> Self {
        Self { latencies, clock, calls: FxHashMap::default(), requests: FxHashMap::default() }
    }

    #[inline]
    pub fn call_began(&mut self, call: &NewCall, ending: &Ending) {
        if self.latencies.wanted.load(Relaxed)
            && let Some(begun) = Begun::call(call)
        {
            self.calls.insert(ending.slot().key(), begun);
        }
    }

    pub fn call_refused(&mut self, begun: Begun) {
        let ended_at = begun.at;
        begun.count(&self.latencies.calls, ended_at, None);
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
    pub fn request_began(&mut self, request: &Request, routes: &Routes) {
        if self.latencies.wanted.load(Relaxed) && request.method != STREAM_ENVELOPE {
            let method = true_method(request.method, std::slice::from_ref(&request.body));
            let (bytes, is_inner) = (request.body.len(), routes.takes_inner_calls(method));
            self.requests.insert(request.id, Begun { at: self.clock.now(), method, bytes, is_inner });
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
    pub fn call(call: &NewCall) -> Option<Self> {
        let bytes = call.body.len().max(call.into.as_ref().map_or(0, |buffer| buffer.capacity()));
        let method = true_method(call.method, call.body.pieces());
        (call.method != STREAM_ENVELOPE).then_some(Self {
            at: call.issued,
            method,
            bytes,
            is_inner: call.inner,
        })
    }

    fn count(self, durations: &Durations, now: Time, response_bytes: Option<usize>) {
        let bytes = self.bytes.max(response_bytes.unwrap_or(0));
        let size = SIZES.iter().filter(|&&(limit, _)| bytes > limit).count();
        let histograms = (!self.is_inner)
            .then(|| &durations.by_size[size])
            .into_iter()
            .chain([durations.by_method.of(self.method)])
            .map(|pair| &pair[usize::from(response_bytes.is_some())]);
        for (cell, more) in histograms.flat_map(|histogram| histogram.additions(now - self.at)) {
            cell.store(cell.load(Relaxed).wrapping_add(more), Relaxed);
        }
    }
}
