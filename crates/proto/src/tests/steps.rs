//! What the timeout, the retry budget and the window do for whole steps.

use std::time::Duration;

use super::network::*;
use crate::*;

const NOBODY: usize = 100;

/// Host 0 has called each of the others often enough to know its network.
fn warm(hosts: usize) -> Network {
    let mut network = Network::new(hosts);
    (0..40).for_each(|_| (1..hosts).for_each(|server| network.echo(0, server, 10)));
    network.executed.clear();
    network.sent.clear();
    network
}

fn step(network: &mut Network, servers: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let calls = servers.into_iter().map(|server| network.new_call(server, ECHO, payload(10)));
    network.start_step(0, calls.collect())
}

/// Rule R7.
#[test]
fn a_peer_that_never_sends_a_welcome_holds_up_neither_its_step_nor_later_ones() {
    let mut network = warm(3);
    let steps = Vec::from_iter((0..2_000).map(|_| step(&mut network, [NOBODY, 1, 2])));
    network.run(5 * MS);
    assert!(steps.iter().all(|calls| calls[1..].iter().all(|&call| network.has_ended(call))));
    assert_eq!(network.finish(steps[0][0]), Err(Failure::NotExecuted(Refusal::Unreachable)));
    network.assert_nothing_is_left();
}

#[test]
fn a_queue_adds_only_its_own_length_to_a_call() {
    let mut network = warm(2);
    // A call each 100 us. Returns the packets that they took, and the longest of them.
    let mut run = |queue: Duration| {
        network.script = Box::new(move |packet| vec![queue * u32::from(packet.to == address(1))]);
        let mut calls = Vec::new();
        for nth in 0..2_000 {
            if nth == 1_000 {
                network.sent.clear();
            }
            calls.push((network.call(0, 1, ECHO, payload(10)), network.now));
            network.run(MS / 10);
        }
        network.run(queue * 2);
        let times = calls[1_000..].iter().map(|&(call, began)| network.ended_at(call) - began);
        (network.sent.iter().filter(|packet| packet.to == address(1)).count(), times.max().unwrap())
    };
    let (packets, longest) = run(10 * MS);
    assert!(packets <= 1_000 && longest < 11 * MS, "{packets} in {longest:?}");
    let (packets, longest) = run(Duration::ZERO);
    assert!(packets >= 1_000 && longest < MS / 10, "{packets} in {longest:?}");
}

/// Rule R5.
#[test]
fn a_thousand_calls_to_a_silent_peer_cost_a_hundred_retries_a_second() {
    let mut network = warm(2);
    network.hosts[1].frozen = true;
    step(&mut network, [1; 1_000]);
    network.run(1_000 * MS);
    let retries = network.hosts[0].express.counters().retries_sent;
    assert!((100..150).contains(&retries), "{retries}");
    network.assert_nothing_is_left();
}

/// Rule R5.
#[test]
fn calls_that_were_lost_together_are_repaired_as_fast_as_the_repairs_are_answered() {
    let mut network = warm(2);
    network.hosts[1].frozen = true;
    let calls = step(&mut network, [1; 1_000]);
    network.run(200 * MS);
    network.hosts[1].frozen = false;
    network.run(50 * MS);
    assert!(calls.iter().all(|&call| network.has_ended(call)));
}

/// Rule R5. Each bundle needs a retry of its own, and the budget's trickle alone would take seconds.
#[test]
fn the_repair_of_one_bundle_pays_for_the_next() {
    let mut network = warm(2);
    network.hosts[1].frozen = true;
    let mut calls = Vec::new();
    for _ in 0..500 {
        calls.extend(step(&mut network, [1]));
        network.run(US);
    }
    network.run(200 * MS);
    network.hosts[1].frozen = false;
    network.run(100 * MS);
    assert_eq!(calls.iter().filter(|&&call| !network.has_ended(call)).count(), 0);
}

/// Rule R5.
#[test]
fn a_loss_is_repaired_at_once_however_many_calls_wait_for_silent_peers() {
    let mut network = warm(2);
    step(&mut network, NOBODY..NOBODY + 20);
    network.run(505 * MS);
    let mut first = true;
    network.script =
        Box::new(
            move |packet| {
                if packet.to == address(1) && std::mem::take(&mut first) { Vec::new() } else { on_time() }
            },
        );
    let began = network.now;
    network.echo(0, 1, 10);
    assert!(network.now - began < 2_100 * US, "{:?}", network.now - began);
}

/// Rules R4 and R6.
#[test]
fn a_handler_that_is_always_slow_costs_two_packets_a_call() {
    let mut network = warm(2);
    for _ in 0..3 {
        network.sent.clear();
        let call = network.call(0, 1, HOLD, payload(10));
        network.run(10 * MS);
        let id = network.executed.last().unwrap().1.id;
        network.hosts[1].express.answer(network.now, id, Answer::Response(payload(3).into()));
        assert!(network.finish(call).is_ok());
    }
    assert_eq!(network.sent.len(), 2);
}

/// Rule R7. The port carries about 1,600 of these calls a second, and three times that is offered.
#[test]
fn an_overload_sheds_whole_steps_and_only_after_one_has_expired() {
    let mut network = warm(2);
    network.port_rate = Rate::from_gbps(0.001);
    let (began, mut steps) = (network.now, Vec::new());
    while network.now - began < Duration::from_secs(4) {
        steps.push((network.now, step(&mut network, [1; 10])));
        network.run(2 * MS);
        network.executed.clear();
    }
    network.run(400 * MS);
    let mut shed = Vec::new();
    for (issued, calls) in steps {
        assert!(network.has_ended(calls[9]), "the backlog outlasted the overload");
        let results =
            Vec::from_iter(calls.iter().map(|&call| network.finish(call).map_err(|it| it.outcome())));
        assert!(results.iter().all(|result| *result == results[0]) && results[0] != Err(Outcome::Unknown));
        shed.extend(results[0].is_err().then(|| network.ended_at(calls[0]) - issued));
    }
    assert!(shed[0] > 1_500 * MS && *shed.last().unwrap() < 200 * MS);
    network.assert_nothing_is_left();
}

/// Rule M3.
#[test]
fn a_large_head_gets_through_when_only_the_top_priority_does() {
    let mut network = warm(2);
    network.script = Box::new(|packet| if packet.priority.level() < 7 { Vec::new() } else { on_time() });
    let began = network.now;
    network.echo(0, 1, 8_000);
    assert!(network.now - began < 200 * MS);
}

/// Rules R4 and R6. A queue keeps order, so this is no queue, and a smaller window would not cure it.
#[test]
fn a_path_that_holds_half_of_its_packets_for_seconds_is_not_taken_for_an_overload() {
    for seed in 0..8 {
        let mut network = warm(5);
        let mut chance = fastrand::Rng::with_seed(seed);
        network.script =
            Box::new(move |_| vec![if chance.bool() { chance.u32(..3_000) * MS } else { Duration::ZERO }]);
        let (healed_at, mut calls) = (network.now + 2_600 * MS, Vec::new());
        while network.now < healed_at {
            let call = network.call(0, 1 + calls.len() % 4, ECHO, payload(10));
            calls.push((network.now, call));
            network.run(1_400 * US);
        }
        network.script = Box::new(|_| on_time());
        for (issued, call) in calls {
            let result = network.finish(call);
            assert!(result.is_ok() || issued + 1_500 * MS < healed_at, "seed {seed}: {result:?}");
        }
        assert_eq!(network.hosts[0].express.counters().steps_shed, 0, "seed {seed}");
    }
}

/// Rule R7.
#[test]
fn a_ping_passes_the_backlog() {
    let mut network = warm(3);
    network.hosts[1].frozen = true;
    step(&mut network, [1; 3_000]);
    let [call, ping] = [ECHO, Method::PING].map(|method| network.call(0, 2, method, payload(0)));
    network.run(MS);
    assert!(network.has_ended(ping) && !network.has_ended(call));
}

/// Rule R7. Two threads may start their steps in another order than they read the clock.
#[test]
fn waiting_steps_whose_times_are_out_of_order_both_leave() {
    let mut network = warm(2);
    step(&mut network, [1; 1_500]);
    let began = network.now;
    let steps = [2, 1].map(|us| {
        network.now = began + us * US;
        step(&mut network, [1])
    });
    assert!(steps.iter().all(|calls| network.finish(calls[0]).is_ok()));
}

/// Rule R6.
#[test]
fn an_urgent_call_passes_the_backlog() {
    let mut network = warm(3);
    network.hosts[1].frozen = true;
    step(&mut network, [1; 3_000]);
    let [call, urgent] = [false, true]
        .map(|urgent| network.start(0, NewCall { urgent, ..network.new_call(2, ECHO, payload(9)) }).0);
    network.run(MS);
    assert!(network.has_ended(urgent) && !network.has_ended(call));
}

/// Rule R7. Each thread reads the clock before it takes the lock, so a later step may bring an earlier time.
#[test]
fn steps_that_arrive_out_of_the_order_of_their_times_all_leave() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.run(MS);
    let calls = Vec::from_iter((0..5_000).map(|nth| {
        network.hosts[0].ahead = (nth % 2) * US;
        network.call(0, 1, ECHO, payload(10))
    }));
    assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
}

/// Rule R7. Losses have shrunk the window of a peer that then goes deaf, and every step has calls to it.
#[test]
fn a_dead_peers_full_window_soon_holds_up_no_call_to_another() {
    let mut network = Network::new(3);
    let mut calls = Vec::new();
    for round in 0..200 {
        let (mut chance, loss) = (fastrand::Rng::with_seed(round), [0.0, 0.5, 1.0, 1.0][round as usize / 50]);
        network.script =
            Box::new(
                move |packet| if packet.to == address(1) && chance.f64() < loss { vec![] } else { on_time() },
            );
        let step = [1, 1, 1, 1, 1, 1, 1, 1, 2].map(|to| network.new_call(to, ECHO, payload(1_000)));
        calls.push((network.now, network.start_step(0, step.into())[8]));
        network.run(10 * MS);
    }
    network.run(2_000 * MS);
    for (began, call) in calls {
        assert!(network.ended_at(call) < began + 500 * MS, "{:?}", network.ended_at(call) - began);
        assert!(network.finish(call).is_ok());
    }
}

/// Rule R6. A link that carries 2,000 packets a second, and buffers 25 ms of them, is offered twice that.
#[test]
fn a_few_held_packets_leave_few_calls_of_an_overload_unknown() {
    for calm_ms in [0, 2_000] {
        let mut network = Network::new(2);
        let clock = std::rc::Rc::new(std::cell::Cell::new(network.now));
        let (now, mut chance, mut free_at) = (clock.clone(), fastrand::Rng::with_seed(6), network.now);
        network.script = Box::new(move |packet| match free_at - now.get() {
            _ if packet.to == address(0) => on_time(),
            queue if queue > 25 * MS => vec![],
            queue => {
                free_at = now.get() + queue + 500 * US;
                vec![queue + 500 * US + 300 * MS * u32::from(chance.f64() < 0.05)]
            }
        });
        for _ in 0..calm_ms {
            network.call(0, 1, ECHO, payload(1_000));
            network.run(MS);
            clock.set(network.now);
        }
        let mut calls = Vec::new();
        for nth in 0..48_000 {
            calls.extend((nth < 40_000).then(|| network.call(0, 1, ECHO, payload(1_000))));
            network.run(250 * US);
            clock.set(network.now);
            network.sent.clear();
        }
        let unknown = calls
            .into_iter()
            .filter(|&call| matches!(network.finish(call), Err(Failure::Unknown(_))))
            .count();
        assert!(unknown < 40, "{unknown} calls ended unknown after {calm_ms} ms of calm");
    }
}

/// Rule R7. Half of one peer's packets are held. It has large calls, whose priority could explain the reordering.
#[test]
fn a_peer_that_hardly_answers_gets_no_call_to_another_refused() {
    let (mut network, mut calls) = (Network::new(3), Vec::new());
    for round in 0..500 {
        if round == 200 {
            let mut chance = fastrand::Rng::with_seed(1);
            network.script = Box::new(move |packet| {
                match [packet.from, packet.to].map(host_at).contains(&1) && chance.bool() {
                    true => vec![chance.u32(..3_000) * MS],
                    false => on_time(),
                }
            });
        }
        let step = [1, 1, 1, 1, 1, 1, 1, 1, 2].map(|to| network.new_call(to, ECHO, payload(3_000)));
        calls.push(network.start_step(0, step.into())[8]);
        network.run(10 * MS);
    }
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_err()).count(), 0);
}

/// Rule R7. Host 3's link carries a tenth of the calls.
#[test]
fn a_slow_peer_holds_up_no_other_call_of_a_step_that_is_split() {
    for splits in [false, true] {
        let (mut network, mut free_at, mut healthy) = (warm(4), Time(0), Vec::new());
        let clock = std::rc::Rc::new(std::cell::Cell::new(network.now));
        let now = clock.clone();
        network.script = Box::new(move |packet| {
            if packet.to != address(3) {
                return on_time();
            }
            free_at = free_at.max(now.get()) + 10 * US * packet.bytes.len() as u32;
            vec![free_at - now.get()]
        });
        for _ in 0..6_000 {
            clock.set(network.now);
            let calls = [1, 2, 3].map(|server| network.new_call(server, ECHO, payload(1_000)));
            let calls = network.start_step_with_handles(0, calls.into());
            if splits {
                network.hosts[0].express.split_step(network.now, calls[0].1);
            }
            healthy.extend(calls[..2].iter().map(|&(call, _)| (network.now, call)));
            network.run(MS);
            network.hosts[0].express.cancel(network.now, calls[2].1);
        }
        let held_up = healthy.into_iter().filter(|&(began, call)| {
            network.finish(call).is_err() || network.ended_at(call) > began + 100 * MS
        });
        let held_up = held_up.count();
        assert_eq!(held_up == 0, splits, "{held_up} were held up");
    }
}
