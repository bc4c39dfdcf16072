use super::Status::{self, Broken, Kept, Missed, NotMeasured};
use crate::example::{Example, short};
use crate::{Action, DEADLINE_NS, Execution, Host, Load, MS, Outcome, US};

/// One good call from host 1 at 3 s, then spoiled by `change`.
fn verdict(promise: &str, change: impl FnOnce(&mut Example)) -> Status {
    let mut run = Example::new();
    run.call(short(3000, 1), MS);
    change(&mut run);
    let report = run.report();
    let status = report.verdicts.iter().find(|verdict| verdict.promise == promise).unwrap().status;
    assert!(status != Broken || report.exit_code() == 1);
    status
}

fn end_after(run: &mut Example, latency_ns: u64) {
    run.history.calls[0].ended_ns = Some(3000 * MS + latency_ns);
}

#[test]
fn a_good_history_breaks_nothing() {
    for promise in ["Whole", "Ends", "Once", "Moves", "No errors"] {
        assert_eq!(verdict(promise, |_| ()), Kept);
    }
}

#[test]
fn wrong_bytes_either_way_or_a_wrong_host_break_whole() {
    assert_eq!(verdict("Whole", |run| run.history.executions[0].intact = false), Broken);
    assert_eq!(verdict("Whole", |run| run.history.calls[0].outcome = Outcome::Corrupt), Broken);
    assert_eq!(verdict("Whole", |run| run.history.executions[0].host = Host(2)), Broken);
}

#[test]
fn a_call_that_hangs_or_is_a_nanosecond_late_breaks_ends() {
    assert_eq!(verdict("Ends", |run| run.history.calls[0].outcome = Outcome::Hung), Broken);
    assert_eq!(verdict("Ends", |run| run.history.calls[0].ended_ns = None), Broken);
    assert_eq!(verdict("Ends", |run| end_after(run, DEADLINE_NS)), Kept);
    assert_eq!(verdict("Ends", |run| end_after(run, DEADLINE_NS + 1)), Broken);
}

#[test]
fn only_a_pause_of_the_caller_during_the_call_excuses_lateness() {
    let late_with = |action, host, began_ms| {
        verdict("Ends", |run| {
            end_after(run, DEADLINE_NS + 1);
            run.fault(action, host, began_ms, began_ms + 500);
        })
    };
    assert_eq!(late_with(Action::Pause, 1, 4000), Kept);
    assert_eq!(late_with(Action::Pause, 1, 1000), Broken);
    assert_eq!(late_with(Action::Pause, 0, 4000), Broken);
    assert_eq!(late_with(Action::Isolate, 1, 4000), Broken);
}

#[test]
fn a_caller_cannot_be_down_unless_it_was_killed() {
    let down_after_kill_of = |host, began_ms| {
        verdict("Ends", |run| {
            run.history.calls[0].outcome = Outcome::CallerDown;
            run.fault(Action::Kill, host, began_ms, began_ms + 500);
        })
    };
    assert_eq!(down_after_kill_of(1, 2900), Kept);
    assert_eq!(down_after_kill_of(1, 0), Broken);
    assert_eq!(down_after_kill_of(0, 2900), Broken);
}

#[test]
fn each_outcome_allows_only_its_own_number_of_executions() {
    for outcome in Outcome::ALL {
        let expected = match outcome {
            Outcome::Ok | Outcome::Executed => [Broken, Kept, Broken],
            Outcome::NotExecuted => [Kept, Broken, Broken],
            _ => [Kept, Kept, Broken],
        };
        let found = [0, 1, 2].map(|runs| {
            verdict("Once", |run| {
                run.history.calls[0].outcome = outcome;
                run.history.executions = run.history.executions.repeat(runs);
            })
        });
        assert_eq!(found, expected, "{outcome:?}");
    }
}

#[test]
fn a_stall_of_half_a_second_breaks_moves_unless_there_were_faults() {
    let stalled = |run: &mut Example, stall_ms| run.history.counters.longest_stall_ms = stall_ms;
    assert_eq!(verdict("Moves", |run| stalled(run, Some(499.0))), Kept);
    assert_eq!(verdict("Moves", |run| stalled(run, Some(500.0))), Broken);
    assert_eq!(verdict("Moves", |run| stalled(run, None)), NotMeasured);
    let under_loss = |run: &mut Example| {
        stalled(run, Some(500.0));
        run.fault(Action::Loss, 0, 0, 1);
    };
    assert_eq!(verdict("Moves", under_loss), Missed);
}

#[test]
fn a_rival_can_miss_moves_but_not_break_it() {
    let stalled = |run: &mut Example| {
        run.history.setup.transport = "tcp-careful".into();
        run.history.counters.longest_stall_ms = Some(500.0);
    };
    assert_eq!(verdict("Moves", stalled), Missed);
}

#[test]
fn an_error_is_judged_by_what_its_scenario_tolerates() {
    let failed_in = |built_in, victim, back_ms| {
        verdict("No errors", |run| {
            run.workload.built_in = built_in;
            run.history.calls[0].outcome = Outcome::Unknown;
            run.fault(Action::Kill, victim, 0, back_ms);
        })
    };
    assert_eq!(failed_in(Some("incast"), 0, 2500), Broken);
    assert_eq!(failed_in(Some("crash"), 0, 2500), NotMeasured);
    assert_eq!(failed_in(None, 0, 2500), NotMeasured);
    assert_eq!(failed_in(Some("chaos"), 0, 2500), Kept);
    assert_eq!(failed_in(Some("chaos"), 0, 1999), Broken);
    assert_eq!(failed_in(Some("chaos"), 7, 2500), Broken);
}

#[test]
fn the_worst_rack_decides_fast_and_a_miss_does_not_fail_the_run() {
    let across_racks_in = |latency_ns| {
        verdict("Fast", |run| {
            run.phase(Load::Lone, 4000, 5000);
            run.phase(Load::Flood, 5000, 6000);
            for (start_ms, src, latency_ns) in
                [(4000, 1, MS), (4001, 21, 10 * US), (5000, 1, MS), (5001, 21, latency_ns)]
            {
                run.call(short(start_ms, src), latency_ns);
            }
            assert_eq!(run.report().exit_code(), 0);
        })
    };
    assert_eq!(across_racks_in(99 * US), Kept);
    assert_eq!(across_racks_in(100 * US), Missed);
    assert_eq!(verdict("Fast", |_| ()), NotMeasured);
}

#[test]
fn a_hedged_row_may_run_once_on_each_of_its_two_hosts() {
    let ran_on = |promise, outcome, hosts: &[u32]| {
        verdict(promise, |run| {
            (run.workload.trace[0].backup, run.history.calls[0].outcome) = (Some(Host(2)), outcome);
            let first = run.history.executions[0];
            run.history.executions =
                hosts.iter().map(|&host| Execution { host: Host(host), ..first }).collect();
        })
    };
    for hosts in [&[0][..], &[2], &[0, 2]] {
        assert_eq!([ran_on("Once", Outcome::Ok, hosts), ran_on("Whole", Outcome::Ok, hosts)], [Kept; 2]);
        assert_eq!(ran_on("Once", Outcome::NotExecuted, hosts), Broken);
    }
    for hosts in [&[][..], &[0, 0], &[2, 2], &[0, 2, 2]] {
        assert_eq!(ran_on("Once", Outcome::Ok, hosts), Broken);
    }
    assert_eq!(ran_on("Whole", Outcome::Ok, &[3]), Broken);
}
