//! Senders that each have a slow link of their own, and share an idle receiver.

use std::cell::Cell;
use std::rc::Rc;

use lanebreak_test_support::expect_excess;

use super::network::*;
use crate::*;

const SINK: Method = Method(3);
/// Ethernet's, IP's and UDP's, for each packet.
const OVERHEAD_BYTES: usize = 66;

/// How many calls fail if each of the `senders` sends host 0 one of 2 MB. Its own uplink of 20 Mbit/s carries that in 0.86 s.
fn failed_calls(senders: usize) -> usize {
    let mut network = Network::with(senders + 1, Config::default());
    let (clock, mut idle_at) = (Rc::new(Cell::new(network.now)), vec![network.now; senders + 1]);
    let now = clock.clone();
    network.script = Box::new(move |packet| match host_at(packet.from) {
        0 => on_time(),
        sender => {
            let on_the_wire = Rate::from_gbps(0.02).time_for(packet.bytes.len() + OVERHEAD_BYTES);
            idle_at[sender] = idle_at[sender].max(now.get()) + on_the_wire;
            vec![idle_at[sender] - now.get()]
        }
    });
    let calls = Vec::from_iter((1..=senders).map(|sender| network.call(sender, 0, SINK, payload(2_000_000))));
    while !calls.iter().all(|&call| network.has_ended(call)) {
        clock.set(network.now);
        network.run(100 * US);
    }
    calls.into_iter().filter(|&call| network.finish(call).is_err()).count()
}

#[test]
fn every_sender_with_a_slow_uplink_of_its_own_finishes() {
    assert_eq!(failed_calls(3), 0);
    expect_excess("bug-only-three-slow-senders-finish", "calls failed", failed_calls(12), 0..=10);
}
