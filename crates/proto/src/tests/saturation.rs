//! A caller whose host falls ever further behind (rule R9).

use super::network::*;
use crate::*;

/// Host 0 starts a step each millisecond, but its threads keep only a quarter of the pace at which steps are made. Returns the calls
/// of the first step that ends at once.
fn fall_behind(network: &mut Network) -> Vec<usize> {
    let began = network.now;
    let refused = (1..1_500).find_map(|ms| {
        let call =
            |_| NewCall { issued: began + (ms - 1) * MS / 4, ..network.new_call(1, HOLD, payload(10)) };
        let step = network.start_step(0, (0..3).map(call).collect());
        network.run(MS);
        step.iter().any(|&call| network.has_ended(call)).then_some(step)
    });
    refused.expect("no step was refused")
}

#[test]
fn a_host_that_falls_behind_refuses_whole_steps_at_once_but_no_ping_and_then_recovers() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    for call in fall_behind(&mut network) {
        assert_eq!(network.finish(call), Err(SHED));
    }
    let counters = network.hosts[0].express.counters();
    assert_eq!((counters.steps_shed, counters.calls_not_executed), (1, 3));
    assert_eq!(network.executed.len() - 1, network.hosts[0].express.unfinished_calls());
    let ping = network.call(0, 1, Method::PING, payload(0));
    assert!(network.finish(ping).is_ok());
    network.run(MAX_TIMEOUT);
    assert_eq!(network.hosts[0].express.room_for_calls(network.now), None);
    network.echo(0, 1, 10);
    network.assert_nothing_is_left();
}
