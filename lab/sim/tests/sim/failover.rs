//! The busiest server is dead for ten seconds, under an incast.

use lanebreak_sim::{Options, simulate};
use lanebreak_workload::{History, MS, Outcome, Report, SECOND, Workload, scenarios};

fn run(name: &str, fail_fast: bool) -> (Workload, History) {
    let workload = scenarios::find(name).unwrap().build(1, 0.1);
    let options = Options { seed: 1, warm: true, fail_fast, stand_ins: true, ..Options::default() };
    let history = simulate(&workload, options, |_| ()).unwrap();
    (workload, history)
}

#[test]
fn with_backups_no_step_fails_or_slows_much_and_few_calls_run_twice_before() {
    let (workload, history) = run("steps-backups", false);
    let report = Report::new(&workload, &history);
    assert!(
        report.exit_code() == 0 && history.calls.iter().all(|call| call.outcome == Outcome::Ok),
        "{report}"
    );
    let steps = report.figures.steps.unwrap();
    let [before, during] = [steps.before_outages, steps.during_outages].map(|steps| steps.unwrap().p99_us);
    assert!(during.0 <= 3.0 * before.0, "{during} against {before}");

    let early_rows = workload.trace.partition_point(|row| row.start_ns < workload.faults[0].at_ns);
    let runs = history.executions.iter().filter(|execution| execution.row < early_rows).count();
    assert!(100 * runs < 105 * early_rows, "{runs} runs of {early_rows} rows");
}

#[test]
fn without_backups_calls_fail_at_once_after_two_seconds_and_are_served_within_one_of_the_return() {
    let (workload, history) = run("steps-no-backups", true);
    assert_eq!(Report::new(&workload, &history).exit_code(), 0);
    let kill = workload.faults[0];
    let is_victim = |host| kill.target.hosts(kill.action, &workload.topology).any(|victim| victim == host);
    let calls = || workload.trace.iter().zip(&history.calls).filter(|(row, _)| is_victim(row.dst));
    // The two seconds run from the first call that finds it dead.
    let noticed_ns = calls().map(|(row, _)| row.start_ns).find(|&start_ns| start_ns >= kill.at_ns).unwrap();
    for (row, call) in calls() {
        if (noticed_ns + 2 * SECOND..kill.end_ns()).contains(&row.start_ns) {
            assert_eq!(call.outcome, Outcome::NotExecuted);
            assert!(call.ended_ns.unwrap() < row.start_ns + MS, "{row:?} {call:?}");
        } else if row.start_ns >= kill.end_ns() + SECOND {
            assert_eq!(call.outcome, Outcome::Ok);
        }
    }
}
