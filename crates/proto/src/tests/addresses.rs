//! A call runs only on the server that it was addressed to (rule S7).

use std::net::SocketAddr;

use zerocopy::FromBytes;

use super::network::*;
use crate::crypto::TRAILER_BYTES;
use crate::wire::handshake::Hello;
use crate::wire::kind;
use crate::*;

const UNKNOWN_ADDRESS: Result<bytes::Bytes, Failure> = Err(Failure::NotExecuted(Refusal::UnknownAddress));

/// From now on, what is sent to the endpoint at `dialled` arrives at `host`.
fn redirect(network: &mut Network, dialled: SocketAddr, host: usize) {
    network.script = Box::new(move |packet| {
        if packet.to == dialled {
            packet.to = address(host);
        } else if packet.to == bulk_address(dialled) {
            packet.to = bulk_address(address(host));
        }
        on_time()
    });
}

#[test]
fn a_call_redirected_to_another_member_or_to_its_own_caller_runs_nowhere() {
    for (impostor, length) in [(2, 10), (2, 50_000), (0, 10)] {
        let mut network = Network::new(3);
        redirect(&mut network, address(1), impostor);
        let call = network.call(0, 1, ECHO, payload(length));
        assert!(network.finish(call) == UNKNOWN_ADDRESS);
        assert!(network.executed.is_empty() && network.hosts[impostor].express.sessions() == 0);
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_call_redirected_to_another_port_of_the_same_host_runs_nowhere() {
    let (mut network, neighbour) = (Network::new(2), SocketAddr::new(address(1).ip(), 7_402));
    redirect(&mut network, neighbour, 1);
    let (call, _) = network.start(0, NewCall { peer: neighbour, ..network.new_call(1, ECHO, payload(10)) });
    assert_eq!(network.finish(call), UNKNOWN_ADDRESS);
    assert!(network.executed.is_empty());
}

#[test]
fn redirecting_a_live_session_moves_no_call_to_another_member() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    redirect(&mut network, address(1), 2);
    for _ in 0..3 {
        let call = network.call(0, 1, ECHO, payload(10));
        assert!(network.finish(call).is_err());
    }
    assert_eq!(network.executed.len(), 1);
    network.assert_nothing_is_left();
}

/// Rule S6.
#[test]
fn a_refusal_from_another_member_does_not_end_a_call_whose_server_is_late() {
    let mut network = Network::new(3);
    redirect(&mut network, address(1), 2);
    let call = network.call(0, 1, ECHO, payload(10));
    network.run(1_000 * MS);
    assert!(network.sent.iter().any(|packet| packet.bytes[0] == kind::MISDIRECTED));
    network.script = Box::new(|_| on_time());
    assert_eq!(network.finish(call), Ok(payload(10)));
    assert_eq!(Vec::from_iter(network.executed.iter().map(|(host, _)| *host)), [1]);
}

/// Rule S6. A transfer resumes after silence, but not after a wrong address.
#[test]
fn a_refusal_that_is_no_longer_repeated_does_not_word_the_error_for_a_silent_server() {
    let mut network = Network::new(3);
    redirect(&mut network, address(1), 2);
    let call = network.call(0, 1, ECHO, payload(10));
    network.run(1_000 * MS);
    network.script = Box::new(|_| vec![]);
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
}

#[test]
fn a_hello_cannot_be_readdressed_without_the_key() {
    let mut network = Network::new(3);
    network.script = Box::new(|packet| {
        if let Ok((hello, _)) = Hello::mut_from_prefix(&mut packet.bytes) {
            (hello.server, packet.to) = (address(2).into(), address(2));
        }
        on_time()
    });
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    assert!(network.hosts[2].express.is_empty());
}

#[test]
fn a_server_answers_to_its_alias() {
    let mut network = Network::with(2, Config { aliases: vec![address(7)], ..Config::default() });
    network.hosts.extend((2..8).map(|_| Network::new(1).hosts.remove(0)));
    redirect(&mut network, address(7), 1);
    network.echo(0, 7, 10);
    network.echo(0, 7, 50_000);
    assert!(network.executed.iter().all(|&(host, _)| host == 1));
    network.assert_nothing_is_left();
}

/// Rule W2.
#[test]
fn extensions_to_the_handshake_are_ignored_if_signed_and_spoil_it_if_not() {
    for is_signed in [true, false] {
        let mut network = Network::new(2);
        network.script = Box::new(move |Packet { bytes, .. }| {
            if matches!(bytes[0], kind::HELLO | kind::WELCOME) {
                let trailer = bytes.split_off(bytes.len() - TRAILER_BYTES);
                bytes.extend(b"a host's certificate");
                bytes.extend(if is_signed {
                    Keys::from(key(1)).first().sign(bytes).to_vec()
                } else {
                    trailer
                });
            }
            on_time()
        });
        let call = network.call(0, 1, ECHO, payload(10));
        assert_eq!(network.finish(call).is_ok(), is_signed);
    }
}
