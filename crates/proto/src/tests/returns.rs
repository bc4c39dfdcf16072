//! Peers that die and return, and the calls that should not suffer for that.

use std::time::Duration;

use lanebreak_test_support::{expect_excess, expect_failure};

use super::network::*;
use crate::*;

fn hedged(network: &mut Network, [peer, backup]: [usize; 2], method: Method) -> usize {
    let call = NewCall {
        backup: Some(address(backup)),
        movable: true,
        ..network.new_call(peer, method, payload(10))
    };
    network.start(0, call).0
}

fn answer_the_last(network: &mut Network, answer: Answer) {
    let &(host, Request { id, .. }) = network.executed.last().unwrap();
    network.hosts[host].express.answer(network.now, id, answer);
}

/// Rule F2.
#[test]
fn an_old_silence_refuses_no_call_to_a_member_that_has_been_back_for_a_second() {
    for is_backup in [false, true] {
        let mut network = Network::new(3);
        [1, 2].into_iter().for_each(|peer| network.echo(0, peer, 10));
        network.hosts[1].frozen = true;
        hedged(&mut network, [1, 2], ECHO);
        network.run(3_000 * MS);
        network.restart(1);
        network.run(1_000 * MS);
        network.hosts[2].frozen = true;
        let call = hedged(&mut network, [if is_backup { 2 } else { 1 }, 1], ECHO);
        assert_eq!(network.finish(call), Ok(payload(10)));
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_movable_pair_keeps_a_member_that_had_a_hiccup_as_it_began() {
    for (hiccups, dies) in [(1, 2), (2, 1)] {
        let mut network = Network::new(3);
        [1, 2].into_iter().for_each(|peer| network.echo(0, peer, 10));
        network.hosts[hiccups].frozen = true;
        network.start(0, network.new_call(hiccups, ECHO, payload(10)));
        network.run(250 * MS);
        network.hosts[dies].frozen = true;
        let call = hedged(&mut network, [1, 2], ECHO);
        network.run(300 * MS);
        network.hosts[hiccups].frozen = false;
        assert_eq!(network.finish(call), Ok(payload(10)), "host {hiccups}");
    }
}

#[test]
fn a_movable_pair_soon_ends_if_neither_leg_can_leave() {
    let mut network = Network::new(3);
    [1, 2].into_iter().for_each(|peer| network.hosts[peer].frozen = true);
    for most in [300 * MS, Duration::ZERO] {
        let (began, call) = (network.now, hedged(&mut network, [1, 2], ECHO));
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
        assert!(network.ended_at(call) - began <= most);
    }
}

#[test]
fn a_members_own_error_does_not_wait_for_a_backup_that_cannot_be_reached() {
    let mut network = Network::new(3);
    network.hosts[2].frozen = true;
    let call = hedged(&mut network, [1, 2], HOLD);
    network.run(1_200 * MS);
    let answered = network.now;
    answer_the_last(&mut network, Answer::Error("no".into()));
    assert_eq!(network.finish(call), Err(Failure::Executed(Fault::Handler("no".into()))));
    assert!(network.ended_at(call) - answered < 10 * MS);
}

/// Rule F4.
#[test]
fn a_slow_methods_backup_is_called_as_soon_as_its_peer_is_silent() {
    let mut network = Network::new(3);
    for _ in 0..100 {
        let call = hedged(&mut network, [1, 2], HOLD);
        network.run(900 * MS);
        answer_the_last(&mut network, Answer::Response(payload(3).into()));
        assert_eq!(network.finish(call), Ok(payload(3)));
    }
    network.echo(0, 1, 10);
    network.executed.clear();
    network.hosts[1].frozen = true;
    hedged(&mut network, [1, 2], HOLD);
    network.run(400 * MS);
    assert_eq!(Vec::from_iter(network.executed.iter().map(|&(host, _)| host)), [2]);
}

/// Rule F7.
#[test]
fn a_peers_own_error_does_not_wait_for_a_dead_backup() {
    let mut network = Network::new(3);
    network.echo(0, 2, 10);
    network.hosts[2].frozen = true;
    let call = hedged(&mut network, [1, 2], HOLD);
    network
        .run_until(network.now + 1_000 * MS, |network| network.hosts[0].express.counters().hedges_sent == 1);
    let answered = network.now;
    answer_the_last(&mut network, Answer::Error("no".into()));
    assert_eq!(network.finish(call), Err(Failure::Executed(Fault::Handler("no".into()))));
    let waited = network.ended_at(call) - answered;
    expect_excess(
        "bug-a-handlers-error-waits-for-a-dead-backup",
        "of waiting",
        waited,
        200 * MS..=MAX_TIMEOUT,
    );
    network.assert_nothing_is_left();
}

/// Rule F7.
#[test]
fn a_suspect_that_returns_in_time_beats_its_backups_error() {
    let mut network = Network::new(3);
    network.hosts[1].frozen = true;
    for _ in 0..2 {
        let call = network.call(0, 1, ECHO, payload(10));
        network.finish(call).unwrap_err();
    }
    assert_eq!(network.hosts[0].express.suspects().count(), 1);
    let (began, call) = (network.now, network.new_call(1, HOLD, payload(10)));
    let (call, _) = network.start(0, NewCall { backup: Some(address(2)), ..call });
    network.run_until(began + 1_000 * MS, |network| network.executed.len() == 1);
    answer_the_last(&mut network, Answer::Error("no".into()));
    network.run(400 * MS);
    network.hosts[1].frozen = false;
    network.run_until(began + 1_500 * MS, |network| network.executed.len() == 2);
    answer_the_last(&mut network, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
}

/// Rule F4.
#[test]
fn a_server_that_has_both_addresses_of_a_hedged_call_runs_it_once() {
    let alias = ([10, 0, 1, 1], 7400).into();
    let mut network = Network::with(2, Config { aliases: vec![alias], ..Network::new(0).config });
    let (call, _) =
        network.start(0, NewCall { backup: Some(alias), ..network.new_call(1, HOLD, payload(10)) });
    network.run(1_500 * MS);
    assert_eq!((network.hosts[0].express.counters().hedges_sent, network.executed.len()), (1, 1));
    answer_the_last(&mut network, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
    network.assert_nothing_is_left();
}

/// Rule F7.
#[test]
fn a_paused_peers_success_beats_its_backups_error() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.hosts[1].frozen = true;
    let (began, call) = (network.now, hedged(&mut network, [1, 2], HOLD));
    network.run_until(began + 1_000 * MS, |network| network.executed.len() == 2);
    answer_the_last(&mut network, Answer::Error("no".into()));
    network.run(400 * MS);
    network.hosts[1].frozen = false;
    network.run_until(began + 1_500 * MS, |network| network.executed.len() == 3);
    answer_the_last(&mut network, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
}

/// Rule R5.
#[test]
fn a_step_finds_the_successors_of_hundreds_of_servers() {
    let (mut network, servers) = (Network::new(401), 1..=400);
    let step = |network: &mut Network| {
        network.start_step(0, servers.clone().map(|peer| network.new_call(peer, ECHO, payload(10))).collect())
    };
    step(&mut network).into_iter().for_each(|call| assert_eq!(network.finish(call), Ok(payload(10))));
    servers.clone().for_each(|peer| network.hosts[peer].frozen = true);
    let calls = step(&mut network);
    network.run(700 * MS);
    servers.clone().for_each(|peer| network.restart(peer));
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_err()).count(), 0);
}

/// Rule F3.
#[test]
fn a_wrong_key_is_reported_as_soon_for_a_wide_step() {
    let mut network = Network::new(37);
    network.hosts[0] = network.incarnate(key(2).into());
    let (began, step) =
        (network.now, (1..=36).map(|peer| network.new_call(peer, ECHO, payload(10))).collect());
    for call in network.start_step(0, step) {
        assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::KeyMismatch)));
        assert!(network.ended_at(call) - began < Duration::from_millis(300));
    }
}

/// Rule F7.
#[test]
fn a_paused_backups_success_beats_its_peers_error() {
    let mut network = Network::new(3);
    network.echo(0, 2, 10);
    network.hosts[2].frozen = true;
    let (began, call) = (network.now, hedged(&mut network, [1, 2], HOLD));
    network.run_until(began + 1_000 * MS, |network| network.hosts[0].express.counters().hedges_sent == 1);
    answer_the_last(&mut network, Answer::Error("no".into()));
    network.run(400 * MS);
    network.hosts[2].frozen = false;
    network.run_until(began + 1_800 * MS, |network| network.executed.len() == 3);
    answer_the_last(&mut network, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
}

/// A call whose backup is its server's other address, after `fault` has struck.
fn hedge_to_both_addresses(method: Method, fault: fn(&mut Network)) -> (Network, usize) {
    let alias = ([10, 0, 1, 1], 7400).into();
    let mut network = Network::with(2, Config { aliases: vec![alias], ..Network::new(0).config });
    let call = |network: &mut Network, method| {
        network.start(0, NewCall { backup: Some(alias), ..network.new_call(1, method, payload(10)) }).0
    };
    for _ in 0..200 {
        let quick = call(&mut network, ECHO);
        network.finish(quick).unwrap();
    }
    network.executed.clear();
    fault(&mut network);
    let call = call(&mut network, method);
    (network, call)
}

/// Rules F4 and S8.
#[test]
fn a_successor_with_both_addresses_of_a_hedged_call_runs_it_once() {
    let runs = (1..20).map(|tens| {
        let (mut network, _) = hedge_to_both_addresses(HOLD, |network| network.hosts[1].frozen = true);
        network.run(10 * tens * MS);
        network.restart(1);
        network.run(500 * MS);
        network.executed.len()
    });
    assert_eq!(runs.max(), Some(1));
}

/// Starts a server's successor, whose clock begins at zero as a real one's does.
fn restart_with_a_new_clock(network: &mut Network, host: usize) {
    network.restart(host);
    network.hosts[host].behind = network.now - Time(0);
}

/// Rule F4.
#[test]
fn a_successor_with_both_addresses_does_not_repeat_what_its_predecessor_ran() {
    for tenths in 1..10 {
        let (mut network, call) = hedge_to_both_addresses(HOLD, |_| ());
        network.run_until(network.now + MS, |network| network.executed.len() == 1);
        network.hosts[1].frozen = true;
        network.run(100 * tenths * MS);
        restart_with_a_new_clock(&mut network, 1);
        assert_eq!(network.finish(call), Err(Failure::Unknown(Doubt::SessionLost)));
        assert_eq!(network.executed.len(), 1);
    }
}

/// Rule F4. The second leg has no session, so its first welcome is the successor's.
#[test]
fn a_successor_is_not_taken_for_a_backup_by_a_caller_that_never_met_it_there() {
    let alias = ([10, 0, 1, 1], 7400).into();
    let mut network = Network::with(2, Config { aliases: vec![alias], ..Network::new(0).config });
    network.echo(0, 1, 10);
    network.executed.clear();
    let (call, _) =
        network.start(0, NewCall { backup: Some(alias), ..network.new_call(1, HOLD, payload(10)) });
    network.run_until(network.now + MS, |network| network.executed.len() == 1);
    network.script = Box::new(|packet| if packet.to == address(1) { vec![] } else { on_time() });
    restart_with_a_new_clock(&mut network, 1);
    assert_eq!(network.finish(call).unwrap_err().outcome(), Outcome::Unknown);
    assert_eq!(network.executed.len(), 1);
}

/// Rule F4.
#[test]
fn a_backup_that_began_just_before_the_call_saves_it() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    restart_with_a_new_clock(&mut network, 2);
    network.run(MS);
    network.hosts[1].frozen = true;
    let call = hedged(&mut network, [1, 2], ECHO);
    assert!(network.finish(call).is_ok());
}

/// Rule F4.
#[test]
fn a_backup_that_restarts_during_a_call_saves_it_from_a_peer_that_is_alive_but_stuck() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.hosts[2].frozen = true;
    let (began, call) = (network.now, hedged(&mut network, [1, 2], HOLD));
    network.run(300 * MS);
    restart_with_a_new_clock(&mut network, 2);
    network.run_until(began + 1_000 * MS, |network| network.executed.last().unwrap().0 == 2);
    let &(_, Request { id, .. }) = network.executed.last().unwrap();
    let now = network.clock(2);
    network.hosts[2].express.answer(now, id, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
}

/// Rules F4 and S8.
#[test]
fn a_backup_whose_clock_has_just_wrapped_is_not_taken_for_a_new_one() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.hosts[2].ahead = Duration::from_micros(1 << 32) - (network.now + MS - Time(0));
    network.hosts[1].frozen = true;
    let call = hedged(&mut network, [1, 2], ECHO);
    assert!(network.finish(call).is_ok());
}

const WITHHELD_LEG: &str = "bug-a-servers-other-address-does-not-save-a-hedged-call";

/// Rule F4. A caller cannot tell when on its way the welcome was delayed, so the backup seems younger than the call.
#[test]
fn a_new_backup_whose_first_welcome_is_delayed_saves_a_call() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    restart_with_a_new_clock(&mut network, 2);
    network.run(MS);
    network.hosts[1].frozen = true;
    network.script = Box::new(|packet| if packet.is_callers { on_time() } else { vec![10 * MS] });
    let call = hedged(&mut network, [1, 2], ECHO);
    let result = network.finish(call);
    expect_failure(WITHHELD_LEG, "Unknown", || assert_eq!(result, Ok(payload(10))));
}

/// Rule F4.
#[test]
fn a_servers_other_address_saves_a_call_whose_first_is_cut_off() {
    let (mut network, call) = hedge_to_both_addresses(ECHO, |network| {
        network.script = Box::new(|packet| if packet.to == address(1) { vec![] } else { on_time() });
    });
    let result = network.finish(call);
    expect_failure(WITHHELD_LEG, "Unknown", || {
        assert_eq!((result, network.executed.len()), (Ok(payload(10)), 1));
    });
}

/// To its caller, that is the same as the last.
#[test]
fn a_hedged_call_runs_once_on_a_server_whose_first_address_cannot_answer() {
    let (mut network, call) =
        hedge_to_both_addresses(ECHO, |network| {
            let session =
                network.sent.iter().rfind(|packet| packet.to == address(1)).unwrap().bytes[1..9].to_vec();
            network.script = Box::new(move |packet| {
                if !packet.is_callers && packet.bytes[1..9] == session { vec![] } else { on_time() }
            });
        });
    let result = network.finish(call);
    assert_eq!(network.executed.len(), 1);
    expect_failure(WITHHELD_LEG, "Unknown", || assert_eq!(result, Ok(payload(10))));
}
