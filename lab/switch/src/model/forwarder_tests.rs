use super::*;

const MS: u64 = 1_000_000;

#[test]
fn packets_within_the_limit_do_not_wait() {
    let mut forwarder = Forwarder::new(1_000);
    assert!((1..100).all(|turn| forwarder.admit(turn * MS) == Some(turn * MS)));
}

#[test]
fn a_burst_queues_for_20_ms_and_the_rest_is_dropped() {
    let mut forwarder = Forwarder::new(1_000);
    let turns: Vec<_> = (0..30).filter_map(|_| forwarder.admit(5 * MS)).collect();
    assert_eq!(turns, Vec::from_iter((5..=25).map(|turn| turn * MS)));
    assert_eq!(forwarder.admit(6 * MS - 1), None);
    assert_eq!(forwarder.admit(6 * MS), Some(26 * MS));
}

#[test]
fn an_overload_gets_exactly_the_rate_though_that_is_no_whole_number_of_nanoseconds() {
    let mut forwarder = Forwarder::new(3_000_000);
    let turns = (0..1000 * MS).step_by(200).filter_map(|at_ns| forwarder.admit(at_ns));
    assert_eq!(turns.filter(|&turn_ns| turn_ns < 1000 * MS).count(), 3_000_000);
}

#[test]
fn an_arrival_reported_late_is_not_dropped_for_its_lateness() {
    let mut forwarder = Forwarder::new(1_000);
    assert_eq!(forwarder.admit(100 * MS), Some(100 * MS));
    assert_eq!(forwarder.admit(0), Some(101 * MS));
}
