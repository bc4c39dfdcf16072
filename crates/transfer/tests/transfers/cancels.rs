//! A push that is cancelled in its commit replaces nothing. These push empty objects, so a gate holds only the commit.

use std::net::UdpSocket;
use std::process::Command;
use std::sync::{Arc, Mutex};

use lanebreak::{Failure, Handler, Refusal, Step};
use lanebreak_test_support::{in_own_network, skip};
use lanebreak_transfer::Transfer;

use crate::address::own_address;
use crate::hosts::name_with_two_addresses;
use crate::*;

#[test]
fn pushes_whose_commits_take_all_of_their_peers_requests_can_still_be_cancelled() {
    let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let names: Vec<_> = (0..32).map(|shard| format!("shard-{shard}")).collect();
    let pushes: Vec<_> = names.iter().map(|name| client.push(server.address(), name, "")).collect();
    gate.wait_for_commits_under_way(names.len());
    for mut push in pushes {
        push.cancel();
        assert!(matches!(push.wait(), Err(TransferError::Cancelled)));
    }
    gate.open();
    gate.wait_for_commits_under_way(0);
    assert_eq!(names.iter().filter(|name| store.get(name).is_some()).count(), 0, "they were made afterwards");
}

fn begin_to_drain(server: &Endpoint) -> Step<()> {
    let (drain, other) = (server.drain(), bind(builder()));
    eventually("the server drains", || other.ping(server.address(), "").wait().is_err());
    drain
}

/// `retire` makes the server take no more pushes while the gate holds its commit.
fn cancel_a_commit_after<T>(retire: impl FnOnce(&Endpoint, &MemoryStore) -> T) {
    let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
    let server = builder().serve(gate.before(store.clone())).bind(own_address()).unwrap();
    store.insert("a", "old");
    let mut push = client.with_metadata("a trace").push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    let _kept = retire(&server, &store);
    push.cancel();
    assert!(push.wait().is_err());
    gate.open();
    gate.wait_for_commits_under_way(0);
    assert_eq!(store.get("a").unwrap(), "old", "it was replaced afterwards");
}

#[test]
fn a_push_that_is_cancelled_while_its_server_drains_replaces_nothing() {
    cancel_a_commit_after(|server, _| begin_to_drain(server));
}

#[test]
fn withdrawals_do_not_keep_a_drain_from_ending_and_one_that_comes_after_it_is_not_missed() {
    cancel_a_commit_after(|server, _| {
        let (drain, other) = (begin_to_drain(server), bind(builder()));
        eventually("withdrawals are refused", || {
            let result = other.call(server.address(), "lanebreak.transfer.withdraw", vec![0; 8]).wait();
            result.is_err_and(|error| error.failure == Failure::NotExecuted(Refusal::Draining))
        });
        drain.wait().into_iter().for_each(Result::unwrap);
    });
}

#[test]
fn a_push_that_is_cancelled_after_its_server_has_closed_replaces_nothing() {
    cancel_a_commit_after(|server, _| server.close());
}

#[test]
fn a_push_that_is_cancelled_after_its_store_has_been_served_anew_replaces_nothing() {
    cancel_a_commit_after(|server, store| {
        // If the push begins again, it gets no further than this.
        server.replace_store(Gate::shut().before(store.clone()));
        bind(builder()).ping(server.address(), "").wait().unwrap();
    });
}

#[test]
fn a_drain_lets_a_commit_that_has_begun_finish() {
    let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    let _drain = begin_to_drain(&server);
    gate.open();
    push.wait().unwrap();
    assert!(store.get("a").is_some());
}

#[test]
fn a_push_whose_commit_a_close_stops_goes_on_at_the_next_server() {
    let (there, gate, client) = (TempDir::new().unwrap(), Gate::shut(), bind(builder()));
    let server = builder().serve(gate.before(folder(&there))).bind(own_address()).unwrap();
    let mut push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    let _drain = begin_to_drain(&server);
    server.close();
    gate.open();
    gate.wait_for_commits_under_way(0);
    assert!(!there.path().join("a").exists());
    let _server = builder().serve(folder(&there)).bind(server.address()).unwrap();
    push.wait().unwrap();
    assert!(there.path().join("a").exists());
}

#[test]
fn a_second_store_is_refused_unless_it_is_to_replace_the_first() {
    let (first, client, late) = (store(), bind(builder()), bind(builder()));
    first.insert("a", "kept");
    late.serve(first.clone()).unwrap();
    for server in [serve(first), late] {
        assert!(server.serve(store()).unwrap_err().to_string().contains("already"));
        assert_eq!(client.pull(server.address(), "a").wait().unwrap(), "kept");
    }
    let twice = builder().serve(store()).serve(store()).bind("127.0.0.1:0");
    assert!(twice.unwrap_err().to_string().contains("one store"));
}

#[test]
fn a_push_whose_commit_another_store_stops_goes_on_in_that() {
    let (first, second, gate, client) = (store(), store(), Gate::shut(), bind(builder()));
    let server = serve(gate.before(first.clone()));
    let mut push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    server.replace_store(second.clone());
    client.ping(server.address(), "").wait().unwrap();
    gate.open();
    push.wait().unwrap();
    assert!(first.get("a").is_none() && second.get("a").is_some());
}

fn nft(rules: &str) -> bool {
    Command::new("nft").arg(rules).status().is_ok_and(|status| status.success())
}

/// Drops the packets that match, or else skips the test.
fn cut(matching: &str, gate: &Gate) -> bool {
    let is_cut = nft(&format!(
        "table ip cut {{ chain input {{ type filter hook input priority 0; {matching} drop; }}; }}"
    ));
    if !is_cut {
        gate.open();
        skip("it needs `nft`, which scripts/install-operating-tools installs");
    }
    is_cut
}

/// A push to "a" that has failed as silent while the gate holds its commit. The path is then whole again.
fn cut_off_in_its_commit(client: &Endpoint, server: &Endpoint, gate: &Gate) -> Option<Transfer<()>> {
    let mut push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    if !cut("", gate) {
        return None;
    }
    assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
    assert!(nft("delete table ip cut"));
    eventually("the server is heard again", || client.ping(server.address(), "").wait().is_ok());
    Some(push)
}

#[test]
fn a_push_that_was_resumed_while_its_commit_went_on_can_still_be_cancelled() {
    in_own_network(|| {
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let server = serve(gate.before(store.clone()));
        let Some(mut push) = cut_off_in_its_commit(&client, &server, &gate) else { return };
        push.resume();
        push.cancel();
        assert!(matches!(push.wait(), Err(TransferError::Cancelled)));
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
        assert!(push.may_have_committed());
    });
}

#[test]
fn a_push_that_failed_while_its_commit_went_on_withdraws_that_when_it_is_dropped() {
    in_own_network(|| {
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let server = serve(gate.before(store.clone()));
        let Some(push) = cut_off_in_its_commit(&client, &server, &gate) else { return };
        let address = client.address();
        drop((push, client));
        eventually("the push has let go of its endpoint", || UdpSocket::bind(address).is_ok());
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
    });
}

#[test]
fn a_push_that_was_resumed_at_another_address_of_its_server_withdraws_its_commit_there() {
    in_own_network(|| {
        let Some([first, _]) = name_with_two_addresses() else { return };
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let _server = builder().serve(gate.before(store.clone())).bind("0.0.0.0:7400").unwrap();
        let mut push = client.push("two.test:7400", "a", "");
        gate.wait_for_commits_under_way(1);
        if !cut(&format!("ip daddr {}", first.ip()), &gate) {
            return;
        }
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        push.resume();
        push.cancel();
        assert!(matches!(push.wait(), Err(TransferError::Cancelled)));
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
    });
}

#[test]
fn a_push_that_is_dropped_while_one_address_of_its_server_is_dead_withdraws_its_commit_at_another() {
    in_own_network(|| {
        let Some([first, _]) = name_with_two_addresses() else { return };
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let _server = builder().serve(gate.before(store.clone())).bind("0.0.0.0:7400").unwrap();
        let mut push = client.push("two.test:7400", "a", "");
        gate.wait_for_commits_under_way(1);
        if !cut(&format!("ip daddr {}", first.ip()), &gate) {
            return;
        }
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        let address = client.address();
        drop((push, client));
        eventually("the push has let go of its endpoint", || UdpSocket::bind(address).is_ok());
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
    });
}

#[test]
fn a_push_whose_cancellation_was_not_heard_withdraws_its_commit_when_it_is_dropped() {
    in_own_network(|| {
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let server = serve(gate.before(store.clone()));
        let mut push = client.push(server.address(), "a", "");
        gate.wait_for_commits_under_way(1);
        if !cut("", &gate) {
            return;
        }
        push.cancel();
        assert!(push.wait().is_err());
        // Until every try at telling the server is over.
        std::thread::sleep(Duration::from_millis(1_500));
        assert!(nft("delete table ip cut"));
        eventually("the server is heard again", || client.ping(server.address(), "").wait().is_ok());
        let address = client.address();
        drop((push, client));
        eventually("the push has let go of its endpoint", || UdpSocket::bind(address).is_ok());
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
    });
}

#[test]
fn a_push_that_is_dropped_while_its_cancellation_goes_unanswered_tells_its_server_again() {
    let (gate, client) = (Gate::shut(), bind(builder()));
    let server = serve(gate.before(store()));
    let push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    let unanswered = Arc::new(Mutex::new(Vec::new()));
    let kept = unanswered.clone();
    let ignore = Handler::deferred(move |_, responder| kept.lock().unwrap().push(responder));
    server.handle("lanebreak.transfer.withdraw", ignore);
    push.cancel();
    // One is from the push's own thread.
    eventually("the cancellation is told", || unanswered.lock().unwrap().len() >= 2);
    drop(push);
    eventually("the drop is told", || unanswered.lock().unwrap().len() >= 3);
    gate.open();
}

#[test]
fn a_push_whose_cancellation_is_never_heard_says_so_and_replaces_nothing_later() {
    in_own_network(|| {
        let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
        let server = serve(gate.before(store.clone()));
        let mut push = client.push(server.address(), "a", "");
        gate.wait_for_commits_under_way(1);
        if !cut("", &gate) {
            return;
        }
        push.cancel();
        let result = push.wait();
        // Until the last request, which holds for two seconds, has run out.
        std::thread::sleep(Duration::from_millis(1_500));
        gate.open();
        gate.wait_for_commits_under_way(0);
        assert_eq!(store.get("a"), None, "it was made afterwards");
        assert!(
            matches!(&result, Err(TransferError::Call(it)) if matches!(it.failure, Failure::Unknown(_))),
            "{result:?}"
        );
    });
}
