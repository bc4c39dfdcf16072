//! A push that is cancelled in its commit replaces nothing. These push empty objects, so a gate holds only the commit.

use std::net::UdpSocket;
use std::process::Command;

use lanebreak_test_support::{in_own_network, skip};
use lanebreak_transfer::Transfer;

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

/// A push to "a" that has failed as silent while the gate holds its commit. The path is then whole again.
fn cut_off_in_its_commit(client: &Endpoint, server: &Endpoint, gate: &Gate) -> Option<Transfer<()>> {
    let nft = |rules| Command::new("nft").arg(rules).status().is_ok_and(|status| status.success());
    let mut push = client.push(server.address(), "a", "");
    gate.wait_for_commits_under_way(1);
    if !nft("table ip cut { chain input { type filter hook input priority 0; policy drop; }; }") {
        gate.open();
        skip("it needs `nft`, which scripts/install-operating-tools installs");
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
