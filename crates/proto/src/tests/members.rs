//! Peers that hold the key and break the rules. They may harm their own calls, and nobody else's.

use std::time::Duration;

use super::hostile::member::{MEMBER, Member, usual_terms};
use super::network::*;
use crate::units::{Chunk, Chunks, GrantNumber, Seq, SessionId};
use crate::wire::Terms;
use crate::wire::bulk::Grant;
use crate::*;

/// Rule M1.
#[test]
fn terms_that_allow_a_head_larger_than_a_send_are_refused() {
    let mut network = Network::new(1);
    let call = network.call(0, MEMBER, ECHO, payload(65_535));
    Member::welcome(&mut network, SessionId(1), Terms { short_bytes: u16::MAX.into(), ..usual_terms() });
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    network.assert_nothing_is_left();
}

/// Rule G8.
#[test]
fn one_receivers_endless_patience_does_not_keep_others_from_being_called_back() {
    let mut network = Network::new(3);
    network.call(0, MEMBER, ECHO, payload(20_000_000));
    let member = Member::welcome(&mut network, SessionId(1), usual_terms()).unwrap();
    let shorter = network.call(0, 1, ECHO, payload(2_000_000));
    network.run(200 * US);
    // It is parked behind the shorter message, and called back when that is done. Its grants come last.
    for number in 0..400 {
        let grant = Grant {
            number: GrantNumber(number),
            chunks: Chunks::run(Chunk(0), 1),
            priority: Priority::TOP,
            nudge: true,
            void_below: GrantNumber(0),
            patience: Duration::from_secs(4_000),
        };
        member.grant(&mut network, Seq(0), &grant);
        network.run(5 * US);
    }
    assert!(network.finish(shorter).is_ok());
    network.run(3_000 * MS);

    let began = network.now;
    let calls = [1, 2].map(|host| network.call(0, host, Method(3), payload(host * 2_000_000)));
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    assert!(network.now - began < 7 * MS, "{:?}", network.now - began);
}
