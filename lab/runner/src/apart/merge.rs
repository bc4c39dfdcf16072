//! Joins the records of all hosts into one history.
//!
//! Each host's times are on its own clock. That is enough: a call is timed by its caller alone, executions are
//! only counted, and a host's outages are on the same clock as its calls. Only a wave's goodput
//! compares two clocks, so the report says how far apart they were.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use lanebreak_workload::{Action, Event, Execution, History, Host, MS, Outcome, Setup, Workload};

use super::logbook::{self, Shift};
use super::records::{EXTENSION, Records};
use crate::ledger::Ledger;

/// The history in the records under `folders`. `cuts` are the faults of the network, which no host can see.
///
/// A host that moved to another machine has a file from each.
pub fn merge(workload: &Workload, seed: u64, folders: &[PathBuf], cuts: &[Event]) -> anyhow::Result<History> {
    let mut ledger = Ledger::map(&Ledger::create(workload, seed)?)?;
    let mut files = Vec::new();
    for folder in folders {
        find_records(folder, &mut files).with_context(|| format!("cannot search {}", folder.display()))?;
    }
    let mut all =
        files.iter().map(|path| Records::read(path, &ledger)).collect::<anyhow::Result<Vec<_>>>()?;
    all.sort_by_key(|records| records.cover.logbook.shifts().next().map(|shift| shift.began_ns));
    let run = all.first().context("there are no records in these folders")?.label.run.clone();
    ensure!(all.iter().all(|records| records.label.run == run), "these records are of several runs");

    let mut events = cuts.to_vec();
    for host in (0..workload.topology.hosts()).map(Host) {
        events.extend(outages(host, &all, workload.span_ns())?);
    }
    events.sort_by_key(|event| event.began_ns);
    let peak_host_rss_bytes = all.iter().map(|records| records.cover.peak_rss_bytes.load(Relaxed)).max();
    ledger.pages = all.into_iter().map(|records| records.page).collect();

    let mut history = ledger.history(workload, events);
    history.counters.peak_host_rss_bytes = peak_host_rss_bytes.unwrap_or(0);
    history.setup = Setup {
        runner: "separate machines".into(),
        transport: run.transport,
        hosts: run.hosts,
        seed,
        warm: run.warm,
        no_priorities: false,
        warnings: history.setup.warnings.iter().cloned().chain(outage_warning(&history.events)).collect(),
        notes: vec![
            "No switch of the lab's took part, so its drops, queues and stalls are not known.".into(),
            format!("The hosts' clocks were at least {:.1} ms apart.", skew_ns(&history) as f64 / MS as f64),
        ],
    };
    Ok(history)
}

fn find_records(path: &Path, found: &mut Vec<PathBuf>) -> std::io::Result<()> {
    if fs::metadata(path)?.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| find_records(&entry?.path(), found));
    }
    found.extend(path.extension().filter(|&extension| extension == EXTENSION).map(|_| path.to_owned()));
    Ok(())
}

fn outages(host: Host, all: &[Records], end_ns: u64) -> anyhow::Result<Vec<Event>> {
    let own = all.iter().filter(|records| records.page.host == host);
    let shifts: Vec<Shift> = own.flat_map(|records| records.cover.logbook.shifts()).collect();
    ensure!(!shifts.is_empty(), "host {host} left no records");
    ensure!(
        shifts.windows(2).all(|pair| pair[0].ended_ns <= pair[1].began_ns),
        "host {host} ran in two places at once, or its records were given twice"
    );
    Ok(logbook::outages(host, &shifts, end_ns))
}

/// A host that crashed by itself looks like one that was killed, so the reader must check these.
fn outage_warning(events: &[Event]) -> Option<String> {
    let [kills, pauses] = [Action::Kill, Action::Pause]
        .map(|action| events.iter().filter(|event| event.action == action).count());
    (kills + pauses > 0).then(|| {
        format!(
            "Hosts were down {kills} times and paused {pauses} times: see that events.csv is as intended."
        )
    })
}

/// The furthest that a handler seems to have started before its call, or after it.
fn skew_ns(history: &History) -> u64 {
    let outside = |&Execution { row, at_ns, .. }: &Execution| {
        let call = Some(history.calls[row]).filter(|call| call.outcome == Outcome::Ok)?;
        Some(call.issued_ns?.saturating_sub(at_ns).max(at_ns.saturating_sub(call.ended_ns?)))
    };
    history.executions.iter().filter_map(outside).max().unwrap_or(0)
}
