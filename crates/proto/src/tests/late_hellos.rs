//! A caller that is behind must not take its own lateness for lost hellos (rules R4 and W6).

use super::network::*;
use crate::*;

#[test]
fn a_hello_leaves_though_frames_keep_waiting() {
    const BUSY: usize = 100;
    let mut network = Network::new(BUSY + 2);
    (1..=BUSY).for_each(|peer| network.echo(0, peer, 10));
    network.sent.clear();
    for peer in (1..=BUSY + 1).rev() {
        network.call(0, peer, ECHO, payload(10));
    }
    network.run(MS);
    let place = network.sent.iter().position(|packet| packet.to == address(BUSY + 1)).unwrap();
    assert!(place < BUSY / 2, "{place} packets passed the hello");
}

struct Ignore;

impl Sink<usize> for Ignore {
    fn event(&mut self, _: Event<usize>) -> Option<(RequestId, Answer)> {
        None
    }

    fn order(&mut self, _: ToBulk) {}
}

#[test]
fn a_hello_is_not_repeated_while_its_welcome_may_lie_in_the_callers_socket() {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.run(200 * MS);
    network.call(0, 2, ECHO, payload(10));
    let (began, express) = (network.now, &mut network.hosts[0].express);
    let mut hellos_within = |span_ms: std::ops::Range<u32>| {
        let pass = |now| {
            let mut sends = Sends::default();
            express.handle_stale_packet(now, 100 * MS, address(1), address(0), &[]);
            express.finish_pass(now, Read::Filled(now), &mut Ignore, &mut sends);
            sends.drain().filter(|(transmit, _)| transmit.to == address(2)).count()
        };
        span_ms.map(|ms| began + ms * MS).map(pass).sum::<usize>()
    };
    assert_eq!(hellos_within(0..100), 1);
    assert!(hellos_within(100..150) > 0, "a lost hello is never repeated");
}
