//! Each fault action really happens, and is written down as it did.

use lanebreak_workload::Outcome::{CallerDown, NotExecuted, Ok, Unknown};
use lanebreak_workload::{Action, Fault, Host, MS, Row, SECOND, Target, Workload};

use crate::support::*;

fn outage(at_ms: u64, action: Action, target: u32, duration_ms: u64) -> Fault {
    Fault::outage(at_ms * MS, action, target, duration_ms * MS)
}

/// One history on plain hosts, and one on tuned hosts.
fn run_with(faults: &[Fault], rows: impl IntoIterator<Item = Row>) -> [Run; 2] {
    let workload = Workload { faults: faults.to_vec(), ..workload(rows) };
    ["plain", "tuned"].map(|hosts| {
        let history = run(&workload, &["--warm", "--hosts", hosts]);
        assert_eq!(history.events.len(), faults.len());
        for (event, fault) in history.events.iter().zip(faults) {
            assert_eq!((event.action, event.target), (fault.action, fault.target));
            assert!(event.began_ns >= fault.at_ns && event.ended_ns >= fault.end_ns(), "{event:?}");
        }
        history
    })
}

fn slow(row: Row) -> Row {
    Row { service_ns: 3 * SECOND / 2, ..row }
}

#[test]
fn a_killed_server_keeps_its_executions_and_comes_back_as_a_new_incarnation() {
    for history in run_with(&[outage(1000, Action::Kill, 0, 100)], [slow(call(0, 2, 0)), call(3000, 2, 0)]) {
        assert_eq!(outcomes(&history), [Unknown, Ok]);
        assert_eq!(
            Vec::from_iter(history.executions.iter().map(|it| (it.row, it.incarnation))),
            [(0, 0), (1, 1)]
        );
    }
}

#[test]
fn a_killed_caller_keeps_its_outcomes_skips_the_rows_it_missed_and_takes_up_the_rest() {
    let rows = [call(0, 1, 0), slow(call(500, 1, 0)), call(1700, 1, 0), call(3000, 1, 0)];
    for history in run_with(&[outage(1000, Action::Kill, 1, 1000)], rows) {
        assert_eq!(outcomes(&history), [Ok, CallerDown, CallerDown, Ok]);
        assert_eq!(history.calls[2].issued_ns, None);
    }
}

#[test]
fn overlapping_kills_and_pauses_of_every_host_end_when_the_last_does() {
    let all = |fault| Fault { target: Target::All, ..fault };
    let faults = [
        outage(0, Action::Pause, 1, 1500),
        all(outage(100, Action::Kill, 0, 0)),
        outage(100, Action::Kill, 1, 900),
    ];
    for history in run_with(&faults, [call(700, 1, 0), call(3000, 1, 0)]) {
        assert_eq!(outcomes(&history), [CallerDown, Ok]);
    }
}

#[test]
fn a_paused_caller_issues_late_what_fell_due_meanwhile() {
    for history in run_with(&[outage(0, Action::Pause, 1, 1000)], [call(800, 1, 0)]) {
        assert_all_ok(&history);
        assert!(history.calls[0].issued_ns.unwrap() >= SECOND);
    }
}

#[test]
fn a_call_waits_out_a_pause_a_cut_or_a_dead_switch() {
    for action in [Action::Pause, Action::Isolate, Action::KillSwitch] {
        for history in run_with(&[outage(0, action, 0, 1000)], [call(700, 2, 0)]) {
            assert_all_ok(&history);
            assert!(history.executions[0].at_ns >= SECOND, "{action:?}");
        }
    }
}

#[test]
fn a_call_that_cannot_leave_for_a_long_cut_is_not_executed() {
    for history in run_with(&[outage(0, Action::Isolate, 0, 3000)], [call(700, 1, 0)]) {
        assert_eq!((outcomes(&history), history.executions.len()), (vec![NotExecuted], 0));
    }
}

#[test]
fn a_call_whose_response_meets_a_long_cut_ends_unknown() {
    for history in run_with(&[outage(1000, Action::Isolate, 0, 2000)], [slow(call(0, 1, 0))]) {
        assert_eq!((outcomes(&history), history.executions.len()), (vec![Unknown], 1));
    }
}

#[test]
fn calls_survive_each_harm_to_packets_and_the_switch_counts_that_harm_alone() {
    let harms = [
        (Action::Loss, "packets_lost"),
        (Action::Duplicate, "packets_duplicated"),
        (Action::Reorder, "packets_reordered"),
        (Action::Corrupt, "packets_corrupted"),
    ];
    for (action, _) in harms {
        for history in run_with(&[Fault { value: 3.0, ..outage(0, action, 0, 1000) }], mixed_calls()) {
            assert_all_ok(&history);
            for (counted, counter) in harms {
                assert_eq!(
                    history.counters.details[counter] > 0,
                    counted == action,
                    "{counter} under {action:?}"
                );
            }
        }
    }
}

#[test]
fn jitter_makes_calls_slower_and_loses_nothing() {
    let jitter = Fault { value: 100_000.0, ..outage(0, Action::Jitter, 0, 2000) };
    for history in run_with(&[jitter], (0..8).map(|nth| call(200 + 200 * nth, 1, 0))) {
        assert_all_ok(&history);
        let waited_ns: u64 =
            history.calls.iter().map(|call| call.ended_ns.unwrap() - call.issued_ns.unwrap()).sum();
        assert!(waited_ns > 300 * MS, "16 crossings of up to 100 ms took {waited_ns} ns in all");
        assert_eq!(history.counters.switch_drops, 0);
    }
}

#[test]
fn a_long_call_crosses_a_switch_no_faster_than_its_limit_on_packets() {
    let mut workload = workload([Row { request_bytes: 100_000, ..call(0, 1, 0) }]);
    workload.topology.switch_packets_per_s = Some(500.0);
    let history = run(&workload, &["--warm"]);
    assert_all_ok(&history);
    assert!(history.calls[0].ended_ns.unwrap() > 130 * MS, "68 packets crossed too soon");
    assert_eq!(history.counters.details["packets_over_switch_limit"], history.counters.switch_drops);
}

#[test]
fn a_backup_answers_for_a_killed_server_and_calls_without_one_fail_fast() {
    let hedged = |start_ms| Row { backup: Some(Host(3)), ..call(start_ms, 2, 0) };
    let rows = (0..25).flat_map(|nth| [hedged(1000 + 150 * nth), call(1000 + 150 * nth, 2, 0)]);
    let workload = Workload { faults: vec![outage(0, Action::Kill, 0, 6000)], ..workload(rows) };
    let history = run(&workload, &["--fail-fast"]);
    assert_eq!(outcomes(&history), [Ok, NotExecuted].repeat(25));
    assert!(history.counters.details["fast_failures"] > 0);
}
