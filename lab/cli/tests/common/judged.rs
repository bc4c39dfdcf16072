//! Runs the lab, and judges its record by the time that the machine gave it.

use std::cell::LazyCell;
use std::ops::Deref;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use lanebreak_test_support::Stopwatch;
use lanebreak_workload::promises::{Status, rules};
use lanebreak_workload::{History, Workload};

/// A finished run of the lab.
pub struct Run {
    /// All that it printed.
    pub said: String,
    pub watch: Stopwatch,
    history: History,
}

impl Deref for Run {
    type Target = History;

    fn deref(&self) -> &History {
        &self.history
    }
}

impl Run {
    /// Runs a lab that writes to `out`. It must keep Whole and Once, and say by its exit code whether it kept the rest.
    #[track_caller]
    pub fn safe(lab: &mut Command, out: &Path) -> Self {
        let watch = Stopwatch::start();
        let Output { status, stdout, stderr } = lab.output().unwrap();
        let said = String::from_utf8([stdout, stderr].concat()).unwrap();
        let report = lanebreak_workload::check(out).expect(&said);
        assert_eq!(status.code(), Some(report.exit_code().into()), "{said}");
        assert!(said.contains("Whole kept") && said.contains("Once kept"), "{said}");
        let (history, facts) = (History::read(out, &Workload::read(out).unwrap()).unwrap(), report.facts);
        Self { said, watch, history: History { setup: facts.setup, counters: facts.counters, ..history } }
    }

    /// The same, and it must keep every other promise. A call or a stall may be longer by what the machine can have taken from it.
    #[track_caller]
    pub fn keeping_promises(lab: &mut Command, out: &Path) -> Self {
        let run = Self::safe(lab, out);
        let less_stalls = LazyCell::new(|| rules(&Workload::read(out).unwrap(), &shortened(&run, run.watch)));
        let verdicts = lanebreak_workload::check(out).unwrap().verdicts;
        for verdict in verdicts.iter().filter(|it| it.status == Status::Broken) {
            let is_the_machines = ["Ends", "Moves"].contains(&verdict.promise)
                && less_stalls.iter().any(|it| it.promise == verdict.promise && it.status == Status::Kept);
            assert!(is_the_machines, "{}", run.said);
        }
        run
    }
}

fn shortened(history: &History, watch: Stopwatch) -> History {
    let mut history = history.clone();
    let lengths_ns = history.calls.iter().filter_map(|call| call.ended_ns?.checked_sub(call.issued_ns?));
    let by = watch.most_stalled_in(Duration::from_nanos(lengths_ns.max().unwrap_or(0)));
    for call in &mut history.calls {
        if let (Some(issued_ns), Some(ended_ns)) = (call.issued_ns, &mut call.ended_ns) {
            *ended_ns -= ended_ns.saturating_sub(issued_ns).min(by.as_nanos() as u64);
        }
    }
    history.counters.longest_stall_ms.iter_mut().for_each(|ms| *ms -= by.as_secs_f64() * 1e3);
    history
}
