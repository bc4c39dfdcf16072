use super::{Case, Figure, back_on_machines_ns, judge};
use crate::example::{Example, short};
use crate::{CallRecord, Execution, History, Host, MS, Outcome, Row, SECOND, Topology, Workload};

#[test]
fn a_case_fails_exactly_if_its_line_says_that_it_broke_a_rule() {
    let trace = vec![Row::new(0, Host(0), Host(1), 1, 1)];
    let workload = Workload { trace, ..Workload::new(Topology::new(1, 2, 1.0, 1.0)) };
    let case = Case { workload, figure: Figure::Last { from_ns: 0 }, tuned: false, warm: false };
    for (ended_ns, is_late) in [(MS, false), (3 * SECOND, true)] {
        let mut history = History {
            calls: vec![CallRecord { issued_ns: Some(0), ended_ns: Some(ended_ns), outcome: Outcome::Ok }],
            executions: vec![Execution { row: 0, host: Host(1), incarnation: 0, at_ns: 0, intact: true }],
            ..History::default()
        };
        history.counters.details.insert("packets_sent".into(), 2);
        let judged = judge(&case, |_| Ok::<_, ()>(history.clone())).unwrap();
        assert_eq!((judged.breaks_a_rule, judged.line.contains("BROKE Ends")), (is_late, is_late));
    }
}

#[test]
fn machines_are_back_once_calls_are_as_quick_as_before_and_none_fails() {
    let mut run = Example::new();
    for start_ms in 0..5_000 {
        run.call(short(start_ms, 1), if (2_000..3_300).contains(&start_ms) { 50 * MS } else { MS });
    }
    assert_eq!(back_on_machines_ns(&run.workload, &run.history, 3 * SECOND), Some(300 * MS));
    run.history.calls[3_650].outcome = Outcome::Unknown;
    assert_eq!(back_on_machines_ns(&run.workload, &run.history, 3 * SECOND), Some(700 * MS));
    run.history.calls.iter_mut().skip(3_000).step_by(400).for_each(|call| call.outcome = Outcome::Unknown);
    assert_eq!(back_on_machines_ns(&run.workload, &run.history, 3 * SECOND), None);
}
