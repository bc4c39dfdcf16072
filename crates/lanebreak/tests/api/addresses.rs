//! Which addresses an endpoint answers to, and from.

use std::net::{SocketAddr, UdpSocket};

use lanebreak::{Failure, Lane, Refusal};
use lanebreak_test_support::in_own_network;
use rustix::net::{self, AddressFamily, SendFlags, SocketType, ipproto};

use super::*;

/// Carries the express lane between one caller and `server`, until nothing has come for three seconds.
pub fn forward(socket: UdpSocket, server: SocketAddr) {
    socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    let (mut packet, mut caller) = ([0; 2_000], server);
    while let Ok((length, from)) = lanebreak_test_support::receive(&socket, &mut packet) {
        caller = if from == server { caller } else { from };
        _ = socket.send_to(&packet[..length], if from == server { caller } else { server });
    }
}

#[test]
fn a_server_behind_a_relay_runs_only_the_calls_that_were_addressed_to_its_alias() {
    for local in ["127.0.0.1:0", "0.0.0.0:0"] {
        let relays = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [known, unknown] = relays.each_ref().map(|relay| relay.local_addr().unwrap());
        let server = echo_builder().alias(known).bind(local).unwrap();
        let address = ([127, 0, 0, 1], server.address().port()).into();
        relays.into_iter().for_each(|relay| drop(std::thread::spawn(move || forward(relay, address))));
        let client = bind(builder());
        assert_eq!(client.call(known, "echo", "hello").wait().unwrap(), "hello");
        let error = client.call(unknown, "echo", "hello").wait().unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::UnknownAddress));
        assert!(error.to_string().contains("alias"), "{error}");
    }
}

/// A caller's kernel picks the thread by the packet's source, in each lane.
#[test]
fn a_server_on_a_wildcard_is_reached_at_each_of_its_addresses_by_a_caller_with_several_threads() {
    let has_ipv6 = UdpSocket::bind("[::]:0").is_ok();
    for wildcard in ["0.0.0.0:0"].into_iter().chain(has_ipv6.then_some("[::]:0")) {
        let server = echo_builder().bind(wildcard).unwrap();
        let client = bind(builder().threads(Lane::Express, 4).threads(Lane::Bulk, 4));
        let peers = (2..10).map(|host| SocketAddr::from(([127, 0, 0, host], server.address().port())));
        for (peer, length) in peers.flat_map(|peer| [(peer, 10), (peer, 200_000)]) {
            assert!(client.call(peer, "echo", payload(length)).wait().unwrap() == payload(length));
        }
    }
}

#[test]
fn a_call_to_the_wildcard_itself_goes_to_this_host() {
    let server = echo_builder().bind("0.0.0.0:0").unwrap();
    assert_eq!(bind(builder()).call(server.address(), "echo", "hello").wait().unwrap(), "hello");
}

/// Rule V3. A caller that cannot tell where a packet arrived believes any address, so a forger must not make it seem so.
#[test]
fn what_is_sent_to_the_wildcard_reaches_neither_lane() {
    in_own_network(|| {
        let client = builder().bind("0.0.0.0:0").unwrap();
        for port in [client.address().port(), client.address().port() + 1] {
            send_to_the_wildcard(port, &[0xff; 100]);
            // This follows it into the same socket.
            silent_peer().0.send_to(&[0xff; 100], ("127.0.0.1", port)).unwrap();
        }
        eventually("both lanes have read", || client.stats().counters.dropped_malformed >= 2);
        client.close();
        assert_eq!(client.stats().counters.packets_received, 2);
    });
}

/// An ordinary socket would put this host's address in its place.
fn send_to_the_wildcard(port: u16, payload: &[u8]) {
    let ip = [&[0x45, 0, 0, 0, 0, 0, 0, 0, 64, 17][..], &[0; 10]].concat();
    let udp = [9, port, 8 + payload.len() as u16, 0].map(u16::to_be_bytes).concat();
    let raw = net::socket(AddressFamily::INET, SocketType::RAW, Some(ipproto::RAW)).unwrap();
    let via = SocketAddr::from(([127, 0, 0, 1], 0));
    net::sendto(raw, &[&ip[..], &udp, payload].concat(), SendFlags::empty(), &via).unwrap();
}

#[test]
fn a_session_to_a_loopback_address_grows_to_jumbo_frames() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    for _ in 0..3 {
        client.call(server.address(), "echo", vec![0; 3_000_000]).wait().unwrap();
    }
    eventually("it grows", || client.stats().counters.mtu_raised > 0);
}
