//! Reads a finished run out of the hosts' pages, and says if the machine fell behind.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_workload::{
    Action, CallRecord, Counters, DEADLINE_NS, Event, History, MS, Outcome, Row, SECOND, US, Workload,
};

use super::{Integrity, Ledger, Page};

/// A call that has not ended this long after the last call was issued, and the last pause ended, hangs.
pub const HUNG_AFTER_NS: u64 = DEADLINE_NS + SECOND;
/// The machine fell behind if more than 1% of calls were issued, or of batches relayed, later than this.
const BEHIND_NS: u64 = MS;
/// The same for a trace with no short call, in which most threads sleep and many may have to wake at once.
const BULK_BEHIND_NS: u64 = 10 * MS;

impl Ledger {
    /// All that the hosts recorded. None of them may be running any more.
    pub fn history(&self, workload: &Workload, events: Vec<Event>) -> History {
        self.compare_copies();
        let outages = outages_by_host(workload, &events);
        let executions = self
            .pages
            .iter()
            .flat_map(|page| page.executions().iter().filter_map(|slot| slot.read(page.host)));
        let mut history = History {
            calls: calls(workload, self, &outages),
            executions: executions.collect(),
            counters: counters(self),
            events,
            ..History::default()
        };
        let p99_ns = issue_lag_p99_ns(workload, &history.calls, &outages);
        note_lag(&mut history, workload, "issue", "calls were issued", p99_ns);
        history
    }
}

/// Keeps how late 1% of `what`, under `name`, and warns if that was too late.
pub fn note_lag(history: &mut History, workload: &Workload, name: &str, what: &str, p99_ns: u64) {
    let behind_ns = if workload.trace.iter().any(Row::is_short) { BEHIND_NS } else { BULK_BEHIND_NS };
    history.counters.details.insert(format!("{name}_lag_p99_ns"), p99_ns);
    let warning = || format!("This machine fell behind: 1% of {what} {} us late or more.", p99_ns / US);
    history.setup.warnings.extend((p99_ns > behind_ns).then(warning));
}

/// The kills and pauses that each host suffered.
fn outages_by_host(workload: &Workload, events: &[Event]) -> Vec<Vec<Event>> {
    let mut outages = vec![Vec::new(); workload.topology.hosts() as usize];
    for event in events.iter().filter(|event| matches!(event.action, Action::Kill | Action::Pause)) {
        event
            .target
            .hosts(event.action, &workload.topology)
            .for_each(|host| outages[host.index()].push(*event));
    }
    outages
}

fn calls(workload: &Workload, ledger: &Ledger, outages: &[Vec<Event>]) -> Vec<CallRecord> {
    let mut calls =
        vec![CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::Hung }; workload.trace.len()];
    for page in &ledger.pages {
        for (&number, slot) in page.rows.iter().zip(page.calls) {
            let (call, row) = (&mut calls[number as usize], &workload.trace[number as usize]);
            // A host that moved to another machine has two pages, and issued each row from one at most.
            if call.issued_ns.is_some() {
                continue;
            }
            *call = slot.read();
            if call.outcome == Outcome::Hung && died_with_caller(row, call, &outages[page.host.index()]) {
                call.outcome = Outcome::CallerDown;
            }
        }
    }
    calls
}

/// A kill does not excuse a call that had been hanging for long by then.
fn died_with_caller(row: &Row, call: &CallRecord, outages: &[Event]) -> bool {
    let mut running_since_ns = call.issued_ns.unwrap_or(row.start_ns);
    for outage in outages.iter().filter(|outage| outage.ended_ns > row.start_ns) {
        if outage.began_ns > running_since_ns + HUNG_AFTER_NS {
            return false;
        }
        if outage.action == Action::Kill {
            return true;
        }
        running_since_ns = running_since_ns.max(outage.ended_ns);
    }
    false
}

/// How late calls were issued, leaving out those that their caller's outage held up.
fn issue_lag_p99_ns(workload: &Workload, calls: &[CallRecord], outages: &[Vec<Event>]) -> u64 {
    let lag = |(row, call): (&Row, &CallRecord)| {
        let issued_ns = call.issued_ns?;
        let holds_up =
            |outage: &Event| outage.began_ns <= issued_ns && row.start_ns <= outage.ended_ns + 10 * MS;
        (!outages[row.src.index()].iter().any(holds_up)).then(|| issued_ns.saturating_sub(row.start_ns))
    };
    let mut lags: Vec<u64> = workload.trace.iter().zip(calls).filter_map(lag).collect();
    lags.sort_unstable();
    lags.get(lags.len() * 99 / 100).copied().unwrap_or(0)
}

fn counters(ledger: &Ledger) -> Counters {
    let pages = || ledger.pages.iter();
    let kernel_drops = pages().map(|page| page.status.kernel_drops.load(Relaxed)).sum::<u64>();
    let mut details = BTreeMap::from([
        ("host_kernel_drops".to_owned(), kernel_drops),
        ("messages_killed_before_compared".to_owned(), pages().map(uncompared_messages).sum()),
    ]);
    pages().flat_map(Page::counts).for_each(|(name, count)| *details.entry(name).or_default() += count);
    let seconds = |field: fn(&Page) -> u64| Some(pages().map(field).sum::<u64>() as f64 / SECOND as f64);
    Counters {
        kernel_drops,
        host_cpu_s: seconds(|page| page.status.cpu_ns.load(Relaxed)),
        quiet_host_cpu_s: seconds(|page| page.status.quiet_cpu_ns.load(Relaxed)),
        details,
        ..Counters::default()
    }
}

fn uncompared_messages(page: &Page) -> u64 {
    let requests = page.executions().iter().filter(|slot| slot.integrity() == Some(Integrity::Uncompared));
    (requests.count() + page.calls.iter().filter(|slot| slot.is_uncompared()).count()) as u64
}
