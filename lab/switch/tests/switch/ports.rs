//! Rates, priorities, buffers, uplinks and restarts, on loopback.

use std::io::ErrorKind;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use lanebreak_switch::Lane::{Bulk, Express};
use lanebreak_switch::model::{Ecn, Fabric, Fault};
use lanebreak_switch::{AddressPlan, Counter, Lane, PortId, Threads, Waiting, run_until};
use lanebreak_udp::Envelope;

use crate::network::{Network, eventually, fast_fabric, on_lane, payload, slow_fabric};

fn deepest(network: &Network, rack: usize, port: PortId) -> u64 {
    network.statistics(rack).peak_bytes.iter().find(|(id, _)| *id == port).unwrap().1
}

#[test]
fn packets_arrive_whole_and_in_order_from_their_senders_address_however_threads_wait() {
    for waiting in [Waiting::Sleep, Waiting::Yield, Waiting::Poll] {
        let threads = Threads { count: 2, waiting };
        let plan = AddressPlan::reserve(fast_fabric()).unwrap();
        let network = Network::start_with(plan, |config| (config.express, config.bulk) = (threads, threads));
        for (lane, to) in [(Express, 1), (Express, 5), (Bulk, 1), (Bulk, 5)] {
            let receiver = network.host(to, lane);
            network.host(0, lane).send(to, 5, 0..100);
            for (number, packet) in receiver.receive(100).into_iter().enumerate() {
                assert_eq!(packet.from, on_lane(network.plan.peer_address(to, 0), lane));
                assert_eq!((packet.dscp, packet.ecn), (40, Ecn::Ect0));
                assert!(packet.bytes == payload(number as u16));
            }
        }
    }
}

#[test]
fn no_packet_leaves_before_the_links_rate_and_delay_allow() {
    let network = Network::start(Fabric { delay_ns: 10_000_000, ..slow_fabric() });
    for (to, links) in [(1, 2), (5, 4)] {
        let (receiver, start) = (network.host(to, Bulk), Instant::now());
        network.host(0, Bulk).send(to, 1, 0..50);
        let mut received = 0;
        while received < 50 {
            received += receiver.receive(1).len() as u64;
            assert!(start.elapsed() >= Duration::from_millis(received + 1 + 10 * links));
        }
    }
}

#[test]
fn a_backlogged_port_sends_at_its_full_rate() {
    let network = Network::start(slow_fabric());
    let (receiver, senders) = (network.host(0, Bulk), [1, 2].map(|sender| network.host(sender, Bulk)));
    // When each packet is due from a port that never idles while it has one. A batch is one system call, and
    // counts from when it was sent, so this thread's delays in sending are not held against the port.
    let (start, mut due) = (Instant::now(), Vec::<Instant>::new());
    for sender in &senders {
        for first in (0..450).step_by(64) {
            let numbers = first..(first + 64).min(450);
            sender.send(0, 1, numbers.clone());
            let free = Instant::now().max(*due.last().unwrap_or(&start));
            due.extend((1..=numbers.len() as u64).map(|count| free + Duration::from_millis(count)));
        }
    }
    let (mut received, mut least_late) = (0, Duration::MAX);
    while received < 900 {
        received += receiver.receive(1).len();
        assert!(start.elapsed() >= Duration::from_millis(received as u64), "early");
        if received > 600 {
            least_late = least_late.min(due[received - 1].elapsed());
        }
    }
    assert!(least_late < Duration::from_millis(100), "the port fell {least_late:?} behind");
}

/// Queues 0.6 s of bulk for host 0 at `port`, and returns how long a packet at priority 7 then takes.
fn time_past_a_backlog(
    priorities: bool,
    short_sender: usize,
    bulk_senders: &[usize],
    port: PortId,
) -> Duration {
    let network = Network::start(Fabric { priorities, ..slow_fabric() });
    let receiver = network.host(0, Express);
    // A sender that loses its core halfway builds too little, and tries again once its link has sent that.
    let mut links_idle_at = Instant::now();
    eventually("a backlog", || {
        if Instant::now() >= links_idle_at {
            bulk_senders.iter().for_each(|&sender| network.host(sender, Bulk).send(0, 1, 0..900));
            links_idle_at = Instant::now() + Duration::from_secs(1);
        }
        deepest(&network, 0, port) > 600_000
    });
    let start = Instant::now();
    network.host(short_sender, Express).send(0, 7, 0..1);
    receiver.receive(1);
    start.elapsed()
}

#[test]
fn a_short_packet_overtakes_the_bulk_in_a_switch_port() {
    assert!(time_past_a_backlog(true, 3, &[1, 5], PortId::Downlink(0)) < Duration::from_millis(300));
}

#[test]
fn without_priorities_a_short_packet_waits_behind_the_bulk() {
    assert!(time_past_a_backlog(false, 3, &[1, 2], PortId::Downlink(0)) > Duration::from_millis(300));
}

#[test]
fn a_short_packet_waits_behind_its_own_hosts_bulk() {
    assert!(time_past_a_backlog(true, 1, &[1], PortId::HostLink(1)) > Duration::from_millis(300));
}

#[test]
fn a_full_port_drops_the_excess_and_marks_what_finds_it_congested() {
    let network =
        Network::start(Fabric { port_buffer_bytes: 50_000, ecn_threshold_bytes: 20_000, ..slow_fabric() });
    let receiver = network.host(0, Bulk);
    (1..3).for_each(|sender| network.host(sender, Bulk).send(0, 2, 0..400));
    let settled = || network.statistics(0)[Counter::Forwarded] + network.statistics(0).switch_drops() == 800;
    eventually("every packet is sent or dropped", settled);
    let statistics = network.statistics(0);
    let packets = receiver.receive(statistics[Counter::Forwarded] as usize);
    assert!(statistics[Counter::DownlinkDrops] > 100);
    assert_eq!(statistics.switch_drops(), statistics[Counter::DownlinkDrops]);
    assert_eq!(statistics.peak_port_buffer_bytes(), 50_000);
    let marked = packets.iter().filter(|packet| packet.ecn == Ecn::Ce).count();
    assert!(packets[0].ecn == Ecn::Ect0 && marked > 100 && marked as u64 == statistics[Counter::Marked]);
    let mut samples = statistics.queues.iter().filter(|sample| sample.port == PortId::Downlink(0));
    assert!(samples.any(|sample| sample.depth_bytes == [0, 0, 50_000, 0, 0, 0, 0, 0]));
}

#[test]
fn a_batch_that_overflows_its_hosts_queue_loses_only_its_tail() {
    let network = Network::start(Fabric { host_queue_bytes: 10_000, ..slow_fabric() });
    let receiver = network.host(1, Bulk);
    network.host(0, Bulk).send(1, 1, 0..30);
    assert_eq!(receiver.receive_numbers(10), Vec::from_iter(0..10));
    assert_eq!(network.statistics(0)[Counter::HostLinkDrops], 20);
}

#[test]
fn traffic_between_racks_shares_an_uplink_in_each_switch() {
    let network = Network::start(Fabric { racks: 3, uplink_bits_per_second: 8_000_000, ..fast_fabric() });
    for (flows, port) in
        [([(0, 4), (1, 8)], PortId::UplinkOut(0, 0)), ([(4, 0), (8, 1)], PortId::UplinkIn(0, 0))]
    {
        let (receivers, start) = (flows.map(|(_, to)| network.host(to, Bulk)), Instant::now());
        flows.iter().for_each(|&(from, to)| network.host(from, Bulk).send(to, 1, 0..300));
        receivers.iter().for_each(|receiver| drop(receiver.receive(300)));
        assert!(start.elapsed() >= Duration::from_millis(600));
        assert!(deepest(&network, 0, port) > 100_000);
    }
}

#[test]
fn oversized_packets_and_strangers_are_dropped_and_counted() {
    let network = Network::start(fast_fabric());
    let (sender, receiver) = (network.host(0, Express), network.host(1, Express));
    let envelope = sender.envelope(1, 7);
    std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"who?", envelope.to).unwrap();
    for bytes in [1473, 1472] {
        sender.socket.send(&Envelope { segment_bytes: bytes, ..envelope }, &vec![0; bytes]).unwrap();
    }
    assert_eq!(receiver.receive(1)[0].bytes.len(), 1472);
    let statistics = network.statistics(0);
    assert_eq!((statistics[Counter::OversizeDrops], statistics[Counter::Strays]), (1, 1));
}

#[test]
fn a_restarted_switch_keeps_its_addresses_faults_and_counts() {
    let mut network = Network::start(fast_fabric());
    let [sender, receiver] = [0, 5].map(|host| network.host(host, Express));
    network.panels[0].set_fault(0, Fault::Duplicate, 100.0);
    sender.send(5, 7, 0..1);
    assert_eq!(receiver.receive_numbers(2), [0, 0]);
    network.stop_switch(0);
    sender.send(5, 7, 1..2);
    network.start_switch(0);
    sender.send(5, 7, 2..3);
    assert_eq!(receiver.receive_numbers(2), [2, 2]);
    assert_eq!(network.statistics(0)[Counter::Forwarded], 4);
}

#[test]
fn a_second_switch_for_one_rack_is_refused() {
    let network = Network::start(fast_fabric());
    let error = run_until(&network.configs[0], |_| {}, &AtomicBool::new(true)).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AddrInUse);
}

#[test]
fn sixty_racks_run_beside_another_network() {
    let networks = [60, 2].map(|racks| Network::start(Fabric { racks, ..Fabric::default() }));
    for (network, lane) in networks.iter().zip(Lane::ALL) {
        let last = network.plan.fabric().hosts() - 1;
        let receiver = network.host(last, lane);
        (0..last).step_by(39).for_each(|sender| network.host(sender, lane).send(last, 7, 0..1));
        let packets = receiver.receive(last.div_ceil(39));
        let mut senders: Vec<_> =
            packets.iter().map(|packet| network.plan.host_at(packet.from).unwrap()).collect();
        senders.sort_unstable();
        assert_eq!(senders, Vec::from_iter((0..last).step_by(39)));
    }
}

#[test]
fn lag_is_measured_only_from_the_moment_asked_for() {
    let network = Network::start(fast_fabric());
    let [sender, receiver] = [0, 1].map(|host| network.host(host, Express));
    for (from_ns, is_measured) in [(u64::MAX, false), (1, true)] {
        network.panels[0].measure_lag_from(from_ns);
        sender.send(1, 7, 0..1);
        receiver.receive(1);
        let lag = network.statistics(0).express_lag;
        assert_eq!([lag.reading.max_ns > 0, lag.sending.max_ns > 0], [is_measured; 2]);
    }
}

#[test]
fn threads_that_share_out_a_backlog_keep_each_flow_in_order() {
    let plan = AddressPlan::reserve(Fabric { racks: 1, hosts_per_rack: 9, ..fast_fabric() }).unwrap();
    let network = Network::start_with(plan, |config| {
        (config.express, config.helping) = (Threads { count: 3, waiting: Waiting::Poll }, true)
    });
    let receiver = network.host(0, Express);
    // One sender at a time, so that its partition is behind while the other threads are idle.
    for sender in (1..9).map(|host| network.host(host, Express)) {
        (0..100).for_each(|number| sender.send(0, 7, number..number + 1));
        assert_eq!(receiver.receive_numbers(100), Vec::from_iter(0..100));
    }
}
