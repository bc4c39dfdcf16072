use std::fs;

use crate::*;

fn outage(action: Action, target: u32, began_ms: u64, ended_ms: u64) -> Event {
    Event { action, target: Target::One(target), began_ns: began_ms * MS, ended_ns: ended_ms * MS }
}

/// What is left of a stall between hosts 0 and 2 from 100 to 200 ms.
fn stall_ms(events: &[Event]) -> f64 {
    let stall = Stall { host: Host(0), peer: Host(2), ended_ns: 200 * MS, length_ns: 100 * MS };
    longest_stall_ms(&Topology::new(2, 2, 10.0, 10.0), events, [stall])
}

#[test]
fn a_stall_counts_only_while_both_hosts_run_and_are_connected() {
    assert_eq!(stall_ms(&[]), 100.0);
    assert_eq!(stall_ms(&[outage(Action::Pause, 2, 110, 170)]), 30.0);
    assert_eq!(
        stall_ms(&[outage(Action::KillSwitch, 1, 0, 150), outage(Action::Isolate, 0, 160, 195)]),
        10.0
    );
    assert_eq!(stall_ms(&[outage(Action::Kill, 2, 105, 110)]), 5.0);
}

#[test]
fn a_message_whose_sender_died_while_its_receiver_slept_does_not_stall() {
    let kill = outage(Action::Kill, 2, 50, 60);
    assert_eq!(stall_ms(&[outage(Action::Pause, 0, 40, 99), kill]), 0.0);
    assert_eq!(stall_ms(&[outage(Action::Pause, 0, 70, 99), kill]), 100.0);
    assert_eq!(stall_ms(&[outage(Action::Pause, 0, 40, 80), kill]), 100.0);
}

#[test]
fn neither_loss_nor_another_hosts_outage_excuses_a_stall() {
    assert_eq!(stall_ms(&[outage(Action::Loss, 0, 0, 300), outage(Action::Kill, 1, 0, 300)]), 100.0);
}

#[test]
fn a_history_comes_back_from_its_files_unless_a_row_is_missing_or_repeated() {
    let trace = vec![Row::new(0, Host(0), Host(1), 1, 1); 2];
    let workload = Workload { trace, ..Workload::new(Topology::new(1, 2, 10.0, 10.0)) };
    let history = History {
        calls: vec![
            CallRecord { issued_ns: Some(1), ended_ns: Some(3), outcome: Outcome::Ok },
            CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::CallerDown },
        ],
        executions: vec![Execution { row: 0, host: Host(1), incarnation: 4, at_ns: 2, intact: true }],
        events: vec![outage(Action::Kill, 0, 1, 2)],
        ..History::default()
    };
    let dir = tempfile::tempdir().unwrap();
    history.write(dir.path()).unwrap();
    assert_eq!(History::read(dir.path(), &workload).unwrap(), history);

    for (lines, words) in [("0,1,3,ok\n", "no line for row 1"), ("0,1,3,ok\n0,1,3,ok\n", "calls.csv:3")] {
        fs::write(dir.path().join("calls.csv"), format!("row,issued_ns,ended_ns,outcome\n{lines}")).unwrap();
        assert!(History::read(dir.path(), &workload).unwrap_err().to_string().contains(words));
    }
}
