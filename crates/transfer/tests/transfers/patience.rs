//! What a transfer waits for, and what it gives up on. Each case takes over 30 s, so they all run side by side, each in a process of its own.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::thread::sleep;

use lanebreak::{Handler, Responder};
use lanebreak_test_support::{expect_failure, side_by_side, skip};
use lanebreak_transfer::{Draft, Transfer};

use crate::address::own_address;
use crate::*;

/// Longer than a transfer goes without an answer if nothing gets through.
const LONG: Duration = Duration::from_secs(35);
/// "After about 30 s", with room to spare.
const ENDS_WITHIN: Duration = Duration::from_secs(50);

macro_rules! named {
    ($($case:ident,)*) => { [$((stringify!($case), $case as fn()),)*] };
}

#[test]
fn a_transfer_waits_out_load_and_ends_when_nothing_gets_through() {
    let cases = named![
        it_ends_if_the_bulk_port_is_blocked,
        it_names_a_bulk_port_that_is_blocked,
        it_ends_if_a_hop_drops_full_packets,
        it_gets_through_a_hop_with_a_small_mtu,
        it_ends_if_the_servers_disk_hangs,
        it_ends_if_the_disk_hangs_with_all_of_its_peers_requests,
        it_ends_if_the_disk_hangs_with_all_of_its_peers_memory,
        it_ends_if_the_servers_disk_takes_too_long_with_every_piece,
        it_waits_for_a_long_commit,
        it_waits_for_a_store_that_has_no_room,
        it_waits_its_turn_at_a_store_that_is_slow_with_anothers_request,
        it_waits_for_a_server_whose_memory_is_taken,
        it_waits_its_turn_on_a_link_whose_rate_is_known,
        it_waits_its_turn_on_a_link_whose_rate_is_not_known,
        it_moves_over_a_slow_link,
        it_gets_a_draft_that_a_dead_push_left_with_an_idle_server,
    ];
    run(&cases);
}

/// Apart from the other cases, whose cores these would take.
#[test]
fn a_transfer_tells_a_crowd_from_a_broken_path() {
    let cases = named![
        it_ends_if_its_own_path_to_a_crowded_server_is_broken,
        it_ends_if_only_its_own_grants_or_chunks_are_lost_at_a_crowded_server,
        it_waits_for_a_sender_that_is_busy_with_responses_that_are_smaller_than_any_piece,
        it_waits_its_turn_behind_calls_that_are_smaller_than_any_piece,
        a_crowd_puts_most_of_a_slow_link_to_use,
    ];
    run(&cases);
}

fn run(cases: &[(&str, fn())]) {
    if ["nft", "tc"].iter().any(|tool| Command::new(tool).arg("-V").output().is_err()) {
        return skip("it needs `nft` and `tc`, which scripts/install-operating-tools installs");
    }
    side_by_side(prepare_for_faults, cases);
}

fn prepare_for_faults() {
    sh("nft add table ip faults && nft add chain ip faults input '{ type filter hook input priority 0; }'");
    sh("tc qdisc add dev lo root handle 1: htb");
}

fn sh(line: &str) {
    assert!(Command::new("sh").args(["-c", line]).status().unwrap().success(), "{line}");
}

/// Puts a link of `rate`, with a queue of 100 ms, before `host`.
fn limit_rate(host: SocketAddr, rate: &str) {
    let std::net::IpAddr::V4(ip) = host.ip() else { unreachable!() };
    let class = 1 + u16::from(ip.octets()[3]);
    sh(&format!("tc class add dev lo parent 1: classid 1:{class} htb rate 10gbit quantum 65536"));
    sh(&format!("tc qdisc add dev lo parent 1:{class} tbf rate {rate} burst 3000 latency 100ms"));
    sh(&format!("tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dst {ip} flowid 1:{class}"));
}

/// It has an object named "old".
fn full_store() -> MemoryStore {
    let store = store();
    store.insert("old", object(20 * MB, 1));
    store
}

fn result_by<T>(transfer: &mut Transfer<T>, deadline: Instant) -> Result<(), TransferError> {
    loop {
        match transfer.try_result() {
            Some(result) => return result.map(drop),
            None => assert!(Instant::now() < deadline, "still running: {transfer:?}"),
        }
        sleep(Duration::from_millis(20));
    }
}

fn all_stall(mut pushes: Vec<Transfer<()>>, mut pulls: Vec<Transfer<Bytes>>) {
    let deadline = Instant::now() + ENDS_WITHIN;
    let pushes = pushes.iter_mut().map(|push| result_by(push, deadline));
    for result in pushes.chain(pulls.iter_mut().map(|pull| result_by(pull, deadline))) {
        assert!(matches!(result, Err(TransferError::Stalled { .. })), "{result:?}");
    }
}

fn all_succeed<T>(transfers: impl IntoIterator<Item = Transfer<T>>) {
    let deadline = Instant::now() + 3 * LONG;
    let transfers = Vec::from_iter(transfers);
    transfers.into_iter().for_each(|mut transfer| result_by(&mut transfer, deadline).unwrap());
}

fn stall_behind(rule: impl Fn(SocketAddr) -> Vec<String>) {
    let server = builder().serve(full_store()).bind(own_address()).unwrap();
    rule(server.address()).iter().for_each(|rule| sh(&format!("nft add rule ip faults input {rule} drop")));
    let (clients, peer) = ([bind(builder()), bind(builder().link_gbps(1.0))], server.address());
    let push = |client: &Endpoint| client.push(peer, &client.address().to_string(), object(MB, 2));
    all_stall(
        clients.iter().map(push).collect(),
        clients.iter().map(|client| client.pull(peer, "old")).collect(),
    );
}

fn it_ends_if_the_bulk_port_is_blocked() {
    stall_behind(|server| vec![format!("ip daddr {} udp dport {}", server.ip(), server.port() + 1)]);
}

fn it_names_a_bulk_port_that_is_blocked() {
    let (server, client) = (builder().serve(full_store()).bind(own_address()).unwrap(), bind(builder()));
    let (peer, port) = (server.address(), server.address().port() + 1);
    sh(&format!("nft add rule ip faults input ip daddr {} udp dport {port} drop", peer.ip()));
    let (mut push, mut pull) = (client.push(peer, "new", object(MB, 2)), client.pull(peer, "old"));
    let by = Instant::now() + ENDS_WITHIN;
    for error in [result_by(&mut push, by).unwrap_err(), result_by(&mut pull, by).unwrap_err()] {
        assert!(error.to_string().contains(&format!("port {port}")), "it names no port: {error}");
    }
}

fn it_gets_through_a_hop_with_a_small_mtu() {
    let (server, client) = (builder().serve(full_store()).bind(own_address()).unwrap(), bind(builder()));
    for end in ["saddr", "daddr"] {
        sh(&format!(
            "nft add rule ip faults input ip {end} {} ip length gt 1400 drop",
            server.address().ip()
        ));
    }
    all_succeed([client.push(server.address(), "new", object(MB, 2))]);
}

/// It takes less than the smallest MTU that a session can have.
fn it_ends_if_a_hop_drops_full_packets() {
    stall_behind(|server| {
        ["saddr", "daddr"].map(|end| format!("ip {end} {} ip length gt 500", server.ip())).into()
    });
}

fn it_ends_if_the_servers_disk_hangs() {
    let (gate, client) = (Gate::new(), bind(builder()));
    let server = serve(gate.before(full_store()));
    all_stall(
        vec![client.push(server.address(), "new", object(20 * MB, 2))],
        vec![client.pull(server.address(), "old")],
    );
}

fn it_ends_if_the_disk_hangs_with_all_of_its_peers_requests() {
    let (server, client) = (serve(Gate::shut().before(full_store())), bind(builder()));
    all_stall(vec![], (0..40).map(|_| client.pull(server.address(), "old")).collect());
}

fn it_ends_if_the_disk_hangs_with_all_of_its_peers_memory() {
    let (gate, client) = (Gate::shut(), bind(builder()));
    let server = bind(builder().serve(gate.before(store())).memory_bytes(MB));
    all_stall(
        (0..4).map(|nth| client.push(server.address(), &nth.to_string(), object(MB, nth))).collect(),
        vec![],
    );
}

/// A store, or its draft, that writes no piece within a call's time.
struct Sluggish<T>(T);

impl Store for Sluggish<MemoryStore> {
    fn source(&self, name: &str) -> std::io::Result<Source> {
        self.0.source(name)
    }

    fn draft(&self, name: &str, length: u64) -> std::io::Result<Box<dyn Draft>> {
        Ok(Box::new(Sluggish(self.0.draft(name, length)?)))
    }
}

impl Draft for Sluggish<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.0.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> std::io::Result<()> {
        self.0.read_at(offset, into)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> std::io::Result<()> {
        sleep(lanebreak::MAX_TIMEOUT + Duration::from_millis(100));
        self.0.write_at(offset, piece)
    }

    fn commit(self: Box<Self>) -> std::io::Result<()> {
        self.0.commit()
    }
}

/// Its own pieces arrive whole, over and over, and are no crowd.
fn it_ends_if_the_servers_disk_takes_too_long_with_every_piece() {
    let (server, client) = (serve(Sluggish(store())), bind(builder()));
    all_stall(vec![client.push(server.address(), "new", object(MB, 2))], vec![]);
}

fn it_waits_for_a_long_commit() {
    // An empty object has no piece, so the gate holds only its commit.
    let (gate, client) = (Gate::shut(), bind(builder()));
    let server = serve(gate.before(store()));
    let push = client.push(server.address(), "weights", "");
    gate.wait_until_reached();
    sleep(LONG);
    gate.open();
    all_succeed([push]);
}

fn it_waits_for_a_store_that_has_no_room() {
    let (store, client) = (MemoryStore::new(MB as u64), bind(builder()));
    store.insert("old", object(MB, 1));
    let being_sent = store.source("old").unwrap();
    store.remove("old");
    let server = serve(store);
    let push = client.push(server.address(), "new", object(MB, 2));
    sleep(LONG);
    assert_eq!(push.progress().done_bytes, 0);
    drop(being_sent);
    all_succeed([push]);
}

/// A folder in which only the finding of "slow" is behind a gate.
struct SlowWithOne<S>(S, Folder);

impl<S: Store> Store for SlowWithOne<S> {
    fn source(&self, name: &str) -> std::io::Result<Source> {
        if name == "slow" { self.0.source(name) } else { self.1.source(name) }
    }

    fn draft(&self, name: &str, length: u64) -> std::io::Result<Box<dyn Draft>> {
        self.1.draft(name, length)
    }
}

fn it_waits_its_turn_at_a_store_that_is_slow_with_anothers_request() {
    let (there, gate, [client, other]) =
        (TempDir::new().unwrap(), Gate::shut(), [(); 2].map(|()| bind(builder())));
    fs::write(there.path().join("old"), "old").unwrap();
    let server = serve(SlowWithOne(gate.before(store()), folder(&there)));
    let _slow = other.pull(server.address(), "slow");
    gate.wait_until_reached();
    let held = folder(&there).draft("new", 1).unwrap();
    let (push, began) = (client.push(server.address(), "new", "new"), Instant::now());
    while began.elapsed() < LONG {
        client.pull(server.address(), "old").wait().unwrap();
        sleep(Duration::from_millis(500));
    }
    drop(held);
    all_succeed([push]);
}

fn it_waits_for_a_server_whose_memory_is_taken() {
    let (held, responders) = std::sync::mpsc::channel::<Responder>();
    let hold = Handler::deferred(move |_, responder| drop(held.send(responder)));
    let (gate, client) = (Gate::shut(), bind(builder()));
    let server = bind(builder().serve(gate.before(store())).handle("hold", hold).memory_bytes(2 * MB));
    let push = client.push(server.address(), "new", object(50 * MB, 2));
    gate.wait_until_reached();
    // Its first pieces run out of time. Then other calls of its host take all the memory that comes free.
    sleep(lanebreak::MAX_TIMEOUT);
    let hold =
        || (0..100).for_each(|_| drop(client.call(server.address(), "hold", vec![0; 8_000]).detached()));
    hold();
    gate.open();
    for _ in 0..20 {
        hold();
        sleep(Duration::from_millis(20));
    }
    sleep(LONG);
    assert!(push.progress().done_bytes < 50 * MB as u64, "there was no overload");
    drop(responders);
    all_succeed([push]);
}

/// So many pushes from four hosts that most of their calls fail, for longer than one would wait on a broken path.
/// Returns the bytes that they have moved.
fn crowd(server: SocketAddr) -> u64 {
    let (bytes, clients) = (object(MB, 1), [(); 4].map(|()| bind(builder())));
    let push = |nth: usize| clients[nth % 4].push(server, &nth.to_string(), bytes.clone());
    let mut pushes: Vec<_> = (0..120).map(push).collect();
    sleep(LONG);
    let errors: Vec<_> = pushes.iter_mut().filter_map(|push| push.try_result()?.err()).collect();
    assert!(errors.is_empty(), "{} failed: {}", errors.len(), errors[0]);
    assert!(pushes.iter().any(|push| push.progress().done_bytes > 0));
    pushes.iter().map(|push| push.progress().done_bytes).sum()
}

fn it_waits_its_turn_on_a_link_whose_rate_is_known() {
    let server = bind(builder().serve(store()).link_gbps(0.002));
    crowd(server.address());
}

fn it_waits_its_turn_on_a_link_whose_rate_is_not_known() {
    let server = builder().serve(store()).bind(own_address()).unwrap();
    limit_rate(server.address(), "8mbit");
    crowd(server.address());
}

fn a_crowd_puts_most_of_a_slow_link_to_use() {
    let server = builder().serve(store()).bind(own_address()).unwrap();
    limit_rate(server.address(), "8mbit");
    let (moved, fits) = (crowd(server.address()), LONG.as_secs() * MB as u64);
    assert!(moved >= fits / 7, "only {moved} bytes moved, as if no transfer backed off");
    expect_failure("bug-a-crowd-of-transfers-wastes-a-slow-link", "bytes moved", || {
        assert!(moved >= fits * 4 / 5, "{moved} bytes moved, where {fits} fit");
    });
}

fn it_ends_if_its_own_path_to_a_crowded_server_is_broken() {
    let (peer, bytes) = (bind(builder().serve(store()).link_gbps(0.002)), object(MB, 1));
    let rivals = [(); 4].map(|()| bind(builder()));
    let push = |nth: usize| rivals[nth % 4].push(peer.address(), &nth.to_string(), bytes.clone());
    let _crowd = Vec::from_iter((0..120).map(push));
    let client = builder().bind(own_address()).unwrap();
    sh(&format!("nft add rule ip faults input ip saddr {} ip length gt 500 drop", client.address().ip()));
    all_stall(vec![client.push(peer.address(), "new", bytes)], vec![]);
}

/// The push loses its chunks, and the pull its grants.
fn it_ends_if_only_its_own_grants_or_chunks_are_lost_at_a_crowded_server() {
    let (server, bytes) = (bind(builder().serve(full_store()).link_gbps(0.002)), object(MB, 1));
    let (rival, peer) = (bind(builder()), server.address());
    let _crowd = Vec::from_iter((0..60).map(|nth| rival.push(peer, &nth.to_string(), bytes.clone())));
    let client = builder().bind(own_address()).unwrap();
    let (ip, bulk_port) = (client.address().ip(), peer.port() + 1);
    sh(&format!("nft add rule ip faults input ip saddr {ip} udp dport {bulk_port} drop"));
    all_stall(vec![client.push(peer, "new", bytes)], vec![client.pull(peer, "old")]);
}

fn it_waits_its_turn_behind_calls_that_are_smaller_than_any_piece() {
    behind_a_flood(9_000, 0, |client, server| client.push(server, "new", object(100_000, 1)));
}

fn it_waits_for_a_sender_that_is_busy_with_responses_that_are_smaller_than_any_piece() {
    behind_a_flood(0, 9_000, |client, server| client.pull(server, "old"));
}

/// Calls of these sizes are offered at seven times the rate of the server's link.
fn behind_a_flood<T>(
    request_bytes: usize,
    response_bytes: usize,
    start: impl FnOnce(&Endpoint, SocketAddr) -> Transfer<T>,
) {
    let (sink, store) = (Handler::inline(move |_| Ok(vec![0; response_bytes].into())), store());
    store.insert("old", object(100_000, 1));
    let server = bind(builder().serve(store).handle("sink", sink).link_gbps(0.002));
    let rivals = [(); 2].map(|()| bind(builder()).with_timeout(lanebreak::MAX_TIMEOUT));
    let flood_for = |length| {
        let began = Instant::now();
        while began.elapsed() < length {
            (0..20).for_each(|nth| {
                drop(rivals[nth % 2].call(server.address(), "sink", vec![0; request_bytes]).detached())
            });
            sleep(Duration::from_millis(100));
        }
    };
    flood_for(Duration::from_secs(1));
    let transfer = start(&bind(builder()), server.address());
    flood_for(Duration::from_secs(45));
    all_succeed([transfer]);
}

/// A piece of the largest size would take half a minute.
fn it_moves_over_a_slow_link() {
    let (store, client) = (store(), builder().bind(own_address()).unwrap());
    let server = builder().serve(store.clone()).bind(own_address()).unwrap();
    [&client, &server].into_iter().for_each(|host| limit_rate(host.address(), "500kbit"));
    all_succeed([client.push(server.address(), "new", object(200_000, 1))]);
    assert!(client.pull(server.address(), "new").wait().unwrap() == object(200_000, 1));
}

fn it_gets_a_draft_that_a_dead_push_left_with_an_idle_server() {
    let (there, client) = (TempDir::new().unwrap(), bind(builder()));
    let [idle, other] = [(); 2].map(|()| serve(folder(&there)));
    fs::write(there.path().join("source"), object(MB, 1)).unwrap();
    for name in ["a", "b"] {
        let dead = bind(builder().link_gbps(0.01)).push(idle.address(), name, object(20 * MB, 2));
        eventually("the push moves", || dead.progress().done_bytes > 0);
    }
    let push = client.push(other.address(), "a", object(MB, 3));
    let pull = client.pull_to_file(other.address(), "source", there.path().join("b"));
    let deadline = Instant::now() + ENDS_WITHIN;
    [push, pull].iter_mut().for_each(|transfer| result_by(transfer, deadline).unwrap());
}
