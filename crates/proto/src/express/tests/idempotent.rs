//! Calls that are declared idempotent, and so leave without a handshake (rules S5 and F2).

use super::fleet::{Fleet, HANG, at};
use super::world::{MS, SECOND};
use crate::{Doubt, Failure, NewCall, Refusal};

const SILENT: Result<(), Failure> = Err(Failure::Unknown(Doubt::Silent));

/// We have called both ports of a host, and not for ten seconds.
fn quiet() -> Fleet {
    let mut fleet = Fleet::new(1, [at(1, 0), at(1, 1)]);
    (0..2).for_each(|port| fleet.echo(0, at(1, port)));
    fleet.run(10 * SECOND);
    fleet
}

fn declared(fleet: &Fleet, port: u16) -> NewCall {
    NewCall { idempotent: true, ..fleet.new_call(at(1, port)) }
}

#[test]
fn after_ten_seconds_of_silence_a_declared_call_takes_two_packets_and_another_four() {
    for (idempotent, packets) in [(true, 2), (false, 4)] {
        let mut fleet = quiet();
        let (before, call) =
            (fleet.sent.len(), fleet.begin(0, NewCall { idempotent, ..declared(&fleet, 0) }));
        assert_eq!(fleet.finish(call).0, Ok(()));
        fleet.run(10 * SECOND);
        assert_eq!(fleet.sent.len() - before, packets);
        fleet.check();
    }
}

#[test]
fn a_movable_call_to_a_dead_peer_soon_ends_in_doubt_and_the_next_does_not_leave() {
    let mut fleet = quiet();
    fleet.kill(at(1, 0));
    let call = fleet.begin(0, NewCall { movable: true, ..declared(&fleet, 0) });
    let (result, took) = fleet.finish(call);
    assert!(result == SILENT && (100 * MS..160 * MS).contains(&took), "{result:?} after {took:?}");
    let call = fleet.begin(0, NewCall { movable: true, ..declared(&fleet, 0) });
    assert_eq!(fleet.finish(call).0, Err(Failure::NotExecuted(Refusal::Unreachable)));
    fleet.check();
}

#[test]
fn a_call_that_has_left_for_a_dead_peer_ends_once_that_is_suspect() {
    let mut fleet = quiet();
    fleet.echo(0, at(1, 0));
    fleet.kill(at(1, 0));
    fleet.call(0, at(1, 0));
    fleet.run(500 * MS);
    let call = fleet.begin(0, declared(&fleet, 0));
    let (result, took) = fleet.finish(call);
    assert!(result == SILENT && (1_500 * MS..1_600 * MS).contains(&took), "{result:?} after {took:?}");
    fleet.check();
}

#[test]
fn a_pause_of_a_second_fails_no_call_to_an_address() {
    let mut fleet = quiet();
    fleet.node(at(1, 0)).is_paused = true;
    let (before, call) = (fleet.log.executed, fleet.begin(0, declared(&fleet, 0)));
    fleet.run(SECOND);
    fleet.node(at(1, 0)).is_paused = false;
    assert_eq!((fleet.finish(call).0, fleet.log.executed - before), (Ok(()), 1));
    fleet.check();
}

#[test]
fn a_movable_call_that_its_server_is_working_on_stays_through_a_pause() {
    let mut fleet = quiet();
    let call = fleet.begin(0, NewCall { movable: true, method: HANG, ..declared(&fleet, 0) });
    fleet.run(300 * MS);
    fleet.node(at(1, 0)).is_paused = true;
    fleet.run(SECOND);
    fleet.node(at(1, 0)).is_paused = false;
    let (now, request) = (fleet.now, fleet.log.hanging[0]);
    fleet.node(at(1, 0)).shards[0].answer(now, request, crate::Answer::Response("late".into()));
    assert_eq!(fleet.finish(call).0, Ok(()));
    fleet.check();
}

#[test]
fn a_movable_pair_whose_peers_are_both_dead_soon_ends_in_doubt() {
    let mut fleet = quiet();
    (0..2).for_each(|port| fleet.kill(at(1, port)));
    let call = fleet.begin(0, NewCall { movable: true, backup: Some(at(1, 1)), ..declared(&fleet, 0) });
    let (result, took) = fleet.finish(call);
    assert!(result == SILENT && took < 300 * MS, "{result:?} after {took:?}");
    fleet.check();
}

fn with_standby(fleet: &Fleet) -> NewCall {
    NewCall { movable: true, has_standby: true, method: HANG, ..declared(fleet, 0) }
}

#[test]
fn a_call_with_a_standby_soon_leaves_a_server_that_dies_while_working_on_it() {
    let mut fleet = quiet();
    let call = fleet.begin(0, with_standby(&fleet));
    fleet.run(300 * MS);
    fleet.kill(at(1, 0));
    let (result, took) = fleet.finish(call);
    assert!(result == SILENT && (400 * MS..550 * MS).contains(&took), "{result:?} after {took:?}");
    fleet.check();
}

#[test]
fn a_call_with_a_standby_stays_with_a_slow_handler_and_through_a_hiccup() {
    let mut fleet = quiet();
    let call = fleet.begin(0, with_standby(&fleet));
    fleet.run(SECOND);
    fleet.node(at(1, 0)).is_paused = true;
    fleet.run(80 * MS);
    fleet.node(at(1, 0)).is_paused = false;
    fleet.run(500 * MS);
    let (now, request) = (fleet.now, fleet.log.hanging[0]);
    fleet.node(at(1, 0)).shards[0].answer(now, request, crate::Answer::Response("late".into()));
    assert_eq!(fleet.finish(call).0, Ok(()));
    fleet.check();
}
