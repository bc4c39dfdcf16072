//! Long messages that keep others from memory: one that moves too slowly to finish, and a stream of shorter ones.

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Rule A5. The receiver has memory for one message. Of the first, only what fairness grants bring gets through.
#[test]
fn a_message_that_only_trickles_gives_its_buffer_to_a_healthy_one() {
    let mut network = Network::with(3, Config { memory_bytes: 1_500_000, ..Config::default() });
    network.script = Box::new(|packet| {
        let is_scheduled = packet.bytes[0] == kind::DATA && packet.priority == Priority::SCHEDULED;
        if is_scheduled && host_at(packet.from) == 1 { vec![] } else { on_time() }
    });
    network.call(1, 0, Method(3), payload(1_000_000));
    network.run(5 * MS);
    let healthy = network
        .start(2, NewCall { timeout: 1_500 * MS, ..network.new_call(0, Method(3), payload(1_000_000)) })
        .0;
    assert_eq!(network.finish(healthy).err(), None, "the healthy one failed");
}

/// Rule A5. The shorter ones are always eight, so some always hold memory. They come from the long one's own
/// sender, which then needs its half, or from others, and then it needs all.
#[test]
fn a_message_that_waits_for_memory_gets_it_though_shorter_ones_keep_coming() {
    for (senders, long_bytes) in [(1..2, 1_600_000), (2..4, 2_990_000)] {
        let mut network = Network::with(4, Config { memory_bytes: 3_000_000, ..Config::default() });
        network.port_rate = Rate::from_gbps(0.1);
        let (shorter, mut open, mut long) = (payload(100_000), Vec::new(), None);
        for (tick, sender) in senders.cycle().enumerate().take(2_100) {
            open.retain(|&call| !network.has_ended(call));
            open.extend((open.len() < 8).then(|| network.call(sender, 0, Method(3), shorter.clone())));
            long = long.or_else(|| (tick == 50).then(|| network.call(1, 0, Method(3), payload(long_bytes))));
            network.run(MS);
        }
        assert_eq!(network.finish(long.unwrap()).err(), None, "{long_bytes} bytes");
    }
}

/// Rule A5. The receiver has memory for one of two messages, and the link carries both in 0.35 s.
#[test]
fn a_message_does_not_lose_its_buffer_for_the_time_that_its_receiver_was_paused() {
    let mut network = Network::with(3, Config { memory_bytes: 3_000_000, ..Config::default() });
    network.port_rate = Rate::from_gbps(0.1);
    let calls = [1, 2].map(|sender| network.call(sender, 0, Method(3), payload(2_000_000)));
    network.run(20 * MS);
    network.hosts[0].frozen = true;
    network.run(600 * MS);
    network.hosts[0].frozen = false;
    assert_eq!(calls.map(|call| network.finish(call).err()), [None, None]);
}

/// Rule A5. The same, with pauses that are each too short to count as a break.
#[test]
fn a_message_does_not_lose_its_buffer_for_several_short_pauses_of_its_receiver() {
    for (pause, times) in [(280 * MS, 2), (100 * MS, 7)] {
        let mut network = Network::with(3, Config { memory_bytes: 3_000_000, ..Config::default() });
        network.port_rate = Rate::from_gbps(0.1);
        let calls = [1, 2].map(|sender| network.call(sender, 0, Method(3), payload(2_000_000)));
        network.run(20 * MS);
        for _ in 0..times {
            network.hosts[0].frozen = true;
            network.run(pause);
            network.hosts[0].frozen = false;
            network.run(MS);
        }
        assert_eq!(calls.map(|call| network.finish(call).err()), [None, None], "{times} pauses");
    }
}
