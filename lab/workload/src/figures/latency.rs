//! Percentiles, and their ratios between loads. Every sample is kept, so percentiles are exact.

use std::fmt;

use serde::Serialize;

use super::loads::Stage;
use crate::{CallRecord, Outcome, Row, US};

/// The latency of a call that failed.
const NEVER_NS: u64 = u64::MAX;

/// How long a call took, unless its caller was dead.
pub(crate) fn latency_ns(row: &Row, call: &CallRecord) -> Option<u64> {
    match (call.outcome, call.ended_ns) {
        (Outcome::CallerDown, _) => None,
        (Outcome::Ok, Some(ended_ns)) => Some(ended_ns.saturating_sub(row.start_ns)),
        _ => Some(NEVER_NS),
    }
}

/// How long after its start a call was issued.
pub(super) fn issue_delay_ns(row: &Row, call: &CallRecord) -> u64 {
    call.issued_ns.map_or(0, |issued_ns| issued_ns.saturating_sub(row.start_ns))
}

/// A latency without that delay.
pub(super) fn from_issue_ns(latency_ns: u64, issue_delay_ns: u64) -> u64 {
    if latency_ns == NEVER_NS { NEVER_NS } else { latency_ns.saturating_sub(issue_delay_ns) }
}

/// A length of time in microseconds. That of an error is infinite, which JSON writes as `null`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize)]
pub struct Time(pub f64);

impl Time {
    pub(crate) fn from_ns(ns: u64) -> Self {
        Self(if ns == NEVER_NS { f64::INFINITY } else { ns as f64 / US as f64 })
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            f64::INFINITY => f.write_str("never"),
            us @ ..100.0 => write!(f, "{us:.1} us"),
            us @ ..10_000.0 => write!(f, "{us:.0} us"),
            us => write!(f, "{:.1} ms", us / 1000.0),
        }
    }
}

/// Latencies in nanoseconds, sorted, of which there is at least one.
pub(crate) struct Samples(Vec<u64>);

impl Samples {
    pub fn new(mut latencies_ns: Vec<u64>) -> Option<Self> {
        latencies_ns.sort_unstable();
        (!latencies_ns.is_empty()).then_some(Self(latencies_ns))
    }

    /// The least sample that `share` of the samples do not exceed.
    pub fn quantile(&self, share: f64) -> Time {
        // Without the epsilon, rounding would make 0.99 of 100 samples a hair more than 99.
        let rank = (share * self.0.len() as f64 - 1e-6).ceil() as usize;
        Time::from_ns(self.0[rank.clamp(1, self.0.len()) - 1])
    }
}

/// A distribution of latencies.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Latency {
    /// How many samples, errors included.
    pub count: usize,
    /// How many were errors.
    pub errors: usize,
    /// The median.
    pub p50_us: Time,
    /// The 99th percentile.
    pub p99_us: Time,
    /// The 99.9th percentile.
    pub p999_us: Time,
    /// The slowest.
    pub max_us: Time,
    /// For drawing: latencies, each with the share of samples that took at least that long.
    #[serde(skip)]
    pub(crate) tail: Vec<(Time, f64)>,
}

impl Latency {
    pub(super) fn of(latencies_ns: Vec<u64>) -> Option<Self> {
        let samples = Samples::new(latencies_ns)?;
        let count = samples.0.len();
        let shares = std::iter::successors(Some(1.0), |share| Some(share * 0.9));
        let tail = shares.take_while(|share| share * count as f64 >= 0.9);
        Some(Self {
            count,
            errors: count - samples.0.partition_point(|&ns| ns < NEVER_NS),
            p50_us: samples.quantile(0.5),
            p99_us: samples.quantile(0.99),
            p999_us: samples.quantile(0.999),
            max_us: samples.quantile(1.0),
            tail: tail.map(|share| (samples.quantile(1.0 - share + 1.0 / count as f64), share)).collect(),
        })
    }
}

/// Calls or steps of one kind, under each load. What a run cannot tell is left out.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Group {
    /// Which they are, in words.
    pub label: String,
    /// Those that started in a lone phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lone: Option<Latency>,
    /// Those that started in a quiet phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quiet: Option<Latency>,
    /// Those that started in a flood phase: during a wave, if the phase has waves.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<Latency>,
    /// The rest: between waves, or between phases.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub between: Option<Latency>,
    /// The loaded P99 over the lone median.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p99_over_lone_median: Option<f64>,
    /// The loaded P99.9 over the lone median.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p999_over_lone_median: Option<f64>,
    /// The flood P99 over the quiet P99.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p99_over_quiet_p99: Option<f64>,
    /// The flood P99.9 over the quiet P99.9.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub p999_over_quiet_p999: Option<f64>,
}

impl Group {
    /// Each load that has samples, by name, lightest first.
    pub fn loads(&self) -> impl Iterator<Item = (&'static str, &Latency)> {
        let all = [
            ("lone", &self.lone),
            ("quiet", &self.quiet),
            ("between", &self.between),
            ("flood", &self.flood),
        ];
        all.into_iter().filter_map(|(name, latency)| Some((name, latency.as_ref()?)))
    }

    /// The P99 under the heaviest load, and how it compares.
    pub fn in_words(&self) -> String {
        let Some((load, heaviest)) = self.loads().last() else { return "none".into() };
        if heaviest.p99_us.0.is_infinite() {
            return format!("{load} P99 is an error, as {} of {} failed", heaviest.errors, heaviest.count);
        }
        let mut words = format!("{load} P99 {}", heaviest.p99_us);
        if let Some((ratio, quiet)) = self.p99_over_quiet_p99.zip(self.quiet.as_ref()) {
            words += &format!(", {ratio:.2}x the quiet P99 ({})", quiet.p99_us);
        }
        if let Some((ratio, lone)) = self.p99_over_lone_median.zip(self.lone.as_ref()) {
            words += &format!(", {ratio:.1}x the lone median ({})", lone.p50_us);
        }
        words
    }
}

/// Gathers the latencies of a [`Group`].
#[derive(Default)]
pub(super) struct Tally([Vec<u64>; 4]);

impl Tally {
    pub fn add(&mut self, stage: Stage, latency_ns: u64) {
        self.0[stage as usize].push(latency_ns);
    }

    pub fn into_group(self, label: impl Into<String>) -> Group {
        let [lone, quiet, between, flood] = self.0.map(Latency::of);
        let loaded = flood.as_ref().or(between.as_ref()).or(quiet.as_ref());
        let over_lone = |pick: fn(&Latency) -> Time| Some(ratio(pick(loaded?), lone.as_ref()?.p50_us));
        let over_quiet =
            |pick: fn(&Latency) -> Time| Some(ratio(pick(flood.as_ref()?), pick(quiet.as_ref()?)));
        Group {
            label: label.into(),
            p99_over_lone_median: over_lone(|latency| latency.p99_us),
            p999_over_lone_median: over_lone(|latency| latency.p999_us),
            p99_over_quiet_p99: over_quiet(|latency| latency.p99_us),
            p999_over_quiet_p999: over_quiet(|latency| latency.p999_us),
            lone,
            quiet,
            flood,
            between,
        }
    }
}

/// A baseline made of errors must not flatter anything.
pub(super) fn ratio(time: Time, baseline: Time) -> f64 {
    if baseline.0.is_normal() { time.0 / baseline.0 } else { f64::INFINITY }
}
