//! How long calls take. Until somebody asks for metrics, it costs a lane one load for each call and each
//! request.
//!
//! Each partition has its own [`Latencies`]. The calls of a step that end together are counted at once.
//!
//! An inner call may wait on purpose, so it is left out of the latencies by size. A stream's is left out of those by method too,
//! since it bears the application's method. [`crate::lanes::operations`] measures whole streams and transfers.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use lanebreak_proto::{Failure, Method, NewCall, Time};

use crate::Bytes;
use crate::base::clock::Clock;
use crate::base::metadata::{STREAM_ENVELOPE, true_method};
use crate::lanes::slot::Ending;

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
    pub(crate) steps: Histogram,
}

impl Latencies {
    #[inline]
    pub fn are_wanted(&self) -> bool {
        self.wanted.load(Relaxed)
    }

    pub fn count_step(&self, duration: Duration) {
        if self.are_wanted() {
            self.steps.add(duration, 1);
        }
    }

    /// Counts those of the calls that are [measured](crate::lanes::slow_steps::timeline::Timeline::measure), which end now.
    pub fn count_calls(&self, clock: Clock, ended: &[(Ending, Result<Bytes, Failure>)]) {
        if ended.is_empty() || !self.are_wanted() {
            return;
        }
        let measured = ended.iter().filter_map(|(ending, result)| {
            let (series, issued_at) = ending.slot().timeline.measured()?;
            Some((series.with_response(result.as_ref().ok().map(Bytes::len)), issued_at))
        });
        let (now, mut measured) = (clock.now(), measured.peekable());
        while let Some(call @ (series, issued_at)) = measured.next() {
            let alike = std::iter::from_fn(|| measured.next_if_eq(&call)).count();
            self.calls.add(series, now - issued_at, 1 + alike as u64);
        }
    }

    /// Counts a request that was read at `read_at`, and is answered `now` with a response of so many bytes, or with none.
    pub fn count_request(&self, series: Series, response_bytes: Option<usize>, (read_at, now): (Time, Time)) {
        self.handlers.add(series.with_response(response_bytes), now - read_at, 1);
    }
}

impl Histogram {
    /// Counts `duration` so many `times`.
    fn add(&self, duration: Duration, times: u64) {
        let ns = duration.as_nanos() as u64;
        let bucket = ns.div_ceil(FIRST_LIMIT_NS).next_power_of_two().ilog2() as usize;
        self.counts[bucket.min(BUCKETS - 1)].fetch_add(times, Relaxed);
        self.sum_ns.fetch_add(ns.wrapping_mul(times), Relaxed);
    }
}

impl Durations {
    fn add(&self, (series, has_response): (Series, bool), duration: Duration, times: u64) {
        let by_size = (!series.is_inner).then(|| &self.by_size[usize::from(series.size)]);
        for pair in by_size.into_iter().chain([self.by_method.of(series.method)]) {
            pair[usize::from(has_response)].add(duration, times);
        }
    }
}

/// The histograms that a call belongs in, as far as its request tells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Series {
    pub method: Method,
    /// An index into [`SIZES`].
    pub size: u8,
    pub is_inner: bool,
}

impl Series {
    pub fn new(method: Method, bytes: usize, is_inner: bool) -> Self {
        Self { method, size: size_class(bytes), is_inner }
    }

    /// `None` for a stream's call.
    pub fn of_call(call: &NewCall) -> Option<Self> {
        let bytes = call.body.len().max(call.into.as_ref().map_or(0, |buffer| buffer.capacity()));
        let method = true_method(call.method, call.body.pieces());
        (call.method != STREAM_ENVELOPE).then(|| Self::new(method, bytes, call.inner))
    }

    /// The same for a call that has ended, and whether it had a response.
    fn with_response(self, bytes: Option<usize>) -> (Self, bool) {
        (Self { size: self.size.max(size_class(bytes.unwrap_or(0))), ..self }, bytes.is_some())
    }
}

fn size_class(bytes: usize) -> u8 {
    SIZES.iter().filter(|&&(limit, _)| bytes > limit).count() as u8
}
