//! Whether a backlog of pushes is cheaper than the same pushes one at a time.

use std::collections::BTreeSet;

use lanebreak_test_support::expect_excess;

use super::network::*;
use crate::*;

const SINK: Method = Method(3);

/// P22. The server reads each express packet a millisecond late, and 60 pushes come in the time that its port takes for 25.
#[test]
fn pushes_that_have_waited_at_their_caller_leave_in_batches() {
    let (mut network, body) = (Network::with(2, Config::default()), payload(100_000));
    network.port_rate = Rate::from_gbps(1.0);
    network.hosts[0].socket_wait = MS;
    network.script = Box::new(|packet| if packet.to == address(0) { vec![MS] } else { on_time() });
    let (mut departures, mut pushes) = (BTreeSet::new(), 0);
    // The pushes of the first rounds find their window open.
    let all_have_waited_from = network.now + 1_000 * MS;
    for _ in 0..200 {
        (0..60).for_each(|_| _ = network.call(1, 0, SINK, body.clone()));
        let end = network.now + 20 * MS;
        while network.now < end {
            network.run_until(end, |network| network.latest_timing.left_at.is_some());
            let left_at = network.latest_timing.left_at.take().filter(|&at| at >= all_have_waited_from);
            pushes += usize::from(left_at.is_some());
            departures.extend(left_at);
        }
        (network.sent, network.executed) = Default::default();
    }
    assert!(pushes > 1_000 && network.hosts[1].express.counters().pushes_held > 0, "{pushes} pushes ended");
    let bug = "bug-steady-pushes-collapse-a-busy-receiver";
    expect_excess(bug, "separate departures", departures.len(), pushes / 4..=pushes);
}
