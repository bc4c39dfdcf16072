use proptest::prelude::*;

use super::*;

/// One byte a nanosecond.
const CONFIG: PortConfig = PortConfig {
    bits_per_second: 8_000_000_000,
    buffer_bytes: 10_000,
    ecn_threshold_bytes: None,
    priorities: true,
};

fn packet(wire_bytes: u32, priority: u8, name: usize) -> Packet<usize> {
    Packet::udp(wire_bytes as usize - 66, priority << 3, Ecn::Ect0, name)
}

/// The name and time of every departure.
fn drain(port: &mut Port<usize>) -> Vec<(usize, u64)> {
    std::iter::from_fn(|| port.dequeue(u64::MAX)).map(|left| (left.packet.cargo, left.at_ns)).collect()
}

#[test]
fn a_packet_leaves_when_its_last_bit_has_been_sent_and_no_sooner() {
    let mut port = Port::new(CONFIG);
    port.enqueue(500, Packet::udp(100, 0, Ecn::NotEct, ())).unwrap();
    assert_eq!(port.next_departure(), Some(666));
    assert_eq!(port.dequeue(665), None);
    assert_eq!(port.dequeue(666).unwrap().at_ns, 666);
    assert_eq!((port.next_departure(), port.depth_bytes()), (None, 0));
}

#[test]
fn fractions_of_a_nanosecond_add_up() {
    let mut port =
        Port::new(PortConfig { bits_per_second: 400_000_000_000, buffer_bytes: 1 << 30, ..CONFIG });
    (0..100_000).for_each(|name| port.enqueue(0, packet(67, 0, name)).unwrap());
    assert_eq!(drain(&mut port).last(), Some(&(99_999, 134_000)));
}

#[test]
fn a_higher_priority_cuts_into_a_batch_between_packets_unless_the_port_is_a_fifo() {
    let strict = [(0, 1000), (1, 2000), (9, 2100), (2, 3100)];
    let fifo = [(0, 1000), (1, 2000), (2, 3000), (9, 3100)];
    for (priorities, expected) in [(true, strict), (false, fifo)] {
        let mut port = Port::new(PortConfig { priorities, ..CONFIG });
        (0..3).for_each(|name| port.enqueue(0, packet(1000, 1, name)).unwrap());
        port.enqueue(1500, packet(100, 7, 9)).unwrap();
        assert_eq!(port.depth_by_priority(), [0, 2000, 0, 0, 0, 0, 0, 100]);
        assert_eq!(drain(&mut port), expected);
    }
}

#[test]
fn a_full_buffer_drops_the_arriving_packet_whatever_its_priority() {
    let mut port = Port::new(CONFIG);
    assert_eq!((0..12).filter(|&name| port.enqueue(0, packet(1000, 0, name)).is_ok()).count(), 10);
    assert!(port.enqueue(999, packet(100, 7, 20)).is_err());
    assert!(port.enqueue(1000, packet(100, 7, 21)).is_ok());
    assert_eq!(port.peak_bytes(), 10_000);
}

#[test]
fn only_capable_packets_that_find_a_long_queue_are_marked() {
    let mut port = Port::new(PortConfig { ecn_threshold_bytes: Some(1000), ..CONFIG });
    for ecn in [Ecn::Ect0, Ecn::Ect0, Ecn::Ect0, Ecn::NotEct, Ecn::Ect1] {
        port.enqueue(0, Packet { ecn, ..packet(1000, 0, 0) }).unwrap();
    }
    let marks: Vec<_> = std::iter::from_fn(|| port.dequeue(u64::MAX)).map(|left| left.packet.ecn).collect();
    assert_eq!(marks, [Ecn::Ect0, Ecn::Ect0, Ecn::Ce, Ecn::NotEct, Ecn::Ce]);
}

#[test]
fn an_arrival_reported_late_uses_idle_time_but_never_overlaps_what_was_sent() {
    let mut port = Port::new(CONFIG);
    port.enqueue(1000, packet(1000, 0, 0)).unwrap();
    assert!(port.dequeue(50_000).is_some());
    port.enqueue(0, packet(1000, 0, 1)).unwrap();
    port.enqueue(9000, packet(1000, 0, 2)).unwrap();
    assert_eq!(drain(&mut port), [(1, 3000), (2, 10_000)]);
}

/// The same port, a nanosecond at a time.
fn naive(arrivals: &[(u64, Packet<usize>)], priorities: bool) -> Vec<(usize, u64)> {
    let (mut waiting, mut departures) = (Vec::<Packet<usize>>::new(), Vec::new());
    let mut sending: Option<(Packet<usize>, u64)> = None;
    let mut arrivals = arrivals.iter().peekable();
    for now in 0..100_000 {
        if let Some((packet, _)) = sending.take_if(|(_, end)| *end == now) {
            departures.push((packet.cargo, now));
            let rank = |index: &usize| if priorities { 7 - waiting[*index].priority.index() } else { 0 };
            let next = (0..waiting.len()).min_by_key(rank).map(|index| waiting.remove(index));
            sending = next.map(|next| (next, now + u64::from(next.wire_bytes())));
        }
        while let Some(&(_, packet)) = arrivals.next_if(|(at, _)| *at == now) {
            let held = waiting.iter().chain(sending.as_ref().map(|(packet, _)| packet));
            let fits = held.map(Packet::wire_bytes).sum::<u32>() + packet.wire_bytes() <= 10_000;
            match sending {
                None => sending = Some((packet, now + u64::from(packet.wire_bytes()))),
                Some(_) if fits => waiting.push(packet),
                Some(_) => {}
            }
        }
    }
    departures
}

proptest! {
    #[test]
    fn the_port_agrees_with_a_naive_one_however_seldom_it_is_asked(
        script in prop::collection::vec((0..1000_u64, 67..1539_u32, 0..8_u8, any::<bool>()), 0..80),
        priorities: bool,
    ) {
        let mut port = Port::new(PortConfig { priorities, ..CONFIG });
        let (mut now, mut arrivals, mut departures) = (0, Vec::new(), Vec::new());
        for (name, (gap, bytes, priority, ask)) in script.into_iter().enumerate() {
            now += gap;
            arrivals.push((now, packet(bytes, priority, name)));
            let _ = port.enqueue(now, packet(bytes, priority, name));
            while let Some(left) = ask.then(|| port.dequeue(now)).flatten() {
                departures.push((left.packet.cargo, left.at_ns));
            }
        }
        departures.extend(drain(&mut port));
        prop_assert_eq!(departures, naive(&arrivals, priorities));
    }
}
