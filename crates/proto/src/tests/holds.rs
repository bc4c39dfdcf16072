//! Calls whose session is newer than the lookup of their address (rule S10).

use std::cell::Cell;

use super::network::*;
use crate::*;

thread_local!(static LOOKED_UP_AT: Cell<Time> = const { Cell::new(Time(0)) });

/// Host 0 has so many held calls to host 1.
fn with_held_calls(count: usize) -> (Network, Vec<(usize, CallHandle)>) {
    let mut network = Network::new(3);
    LOOKED_UP_AT.set(Time(0));
    network.hosts[0].express.hold_for_lookups(|_, _| LOOKED_UP_AT.get());
    let calls = (0..count).map(|_| network.start(0, network.new_call(1, ECHO, payload(10)))).collect();
    network.run(100 * MS);
    assert!(network.executed.is_empty());
    LOOKED_UP_AT.set(Time::NEVER);
    (network, calls)
}

#[test]
fn held_calls_take_no_room_in_a_window_and_go_where_they_are_released_to() {
    let (mut network, calls) = with_held_calls(2_000);
    network.echo(0, 1, 10);
    network.hosts[1].frozen = true;
    for &(_, handle) in &calls {
        network.hosts[0].express.release(network.now, handle, Ok(address(2)));
    }
    calls.into_iter().for_each(|(call, _)| assert_eq!(network.finish(call), Ok(payload(10))));
    assert_eq!(network.executed.len(), 2_001);
    network.assert_nothing_is_left();
}

#[test]
fn a_held_call_that_is_refused_cancelled_or_forgotten_never_runs() {
    let (mut network, calls) = with_held_calls(3);
    let gone = Refusal::Unresolved("gone".into());
    network.hosts[0].express.release(network.now, calls[0].1, Err(gone.clone()));
    network.hosts[0].express.cancel(network.now, calls[1].1);
    for ((call, handle), refusal) in calls.into_iter().zip([gone, Refusal::Cancelled, Refusal::Expired]) {
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(refusal)));
        network.hosts[0].express.release(network.now, handle, Ok(address(1)));
    }
    network.run(MS);
    assert!(network.executed.is_empty());
    network.assert_nothing_is_left();
}

/// Rules S8 and F2. The successor's session is newer than the lookup, and the name now leads to a dead host.
#[test]
fn a_call_that_has_moved_to_a_successor_still_fails_fast() {
    for (fail_fast, movable) in [(true, false), (false, true)] {
        let (mut network, _) = with_held_calls(0);
        network.hosts[2].frozen = true;
        for _ in 0..2 {
            let call = network.call(0, 2, ECHO, payload(10));
            assert!(network.finish(call).is_err());
        }
        network.echo(0, 1, 10);
        LOOKED_UP_AT.set(network.now);
        network.restart(1);
        let call = NewCall { fail_fast, movable, ..network.new_call(1, ECHO, payload(10)) };
        let (call, handle) = network.start(0, call);
        network.run(10 * MS);
        assert_eq!(network.hosts[0].express.counters().calls_moved, 1);
        network.hosts[0].express.release(network.now, handle, Ok(address(2)));
        network.run(MS);
        assert!(network.has_ended(call), "movable: {movable}");
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    }
}

/// Rule R6. The server answers nothing, so the other calls keep its window full.
#[test]
fn an_urgent_call_and_a_long_poll_pass_a_full_window_after_they_have_been_held() {
    for (urgent, held_ms) in [(true, 0), (false, 1_000)] {
        let (mut network, _) = with_held_calls(0);
        network.echo(0, 2, 10);
        LOOKED_UP_AT.set(Time(0));
        let call = NewCall { urgent, held_ms, ..network.new_call(1, ECHO, payload(10)) };
        let (_, handle) = network.start(0, call);
        network.run(10 * MS);
        LOOKED_UP_AT.set(Time::NEVER);
        network.hosts[2].frozen = true;
        network.start_step(0, (0..5_000).map(|_| network.new_call(2, HOLD, payload(10))).collect());
        network.run(MS / 10);
        let before = network.sent.len();
        network.hosts[0].express.release(network.now, handle, Ok(address(2)));
        network.run(MS / 10);
        assert_eq!(network.sent.len() - before, 1, "urgent: {urgent}");
    }
}

/// Rule R6.
#[test]
fn an_urgent_call_does_not_join_a_bundle_that_waits_for_its_window() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[1].frozen = true;
    network.start_step(0, (0..5_000).map(|_| network.new_call(1, HOLD, payload(10))).collect());
    network.run(MS / 10);
    let before = network.sent.len();
    network.start(0, NewCall { urgent: true, ..network.new_call(1, ECHO, payload(10)) });
    network.run(MS / 10);
    let lengths = Vec::from_iter(network.sent[before..].iter().map(|packet| packet.bytes.len()));
    assert!(matches!(lengths[..], [..200]), "it leaves at once, and alone: {lengths:?}");
}
