//! The ports from which an endpoint calls on the other paths.

use std::net::UdpSocket;

use lanebreak::internal::{BuilderExt, Path, Tuning};

use super::address::own_address;
use super::*;

fn keeping_to(path: usize) -> Builder {
    echo_builder().tuning(Tuning { fixed_path: Path::all().nth(path), ..Tuning::default() })
}

fn assert_echoes(caller: &Endpoint, server: &Endpoint) {
    for length in [100, 3_000_000] {
        assert!(caller.call(server.address(), "echo", payload(length)).wait().unwrap() == payload(length));
    }
}

#[test]
fn a_server_answers_each_path_in_both_lanes_and_knows_its_caller_by_one_name() {
    let name = Handler::inline(|request| Ok(request.peer().to_string().into()));
    let server = echo_builder().handle("name", name).bind(own_address()).unwrap();
    for path in 1..Path::COUNT {
        let (caller, challenged) =
            (keeping_to(path).bind(own_address()).unwrap(), server.stats().counters.challenges_sent);
        assert_echoes(&caller, &server);
        assert_eq!(caller.call(server.address(), "name", "").wait().unwrap(), caller.address().to_string());
        eventually("the bulk lane's port was a new one", || {
            server.stats().counters.challenges_sent > challenged
        });
    }
}

#[test]
fn a_caller_frees_its_source_ports_when_it_closes() {
    let (caller, (socket, peer)) = (keeping_to(5).bind(own_address()).unwrap(), silent_peer());
    let _call = caller.call(peer, "echo", "hello");
    let (_, source) = socket.recv_from(&mut [0; 200]).unwrap();
    assert!(source != caller.address() && UdpSocket::bind(source).is_err());
    caller.close();
    UdpSocket::bind(source).unwrap();
}

#[test]
fn endpoints_need_only_two_ports_each_and_may_have_the_last() {
    let first = own_address();
    let ports = [first.port(), first.port() + 2, first.port() + 4, 65_534];
    let endpoints = ports.map(|port| keeping_to(1).bind((first.ip(), port)).unwrap());
    for (caller, server) in endpoints.iter().zip(endpoints.iter().cycle().skip(1)) {
        assert_echoes(caller, server);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tokio_task_gets_the_answers_that_come_by_another_path() {
    let (caller, server) = (keeping_to(2).bind(own_address()).unwrap(), bind(echo_builder()));
    for length in [100, 3_000_000] {
        assert!(caller.call(server.address(), "echo", payload(length)).await.unwrap() == payload(length));
    }
}

/// Rule P6. The firewall stands for a router that has tied the caller's bulk port to the old server.
#[test]
fn a_new_session_does_not_wait_a_second_for_a_bulk_port_that_leads_to_an_old_server() {
    lanebreak_test_support::in_own_network(|| {
        let long = || payload(100_000);
        for (method, request) in [("pull", Bytes::new()), ("echo", long())] {
            let endpoint = || keeping_to(3).handle("pull", Handler::inline(move |_| Ok(long())));
            let [caller, old, new] = [(); 3].map(|()| bind(endpoint()));
            let [old_port, new_port] = [&old, &new].map(|server| server.address().port() + 1);
            let rules = format!(
                "flush ruleset; table ip t {{ set tied {{ type inet_service; flags dynamic; }}; \
                 chain c {{ type filter hook input priority 0; udp dport {old_port} add @tied {{ udp sport }}; \
                 udp dport {new_port} udp sport @tied drop; }}; }}"
            );
            assert!(std::process::Command::new("nft").arg(rules).status().unwrap().success());
            caller.call(old.address(), "echo", long()).wait().unwrap();
            // No port is replaced in its first second.
            std::thread::sleep(Duration::from_secs(1));
            caller.call(old.address(), "echo", long()).wait().unwrap();
            let caller = caller.with_timeout(Duration::from_millis(900));
            caller.call(new.address(), method, request).wait().unwrap();
        }
    });
}

#[test]
fn an_inspection_sees_chunks_by_another_path_though_grants_come_by_the_first() {
    let (caller, server) = (bind(keeping_to(0)), bind(keeping_to(3)));
    let echo = || caller.call(server.address(), "echo", payload(50_000)).wait().map(drop);
    let seen = lanebreak::diagnosis::inspect(&caller, server.address(), echo).unwrap();
    assert!(seen.theirs.bulk.largest_payload > 1_000, "{:?}", seen.theirs.bulk);
}
