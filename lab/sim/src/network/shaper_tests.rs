use lanebreak_switch::model::{PortConfig, Priority};
use lanebreak_workload::{Host, MS, US};

use super::super::datagram::Datagram;
use super::{Packet, Shaper};

/// So many packets that take 1,000 bytes each, and 10 us of the link.
fn batch(packets: u16, dscp: u8) -> Packet {
    Packet {
        priority: Priority::of_dscp(dscp),
        ..Datagram::segments(Host(0), Default::default(), packets, 962)
    }
}

fn shaper(priorities: bool) -> Shaper {
    Shaper::new(PortConfig {
        bits_per_second: 800_000_000,
        buffer_bytes: 100_000,
        ecn_threshold_bytes: None,
        priorities,
    })
}

#[test]
fn a_batch_is_dropped_whole_and_leaves_room_for_a_short_packet() {
    let mut port = shaper(false);
    assert_eq!([40, 40, 40, 1].map(|packets| port.enqueue(batch(packets, 0))), [true, true, false, true]);
}

#[test]
fn a_batch_leaves_at_once_and_only_a_higher_priority_is_spared_its_debt() {
    for (priorities, next_ns) in [(false, MS + 300 * US), (true, 0)] {
        let mut port = shaper(priorities);
        assert!(port.enqueue(batch(40, 0)) && port.dequeue(MS).is_some() && port.enqueue(batch(1, 56)));
        assert_eq!(port.next_departure(), Some(next_ns));
    }
}
