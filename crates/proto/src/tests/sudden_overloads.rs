//! Overloads of short calls that their callers should shed, and that leave thousands unknown instead (rules R6 and R7).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::*;

/// Every `tick` for 9 s, host 0 calls the peer that `next_peer` names, if any. From `narrow_after` on, its requests pass a link
/// that carries 2,000 a second, with this `buffer`.
fn expect_many_unknown(
    tick: Duration,
    narrow_after: Duration,
    buffer: Duration,
    mut next_peer: impl FnMut() -> Option<usize>,
) {
    let (mut network, mut calls) = (Network::new(13), Vec::new());
    let (began, free_at) = (network.now, Rc::new(Cell::new(network.now)));
    while network.now < began + 11_000 * MS {
        let (now, free_at) = (network.now, free_at.clone());
        network.script = Box::new(move |packet| match free_at.get() - now {
            _ if host_at(packet.to) == 0 || now < began + narrow_after => on_time(),
            queue if queue > buffer => vec![],
            queue => {
                free_at.set(now + queue + MS / 2);
                vec![queue + MS / 2]
            }
        });
        let peer = next_peer().filter(|_| now < began + 9_000 * MS);
        calls.extend(peer.map(|peer| network.call(0, peer, ECHO, payload(1_000))));
        network.run(tick);
        network.sent.clear();
    }
    let unknown =
        calls.into_iter().filter(|&call| matches!(network.finish(call), Err(Failure::Unknown(_)))).count();
    expect_failure("bug-sudden-overloads-leave-thousands-unknown", "ended unknown", || {
        assert!(unknown < 1_000, "{unknown} calls ended unknown");
    });
}

fn narrow_to_a_third(buffer: Duration) {
    let mut chance = fastrand::Rng::with_seed(77);
    expect_many_unknown(100 * US, 3_000 * MS, buffer, || (chance.u8(..10) < 6).then_some(1));
}

#[test]
fn a_port_of_100_ms_that_narrows_leaves_few_calls_unknown() {
    narrow_to_a_third(100 * MS);
}

#[test]
fn a_port_of_3_s_that_narrows_leaves_few_calls_unknown() {
    narrow_to_a_third(3_000 * MS);
}

#[test]
fn an_evenly_paced_overload_of_many_peers_leaves_few_calls_unknown() {
    let mut peers = (1..=12).cycle();
    expect_many_unknown(250 * US, Duration::ZERO, 25 * MS, || peers.next());
}
