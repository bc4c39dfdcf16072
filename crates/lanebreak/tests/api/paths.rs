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
