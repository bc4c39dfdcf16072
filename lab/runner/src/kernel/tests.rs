use std::net::UdpSocket;
use std::time::{Duration, Instant};

use lanebreak_workload::{Counters, Topology};
use socket2::SockRef;

use super::*;

/// Hosts on links of 1 Mbit/s send to host 0 for a second, as fast as small blocking sockets let them. Returns how many
/// packets of 1,000 bytes they sent, and what the rack counted. `None` if this user may not make namespaces.
fn flood_from(senders: usize) -> Option<(u64, Counters)> {
    Namespace::new().inspect_err(|error| eprintln!("not tested: {error}")).ok()?;
    let fabric = Fabric {
        racks: 1,
        hosts_per_rack: 1 + senders,
        link_bits_per_second: 1_000_000,
        port_buffer_bytes: LEAST_BUFFER_BYTES,
        ..Fabric::default()
    };
    let workload = Workload::new(Topology::new(1, fabric.hosts() as u32, 0.001, 0.001));
    let mut rack = KernelRack::build(&workload, fabric).unwrap();
    let plan = rack.plan();
    let bind = |host: usize| rack.hosts[host].within(|| UdpSocket::bind(plan.address(host))).unwrap();
    let sockets = Vec::from_iter((0..=senders).map(bind));
    let send = |socket: &UdpSocket| {
        SockRef::from(socket).set_send_buffer_size(10_000)?;
        let (began, mut packets) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(1) {
            packets += socket.send_to(&[0; 1000], plan.address(0)).map(|_| 1)?;
        }
        Ok(packets)
    };
    let sent = Namespace::build_each(senders, |nth| send(&sockets[1 + nth])).unwrap();
    let mut history = History::default();
    rack.finish(&mut history, 0).unwrap();
    Some((sent.iter().sum(), history.counters))
}

#[test]
fn a_sender_is_held_back_by_its_own_link_and_loses_nothing() {
    let Some((sent, counters)) = flood_from(1) else { return };
    assert!(sent < 150, "a link that carries 120 packets a second took {sent}");
    assert_eq!(counters.switch_drops, 0);
}

#[test]
fn senders_are_not_held_back_by_a_full_port_of_the_switch_which_drops_instead() {
    let Some((sent, counters)) = flood_from(4) else { return };
    assert_eq!(counters.details["packets_sent"], sent);
    assert!(counters.switch_drops > 0 && counters.details["host_queue_dropped_batches"] == 0, "{counters:?}");
    assert!((70_000..=LEAST_BUFFER_BYTES).contains(&counters.peak_port_buffer_bytes), "{counters:?}");
}
