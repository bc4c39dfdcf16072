//! Suspects, calls that fail fast, and hedged calls.

use std::net::SocketAddr;
use std::time::Duration;

use lanebreak::{Failure, Hedged, Outcome, Refusal, ToPeer};

use super::{bind, builder, echo_builder, eventually, payload};

/// An address where nobody answers, which stays ours for as long as the socket is kept.
fn dead() -> (std::net::UdpSocket, SocketAddr) {
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

#[test]
fn a_call_to_a_suspect_fails_fast_unless_it_asks_to_wait_until_the_peer_returns() {
    let (client, address) = (bind(builder()), super::address::own_address());
    let hasty = client.wait_for_ready().fail_fast();
    eventually("the peer is suspect", || {
        drop(client.call(address, "echo", "hello").detached());
        client.suspects() == [address]
    });
    let mut patient = client.wait_for_ready().call(address, "echo", "hello");
    for caller in [&client, &hasty] {
        let error = caller.call(address, "echo", "hello").wait().unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::Unreachable));
    }
    assert!(client.silence(address) >= Duration::from_secs(2));
    assert!(patient.try_result().is_none(), "a later call has ended first");

    let _server = echo_builder().bind(address).unwrap();
    assert_eq!(patient.wait().unwrap(), "hello");
    assert_eq!(client.suspects(), []);
    assert_eq!(hasty.call(address, "echo", "hello").wait().unwrap(), "hello");
}

#[test]
fn a_caller_that_starts_before_its_server_waits_for_it() {
    let (client, address) = (bind(builder()), super::address::own_address());
    let mut call = client.call(address, "echo", "hello");
    eventually("hellos have gone unanswered", || client.stats().counters.hellos_sent > 8);
    assert!(call.try_result().is_none());
    let _server = echo_builder().bind(address).unwrap();
    assert_eq!(call.wait().unwrap(), "hello");
    assert_eq!(client.silence(address), Duration::ZERO);
}

#[test]
fn a_call_by_key_fails_fast_once_its_member_is_suspect() {
    let (client, address) = (bind(builder()), super::address::own_address());
    let owner = lanebreak::Service::new([address]).unwrap().by_key("key");
    eventually("the member is suspect", || {
        drop(client.call(&owner, "echo", "hello").detached());
        client.suspects() == [address]
    });
    let mut patient = client.wait_for_ready().call(&owner, "echo", "hello");
    let error = client.call(&owner, "echo", "hello").wait().unwrap_err();
    assert_eq!((error.failure, error.peer), (Failure::NotExecuted(Refusal::Unreachable), Some(address)));
    assert!(patient.try_result().is_none(), "a later call has ended first");

    let _server = echo_builder().bind(address).unwrap();
    assert_eq!(patient.wait().unwrap(), "hello");
    assert_eq!(client.call(&owner, "echo", "hello").wait().unwrap(), "hello");
}

#[tokio::test]
async fn a_step_outlives_a_dead_peer_in_those_calls_that_have_backups() {
    let (client, server, (_socket, dead)) = (bind(builder()), bind(echo_builder()), dead());
    let live = server.address();
    let targets = [dead.or(live), live.or(dead), Hedged { peer: live, backup: None }, dead.or(dead)];
    for length in [10, 1_000_000] {
        let mut results = client.step(targets.iter().map(|target| (target, "echo", payload(length)))).await;
        assert_eq!(results.pop().unwrap().unwrap_err().outcome(), Outcome::NotExecuted);
        assert!(results.into_iter().all(|result| result == Ok(payload(length))));
    }
}

#[test]
fn either_peer_of_a_hedged_call_may_be_a_name_and_one_may_be_unusable() {
    let (server, (_socket, dead)) = (bind(echo_builder()), dead());
    let [live, dead] = [server.address(), dead].map(|address| format!("localhost:{}", address.port()));
    for (peer, backup) in [(&*dead, &*live), ("no port", &live), (&live, "no port"), ("[::1]:7400", &live)] {
        let client = bind(builder());
        for _ in 0..2 {
            assert_eq!(client.step([(peer.or(backup), "echo", "hello")]).wait(), [Ok("hello".into())]);
            assert_eq!(client.call(peer.or(backup), "echo", "hello").wait().unwrap(), "hello");
        }
    }
    let error = bind(builder()).call("no port".or("nor here"), "echo", "hello").wait().unwrap_err();
    assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Unresolved(_))), "{error}");
}
