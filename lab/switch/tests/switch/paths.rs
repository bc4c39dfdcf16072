//! A host's range of ports, and the paths that they choose.

use std::time::{Duration, Instant};

use lanebreak_switch::model::{FAULTY_PATH, Fabric, Flow};
use lanebreak_switch::{Counter, HOST_PORTS, PortId};
use lanebreak_udp::{Envelope, Options, Socket};

use crate::network::{Host, Network, eventually, fast_fabric, on_port, payload};
use crate::tun::on_each_medium;

fn every_port(network: &Network, host: usize) -> Vec<Host> {
    (0..HOST_PORTS).map(|port| network.host_on_port(host, port)).collect()
}

fn path(network: &Network, source: usize, destination: usize, port: u16) -> usize {
    network.plan.fabric().path_of(Flow { source, destination, source_port: port, destination_port: port })
}

#[test]
fn any_port_of_a_host_reaches_any_port_of_another_and_is_seen_as_itself() {
    for network in on_each_medium(fast_fabric()) {
        let senders = every_port(&network, 0);
        for receiver in [1, 5].into_iter().flat_map(|host| every_port(&network, host)) {
            let to = on_port(network.plan.peer_address(0, receiver.number), receiver.port);
            for sender in &senders {
                sender.socket.send(&Envelope { to, ..sender.envelope(1, 7) }, &payload(sender.port)).unwrap();
            }
            for packet in receiver.receive(senders.len()) {
                assert_eq!(
                    packet.from,
                    on_port(network.plan.peer_address(receiver.number, 0), packet.number())
                );
            }
        }
    }
}

/// More ports come and go than a switch has slots for.
#[test]
fn the_answer_to_a_port_that_the_kernel_chose_comes_back_to_it() {
    for network in on_each_medium(fast_fabric()) {
        for (peer, lane) in [(1, 0), (1, 1), (5, 0), (5, 1)] {
            let server = network.host_on_port(peer, lane);
            let open = || Socket::bind((network.plan.bind_address(0).ip(), 0).into(), &Options::default());
            let caller =
                || Host { socket: network.on_host(0, open).unwrap(), ..network.host_on_port(0, lane) };
            for number in 0..80 {
                let caller = caller();
                caller.send(peer, 7, number..number + 1);
                let to = server.receive(1)[0].from;
                server.socket.send(&Envelope { to, ..server.envelope(0, 7) }, &payload(number)).unwrap();
                let answer = &caller.receive(1)[0];
                let dialled = on_port(network.plan.peer_address(0, peer), lane);
                assert_eq!((answer.from, answer.number()), (dialled, number));
            }
        }
    }
}

#[test]
fn a_flow_keeps_to_one_path_and_gets_only_that_paths_rate() {
    for network in on_each_medium(Fabric { paths: 8, uplink_bits_per_second: 64_000_000, ..fast_fabric() }) {
        let (receiver, start) = (network.host_on_port(5, 3), Instant::now());
        network.host_on_port(0, 3).send(5, 1, 0..100);
        assert_eq!(receiver.receive_numbers(100), Vec::from_iter(0..100));
        assert!(start.elapsed() >= Duration::from_millis(100));
        let peaks = (0..2).flat_map(|rack| network.statistics(rack).peak_bytes);
        let used: Vec<_> = peaks.filter(|&(_, bytes)| bytes > 0).map(|(port, _)| port).collect();
        let path = path(&network, 0, 5, 3);
        let (out, into) = (PortId::UplinkOut(0, path), PortId::UplinkIn(1, path));
        assert_eq!(used, [out, PortId::HostLink(0), into, PortId::Downlink(5)]);
    }
}

#[test]
fn a_cut_path_loses_its_own_flows_each_way_and_no_others_until_it_is_mended() {
    for network in on_each_medium(Fabric { paths: 3, ..fast_fabric() }) {
        let (hosts, mut lost) = ([0, 5].map(|host| every_port(&network, host)), 0);
        for (senders, receivers) in [(&hosts[0], &hosts[1]), (&hosts[1], &hosts[0])] {
            let (from, to) = (senders[0].number, receivers[0].number);
            let is_cut = |host: &&Host| path(&network, from, to, host.port) == FAULTY_PATH;
            let (cut, whole): (Vec<_>, Vec<_>) = receivers.iter().partition(is_cut);
            assert!(!cut.is_empty() && !whole.is_empty());

            network.panels[0].set_path_loss(100.0);
            senders.iter().for_each(|sender| sender.send(to, 1, 0..1));
            whole.iter().for_each(|receiver| assert_eq!(receiver.receive_numbers(1), [0]));
            lost += cut.len() as u64;
            eventually("the others are lost", || network.statistics(0)[Counter::Lost] == lost);

            network.panels[0].set_path_loss(0.0);
            senders.iter().for_each(|sender| sender.send(to, 1, 1..2));
            receivers.iter().for_each(|receiver| assert_eq!(receiver.receive_numbers(1), [1]));
        }
    }
}
