//! The ways in which single calls are grouped.

use std::collections::{BTreeMap, BTreeSet};

use super::latency::{Tally, from_issue_ns, issue_delay_ns};
use super::{Group, Latency, Run, latency_ns};
use crate::{CallRecord, History, Outcome, Row};

/// A trace with more sizes of short call than this has them grouped into [`SIZE_CLASSES`].
const MAX_EXACT_SIZES: usize = 6;
const SIZE_CLASSES: [u32; 3] = [256, 1024, Row::SHORT_BYTES];

impl Run<'_> {
    pub(super) fn calls(&self) -> impl Iterator<Item = (&Row, &CallRecord)> {
        self.workload.trace.iter().zip(&self.history.calls)
    }

    fn latencies(&self) -> impl Iterator<Item = (&Row, u64)> {
        self.calls().filter_map(|(row, call)| Some((row, latency_ns(row, call)?)))
    }

    fn short_latencies(&self) -> impl Iterator<Item = (&Row, u64)> {
        self.latencies().filter(|(row, _)| row.is_short())
    }
}

pub(super) fn outcomes(history: &History) -> BTreeMap<&'static str, usize> {
    let mut counts = [0; Outcome::ALL.len()];
    history.calls.iter().for_each(|call| counts[call.outcome as usize] += 1);
    Outcome::ALL.map(Outcome::name).into_iter().zip(counts).filter(|&(_, count)| count > 0).collect()
}

pub(super) fn time_to_outcome(run: &Run) -> BTreeMap<&'static str, Latency> {
    let time_to = |outcome: Outcome| {
        let calls = run.calls().filter(|(_, call)| call.outcome == outcome);
        let times = calls.filter_map(|(row, call)| Some(call.ended_ns?.saturating_sub(row.start_ns)));
        Some((outcome.name(), Latency::of(times.collect())?))
    };
    Outcome::ALL.into_iter().filter_map(time_to).collect()
}

pub(super) fn issue_delay(run: &Run) -> Option<Latency> {
    Latency::of(
        run.calls().filter_map(|(row, call)| Some(call.issued_ns?.saturating_sub(row.start_ns))).collect(),
    )
}

pub(super) fn together(run: &Run, label: &str, belongs: impl Fn(&Row) -> bool) -> Group {
    let mut tally = Tally::default();
    for (row, latency_ns) in run.latencies().filter(|(row, _)| belongs(row)) {
        tally.add(run.loads.at(row.start_ns), latency_ns);
    }
    tally.into_group(label)
}

pub(super) fn short_from_issue(run: &Run) -> Group {
    let mut tally = Tally::default();
    for (row, call) in run.calls().filter(|(row, _)| row.is_short()) {
        if let Some(latency_ns) = latency_ns(row, call) {
            tally.add(run.loads.at(row.start_ns), from_issue_ns(latency_ns, issue_delay_ns(row, call)));
        }
    }
    tally.into_group("all short calls, from their issue")
}

pub(super) fn short_at_wave_receivers(run: &Run) -> Group {
    let mut tally = Tally::default();
    for (row, latency_ns) in run.short_latencies() {
        if let Some(stage) = run.loads.at_wave_receiver(row.start_ns, &[row.src, row.dst]) {
            tally.add(stage, latency_ns);
        }
    }
    tally.into_group("at the waves' receivers")
}

pub(super) fn short_by_size_and_rack(run: &Run) -> Vec<Group> {
    let mut sizes = BTreeSet::new();
    let few_sizes = run.short_latencies().all(|(row, _)| {
        sizes.insert(row.size());
        sizes.len() <= MAX_EXACT_SIZES
    });
    let (classes, prefix) =
        if few_sizes { (Vec::from_iter(sizes), "") } else { (SIZE_CLASSES.into(), "up to ") };
    let topology = &run.workload.topology;
    let key = |row: &Row| {
        let class = classes[classes.partition_point(|&class| class < row.size())];
        (class, topology.rack_of(row.src) != topology.rack_of(row.dst))
    };
    group_by(run, run.short_latencies(), key, |(class, across)| {
        format!("{prefix}{class} B, {}", if across { "across racks" } else { "one rack" })
    })
}

pub(super) fn by_doubling(run: &Run) -> Vec<Group> {
    group_by(
        run,
        run.latencies(),
        |row| row.size().ilog2(),
        |power| match power {
            0..10 => format!("from {} B", 1 << power),
            10..20 => format!("from {} KiB", 1 << (power - 10)),
            _ => format!("from {} MiB", 1 << (power - 20)),
        },
    )
}

fn group_by<'a, K: Ord>(
    run: &Run,
    latencies: impl Iterator<Item = (&'a Row, u64)>,
    key: impl Fn(&Row) -> K,
    label: impl Fn(K) -> String,
) -> Vec<Group> {
    let mut tallies = BTreeMap::<K, Tally>::new();
    for (row, latency_ns) in latencies {
        tallies.entry(key(row)).or_default().add(run.loads.at(row.start_ns), latency_ns);
    }
    tallies.into_iter().map(|(key, tally)| tally.into_group(label(key))).collect()
}
