//! When a session is trusted with a new call (rules S3 and S5).

use std::time::Duration;

use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Stamps come round after 4.3 s. The caller is not told how long the answer lay in its socket.
#[test]
fn a_restart_costs_no_call_of_a_caller_that_was_paused_with_an_answer_in_its_socket() {
    for pause in (1_100..10_000).step_by(100).map(Duration::from_millis) {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.call(0, 1, ECHO, payload(10));
        network.run(Duration::ZERO);
        network.hosts[0].frozen = true;
        network.run(MS);
        network.restart(1);
        network.run(pause);
        network.hosts[0].frozen = false;
        let answer = network.sent.last().unwrap();
        assert_eq!(answer.bytes[0], kind::FROM_SERVER);
        network.hosts[0].express.handle_packet(network.now, answer.from, answer.to, &answer.bytes);
        network.run(MS);
        let call = network.call(0, 1, ECHO, payload(10));
        assert_eq!(network.finish(call), Ok(payload(10)), "after {pause:?}");
    }
}

/// A reset has priority 7 and a response of over 2,048 bytes has 6, so the reset passes it wherever there is a queue.
#[test]
fn a_goodbye_that_passes_a_response_still_spares_the_next_call() {
    let mut network = Network::new(2);
    let last = network.call(0, 1, HOLD, payload(10));
    network.run(60 * US);
    network.script = Box::new(|packet| vec![20 * US * u32::from(packet.bytes[0] == kind::FROM_SERVER)]);
    let (server, id) = (&mut network.hosts[1].express, network.executed[0].1.id);
    server.answer(network.now, id, Answer::Response(payload(4_000).into()));
    server.close(network.now);
    network.run(Duration::ZERO);
    network.hosts[1].frozen = true;
    assert!(network.finish(last).is_ok());
    network.run(100 * MS);
    network.restart(1);
    network.echo(0, 1, 10);
}

/// Rule S3.
#[test]
fn a_goodbye_that_is_lost_once_still_spares_the_next_call() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let mut is_first = true;
    network.script = Box::new(move |packet| {
        if packet.bytes[0] == kind::RESET && std::mem::take(&mut is_first) { vec![] } else { on_time() }
    });
    network.hosts[1].express.close(network.now);
    network.run(100 * MS);
    network.restart(1);
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Ok(payload(10)));
}

/// Rule S3.
#[test]
fn any_one_packet_of_a_goodbye_spares_the_next_call() {
    for spared in 0..3 {
        let (mut network, mut count) = (Network::new(2), 0..);
        network.echo(0, 1, 10);
        network.script = Box::new(move |_| if count.next() == Some(spared) { on_time() } else { vec![] });
        close(&mut network);
        network.run(100 * MS);
        network.script = Box::new(|_| on_time());
        network.restart(1);
        network.echo(0, 1, 10);
    }
}

/// Host 1 says goodbye, and reads nothing more.
fn close(network: &mut Network) {
    network.hosts[1].express.close(network.now);
    network.run(Duration::ZERO);
    network.hosts[1].frozen = true;
}

/// Rule S3. The first call has reached its handler.
#[test]
fn a_call_that_crosses_a_goodbye_is_not_executed_and_the_one_before_it_is_unknown() {
    for (has_successor, length) in [(false, 10), (true, 10), (true, 100_000)] {
        let mut network = Network::new(2);
        let running = network.call(0, 1, HOLD, payload(10));
        network.run(MS);
        let crossing = network.call(0, 1, ECHO, payload(length));
        close(&mut network);
        network.run(100 * MS);
        if has_successor {
            network.restart(1);
        }
        assert_eq!(network.finish(crossing), Err(Failure::NotExecuted(Refusal::Unreachable)));
        assert_eq!(network.finish(running).unwrap_err().outcome(), Outcome::Unknown);
        assert_eq!(network.executed.len(), 1);
    }
}

/// Rule S3. The request is held until the goodbye has left, and the refusal is lost.
#[test]
fn a_server_that_has_said_goodbye_runs_no_call_that_it_had_not_heard_of() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let crossing = network.call(0, 1, ECHO, payload(10));
    network.hosts[1].express.close(network.now);
    network.run(Duration::ZERO);
    network.script = Box::new(|packet| if packet.to == address(0) { vec![] } else { on_time() });
    assert_eq!(network.finish(crossing).unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(network.executed.len(), 1);
}

/// The welcome is from before the restart, and reaches the caller only after the second call has begun.
#[test]
fn a_late_welcome_lets_only_the_calls_leave_that_began_soon_after_its_hello() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| vec![1_200 * MS * u32::from(packet.bytes[0] == kind::WELCOME)]);
    network.call(0, 1, ECHO, payload(10));
    network.run(MS);
    network.restart(1);
    network.run(1_199 * MS);
    network.script = Box::new(|_| on_time());
    network.echo(0, 1, 10);
}

/// Both servers lie behind a queue, for which calls to the first keep waiting.
#[test]
fn a_restart_costs_no_call_to_a_server_behind_the_callers_bottleneck() {
    for (one_way, gap) in [40, 60, 90].into_iter().flat_map(|ms| [10, 20, 30].map(|gap| (ms * MS, gap))) {
        let mut network = Network::new(3);
        network.echo(0, 1, 10);
        network.echo(0, 2, 10);
        network.script = Box::new(move |_| vec![one_way]);
        network.echo(0, 2, 10);
        network.run(300 * MS);
        network.restart(2);
        let mut calls = Vec::new();
        for tick in 0..3_000 / gap {
            network.call(0, 1, ECHO, payload(10));
            calls.extend((tick == 1_050 / gap).then(|| network.call(0, 2, ECHO, payload(10))));
            network.run(gap * MS);
        }
        assert_ne!(network.finish(calls[0]), Err(Failure::Unknown(Doubt::SessionLost)));
    }
}

/// The same, where the caller's calls go to many servers in turn, so that most of them find their sessions lapsed.
#[test]
fn a_restart_costs_no_call_of_a_congested_caller_that_seldom_calls_any_one_server() {
    expect_failure("bug-restart-costs-a-congested-caller-a-call", "SessionLost", || {
        const SERVERS: usize = 200;
        for (one_way, gap) in [60, 90].into_iter().flat_map(|ms| [10, 20].map(|gap| (ms * MS, gap * MS))) {
            let mut network = Network::new(1 + SERVERS);
            (1..=SERVERS).for_each(|server| network.echo(0, server, 10));
            network.script = Box::new(move |_| vec![one_way]);
            let mut calls = Vec::new();
            for nth in 0..3 * SERVERS {
                calls.push(network.call(0, 1 + nth % SERVERS, ECHO, payload(10)));
                network.run(gap);
                // Its next call is over a second away, and its last has long been answered.
                if nth % 10 == 0 {
                    network.restart(1 + (nth + SERVERS * 3 / 5) % SERVERS);
                }
            }
            for call in calls {
                assert_ne!(network.finish(call), Err(Failure::Unknown(Doubt::SessionLost)));
            }
        }
    });
}
