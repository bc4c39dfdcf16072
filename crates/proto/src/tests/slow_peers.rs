//! One peer of many is slow for reasons of its own, as a busy VM is. Holding calls back cannot help it (rule R6).

use std::ops::Range;
use std::time::Duration;

use super::network::*;

const PEERS: usize = 12;

/// Host 0 makes a step `every_ms`, with a call to every peer. From `slow_from_ms` on, host 1's packets take `delay` each way, and
/// those to it are lost during `lost_ms`. Returns how many calls failed, and the longest time of those in the last second.
fn meet_a_slow_peer(
    peers: usize,
    every_ms: u32,
    slow_from_ms: u32,
    delay: Duration,
    lost_ms: Range<u32>,
) -> (usize, Duration) {
    let (mut network, mut calls) = (Network::new(1 + peers), Vec::new());
    for ms in (0..6_000).step_by(every_ms as usize) {
        let (is_slow, is_lost) = (ms >= slow_from_ms, lost_ms.contains(&ms));
        network.script = Box::new(move |packet| match [packet.from, packet.to].map(host_at) {
            [_, 1] if is_lost => vec![],
            [_, 1] | [1, _] if is_slow => vec![delay],
            _ => vec![MS],
        });
        let step = (1..=peers).map(|peer| network.new_call(peer, ECHO, payload(1_000))).collect();
        let now = network.now;
        calls.extend(network.start_step(0, step).into_iter().map(|call| (now, call)));
        network.run(every_ms * MS);
        network.sent.clear();
    }
    let failed = calls.iter().filter(|&&(_, call)| network.finish(call).is_err()).count();
    let last_second = &calls[calls.len() * 5 / 6..];
    (failed, last_second.iter().map(|&(at, call)| network.ended_at(call) - at).max().unwrap())
}

#[test]
fn one_burst_of_loss_as_a_peer_slows_down_does_not_shut_its_window_for_good() {
    for (from_ms, delay_ms) in [100, 400, 1_500].into_iter().flat_map(|ms| [(ms, 10), (ms, 20), (ms, 45)]) {
        let (failed, longest) = meet_a_slow_peer(
            PEERS,
            6,
            from_ms,
            delay_ms * MS,
            from_ms + 2 * delay_ms + 10..from_ms + 2 * delay_ms + 40,
        );
        assert!(
            failed == 0 && longest < 3 * delay_ms * MS,
            "{from_ms}, {delay_ms}: {failed} failed, {longest:?}"
        );
    }
}

/// Its other callers keep that queue, by their usual rates. A caller that has just started has none.
#[test]
fn a_new_caller_is_served_by_a_peer_with_a_lasting_queue() {
    for delay_ms in [75, 100, 150, 175] {
        let (failed, longest) = meet_a_slow_peer(PEERS, 12, 20, delay_ms * MS, 0..0);
        assert!(failed == 0 && longest < 4 * delay_ms * MS, "{delay_ms}: {failed} failed, {longest:?}");
    }
}

#[test]
fn a_new_caller_is_served_by_its_only_peer_though_that_has_a_lasting_queue() {
    let (failed, _) = meet_a_slow_peer(1, 12, 20, 150 * MS, 0..0);
    lanebreak_test_support::expect_failure(
        "bug-a-newcomer-with-few-peers-yields-to-a-queue",
        "calls failed",
        || {
            assert!(failed == 0, "{failed} calls failed");
        },
    );
}

/// Rule R4. Host 2's answers after its pause lengthen the timeout for a moment, in which a hello to host 1 is lost.
#[test]
fn one_peers_pause_does_not_put_off_the_hello_to_another() {
    let mut network = Network::new(3);
    (0..40).for_each(|_| network.echo(0, 2, 10));
    let (began, mut calls) = (network.now, Vec::new());
    for ms in 0..2_000_u32 {
        network.script = Box::new(move |packet| match host_at(packet.to) {
            1 if ms < 1_520 => vec![],
            2 => vec![1_500_u32.saturating_sub(ms) * MS + ms * US],
            _ => on_time(),
        });
        if !(600..1_510).contains(&ms) {
            network.call(0, 2, ECHO, payload(10));
        }
        calls.extend((ms == 1_505).then(|| network.call(0, 1, ECHO, payload(10))));
        network.run(MS);
    }
    assert!(network.finish(calls[0]).is_ok());
    let after = network.ended_at(calls[0]) - (began + 1_520 * MS);
    assert!(after < 300 * MS, "the call ended {after:?} after its peer was back");
}

/// A hypervisor runs host 0 for 10 ms in every 400. Its packets wait outside the VM, so no socket's timestamp shows the stall.
#[test]
fn stalls_of_the_callers_own_machine_do_not_shut_its_shared_window() {
    let (mut network, mut calls, mut steps_due) = (Network::new(1 + PEERS), Vec::new(), 0);
    for ms in 0..6_000_u32 {
        let until_running =
            |ms: u32| if (50..4_000).contains(&ms) && ms % 400 >= 10 { 400 - ms % 400 } else { 0 };
        network.script = Box::new(move |packet| match host_at(packet.to) {
            0 => vec![(3 + until_running(ms + 3)) * MS],
            _ => vec![3 * MS],
        });
        network.hosts[0].frozen = until_running(ms) > 0;
        steps_due += usize::from(ms % 3 == 0);
        for _ in 0..if until_running(ms) > 0 { 0 } else { std::mem::take(&mut steps_due) } {
            network.run(US);
            let step = (1..=PEERS).map(|peer| network.new_call(peer, ECHO, payload(1_000))).collect();
            calls.extend(network.start_step(0, step));
        }
        network.run(MS);
        network.sent.clear();
    }
    let failed = calls.into_iter().filter(|&call| network.finish(call).is_err()).count();
    assert!(failed == 0, "{failed} calls failed");
}

/// Other traffic fills host 1's port for 0.8 s in every 1.5. It then has a queue of 8 ms, and drops packets in bursts.
#[test]
fn a_light_caller_is_not_held_back_for_others_overflow_of_a_port() {
    let (mut network, mut chance, mut calls) = (Network::new(2), fastrand::Rng::with_seed(1), Vec::new());
    for tick in 0..60_000_u32 {
        let (is_full, drops) = (tick / 4 % 1_500 >= 700, tick / 4 % 80 < 6);
        network.script = Box::new(move |packet| match host_at(packet.to) {
            1 if is_full && drops => vec![],
            1 if is_full => vec![8 * MS],
            _ => on_time(),
        });
        if chance.u32(..4) == 0 {
            calls.push((network.now, network.call(0, 1, ECHO, payload(chance.usize(100..2_000)))));
        }
        network.run(MS / 4);
        network.sent.clear();
    }
    assert!(calls.iter().all(|&(_, call)| network.finish(call).is_ok()));
    let mut times = Vec::from_iter(calls.into_iter().map(|(at, call)| network.ended_at(call) - at));
    times.sort_unstable();
    let p99 = times[times.len() * 99 / 100];
    assert!(p99 < 100 * MS, "P99 is {p99:?}");
}

/// The usual rate is then too much, and keeping its slots must not keep the caller from shedding. The limit is what a window that gives them up has.
#[test]
fn a_port_that_falls_to_a_third_of_the_usual_rate_leaves_few_calls_unknown() {
    let (mut network, mut chance, mut calls) = (Network::new(2), fastrand::Rng::with_seed(1), Vec::new());
    let free_at = std::rc::Rc::new(std::cell::Cell::new(network.now));
    for tick in 0..100_000 {
        let (now, free_at) = (network.now, free_at.clone());
        network.script = Box::new(move |packet| match free_at.get() - now {
            _ if packet.to == address(0) || tick < 20_000 => on_time(),
            queue if queue > 25 * MS => vec![],
            queue => {
                free_at.set(now + queue + MS);
                vec![queue + MS]
            }
        });
        calls
            .extend((tick < 80_000 && chance.u8(..10) < 3).then(|| network.call(0, 1, ECHO, payload(1_000))));
        network.run(100 * US);
        network.sent.clear();
    }
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
    let unknown = failures.iter().filter(|it| matches!(it, crate::Failure::Unknown(_))).count();
    assert!(42 * unknown < failures.len(), "{unknown} of {} failures are unknown", failures.len());
}
