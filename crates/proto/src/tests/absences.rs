//! What callers make of a server that is late, paused or replaced.

use lanebreak_test_support::{expect_excess, expect_failure};

use super::network::*;
use crate::*;

/// A service avoids a member for all of its callers once a refusal shows that the member is away.
#[test]
fn a_call_that_gives_a_handshake_four_milliseconds_does_not_show_its_peer_away() {
    let mut network = Network::new(2);
    network.script = Box::new(|_| vec![5 * MS]);
    let (impatient, _) =
        network.start(0, NewCall { timeout: 4 * MS, ..network.new_call(1, ECHO, payload(10)) });
    let Err(Failure::NotExecuted(refusal)) = network.finish(impatient) else { panic!("it has left") };
    network.echo(0, 1, 10);
    expect_failure("bug-an-impatient-call-has-a-service-avoid-a-healthy-member", "Unreachable", || {
        assert!(!refusal.shows_peer_away(), "{refusal:?}");
    });
}

/// The result of a call whose packets are lost until its server has crashed and restarted.
fn lost_call_across_a_crash(is_overtaken: bool) -> Result<(), Failure> {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.script = Box::new(|packet| if packet.bytes.len() > 600 { vec![] } else { on_time() });
    let lost = network.call(0, 1, ECHO, payload(600));
    network.run(100 * US);
    if is_overtaken {
        network.echo(0, 1, 10);
    }
    assert!(network.executed.iter().all(|(_, request)| request.body.len() == 10));
    network.restart(1);
    network.script = Box::new(|_| on_time());
    network.finish(lost).map(drop)
}

/// P220.
#[test]
fn a_call_that_a_crashed_server_never_got_runs_at_its_successor_though_a_later_call_got_through() {
    assert_eq!(lost_call_across_a_crash(false), Ok(()));
    let result = lost_call_across_a_crash(true);
    expect_failure("bug-a-crash-costs-a-lost-call-that-a-later-one-passed", "SessionLost", || {
        assert_eq!(result, Ok(()));
    });
}

/// P22. The server's socket is full for the whole pause. TCP's kernel would have kept each request, and would send none again.
#[test]
fn the_calls_that_a_paused_servers_socket_has_lost_are_answered_soon_after_it_wakes() {
    const CALLERS: usize = 100;
    let mut network = Network::new(1 + CALLERS);
    (1..=CALLERS).for_each(|caller| network.echo(caller, 0, 10));
    network.run(100 * MS);
    network.hosts[0].frozen = true;
    let mut calls = Vec::new();
    for caller in 1..=CALLERS {
        calls.push(network.call(caller, 0, ECHO, payload(10)));
        network.run(10 * MS);
    }
    let woke_at = network.now;
    network.hosts[0].frozen = false;
    calls.iter().for_each(|&call| assert_eq!(network.finish(call), Ok(payload(10))));
    let back_in = calls.iter().map(|&call| network.ended_at(call) - woke_at).max().unwrap();
    let bug = "bug-a-server-with-many-callers-returns-slowly-from-a-pause";
    expect_excess(bug, "until the last answer", back_in, 50 * MS..=300 * MS);
}
