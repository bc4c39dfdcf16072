//! A long message that moves too slowly to finish.

use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Rule A5. The receiver has memory for one message. Of the first, only what fairness grants bring gets through.
#[test]
fn a_message_that_only_trickles_gives_its_buffer_to_a_healthy_one() {
    expect_failure("bug-trickling-message-keeps-the-memory", "the healthy one failed", || {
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
    });
}
