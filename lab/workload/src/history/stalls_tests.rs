use super::*;
use crate::Action;
use crate::example::{Example, short};

/// Adds a call whose handler starts at `ran_ms`, and which ends at `ended_ms`.
fn call(run: &mut Example, row: Row, ran_ms: u64, ended_ms: u64) {
    run.call(row, ended_ms * MS - row.start_ns);
    run.history.executions.last_mut().unwrap().at_ns = ran_ms * MS;
}

/// The longest stall and the longest holding back, given when bulk passed between which hosts.
fn waits(run: &Example, deliveries: &[(u32, u32, u64)]) -> (f64, f64) {
    let delivery = |&(from, to, at_ms)| Delivery { from: Host(from), to: Host(to), at_ns: at_ms * MS };
    let waits = Waits::observe(&run.workload, &run.history, &Vec::from_iter(deliveries.iter().map(delivery)));
    (waits.longest_stall_ms, waits.longest_held_back_ms)
}

#[test]
fn a_long_request_stalls_while_no_bulk_passes_from_its_sender_to_its_receiver() {
    let mut run = Example::new();
    call(&mut run, Row { request_bytes: 1 << 20, ..short(0, 1) }, 900, 901);
    assert_eq!(waits(&run, &[(1, 0, 300), (1, 0, 600)]).0, 300.0);
    assert_eq!(waits(&run, &[(1, 0, 300), (0, 1, 600), (2, 0, 600)]).0, 600.0);
    assert_eq!(waits(&run, &[]).0, 900.0);
}

#[test]
fn a_response_is_under_way_from_the_end_of_its_service_time() {
    let mut run = Example::new();
    call(&mut run, Row { response_bytes: 1 << 20, service_ns: 700 * MS, ..short(0, 1) }, 1, 901);
    assert_eq!(waits(&run, &[(0, 1, 821)]).0, 120.0);
}

#[test]
fn bulk_that_passes_does_not_move_a_short_message() {
    let mut run = Example::new();
    call(&mut run, short(0, 1), 600, 601);
    assert_eq!(waits(&run, &[(1, 0, 300)]), (600.0, 0.0));
}

#[test]
fn a_message_that_never_arrives_stalls_until_its_call_ends() {
    let mut run = Example::new();
    run.call(Row { request_bytes: 1 << 20, ..short(0, 1) }, 1900 * MS).outcome = Outcome::NotExecuted;
    run.history.executions.clear();
    assert_eq!(waits(&run, &[(1, 0, 100)]).0, 1800.0);
    run.fault(Action::Isolate, 0, 150, 1900);
    assert_eq!(waits(&run, &[(1, 0, 100)]).0, 100.0);
}

#[test]
fn a_call_may_be_held_back_only_behind_earlier_ones_that_are_being_answered() {
    let queue = |answers_ms: &[u64]| {
        let mut run = Example::new();
        for (nth, &ms) in (0..).zip(answers_ms) {
            call(&mut run, short(nth, 1), ms, ms);
        }
        waits(&run, &[])
    };
    assert_eq!(queue(&[300, 600, 900, 1200]), (300.0, 897.0));
    assert_eq!(queue(&[300, 900, 1200]), (600.0, 898.0));
    // Later calls are answered, but nothing is ahead of the second after 10 ms.
    assert_eq!(queue(&[10, 900, 300, 600]).0, 890.0);
}

#[test]
fn one_call_of_a_step_that_has_left_is_not_held_back() {
    let mut run = Example::new();
    call(&mut run, Row { service_ns: 999 * MS, ..short(0, 1) }, 1, 1000);
    call(&mut run, Row { service_ns: 399 * MS, ..short(0, 1) }, 1, 400);
    for ran_ms in [11, 700] {
        call(&mut run, Row { step: Some(1), ..short(10, 1) }, ran_ms, 701);
    }
    assert_eq!(waits(&run, &[]), (689.0, 1.0));
}

#[test]
fn a_response_that_waits_for_a_slow_handler_in_its_step_does_not_stall() {
    let mut run = Example::new();
    for service_ms in [800, 0] {
        call(&mut run, Row { step: Some(1), service_ns: service_ms * MS, ..short(0, 1) }, 1, 803);
    }
    assert_eq!(waits(&run, &[]).0, 2.0);
}
