//! An attacker with no key, who sees every packet and sends anything to either lane, from any address.

use super::input::Input;
use super::{HonestCalls, MAX_STEPS, wait};
use crate::bulk_address;
use crate::tests::network::{MS, Network, Packet, address, host_at};

/// Hosts from this one on do not exist, so what is sent to them goes to the outsider.
const OUTSIDER: usize = 2;

/// The outsider runs no handler, moves no call to another host, ends no call,
/// leaves nothing behind, and gets back no more than it sent.
pub fn attack_without_key(bytes: &[u8]) {
    let (mut network, mut honest, input) = (Network::new(2), HonestCalls::default(), &mut Input(bytes));
    let mut sent_bytes = 0;
    for _ in 0..MAX_STEPS {
        match input.below(4) {
            _ if input.is_spent() => break,
            0 => honest.start(&mut network, input),
            1 => wait(&mut network, input),
            _ => {
                let packet = forge(&network, input);
                sent_bytes += if host_at(packet.from) >= OUTSIDER { packet.bytes.len() } else { 0 };
                network.inject(packet, network.now);
            }
        }
    }
    honest.assert_all_succeed(&mut network);
    network.run(100 * MS);
    assert_eq!(network.executed.len(), honest.0.len());
    assert!(network.executed.iter().all(|(host, request)| request.peer == address(1 - host)), "misdirected");
    let answers = network.sent.iter().filter(|packet| host_at(packet.to) >= OUTSIDER);
    assert!(answers.map(|packet| packet.bytes.len()).sum::<usize>() <= sent_bytes, "amplified");
    network.assert_nothing_is_left();
}

/// A packet that was seen, or none, changed in up to three ways.
fn forge(network: &Network, input: &mut Input<'_>) -> Packet {
    let seen = network.sent.iter().rev().nth(input.number(10) as usize).cloned();
    let blank = Packet::new(address(OUTSIDER), address(0), Vec::new());
    let mut packet = seen.unwrap_or(blank);
    for _ in 0..input.below(4) {
        let at = usize::from(input.byte()).min(packet.bytes.len());
        match input.below(7) {
            0 => packet.from = address(at % 5),
            1 => packet.to = address(at % 2),
            2 => packet.to = bulk_address(address(at % 2)),
            3 => packet.bytes.truncate(at),
            4 => packet.bytes.resize(input.number(14) as usize, 0),
            5 => packet.bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= input.byte()),
            _ => _ = packet.bytes.splice(at.., input.bytes().iter().copied()),
        }
    }
    packet
}
