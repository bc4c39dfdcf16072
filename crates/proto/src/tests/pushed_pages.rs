//! Requests that travel as pages (rules E6 to E8).

use std::time::Duration;

use bytes::Bytes;

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Answered at once, with nothing.
const SINK: Method = Method::named("sink");

/// Different for each `index`.
fn page(index: usize, length: usize) -> Bytes {
    payload(length + index).slice(index..)
}

/// Host 0 has taken a push from each of so many `callers`, one after another, and the last of them has a lease.
fn network_of(callers: usize) -> Network {
    let mut network = Network::new(1 + callers);
    for caller in 1..=callers {
        network.run(60 * MS);
        let call = network.call(caller, 0, SINK, payload(20_000));
        assert!(network.finish(call).is_ok());
    }
    (network.sent, network.executed) = Default::default();
    network
}

/// Has the callers push pages of these `lengths` all at once, and checks that each ran once with every byte.
fn push_all(network: &mut Network, lengths: &[usize]) -> Vec<usize> {
    let callers = network.hosts.len() - 1;
    let push = |at: usize| network.call(callers - at % callers, 0, SINK, page(at, lengths[at]));
    let calls = Vec::from_iter((0..lengths.len()).map(push));
    calls.iter().for_each(|&call| assert_eq!(network.finish(call), Ok(Bytes::new())));
    let mut ran = Vec::from_iter(network.executed.drain(..).map(|(_, request)| request.body));
    for (at, &length) in lengths.iter().enumerate() {
        let wanted = page(at, length);
        ran.swap_remove(ran.iter().position(|body| *body == wanted).expect("it has arrived whole"));
    }
    assert!(ran.is_empty());
    calls
}

fn counters(network: &Network) -> Counters {
    network.hosts[0].express.counters()
}

#[test]
fn a_lone_push_takes_one_round_trip_under_a_lease_and_two_once_that_is_over() {
    let mut network = network_of(1);
    network.script = Box::new(|_| vec![200 * US]);
    for (pause, round_trips) in [(MS, 1), (MS, 1), (60 * MS, 2), (MS, 1)] {
        network.run(pause);
        let began = network.now;
        push_all(&mut network, &[100_000]);
        assert_eq!((network.now - began).as_micros() / 420, round_trips);
    }
    assert_eq!(counters(&network).pages_received, 4);
    assert!(network.sent.iter().all(|packet| packet.bytes[0] != kind::DATA));
    network.assert_nothing_is_left();
}

#[test]
fn a_push_of_any_length_arrives_whole() {
    let mut network = network_of(1);
    let lengths = (8_193..11_100).step_by(7).chain([(128 << 10) - 1, 128 << 10, (128 << 10) + 1, 256 << 10]);
    let count = lengths.inspect(|&length| _ = push_all(&mut network, &[length])).count();
    push_all(&mut network, &[(256 << 10) + 1]);
    assert_eq!(counters(&network).pages_received, count as u64);
    push_all(&mut network, &[20_000, 1 << 20, (1 << 20) + 1]);
    assert_eq!(counters(&network).pages_received, count as u64 + 2);
    network.assert_nothing_is_left();
}

/// The pages take the link for 15 ms.
#[test]
fn many_pushers_get_no_lease_and_their_pages_fill_the_link_with_a_short_queue() {
    let mut network = network_of(20);
    let began = network.now;
    let calls = Vec::from_iter((0..280).map(|at| network.call(1 + at % 20, 0, SINK, payload(64_000))));
    for _ in 0..10 {
        network.run(MS);
        let (asked, short) = (network.now, network.call(1, 0, SINK, payload(100)));
        assert!(network.finish(short).is_ok() && network.now - asked < 400 * US, "{:?}", network.now - asked);
    }
    assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
    assert!(network.now - began < 17 * MS, "{:?}", network.now - began);
    assert_eq!(counters(&network).pages_received, 280);

    let grants = counters(&network).grants_sent;
    network.executed.clear();
    push_all(&mut network, &[20_000; 20]);
    assert_eq!(counters(&network).grants_sent, grants + 20);
    network.assert_nothing_is_left();
}

#[test]
fn a_short_push_passes_longer_ones_that_wait() {
    let mut network = network_of(3);
    let calls = push_all(&mut network, &[[256 << 10; 8].as_slice(), &[16_384]].concat());
    assert!(calls[..8].iter().all(|&long| network.ended_at(calls[8]) < network.ended_at(long)));
    assert_eq!(counters(&network).pages_received, 9);
}

#[test]
fn pushes_run_once_and_whole_through_loss_copies_and_reordering() {
    let (mut as_pages, mut repaired, mut in_bulk) = (0, 0, 0);
    for seed in 0..90 {
        let (mut network, mut chance) = (network_of(1 + seed as usize % 2), fastrand::Rng::with_seed(seed));
        let lengths = Vec::from_iter((0..24).map(|_| 8_193 + (chance.usize(..300_000) >> chance.u8(..4))));
        let odds = [12, 50, 1_000][seed as usize % 3];
        network.script = Box::new(move |_| match chance.u32(..odds) {
            0 => vec![],
            1 => vec![US, 50 * US],
            2 => vec![300 * US],
            _ => on_time(),
        });
        lengths[..4].iter().for_each(|&length| _ = push_all(&mut network, &[length]));
        push_all(&mut network, &lengths[4..]);
        (as_pages, repaired) =
            (as_pages + counters(&network).pages_received, repaired + counters(&network).pages_repaired);
        in_bulk += network.sent.iter().filter(|packet| packet.bytes[0] == kind::DATA).count();
        network.assert_nothing_is_left();
    }
    assert!(as_pages > 100 && repaired > 100 && in_bulk > 100, "CONTROL: {as_pages}, {repaired}, {in_bulk}");
}

#[test]
fn the_bulk_lane_takes_over_a_push_whose_packets_have_become_too_long() {
    let mut network = network_of(1);
    network.script = Box::new(|packet| if packet.bytes.len() > 1_300 { vec![] } else { on_time() });
    push_all(&mut network, &[100_000]);
    network.assert_nothing_is_left();
}

/// The pages take the link for 0.2 s.
#[test]
fn a_backlog_of_pushes_goes_to_the_scheduler_and_pages_return_after_it() {
    let mut network = network_of(2);
    let began = network.now;
    push_all(&mut network, &[1 << 20; 220]);
    let before = counters(&network).pages_received;
    assert!((20..60).contains(&before) && network.longest_stall < 100 * MS, "{before}");
    // The backlog stands for three times the longest wait, and the next answer after that offers pages.
    network.run(3 * (network.now - began) - 3 * MS);
    push_all(&mut network, &[100_000]);
    network.run(3 * MS);
    (0..2).for_each(|_| _ = push_all(&mut network, &[100_000]));
    assert_eq!(counters(&network).pages_received, before + 1);
    network.assert_nothing_is_left();
}

#[test]
fn a_caller_that_dies_amid_its_pushes_holds_up_another_only_once() {
    let mut network = network_of(2);
    (0..50).for_each(|_| _ = network.call(1, 0, SINK, payload(1 << 20)));
    network.run(MS);
    network.hosts[1].frozen = true;
    let (began, call) = (network.now, network.call(2, 0, SINK, payload(256 << 10)));
    assert!(network.finish(call).is_ok() && network.now - began < 30 * MS, "{:?}", network.now - began);
    network.assert_nothing_is_left();
}

#[test]
fn a_push_that_is_cut_never_runs_there_and_moves_to_a_successor_unless_it_was_cancelled() {
    for restarts in [false, true] {
        let mut network = network_of(1);
        let (call, handle) = network.start(1, network.new_call(0, SINK, page(0, 256 << 10)));
        network.run(60 * US);
        assert!(counters(&network).page_bytes_received > 0);
        if restarts {
            network.restart(0)
        } else {
            network.hosts[1].express.cancel(network.now, handle)
        }
        let result = if restarts { Ok(Bytes::new()) } else { Err(Failure::NotExecuted(Refusal::Cancelled)) };
        assert_eq!(network.finish(call), result);
        network.run(100 * MS);
        assert!(
            network.executed.iter().map(|(_, it)| it.body.clone()).eq(restarts.then(|| page(0, 256 << 10)))
        );
        network.assert_nothing_is_left();
    }
}

/// Rule E8. The caller's packets are lost in turn, in a lone push and in a flood.
#[test]
fn one_lost_packet_costs_a_push_a_few_milliseconds_and_no_hand_over() {
    for (lengths, packets) in [(&[20_000][..], 0..17), (&[250_000], 85..100), (&[20_000; 400], 700..760)] {
        for lost in packets {
            let (mut network, mut count) = (network_of(1), 0..);
            network.script =
                Box::new(
                    move |packet| {
                        if packet.is_callers && count.next() == Some(lost) { vec![] } else { on_time() }
                    },
                );
            let began = network.now;
            push_all(&mut network, lengths);
            let on_the_link = lengths.iter().sum::<usize>() as u32 * Duration::from_nanos(1);
            assert!(network.now - began < on_the_link + 6 * MS, "{:?}, {lost}", network.now - began);
            assert_eq!(counters(&network).pages_received, lengths.len() as u64, "{lost}");
            network.assert_nothing_is_left();
        }
    }
}

/// Rule O4. Only the server's grants and fetches arrive, so only the caller can say that a call was not executed.
#[test]
fn no_page_that_its_caller_calls_not_executed_has_run() {
    let (mut denied, mut ran) = (0, 0);
    for seed in 0..300 {
        let (mut network, mut random) = (network_of(1), fastrand::Rng::with_seed(seed));
        let (mut fates, deaf_after) = (random.fork(), random.usize(..12));
        let mut heard = 0;
        network.script = Box::new(move |packet| {
            heard += usize::from(packet.bytes[0] == kind::FROM_SERVER);
            match packet.bytes[0] {
                kind::FROM_SERVER | kind::DONE if heard > deaf_after => vec![],
                _ => (0..[0, 2, 1][fates.usize(..60).min(2)]).map(|_| fates.u32(1..300) * US).collect(),
            }
        });
        let mut calls = Vec::new();
        for nth in 0..6 {
            let length = [9_000, 30_000, 250_000][random.usize(..3)] + nth;
            let timeout = [random.u32(1..30) * MS, MAX_TIMEOUT][random.usize(..2)];
            let (call, handle) =
                network.start(1, NewCall { timeout, ..network.new_call(0, SINK, payload(length)) });
            network.run(random.u32(..3_000) * US);
            if timeout == MAX_TIMEOUT {
                network.hosts[1].express.cancel(network.now, handle);
            }
            calls.push((call, length));
        }
        network.run(2_000 * MS);
        for (call, length) in calls {
            let runs = network.executed.iter().filter(|(_, request)| request.body.len() == length).count();
            let is_denied = network.finish(call).is_err_and(|it| it.outcome() == Outcome::NotExecuted);
            assert!(runs <= usize::from(!is_denied), "seed {seed}: {length} bytes ran {runs} times");
            denied += usize::from(is_denied);
        }
        ran += counters(&network).pages_received;
        network.assert_nothing_is_left();
    }
    assert!(denied > 100 && ran > 100, "CONTROL: {denied} were denied, and {ran} ran");
}

/// Rule E7. The window would take this link for 0.1 s.
#[test]
fn pushes_on_a_very_slow_link_are_not_sent_twice_for_long() {
    let mut network = network_of(1);
    network.port_rate = Rate::from_gbps(0.01);
    for step in 0..6 {
        let before = network.hosts[1].express.counters().page_bytes_sent;
        push_all(&mut network, &[80_000; 12]);
        let in_pages = network.hosts[1].express.counters().page_bytes_sent - before;
        assert!(in_pages <= if step == 0 { 256 << 10 } else { 0 }, "{in_pages} bytes in step {step}");
        network.run(3_500 * MS);
    }
}
