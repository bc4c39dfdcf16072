//! A server's own interface limits the rate to some peers, and what waits for them stays charged to the server's sockets.
//!
//! The limit is so low that a socket which has filled stays full for the whole test.

use std::process::Command;
use std::time::Duration;

use lanebreak::{Endpoint, Lane};
use lanebreak_test_support::expect_failure;

use crate::hosts::*;

const SERVER: &str = "10.99.0.1:7400";

/// Whether one of the host's UDP sockets has as much waiting to leave as its send buffer holds.
fn has_a_full_socket(host: &Host) -> bool {
    let listing = host.run(|| Command::new("ss").arg("-uamH").output().unwrap().stdout);
    String::from_utf8(listing).unwrap().lines().any(|line| {
        let field = |name| line.split(',').find_map(|it| it.strip_prefix(name)?.parse::<usize>().ok());
        field("t").zip(field("tb")).is_some_and(|(queued, buffer)| queued >= buffer)
    })
}

/// Eight callers at one limited address each make steps of so many `calls` for so many `bytes`, which leave the server's `port`. A
/// ninth, with no limit, then asks for as much.
fn pull_beside_limited_peers(port: u16, calls: usize, bytes: usize) {
    let [host, callers] = pair(10_000, 1_500);
    callers.sh("ip addr add 10.99.0.3/16 dev wire");
    let _server = host.bind(server().threads(Lane::Express, 1).threads(Lane::Bulk, 1), SERVER);
    let caller = |address: &str| callers.bind(builder().threads(Lane::Bulk, 1), address);
    let limited = Vec::from_iter((0..8).map(|nth| caller(&format!("10.99.0.3:{}", 7400 + 16 * nth))));
    let free = caller("10.99.0.2:7400");
    let pull = |caller: &Endpoint, bytes| caller.call(SERVER, "get", ask(bytes)).wait().map(drop);
    for caller in limited.iter().chain([&free]) {
        assert!((0..10).any(|_| pull(caller, 100).is_ok()), "SETUP: a caller has no session");
    }
    shrink_send_buffers();
    host.sh(format!(
        r#"tc class add dev wire parent 1: classid 1:2 htb rate 8bit quantum 1500
           tc qdisc add dev wire parent 1:2 bfifo limit 64000000
           nft 'table ip t {{ chain c {{ type filter hook output priority 0;
               ip daddr 10.99.0.3 udp sport {port} meta length > 500 meta priority set "1:2"; }}; }}'"#
    ));
    let step = |caller: &Endpoint| caller.step((0..calls).map(|_| (SERVER, "get", ask(bytes))));
    let mut open = Vec::new();
    for _ in 0..20 {
        open.extend(limited.iter().map(step));
        std::thread::sleep(Duration::from_millis(300));
        if has_a_full_socket(&host) {
            break;
        }
    }
    let result = pull(&free, bytes);
    drop(open);
    host.sh("tc qdisc del dev wire root");
    assert!((0..10).any(|_| pull(&free, bytes).is_ok()), "CONTROL: it fails with no limit too");
    expect_failure("bug-rate-limited-peers-fill-a-servers-sockets", "held up", || result.expect("held up"));
}

/// Rules R6 and R7.
#[test]
fn peers_whose_rate_is_limited_do_not_hold_up_a_long_response_to_another() {
    if has_hosts() {
        pull_beside_limited_peers(7401, 1, 8 * MB);
    }
}

/// Rules R6 and R7.
#[test]
fn peers_whose_rate_is_limited_do_not_hold_up_a_short_response_to_another() {
    if has_hosts() {
        pull_beside_limited_peers(7400, 32, 8_000);
    }
}
