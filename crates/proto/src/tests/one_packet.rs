//! Each packet of one call, handshake included, is mistreated in turn. The answer must be right, and come once.

use std::time::Duration;

use super::network::*;

const LENGTHS: [usize; 5] = [0, 100, 5_000, 9_000, 150_000];

/// `mistreat` is given each packet of a clean run in turn. Returns the slowest call's time.
fn for_each_packet(mistreat: fn(&mut Packet) -> Fate) -> Duration {
    let mut slowest = Duration::ZERO;
    for length in LENGTHS {
        let mut clean = Network::new(2);
        clean.echo(0, 1, length);
        for victim in 0..clean.sent.len() {
            let mut network = Network::new(2);
            let mut count = 0..;
            network.script =
                Box::new(
                    move |packet| if count.next() == Some(victim) { mistreat(packet) } else { on_time() },
                );
            let began = network.now;
            network.echo(0, 1, length);
            slowest = slowest.max(network.now - began);
            network.run(500 * MS);
            assert_eq!(network.executed.len(), 1, "{length} bytes, packet {victim}");
            assert!(network.executed[0].1.body == payload(length));
            network.assert_nothing_is_left();
        }
    }
    slowest
}

/// Rules R1 to R4, G6 and G7.
#[test]
fn any_one_packet_may_be_lost_and_costs_no_long_timer() {
    let slowest = for_each_packet(|_| Vec::new());
    assert!(slowest < 4 * MS, "{slowest:?}");
}

/// Rules K6 and O2.
#[test]
fn any_one_packet_may_come_twice() {
    for_each_packet(|_| vec![Duration::ZERO, US]);
    for_each_packet(|_| vec![Duration::ZERO, 300 * MS]);
}

/// Rules O2 and G2.
#[test]
fn any_one_packet_may_be_late() {
    for_each_packet(|_| vec![30 * US]);
    for_each_packet(|_| vec![700 * US]);
    for_each_packet(|_| vec![300 * MS]);
}

/// Rule W5.
#[test]
fn any_one_packet_may_be_corrupted() {
    for_each_packet(|packet| {
        let middle = packet.bytes.len() / 2;
        packet.bytes[middle] ^= 0x10;
        on_time()
    });
}
