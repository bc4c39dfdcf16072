use lanebreak_workload::{Action, Event, Host, Target, Topology, US};

use super::*;

/// A call of `bytes` each 10 ms for 5 s, issued 1 ms late. It takes what `latency_ms` says of its start, or fails.
fn measured(bytes: u32, latency_ms: impl Fn(u64) -> Option<u64>) -> Measures {
    let trace = Vec::from_iter((0..500).map(|nth| Row::new(nth * 10 * MS, Host(0), Host(1), bytes, 100)));
    let record = |row: &Row| {
        let (issued_ns, latency_ms) = (row.start_ns + MS, latency_ms(row.start_ns / MS));
        let outcome = if latency_ms.is_some() { Outcome::Ok } else { Outcome::Unknown };
        CallRecord {
            issued_ns: Some(issued_ns),
            ended_ns: Some(issued_ns + latency_ms.unwrap_or(2) * MS),
            outcome,
        }
    };
    let outage = Event {
        action: Action::KillSwitch,
        target: Target::One(0),
        began_ns: 2 * SECOND,
        ended_ns: 2400 * MS,
    };
    let history =
        History { calls: trace.iter().map(record).collect(), events: vec![outage], ..History::default() };
    let workload = Workload { trace, ..Workload::new(Topology::new(1, 2, 10.0, 10.0)) };
    let measures = Measures::of(&workload, &history, &Report::new(&workload, &history), 0.0);
    Measures::parse(&measures.to_string())
}

#[test]
fn latency_is_taken_from_the_issue_and_the_lateness_is_given_beside_it() {
    let measures = measured(100, |_| Some(3));
    assert_eq!(measures.get(Measure::FloodP99), Some((3 * MS / US) as f64));
    assert_eq!(measures.get(Measure::LateP99), Some((MS / US) as f64));
}

#[test]
fn a_failed_call_is_infinitely_slow_and_adds_time_but_no_bytes_to_the_goodput() {
    let measures = measured(1_000_000, |start_ms| (start_ms < 2500).then_some(2));
    let [failed, slowest, gbps] =
        [Measure::Failed, Measure::LongMax, Measure::Gbps].map(|it| measures.get(it).unwrap());
    assert_eq!((failed, slowest, gbps), (250.0, f64::INFINITY, 2.0));
}

#[test]
fn service_is_back_only_when_it_stays_back() {
    let back_in = |latency_ms: fn(u64) -> Option<u64>| measured(100, latency_ms).get(Measure::BackIn);
    assert_eq!(back_in(|ms| Some(if (2000..2600).contains(&ms) || ms == 2950 { 9 } else { 1 })), Some(0.6));
    assert_eq!(back_in(|ms| (ms < 2000 || ms % 400 != 0).then_some(1)), Some(f64::INFINITY));
    assert_eq!(back_in(|_| Some(80)), Some(f64::INFINITY));
}
