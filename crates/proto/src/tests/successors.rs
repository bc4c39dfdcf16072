//! Quiet sessions, and the calls that a successor takes over (rules S5 and S8).

use std::net::SocketAddr;
use std::time::Duration;

use super::network::*;
use crate::wire::kind;
use crate::*;

const QUIET: Duration = Duration::from_secs(9);
const LOST: Failure = Failure::Unknown(Doubt::SessionLost);

/// Hosts 0 and 2 have sessions with host 1, which they have not used for long. Host 0 also has hundreds by its aliases, and
/// one with host 3.
fn fleet() -> Network {
    let aliases = Vec::from_iter((0..300_u16).map(|nth| {
        let [high, low] = nth.to_be_bytes();
        SocketAddr::from(([10, 1 + high, low, 1], 7400))
    }));
    let mut network = Network::with(4, Config { aliases: aliases.clone(), ..Network::new(0).config });
    for peer in aliases {
        let (call, _) = network.start(0, NewCall { peer, ..network.new_call(1, ECHO, payload(1)) });
        assert_eq!(network.finish(call), Ok(payload(1)));
    }
    [(0, 1), (2, 1), (0, 3), (2, 3)].into_iter().for_each(|(from, to)| network.echo(from, to, 1));
    network.run(QUIET);
    network.sent.clear();
    network.executed.clear();
    network
}

/// The same, where host 2 has just called host 1, so that its next call leaves at once.
fn fleet_in_session() -> Network {
    let mut network = fleet();
    network.echo(2, 1, 1);
    network.sent.clear();
    network.executed.clear();
    network
}

#[test]
fn a_quiet_session_is_checked_by_one_handshake_however_many_either_end_has() {
    let mut network = fleet();
    for (from, to, packets) in [(0, 1, 4), (2, 1, 4), (0, 3, 4), (2, 3, 4), (0, 1, 2)] {
        network.echo(from, to, 100);
        assert_eq!(std::mem::take(&mut network.sent).len(), packets, "from {from} to {to}");
    }
    network.assert_nothing_is_left();
}

#[test]
fn an_alias_that_moves_to_another_machine_costs_no_call_and_nor_does_a_reboot() {
    for (peer, away) in [(([10, 1, 0, 1], 7400).into(), Duration::ZERO), (address(1), QUIET)] {
        let mut network = fleet();
        network.echo(0, 1, 10);
        network.run(away);
        network.replace(1);
        network.run(1_000 * MS);
        let (call, _) = network.start(0, NewCall { peer, ..network.new_call(1, ECHO, payload(1)) });
        assert_eq!(network.finish(call), Ok(payload(1)));
    }
}

#[test]
fn a_crashed_host_whose_address_soon_passes_to_another_costs_a_fleet_no_call() {
    let mut network = fleet();
    network.echo(2, 1, 10);
    network.replace(1);
    network.run(1_000 * MS);
    let call = network.call(2, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Ok(payload(10)));
}

#[test]
fn a_fleets_call_to_a_host_that_died_a_second_ago_is_not_executed() {
    let mut network = fleet_in_session();
    network.hosts[1].frozen = true;
    network.run(1_000 * MS);
    let call = network.call(2, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
}

#[test]
fn a_session_whose_server_keeps_no_watermark_does_not_last() {
    let mut network = fleet();
    let start = |seed| Express::new(Config::default(), key(1).into(), [seed; 32]);
    network.hosts[2].express = start(1);
    network.echo(0, 2, 10);
    network.hosts[2].express = start(2);
    network.run(1_000 * MS);
    network.echo(0, 2, 10);
}

#[test]
fn restarts_cost_a_trusted_session_no_call_short_or_long() {
    for (restarts, length) in [(1, 10), (1, 8_000), (1, 100_000), (8, 10)] {
        let mut network = fleet_in_session();
        (0..restarts).for_each(|_| network.restart(1));
        network.echo(2, 1, length);
        assert_eq!(network.executed.len(), 1);
        assert_eq!(network.hosts[2].express.counters().calls_moved, 1);
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_crash_costs_only_the_calls_that_the_server_had_accepted() {
    let mut network = fleet();
    let running = network.call(2, 1, HOLD, payload(10));
    network.run(MS);
    network.hosts[1].frozen = true;
    let (short, long) = (network.call(2, 1, ECHO, payload(20)), network.call(2, 1, ECHO, payload(50_000)));
    let (cancelled, handle) = network.start(2, network.new_call(1, ECHO, payload(30)));
    network.hosts[2].express.cancel(network.now, handle);
    network.run(1_000 * MS);
    network.restart(1);
    assert_eq!(network.finish(running), Err(LOST));
    assert_eq!(network.finish(short), Ok(payload(20)));
    assert!(network.finish(long) == Ok(payload(50_000)));
    assert_eq!(network.finish(cancelled).unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(network.executed.len(), 3);
    network.assert_nothing_is_left();
}

#[test]
fn a_server_on_another_machine_takes_over_no_call_that_has_left() {
    let mut network = fleet_in_session();
    network.replace(1);
    let call = network.call(2, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Err(LOST));
    assert!(network.executed.is_empty());
    network.echo(2, 1, 10);
}

/// Rule S3.
#[test]
fn a_goodbye_reaches_quiet_callers_too_so_that_any_machine_may_follow() {
    let mut network = fleet();
    network.hosts[1].express.close(network.now);
    network.run(MS);
    network.replace(1);
    network.echo(2, 1, 10);
}

#[test]
fn calls_in_a_quiet_session_with_a_dead_server_are_not_executed() {
    let mut network = fleet();
    network.hosts[1].frozen = true;
    let first = network.call(2, 1, ECHO, payload(10));
    network.run(10 * MS);
    let second = network.call(2, 1, ECHO, payload(10));
    assert_eq!(network.finish(first), Err(Failure::NotExecuted(Refusal::Unreachable)));
    assert_eq!(network.finish(second), Err(Failure::NotExecuted(Refusal::Unreachable)));
}

/// Rule D4. The caller's clock gains 500 parts in a million while the session is quiet.
#[test]
fn drift_in_a_quiet_session_starts_no_handler_late() {
    let mut network = fleet();
    network.hosts[2].ahead = QUIET / 2_000;
    network.script = Box::new(|packet| vec![101 * MS * u32::from(packet.bytes[0] == kind::FROM_CALLER)]);
    let call =
        NewCall { issued: network.clock(2), timeout: 100 * MS, ..network.new_call(1, ECHO, payload(1)) };
    network.start(2, call);
    network.run(500 * MS);
    assert!(network.sent.iter().any(|it| it.bytes[0] == kind::FROM_CALLER), "CONTROL: it never left");
    assert!(network.executed.is_empty());
}

#[test]
fn idle_sessions_share_their_few_wakings() {
    let mut network = Network::new(201);
    for peer in 1..201 {
        network.echo(0, peer, 10);
        network.echo(peer, 0, 10);
        network.run(37 * MS);
    }
    network.run(3_000 * MS);
    let (express, mut wakings) = (&mut network.hosts[0].express, std::collections::BTreeSet::new());
    while let Some(at) = express.poll_timeout() {
        wakings.insert(at);
        express.handle_timeout(at);
    }
    assert!(express.is_empty() && wakings.len() <= 6, "{wakings:?}");
}

/// Calls are lost, repeated and reordered while their server crashes, closes, restarts and moves, and callers forget it.
#[test]
fn no_call_runs_twice_or_after_not_executed_whatever_becomes_of_its_servers() {
    let mut moved = 0;
    for seed in 0..300 {
        let (mut network, mut random) = (Network::new(3), fastrand::Rng::with_seed(seed));
        let (mut fates, mut calls) = (random.fork(), Vec::new());
        network.script = Box::new(move |_| {
            (0..[0, 1, 1, 1, 2][fates.usize(..5)]).map(|_| fates.u32(..3_000) * US).collect()
        });
        let mut other = network.incarnate(key(1).into());
        for nth in 0..100 {
            match random.u8(..30) {
                0..3 => network.restart(1),
                // The address moves between two machines whose servers are both alive.
                3..5 => std::mem::swap(&mut network.hosts[1], &mut other),
                5 => network.hosts[1].express.close(network.now),
                6 => network.hosts[1].frozen = true,
                _ => {}
            }
            // Its length tells it from the others.
            let length = [10, 5_000, 30_000][random.usize(..3)] + nth;
            let call = NewCall {
                one_way: random.bool(),
                timeout: [5 * MS, MAX_TIMEOUT][random.usize(..2)],
                ..network.new_call(1, [ECHO, HOLD][random.usize(..2)], payload(length))
            };
            calls.push((network.start(2 * random.usize(..2), call).0, length));
            network.run(random.u32(..2_000) * US);
        }
        network.run(2_000 * MS);
        for (call, length) in calls {
            let runs = network.executed.iter().filter(|(_, request)| request.body.len() == length).count();
            let result = network.finish(call);
            let is_denied = result.as_ref().is_err_and(|it| it.outcome() == Outcome::NotExecuted);
            assert!(runs <= usize::from(!is_denied), "seed {seed}: {length} bytes ran {runs} times");
            assert!(result.is_err() || runs == 1 && result == Ok(payload(length)), "seed {seed}");
        }
        moved += network.hosts[0].express.counters().calls_moved;
        network.assert_nothing_is_left();
    }
    assert!(moved > 300, "CONTROL: only {moved} calls moved");
}

#[test]
fn a_long_request_that_its_server_never_saw_succeeds_at_the_successor() {
    for length in [9_000, 1 << 20] {
        let mut network = Network::new(2);
        network.echo(0, 1, length);
        network.hosts[1].frozen = true;
        let call = network.call(0, 1, ECHO, payload(length));
        network.run(300 * MS);
        network.restart(1);
        assert_eq!(network.finish(call).map(|response| response == payload(length)), Ok(true));
        assert_eq!(network.executed.len(), 2);
        network.assert_nothing_is_left();
    }
}

/// Rules K8 and S6.
#[test]
fn a_successor_takes_calls_over_though_their_callers_first_key_has_changed() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[1].frozen = true;
    let call = network.call(0, 1, ECHO, payload(20));
    network.run(300 * MS);
    let rotated = Keys::from(key(2)).also(key(1));
    network.hosts[0].express.set_keys(rotated.clone());
    network.restart(1);
    network.hosts[1].express.set_keys(rotated);
    assert_eq!(network.finish(call), Ok(payload(20)));
    assert_eq!(network.executed.len(), 2);
    network.assert_nothing_is_left();
}

/// Rule R6. Only the successor's welcome arrives, so a call that waits for a window never leaves.
#[test]
fn urgent_calls_still_pass_the_windows_once_they_have_moved_to_a_successor() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.restart(1);
    network.script = Box::new(|packet| if packet.bytes[0] == kind::FROM_SERVER { vec![] } else { on_time() });
    for _ in 0..3_000 {
        network.start(0, NewCall { urgent: true, ..network.new_call(1, ECHO, payload(10)) });
    }
    network.run(MS);
    assert_eq!(network.hosts[0].express.counters().calls_moved, 3_000);
    assert_eq!(network.executed.len(), 3_001);
}
