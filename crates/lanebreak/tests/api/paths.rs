//! The source ports of the other paths, among an endpoint's neighbours.

use std::net::{SocketAddr, UdpSocket};

use lanebreak::internal::{BuilderExt, EndpointExt, Path, Tuning};

use super::address::own_address;
use super::*;

fn above(address: SocketAddr, ports: u16) -> SocketAddr {
    (address.ip(), address.port() + ports).into()
}

fn keeping_to(path: usize) -> Builder {
    echo_builder().tuning(Tuning { fixed_path: Path::all().nth(path), ..Tuning::default() })
}

fn assert_echoes(caller: &Endpoint, server: &Endpoint) {
    for length in [100, 3_000_000] {
        assert!(caller.call(server.address(), "echo", payload(length)).wait().unwrap() == payload(length));
    }
}

#[test]
fn a_server_answers_from_the_ports_of_its_callers_path_and_frees_them_when_it_closes() {
    let (server, address) = (echo_builder().bind(own_address()).unwrap(), own_address());
    for path in 1..Path::COUNT {
        let caller = keeping_to(path).bind(address).unwrap();
        let seen = caller
            .inspect(server.address(), || caller.ping(server.address(), payload(3_000_000)).wait().map(drop))
            .unwrap();
        let lanes = [seen.ours.express, seen.ours.bulk, seen.theirs.express, seen.theirs.bulk];
        assert!(lanes.iter().all(|lane| lane.paths & 1 << path != 0), "{seen:?}");
    }
    assert!(UdpSocket::bind(above(server.address(), 15)).is_err());
    server.close();
    (0..16).for_each(|port| drop(UdpSocket::bind(above(server.address(), port)).unwrap()));
}

/// By chance alone, a third of these would be too near another port.
#[test]
fn endpoints_that_choose_their_own_ports_leave_room_for_their_paths_and_their_neighbours() {
    let ip = own_address().ip();
    let small = || builder().lane_threads(1).bind((ip, 0)).unwrap();
    let taken = Vec::from_iter((0..400).map(|_| UdpSocket::bind((ip, 0)).unwrap()));
    let endpoints = Vec::from_iter((0..20).map(|_| small()));
    let ours = endpoints.iter().map(|endpoint| endpoint.address().port());
    let all =
        Vec::from_iter(taken.iter().map(|socket| socket.local_addr().unwrap().port()).chain(ours.clone()));
    for port in ours {
        assert_eq!(all.iter().filter(|other| other.abs_diff(port) < 16).count(), 1);
    }
}

/// A dead neighbour is what makes an endpoint try other paths, and the first of those is the neighbour's own port.
#[test]
fn a_neighbour_two_ports_up_can_start_while_its_port_is_borrowed() {
    let (address, far) = (own_address(), echo_builder().bind(own_address()).unwrap());
    let (caller, borrower) =
        (echo_builder().bind(address).unwrap(), keeping_to(1).bind(own_address()).unwrap());
    let waiting = caller.call(above(address, 2), "echo", "hello");
    std::thread::sleep(Duration::from_millis(200));
    assert!(UdpSocket::bind(above(address, 2)).is_err());
    let neighbour = echo_builder().bind(above(address, 2)).unwrap();
    assert_eq!(waiting.wait().unwrap(), "hello");
    assert!(echo_builder().bind(neighbour.address()).is_err());

    // Both now send from one port, and each gets its own answers.
    assert_echoes(&borrower, &far);
    let neighbour = echo_builder().bind(above(borrower.address(), 2)).unwrap();
    [(&borrower, &far), (&neighbour, &far), (&far, &neighbour), (&borrower, &neighbour)]
        .into_iter()
        .for_each(|(caller, server)| assert_echoes(caller, server));
}

#[test]
fn endpoints_whose_other_ports_are_all_taken_or_do_not_exist_still_call_and_answer() {
    let address = own_address();
    let _taken = Vec::from_iter((2..16).map(|port| UdpSocket::bind(above(address, port)).unwrap()));
    for address in [address, (address.ip(), 65_534).into()] {
        let (hemmed_in, late) = (echo_builder().bind(address).unwrap(), own_address());
        let waiting = hemmed_in.call(late, "echo", "hello");
        std::thread::sleep(Duration::from_millis(200));
        let server = keeping_to(3).bind(late).unwrap();
        assert_eq!(waiting.wait().unwrap(), "hello");
        assert_echoes(&server, &hemmed_in);
    }
}
