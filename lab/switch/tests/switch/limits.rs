//! The limit on packets a second, and jitter.

use std::time::{Duration, Instant};

use lanebreak_switch::Counter;
use lanebreak_switch::Lane::{Bulk, Express};
use lanebreak_switch::model::Fabric;

use crate::network::{eventually, fast_fabric};
use crate::tun::on_each_medium;

#[test]
fn a_switch_over_its_limit_queues_20_ms_of_packets_and_drops_the_rest_whatever_their_priority() {
    for network in on_each_medium(Fabric { switch_packets_per_second: Some(1_000), ..fast_fabric() }) {
        let (receiver, start) = (network.host(1, Express), Instant::now());
        network.host(0, Express).send(1, 7, 0..60);
        assert_eq!(receiver.receive_numbers(21), Vec::from_iter(0..21));
        assert!(start.elapsed() >= Duration::from_millis(20));
        let statistics = network.statistics(0);
        assert_eq!((statistics[Counter::ForwarderDrops], statistics.switch_drops()), (39, 39));
    }
}

#[test]
fn the_limit_is_one_for_both_lanes_and_both_directions_and_each_switch_has_its_own() {
    for network in on_each_medium(Fabric { racks: 3, switch_packets_per_second: Some(1), ..fast_fabric() }) {
        let (near, far, start) = (network.host(1, Bulk), network.host(4, Express), Instant::now());
        network.host(0, Express).send(4, 7, 0..1);
        far.receive(1);
        network.host(8, Bulk).send(1, 1, 0..1);
        let statistics = || network.statistics(0);
        eventually("its fate", || statistics()[Counter::Forwarded] + statistics().switch_drops() == 2);
        if statistics().switch_drops() == 0 {
            near.receive(1);
            assert!(start.elapsed() >= Duration::from_secs(1), "two packets crossed one switch in a second");
        }
        assert_eq!(network.statistics(2).switch_drops(), 0);
    }
}

#[test]
fn jitter_delays_packets_each_way_and_keeps_their_order_even_as_it_ends() {
    for network in on_each_medium(fast_fabric()) {
        let hosts = [0, 5].map(|host| network.host(host, Bulk));
        for (sender, receiver) in [(&hosts[0], &hosts[1]), (&hosts[1], &hosts[0])] {
            let start = Instant::now();
            network.panels[0].set_jitter(0, 200_000_000);
            (0..10).for_each(|batch| sender.send(receiver.number, 1, 10 * batch..10 * batch + 10));
            assert_eq!(receiver.receive_numbers(100), Vec::from_iter(0..100));
            assert!(start.elapsed() >= Duration::from_millis(150), "the longest of 100 draws was short");

            sender.send(receiver.number, 1, 0..50);
            std::thread::sleep(Duration::from_millis(20));
            network.panels[0].set_jitter(0, 0);
            sender.send(receiver.number, 1, 50..100);
            assert_eq!(receiver.receive_numbers(100), Vec::from_iter(0..100));
        }
    }
}
