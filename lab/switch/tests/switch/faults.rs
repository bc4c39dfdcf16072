//! Each fault, each way.

use lanebreak_switch::Counter;
use lanebreak_switch::Lane::Bulk;
use lanebreak_switch::model::Fault;

use crate::network::{Network, PAYLOAD_BYTES, Packet, eventually, fast_fabric, payload};

/// Sends 500 packets out of host 0, then 500 into it, while `fault` is in force at its port. Gives `check` the
/// packets that came and the number that the switch says were hit. Then ends the fault and checks that it has.
fn under(fault: Fault, percent: f64, counter: Counter, check: impl Fn(Vec<Packet>, usize)) {
    for (from, to) in [(0, 1), (1, 0)] {
        let network = Network::start(fast_fabric());
        let (sender, receiver) = (network.host(from, Bulk), network.host(to, Bulk));
        let count = |counter| network.statistics(0)[counter];
        network.panels[0].set_fault(0, fault, percent);
        sender.send(to, 1, 0..500);
        let gone = || count(Counter::Forwarded) + count(Counter::Lost) + count(Counter::Isolated);
        eventually("every packet is sent or dropped", || gone() == 500 + count(Counter::Duplicated));
        let hit = count(counter) as usize;
        assert!((hit as f64 / 5.0 - percent).abs() < 7.0, "{hit} of 500 were hit");
        check(receiver.receive(count(Counter::Forwarded) as usize), hit);
        assert_eq!(network.statistics(0).switch_drops(), 0);

        network.panels[0].set_fault(0, fault, 0.0);
        sender.send(to, 1, 500..600);
        assert!(receiver.receive(100).into_iter().map(|packet| packet.bytes).eq((500..600).map(payload)));
    }
}

fn numbers(packets: &[Packet]) -> Vec<u16> {
    assert!(packets.iter().all(|packet| packet.bytes == payload(packet.number())));
    packets.iter().map(Packet::number).collect()
}

#[test]
fn an_isolated_port_passes_nothing_either_way() {
    under(Fault::Isolate, 100.0, Counter::Isolated, |packets, hit| {
        assert_eq!((packets.len(), hit), (0, 500))
    });
}

#[test]
fn loss_takes_single_packets_out_of_batches() {
    under(Fault::Loss, 20.0, Counter::Lost, |packets, hit| {
        assert_eq!(packets.len(), 500 - hit);
        assert!(numbers(&packets).is_sorted_by(|a, b| a < b));
    });
}

#[test]
fn duplication_delivers_some_packets_twice() {
    under(Fault::Duplicate, 20.0, Counter::Duplicated, |packets, hit| {
        let mut numbers = numbers(&packets);
        assert_eq!(numbers.len(), 500 + hit);
        numbers.dedup();
        assert_eq!(numbers, Vec::from_iter(0..500));
    });
}

#[test]
fn reordering_delivers_every_packet_once_out_of_order() {
    under(Fault::Reorder, 20.0, Counter::Reordered, |packets, _| {
        let mut numbers = numbers(&packets);
        assert!(!numbers.is_sorted());
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..500));
    });
}

#[test]
fn corruption_flips_one_bit_of_some_packets() {
    under(Fault::Corrupt, 20.0, Counter::Corrupted, |packets, hit| {
        let wrong_bits = |(packet, number): (&Packet, u16)| {
            assert_eq!(packet.bytes.len(), PAYLOAD_BYTES);
            packet.bytes.iter().zip(payload(number)).map(|(got, sent)| (got ^ sent).count_ones()).sum::<u32>()
        };
        let wrong: Vec<_> = packets.iter().zip(0..).map(wrong_bits).filter(|&bits| bits > 0).collect();
        assert_eq!(wrong, vec![1; hit]);
    });
}
