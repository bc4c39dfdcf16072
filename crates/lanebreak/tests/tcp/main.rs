//! The fallback to TCP, between real endpoints behind a firewall. Each test has a network of its own.

mod distance;
mod falling_back;
mod holders;
mod proxies;
mod strangers;

use std::collections::HashSet;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, CallError, Endpoint, Failure, Handler, Key, Lane, Refusal};
use lanebreak_test_support::{Stopwatch, in_own_network};

const SERVER: &str = "127.0.0.2:7400";
const CALLER: &str = "127.0.0.3:7500";
const ALL_UDP: &str = "meta l4proto udp";
/// A short call, one of several packets, and two that are too long for the express lane.
const SIZES: [usize; 4] = [100, 6_000, 20_000, 5_000_000];
/// Far longer than anything here should take, since the machine may be busy.
const PATIENCE: Duration = Duration::from_secs(30);

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

/// The method `once` echoes its request, and fails if it has seen that request's first eight bytes before.
fn serving(builder: Builder) -> Builder {
    let seen = Arc::new(Mutex::new(HashSet::new()));
    let once =
        Handler::inline(move |request| match seen.lock().unwrap().insert(request.body()[..8].to_vec()) {
            true => Ok(request.into_body()),
            false => Err("it has run twice".into()),
        });
    builder
        .handle("once", once)
        .handle("page", Handler::inline(|_| Ok(vec![7; 200_000].into())))
        .handle("peer", Handler::inline(|request| Ok(request.peer().to_string().into())))
}

/// A server that listens on TCP, and a caller.
fn pair() -> (Endpoint, Endpoint) {
    (serving(builder()).tcp(true).bind(SERVER).unwrap(), builder().bind(CALLER).unwrap())
}

/// Checks the response, and that no handler has run twice.
fn call(caller: &Endpoint, bytes: usize) -> Result<(), CallError> {
    let request = Bytes::from(fastrand::u64(..).to_be_bytes().repeat(bytes / 8));
    let result = caller.call(SERVER, "once", request.clone()).wait();
    assert!(result.as_ref().map_or_else(|error| error.status().is_none(), |response| *response == request));
    result.map(drop)
}

/// Replaces the firewall by one that drops what these rules match.
fn block(rules: &[&str]) {
    let rules = String::from_iter(rules.iter().map(|rule| format!("{rule} drop; ")));
    let table = format!(
        "flush ruleset; table inet t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
    );
    assert!(Command::new("nft").arg(table).status().unwrap().success());
}

/// Whether the express lane and the bulk lane go by TCP.
fn by_tcp(caller: &Endpoint) -> [bool; 2] {
    [Lane::Express, Lane::Bulk].map(|lane| caller.has_fallen_back(SERVER.parse().unwrap(), lane))
}

fn gauge(endpoint: &Endpoint, side: &str) -> usize {
    let (page, name) =
        (endpoint.metrics().to_string(), format!("lanebreak_tcp_fallbacks{{side=\"{side}\"}} "));
    page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

/// How many TCP connections this network has begun.
fn connections_begun() -> u64 {
    let table = std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap();
    let [names, values] =
        [0, 1].map(|nth| table.lines().filter(|it| it.starts_with("Tcp:")).nth(nth).unwrap());
    names.split(' ').zip(values.split(' ')).find(|it| it.0 == "ActiveOpens").unwrap().1.parse().unwrap()
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never came to hold");
        thread::sleep(Duration::from_millis(10));
    }
}

/// A stall of the machine may cost a call its time, so each size has several tries.
#[track_caller]
fn assert_served(caller: &Endpoint) {
    for bytes in SIZES {
        (0..3)
            .map(|_| call(caller, bytes))
            .find(Result::is_ok)
            .unwrap_or_else(|| call(caller, bytes))
            .unwrap();
    }
}
