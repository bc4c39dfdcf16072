//! What a folder's copy waits for, and what it gives up on. Each case takes over 30 s, so they run side by side.

use lanebreak::{Handler, Status};
use lanebreak_test_support::{side_by_side, skip};

use super::*;

/// Longer than a copy goes without a piece if nothing gets through.
const LONG: Duration = Duration::from_secs(40);
/// "After about 30 s", with room to spare.
const ENDS_WITHIN: Duration = Duration::from_secs(90);

#[test]
fn a_folders_copy_waits_out_load_and_ends_when_nothing_gets_through() {
    if !sh("/".as_ref(), "nft -V") {
        return skip("it needs nft");
    }
    let prepare =
        || nft("add table ip faults; add chain ip faults input { type filter hook input priority 0; }");
    let cases: [(&str, fn()); 5] = [
        ("flood", it_waits_its_turn_behind_calls_that_are_smaller_than_any_slice),
        ("busy", it_waits_for_a_source_that_says_that_it_is_busy),
        ("blocked", it_names_a_bulk_port_that_is_blocked),
        ("broken", it_ends_if_its_own_path_to_a_crowded_server_is_broken),
        ("crowd", it_waits_its_turn_in_a_crowd),
    ];
    side_by_side(prepare, &cases);
}

fn nft(rules: &str) {
    assert!(sh("/".as_ref(), &format!("nft '{rules}'")));
}

fn result_within<T>(mut copy: Transfer<T>, time: Duration) -> Result<(), TransferError> {
    lanebreak::block_for(std::pin::Pin::new(&mut copy), time).expect("it is still running").map(drop)
}

fn it_waits_for_a_source_that_says_that_it_is_busy() {
    let (client, server) = (Host::client(), Host::slow_server());
    server
        .endpoint
        .handle("lanebreak.folder.fetch", Handler::inline(|_| Err(Status::new(429, "busy").into())));
    let pull = client.pull(&server, "model", "copy");
    std::thread::sleep(LONG);
    server.endpoint.replace_store(Folder::open(&server.root).unwrap());
    finish(pull).unwrap();
}

fn it_names_a_bulk_port_that_is_blocked() {
    let (client, server) = (Host::slow_server(), Host::slow_server());
    let (ip, port) = (server.endpoint.address().ip(), server.endpoint.address().port() + 1);
    nft(&format!("add rule ip faults input ip daddr {ip} udp dport {port} drop"));
    let (push, pull) = (client.push(&server, "model", "copy"), client.pull(&server, "model", "copy"));
    for result in [result_within(push, ENDS_WITHIN), result_within(pull, ENDS_WITHIN)] {
        let error = result.unwrap_err();
        assert!(error.to_string().contains(&format!("port {port}")), "it names no port: {error}");
    }
}

/// Far more pushes than the server's link carries.
fn crowd(server: &Host) -> Vec<(Vec<Transfer<()>>, Host)> {
    let pushes = |host| {
        let client = Host::client();
        write(client.path("model/weights"), MIB);
        (
            Vec::from_iter((0..8).map(|nth| client.push(server, "model", &format!("{host}/{nth}/copy")))),
            client,
        )
    };
    (0..4).map(pushes).collect()
}

fn it_ends_if_its_own_path_to_a_crowded_server_is_broken() {
    let (client, server) = (Host::slow_server(), Host::server(builder().link_gbps(0.008)));
    let _crowd = crowd(&server);
    let (ip, port) = (client.endpoint.address().ip(), server.endpoint.address().port() + 1);
    nft(&format!("add rule ip faults input ip saddr {ip} udp dport {port} ip length gt 500 drop"));
    let result = result_within(client.push(&server, "model", "copy"), ENDS_WITHIN);
    assert!(matches!(result, Err(TransferError::Stalled { .. })), "{result:?}");
}

fn it_waits_its_turn_in_a_crowd() {
    let server = Host::server(builder().link_gbps(0.008));
    for (pushes, _client) in crowd(&server) {
        pushes.into_iter().for_each(|push| result_within(push, 3 * ENDS_WITHIN).unwrap());
    }
}

/// They are offered at seven times the rate of the server's link.
fn it_waits_its_turn_behind_calls_that_are_smaller_than_any_slice() {
    let sink = Handler::inline(|_| Ok(lanebreak::Bytes::new()));
    let (client, server) = (Host::client(), Host::server(builder().handle("sink", sink).link_gbps(0.002)));
    let rivals = [(); 2].map(|()| Host::client().endpoint.with_timeout(lanebreak::MAX_TIMEOUT));
    write(client.path("model/weights"), 100_000);
    let (push, began) = (client.push(&server, "model", "copy"), Instant::now());
    while began.elapsed() < LONG {
        let call = |nth: usize| rivals[nth % 2].call(server.endpoint.address(), "sink", vec![0; 9_000]);
        (0..20).for_each(|nth| drop(call(nth).detached()));
        std::thread::sleep(Duration::from_millis(100));
    }
    result_within(push, ENDS_WITHIN).unwrap();
}
