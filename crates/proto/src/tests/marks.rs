//! A path that drops marked packets gets unmarked ones, from both ends and in both lanes (rule T4).

use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::*;

const LONG: usize = 500_000;
const DROPPERS: [fn(&Packet) -> bool; 5] = [
    |packet| packet.dscp != 0,
    |packet| packet.dscp != 0 && packet.is_callers,
    |packet| packet.dscp != 0 && !packet.is_callers,
    |packet| packet.dscp == 6,
    |packet| packet.is_ect,
];

fn lose(network: &mut Network, is_lost: fn(&Packet) -> bool) {
    network.script = Box::new(move |packet| if is_lost(packet) { vec![] } else { on_time() });
}

/// How many marked packets some calls take.
fn marks_in_use(network: &mut Network) -> usize {
    network.sent.clear();
    [10, 5_000, LONG].into_iter().for_each(|length| network.echo(0, 1, length));
    network.sent.iter().filter(|packet| packet.dscp != 0 || packet.is_ect).count()
}

#[test]
fn calls_get_through_a_path_that_drops_marks_whether_it_always_has_or_begins_to() {
    for (nth, is_warm) in (0..DROPPERS.len()).flat_map(|nth| [(nth, false), (nth, true)]) {
        let mut network = Network::new(2);
        if is_warm {
            network.echo(0, 1, LONG);
        }
        lose(&mut network, DROPPERS[nth]);
        let began = network.now;
        marks_in_use(&mut network);
        assert!(network.now - began < 500 * MS, "{:?} with dropper {nth}", network.now - began);
        assert_eq!(network.hosts[0].express.counters().marks_given_up, 1, "dropper {nth}");
        let began = network.now;
        assert!(marks_in_use(&mut network) == 0 && network.now - began < 3 * MS, "dropper {nth}");
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_wrong_key_is_named_behind_a_path_that_drops_marks() {
    let mut network = Network::new(2);
    network.hosts[0] = network.incarnate(key(2).into());
    lose(&mut network, DROPPERS[0]);
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::KeyMismatch)));
}

#[test]
fn marks_return_once_the_path_takes_them_again() {
    let mut network = Network::new(2);
    lose(&mut network, DROPPERS[0]);
    marks_in_use(&mut network);
    lose(&mut network, |_| false);
    network.run(3_000 * MS);
    network.echo(0, 1, 10);
    network.run(MS);
    assert_eq!(marks_in_use(&mut network), network.sent.len());
}

#[test]
fn an_outage_leaves_no_session_unmarked_whenever_it_ends() {
    for (outage, is_warm) in (100..500).step_by(13).flat_map(|ms| [(ms * MS, false), (ms * MS, true)]) {
        let mut network = Network::new(2);
        if is_warm {
            network.echo(0, 1, 10);
        }
        lose(&mut network, |_| true);
        let call = network.call(0, 1, ECHO, payload(10));
        network.run(outage);
        lose(&mut network, |_| false);
        assert!(network.finish(call).is_ok());
        network.run(MS);
        assert_eq!(marks_in_use(&mut network), network.sent.len(), "after {outage:?}");
    }
}

/// A firewall admits only what goes to the caller's own ports.
fn is_marked_or_to_another_port(packet: &Packet) -> bool {
    packet.dscp != 0 || !packet.is_callers && packet.path != Path::FIRST
}

#[test]
fn terms_are_found_though_the_callers_other_ports_are_closed() {
    let is_large_or_to_another_port =
        |packet: &Packet| packet.bytes.len() > 1_400 || !packet.is_callers && packet.path != Path::FIRST;
    for is_lost in [is_marked_or_to_another_port, is_large_or_to_another_port] {
        for every in (5..100).step_by(9) {
            let mut network = Network::new(2);
            network.echo(0, 1, 5_000);
            network.script = Box::new(move |packet| if is_lost(packet) { vec![] } else { vec![MS] });
            let lengths = [10, 5_000, 100_000].into_iter().cycle().take(30);
            let call = |length| (network.call(0, 1, ECHO, payload(length)), network.run(every * MS)).0;
            for call in Vec::from_iter(lengths.map(call)) {
                assert!(network.finish(call).is_ok(), "with a call every {every} ms");
            }
        }
    }
}

#[test]
fn a_caller_whose_other_ports_are_closed_connects_through_a_path_that_drops_marks() {
    let mut network = Network::new(2);
    lose(&mut network, is_marked_or_to_another_port);
    let call = network.call(0, 1, ECHO, payload(10));
    let result = network.finish(call);
    expect_failure("bug-closed-ports-hide-that-a-hop-drops-marks", "Unreachable", || {
        assert_eq!(result, Ok(payload(10)));
    });
}
