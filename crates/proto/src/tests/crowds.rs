//! Backpressure on pushes, at a server whose thread is late (rule R8).

use std::time::Duration;

use bytes::Bytes;

use super::network::*;
use crate::*;

const SINK: Method = Method(3);

/// Host 0 has a port of 1 Gbit/s, which it may know of, and reads each express packet a millisecond late.
fn late_server(knows_its_link: bool) -> Network {
    let mut network = Network::with(3, Config::default());
    network.port_rate = Rate::from_gbps(1.0);
    network.config.link = knows_its_link.then_some(network.port_rate);
    network.restart(0);
    network.hosts[0].socket_wait = MS;
    network.script = Box::new(|packet| if packet.to == address(0) { vec![MS] } else { on_time() });
    network
}

fn push(network: &mut Network, from: usize, body: &Bytes, timeout: Duration) -> usize {
    network.start(from, NewCall { timeout, ..network.new_call(0, SINK, body.clone()) }).0
}

/// Runs, and keeps no packet or request.
fn pass(network: &mut Network, time: Duration) {
    network.run(time);
    (network.sent, network.executed) = Default::default();
}

fn failed(network: &mut Network, calls: Vec<usize>) -> usize {
    calls.into_iter().filter(|&call| network.finish(call).is_err()).count()
}

fn held(network: &Network, host: usize) -> u64 {
    network.hosts[host].express.counters().pushes_held
}

#[test]
fn a_burst_of_pushes_holds_back_no_shorter_or_more_urgent_request() {
    let large = payload(100_000);
    for other in [payload(20_000), large.clone()] {
        let mut network = late_server(false);
        let mut calls = Vec::from_iter((0..1_000).map(|_| push(&mut network, 1, &large, MAX_TIMEOUT)));
        for _ in 0..40 {
            pass(&mut network, 25 * MS);
            calls.push(push(&mut network, 1, &other, 300 * MS));
        }
        assert_eq!(failed(&mut network, calls), 0, "of {} bytes", other.len());
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_callers_overload_of_pushes_fails_none_of_its_shorter_requests() {
    let (mut network, large, small) = (late_server(false), payload(100_000), payload(20_000));
    let (mut flood, mut others) = (Vec::new(), Vec::new());
    for _ in 0..200 {
        flood.extend((0..60).map(|_| push(&mut network, 1, &large, MAX_TIMEOUT)));
        others.extend((0..2).map(|_| push(&mut network, 1, &small, MAX_TIMEOUT)));
        pass(&mut network, 20 * MS);
    }
    assert!(held(&network, 1) > 0 && failed(&mut network, flood) > 0, "CONTROL: it is no overload");
    assert_eq!(failed(&mut network, others), 0);
    network.assert_nothing_is_left();
}

/// The two callers offer a third more than the link carries, until it is over a second behind.
#[test]
fn a_backlog_at_a_full_link_is_no_crowd() {
    let (mut network, large, small) = (late_server(true), payload(100_000), payload(12_000));
    let mut calls = Vec::new();
    for _ in 0..4_800 {
        calls.extend([push(&mut network, 1, &large, MAX_TIMEOUT), push(&mut network, 2, &small, 500 * MS)]);
        pass(&mut network, 667 * US);
    }
    assert_eq!((failed(&mut network, calls), held(&network, 1) + held(&network, 2)), (0, 0));
}

#[test]
fn a_burst_of_pushes_holds_back_no_request_that_is_a_third_as_long() {
    let (mut network, large, small) = (late_server(false), payload(60_000), payload(20_000));
    let mut calls = Vec::from_iter((0..1_700).map(|_| push(&mut network, 1, &large, 1_000 * MS)));
    for _ in 0..50 {
        pass(&mut network, 20 * MS);
        calls.push(push(&mut network, 1, &small, 520 * MS));
    }
    assert_eq!((failed(&mut network, calls), held(&network, 1)), (0, 0));
    network.assert_nothing_is_left();
}

/// The pushes are three times what the link carries.
#[test]
fn many_thousands_of_requests_are_a_crowd_even_at_a_full_link() {
    let (mut network, page) = (late_server(true), payload(20_000));
    for _ in 0..80 {
        (0..180).for_each(|_| _ = push(&mut network, 1, &page, MAX_TIMEOUT));
        pass(&mut network, 10 * MS);
    }
    assert!(held(&network, 1) > 5_000, "{} were held back", held(&network, 1));
}

/// The pushes are sixteen times what the server takes.
#[test]
fn a_server_that_is_far_behind_lets_no_more_in_than_it_can_finish() {
    let (mut network, large) = (late_server(false), payload(100_000));
    network.hosts[0].socket_wait = 10 * MS;
    network.script = Box::new(|packet| if packet.to == address(0) { vec![10 * MS] } else { on_time() });
    network.echo(1, 0, 10);
    for _ in 0..200 {
        (0..20).for_each(|_| _ = push(&mut network, 1, &large, MAX_TIMEOUT));
        pass(&mut network, MS);
    }
    let let_in = 4_000 - held(&network, 1);
    assert!(let_in < 1_000, "{let_in} were let in");
    network.assert_nothing_is_left();
}

/// The pushes are four times what the server takes.
#[test]
fn in_a_lasting_overload_pushes_arrive_with_time_to_spare() {
    let (mut network, large, mut spare) = (late_server(false), payload(100_000), Vec::new());
    for tick in 0..450 {
        (0..50).for_each(|_| _ = push(&mut network, 1, &large, MAX_TIMEOUT));
        network.run(10 * MS);
        if tick >= 300 {
            spare.extend(network.executed.iter().map(|(_, request)| request.deadline - network.now));
        }
        pass(&mut network, Duration::ZERO);
    }
    // The link has time for 1,750.
    assert!(spare.len() > 1_500, "{} arrived", spare.len());
    assert!(spare.iter().min() > Some(&(500 * MS)), "one had {:?} left", spare.iter().min());
    network.assert_nothing_is_left();
}

/// Rule D1. The caller does not run in the last 50 ms.
#[test]
fn pushes_that_a_crowded_server_has_no_time_for_end_not_executed_at_a_late_caller() {
    let (mut network, large) = (late_server(false), payload(100_000));
    let calls = Vec::from_iter((0..3_000).map(|_| push(&mut network, 1, &large, MAX_TIMEOUT)));
    (0..37).for_each(|_| pass(&mut network, 50 * MS));
    network.now = network.now + 50 * MS;
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
    assert!(failures.len() > 500, "CONTROL: it is no overload");
    assert_eq!(failures.iter().filter(|it| it.outcome() != Outcome::NotExecuted).count(), 0);
    network.assert_nothing_is_left();
}

/// Rule A4. The caller's threads always wake 5 ms late, and its push gets no grant.
#[test]
fn a_late_sender_seldom_wakes_for_a_push_that_waits_and_still_ends_it_in_time() {
    let mut network = late_server(false);
    network.echo(1, 0, 10);
    network.hosts[0].frozen = true;
    let (deadline, mut wakings) = (network.now + MAX_TIMEOUT, 0);
    push(&mut network, 1, &payload(100_000), MAX_TIMEOUT);
    network.run(Duration::ZERO);
    while let Some(due) = network.hosts[1].bulk.poll_timeout() {
        (network.now, wakings) = (due + 5 * MS, wakings + 1);
        network.hosts[1].bulk.handle_timeout(network.now);
    }
    assert!(wakings < 50, "it woke {wakings} times");
    assert!((deadline..deadline + 20 * MS).contains(&network.now));
}
