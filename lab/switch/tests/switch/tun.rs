//! The kernel's own TCP and UDP, on TUN ports. Skipped without the right to make them.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak_switch::Lane::{Bulk, Express};
use lanebreak_switch::model::{Ecn, Fabric, Fault};
use lanebreak_switch::{AddressPlan, Counter, Lane, Reservation, Threads, Waiting};

use crate::network::{Network, PATIENCE, fast_fabric, on_lane, payload, slow_fabric};

pub fn reserve_tun(fabric: Fabric) -> Option<(AddressPlan, Reservation)> {
    let lacking = |kind| matches!(kind, ErrorKind::PermissionDenied | ErrorKind::NotFound);
    match AddressPlan::reserve_tun(fabric) {
        Err(error) if lacking(error.kind()) => {
            // Written directly, so that the test harness does not hide it.
            let _ = writeln!(std::io::stderr(), "skipped: {error}");
            None
        }
        result => Some(result.unwrap()),
    }
}

/// A network on loopback, and then one on TUN ports if it can be had.
pub fn on_each_medium(fabric: Fabric) -> impl Iterator<Item = Network> {
    let threads = Threads { count: 2, waiting: Waiting::Sleep };
    let plans = [AddressPlan::reserve(fabric).unwrap()].into_iter().chain(reserve_tun(fabric));
    plans.map(move |plan| {
        Network::start_with(plan, |config| (config.express, config.bulk) = (threads, threads))
    })
}

fn start(fabric: Fabric, count: usize) -> Option<Network> {
    let threads = Threads { count, waiting: Waiting::Sleep };
    Some(Network::start_with(reserve_tun(fabric)?, |config| {
        (config.express, config.bulk) = (threads, threads)
    }))
}

fn connect(network: &Network, from: usize, to: usize, lane: Lane) -> (TcpStream, TcpStream) {
    let listener =
        network.on_host(to, || TcpListener::bind(on_lane(network.plan.bind_address(to), lane)).unwrap());
    let address = on_lane(network.plan.peer_address(from, to), lane);
    let client = network.on_host(from, || TcpStream::connect_timeout(&address, PATIENCE).unwrap());
    let (server, peer) = listener.accept().unwrap();
    assert_eq!(network.plan.host_at(peer), Some(from));
    [&client, &server].iter().for_each(|stream| stream.set_read_timeout(Some(PATIENCE)).unwrap());
    (client, server)
}

fn assert_stream_crosses((mut client, mut server): (TcpStream, TcpStream), length: usize) {
    let (mut sent, mut received) = (vec![0; length], Vec::new());
    fastrand::Rng::with_seed(1).fill(&mut sent);
    thread::scope(|scope| {
        scope.spawn(|| client.write_all(&sent).and_then(|()| client.shutdown(Shutdown::Write)).unwrap());
        server.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
}

#[test]
fn tcp_crosses_one_switch_or_two_in_batches_on_the_lane_of_its_port() {
    for (lane, to) in [(Bulk, 1), (Bulk, 5), (Express, 5)] {
        let Some(network) = start(fast_fabric(), 2) else { return };
        assert_stream_crosses(connect(&network, 0, to, lane), 8_000_000);
        let statistics = network.statistics(0);
        assert!(statistics[Counter::Forwarded] > 8_000_000 / 1460);
        assert!(statistics[Counter::Forwarded] > 2 * statistics[Counter::ForwardedBatches]);
        assert_eq!(statistics[Counter::OversizeDrops] + statistics[Counter::KernelDrops], 0);
        let used = [statistics.express_lag, statistics.bulk_lag].map(|lag| lag.sending.max_ns > 0);
        assert_eq!(used, [lane == Express, lane == Bulk]);
    }
}

#[test]
fn tcp_is_held_to_the_links_rate_with_each_segments_headers_counted() {
    let Some(network) = start(slow_fabric(), 1) else { return };
    let (connection, begun) = (connect(&network, 0, 5, Bulk), Instant::now());
    assert_stream_crosses(connection, 200 * 1460);
    assert!(begun.elapsed() >= Duration::from_micros(200 * 1538));
}

#[test]
fn a_tcp_stream_stays_whole_when_faults_cut_its_batches_apart() {
    let Some(network) = start(fast_fabric(), 1) else { return };
    let connection = connect(&network, 0, 5, Bulk);
    for fault in [Fault::Loss, Fault::Duplicate, Fault::Reorder, Fault::Corrupt] {
        network.panels[0].set_fault(0, fault, 1.0);
    }
    assert_stream_crosses(connection, 3_000_000);
    let hits = [Counter::Lost, Counter::Duplicated, Counter::Reordered, Counter::Corrupted];
    assert!(hits.iter().all(|&counter| network.statistics(0)[counter] > 0));
}

#[test]
fn a_udp_batch_is_marked_and_dropped_packet_by_packet() {
    let fabric = Fabric { uplink_buffer_bytes: 30_000, ecn_threshold_bytes: 10_000, ..fast_fabric() };
    let Some(network) = start(Fabric { uplink_bits_per_second: 8_000_000, ..fabric }, 1) else { return };
    let receiver = network.host(5, Bulk);
    network.host(0, Bulk).send(5, 4, 0..40);
    for (packet, number) in receiver.receive(30).into_iter().zip(0..) {
        assert!(packet.bytes == payload(number) && packet.dscp == 32);
        assert_eq!(packet.from, on_lane(network.plan.peer_address(5, 0), Bulk));
        assert!(number <= 10 || packet.ecn == Ecn::Ce);
    }
    assert_eq!(network.statistics(0)[Counter::UplinkDrops], 10);
    assert_eq!(network.statistics(0)[Counter::Marked], 19);
}

#[test]
fn the_longest_udp_batch_crosses_between_switches() {
    let rate = 1 << 50;
    let Some(network) =
        start(Fabric { link_bits_per_second: rate, uplink_bits_per_second: rate, ..fast_fabric() }, 1)
    else {
        return;
    };
    let (sender, receiver) = (network.host(0, Bulk), network.host(5, Bulk));
    let envelope = lanebreak_udp::Envelope { segment_bytes: 1310, ..sender.envelope(5, 1) };
    sender.socket.send(&envelope, &[7; 50 * 1310]).unwrap();
    assert!(receiver.receive(50).iter().all(|packet| packet.bytes == [7; 1310]));
}

#[test]
fn a_connection_outlives_its_switch_and_a_host_comes_back_at_its_address() {
    let Some(mut network) = start(fast_fabric(), 2) else { return };
    let connection = connect(&network, 0, 5, Express);
    network.stop_switch(0);
    network.start_switch(0);
    assert_stream_crosses(connection, 100_000);
    assert_stream_crosses(connect(&network, 0, 5, Express), 100_000);
}

#[test]
fn the_first_packet_after_a_switch_is_ready_gets_through() {
    let Some(mut network) = start(fast_fabric(), 1) else { return };
    let [sender, receiver] = [0, 1].map(|host| network.host(host, Express));
    for number in 0..3 {
        sender.send(1, 7, number..number + 1);
        assert_eq!(receiver.receive_numbers(1), [number]);
        network.stop_switch(0);
        network.start_switch(0);
    }
}

#[test]
fn a_host_learns_the_mtu_from_its_port_and_no_speed() {
    let Some(network) = start(Fabric { mtu: 9000, ..fast_fabric() }, 1) else { return };
    let link =
        network.on_host(0, || lanebreak_udp::link_toward(network.plan.peer_address(0, 1).ip())).unwrap();
    // Every TUN device claims 10 Gbit/s, whatever the port's rate, so that must not be believed.
    assert_eq!((link.mtu, link.bits_per_second), (9000, None));
}
