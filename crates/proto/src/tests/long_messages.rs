//! Grants: their order, their budget, and deadlines.

use super::network::*;
use crate::*;
use bytes::Bytes;

const SINK: Method = Method(3);

/// Rules G3 and B1.
#[test]
fn the_shortest_message_finishes_first_and_the_link_stays_full() {
    let mut network = Network::new(5);
    let began = network.now;
    let calls = [1, 2, 3, 4].map(|host| network.call(host, 0, SINK, payload((5 - host) * 3_000_000)));
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    assert!(calls.is_sorted_by(|&longer, &shorter| network.ended_at(shorter) < network.ended_at(longer)));
    assert!(Rate::of(30_000_000, network.now - began) > Rate::from_gbps(9.1));
    network.assert_nothing_is_left();
}

/// Rules G8 and G9.
#[test]
fn a_sender_serves_its_shortest_message_first() {
    let mut network = Network::new(4);
    let began = network.now;
    let calls = [1, 2, 3].map(|host| network.call(0, host, SINK, payload((4 - host) * 4_000_000)));
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    assert!(network.ended_at(calls[2]) - began < 4_500 * US);
    assert!(Rate::of(24_000_000, network.now - began) > Rate::from_gbps(9.0));
    network.assert_nothing_is_left();
}

/// Rules G5 and A5.
#[test]
fn waiting_messages_keep_moving_in_little_memory() {
    let mut network = Network::new(21);
    let shard = payload(8_000_000);
    let calls: Vec<_> = (1..=20).map(|host| network.call(host, 0, SINK, shard.clone())).collect();
    network.run(70 * MS);
    assert!(network.hosts[0].bulk.held_bytes() < 4 * shard.len());
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    assert!(
        network.longest_stall > 20 * MS && network.longest_stall < 60 * MS,
        "{:?}",
        network.longest_stall
    );
}

/// Rule G7.
#[test]
fn credit_held_by_silent_senders_goes_to_the_others() {
    let mut network = Network::new(12);
    (1..=10).for_each(|host| _ = network.call(host, 0, SINK, payload(5_000_000)));
    let healthy = network.call(11, 0, SINK, payload(6_000_000));
    network.run(MS);
    (1..=10).for_each(|host| network.hosts[host].frozen = true);
    let frozen_at = network.now;
    assert!(network.finish(healthy).is_ok());
    assert!(network.now - frozen_at < 9 * MS, "{:?}", network.now - frozen_at);
    network.assert_nothing_is_left();
}

/// Rules G2 and G7.
#[test]
fn a_sender_that_wakes_from_a_pause_answers_only_the_last_fairness_grant() {
    let mut network = Network::new(2);
    let call = network.call(1, 0, SINK, payload(5_000_000));
    network.run(MS);
    network.hosts[1].frozen = true;
    network.run(10 * MS);
    let asleep_from = network.sent.len();
    network.run(400 * MS);

    let waiting = network.sent.split_off(asleep_from);
    assert!(waiting.len() > 10);
    waiting.iter().for_each(|grant| {
        network.hosts[1].bulk.handle_packet(network.now, grant.addresses(), &grant.bytes, false)
    });
    network.hosts[1].frozen = false;
    network.run(US);
    let answers = network.sent[asleep_from..].iter().filter(|packet| packet.bytes[0] == wire::kind::DATA);
    assert!(answers.filter(|packet| packet.priority >= Priority::TOP).count() == 1);
    assert!(network.finish(call).is_ok());
    network.assert_nothing_is_left();
}

/// Rules G7 and B2.
#[test]
fn the_link_is_full_again_soon_after_the_better_half_of_an_incast_freezes() {
    let (mut network, shard) = (Network::new(51), payload(16_000_000));
    (1..=50).for_each(|host| _ = network.call(host, 0, SINK, shard.slice(..15_000_000 + 20_000 * host)));
    network.run(5 * MS);
    (1..=25).for_each(|host| network.hosts[host].frozen = true);
    let rates = Vec::from_iter((0..40).map(|_| {
        let before = network.hosts[0].bulk.counters().bulk_bytes_received;
        network.run(MS);
        Rate::of((network.hosts[0].bulk.counters().bulk_bytes_received - before) as usize, MS)
    }));
    let full_after_ms = rates.iter().rposition(|&rate| rate < Rate::from_gbps(9.0)).map_or(0, |ms| ms + 1);
    println!("The link was full again after {full_after_ms} ms");
    assert!(full_after_ms <= 20, "{rates:?}");
}

/// Rule A3.
#[test]
fn what_cannot_fit_is_refused_early_and_the_rest_finishes() {
    let mut network = Network::new(21);
    let (began, shard) = (network.now, payload(32_000_000));
    let calls: Vec<_> = (1..=20)
        .map(|host| {
            network.start(host, NewCall { timeout: 400 * MS, ..network.new_call(0, SINK, shard.clone()) }).0
        })
        .collect();
    let mut finished = 0;
    for call in calls {
        match network.finish(call) {
            Ok(_) => finished += 1,
            Err(Failure::NotExecuted(Refusal::Overloaded { .. })) => {
                assert!(network.ended_at(call) - began < 150 * MS)
            }
            Err(failure) => panic!("{failure}"),
        }
    }
    assert!((12..=14).contains(&finished), "{finished}");
    assert_eq!(network.executed.len(), finished);
}

/// Rule A5.
#[test]
fn a_mid_size_message_does_not_wait_for_a_wave_that_is_pressed() {
    let mut network = Network::new(12);
    let shard = payload(32_000_000);
    let wave: Vec<_> = (1..=10)
        .map(|host| {
            network.start(host, NewCall { timeout: 360 * MS, ..network.new_call(0, SINK, shard.clone()) }).0
        })
        .collect();
    network.run(100 * MS);
    let (began, call) = (network.now, network.call(11, 0, SINK, payload(300_000)));
    assert!(network.finish(call).is_ok());
    assert!(network.now - began < 2 * MS, "{:?}", network.now - began);
    assert!(wave.iter().all(|&call| network.finish(call).is_ok()));
}

/// Rule B5. The wave needs a third of its time, but a sender that waits its turn sends too little for its own plan.
#[test]
fn a_sender_that_only_waits_for_grants_is_not_short_of_time() {
    let mut network = Network::new(9);
    network.port_rate = Rate::from_gbps(0.1);
    let wave = Vec::from_iter((1..=8).map(|host| network.call(host, 0, SINK, payload(1_000_000))));
    while !wave.iter().all(|&call| network.has_ended(call)) {
        network.run(5 * MS);
        assert!(!network.hosts.iter().any(|host| host.bulk.is_time_short()));
    }
    assert!(wave.iter().all(|&call| network.finish(call).is_ok()));
}

#[test]
fn messages_wait_for_memory_rather_than_fail() {
    let mut network = Network::with(5, Config { memory_bytes: 3_000_000, ..Config::default() });
    let calls = [1, 2, 3, 4].map(|host| network.call(host, 0, SINK, payload(2_000_000)));
    let too_large = network.call(1, 0, SINK, payload(3_000_001));
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    assert_eq!(network.finish(too_large), Err(Failure::NotExecuted(Refusal::TooLarge)));
    assert!(network.hosts[0].bulk.counters().memory_waits > 0);
    network.assert_nothing_is_left();
}

#[test]
fn a_request_in_two_parts_arrives_as_one_wherever_it_is_cut() {
    let mut network = Network::new(2);
    for (length, cut) in [(100, 1), (100, 100), (90_000, 30), (90_000, 5_000), (90_000, 90_000)] {
        let body = [payload(length).slice(..cut), payload(length).slice(cut..)].into_iter().collect();
        let (call, _) = network.start(0, NewCall { body, ..network.new_call(1, ECHO, Bytes::new()) });
        assert_eq!(network.finish(call), Ok(payload(length)));
    }
    network.assert_nothing_is_left();
}

#[test]
fn a_response_goes_into_the_callers_buffer_if_it_fits() {
    let mut network = Network::new(2);
    for (length, room) in [(0, 0), (100, 100), (100, 99), (90_000, 100_000), (90_000, 89_999)] {
        let buffer = vec![0; room];
        let place = buffer.as_ptr();
        let call = NewCall { into: Some(Box::new(buffer)), ..network.new_call(1, ECHO, payload(length)) };
        let (call, _) = network.start(0, call);
        let result = network.finish(call);
        if length <= room {
            assert_eq!(result, Ok(payload(length)));
            assert!(length == 0 || result.as_ref().map(|response: &Bytes| response.as_ptr()) == Ok(place));
        } else {
            let fault = Fault::BufferTooSmall { response_bytes: length, buffer_bytes: room };
            assert_eq!(result, Err(Failure::Executed(fault)));
        }
    }
    network.assert_nothing_is_left();
}

/// Rule G5.
#[test]
fn a_long_message_moves_even_when_only_the_top_priority_gets_through() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| if packet.priority.level() == 7 { on_time() } else { Vec::new() });
    network.echo(0, 1, 20_000);
    assert!(network.longest_stall < 100 * MS, "{:?}", network.longest_stall);
    network.assert_nothing_is_left();
}

/// Rule A5.
#[test]
fn a_sender_that_stalls_keeps_its_buffer_while_another_waits_only_for_its_own_half_of_the_memory() {
    let mut network = Network::with(3, Config { memory_bytes: 16_000_000, ..Config::default() });
    network.port_rate = Rate::from_gbps(1.0);
    let stalled = network.call(2, 0, SINK, payload(1_000_000));
    network.run_until(network.now + 10 * MS, |network| network.hosts[2].bulk.counters().packets_sent > 0);
    network.hosts[2].frozen = true;
    let shard = payload(5_000_000);
    (0..30).for_each(|_| _ = network.call(1, 0, SINK, shard.clone()));
    network.run(700 * MS);
    assert!(network.hosts[0].bulk.counters().memory_waits > 0);
    network.hosts[2].frozen = false;
    assert_eq!(network.finish(stalled).err(), None);
}

/// Rule A5.
#[test]
fn the_heads_of_many_waiting_messages_do_not_keep_them_all_out_of_memory() {
    let mut network = Network::with(2, Config { memory_bytes: 1_000_000, ..Config::default() });
    let shard = payload(200_000);
    let calls: Vec<_> = (0..500).map(|_| network.call(1, 0, SINK, shard.clone())).collect();
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    network.assert_nothing_is_left();
}

/// Rule A5.
#[test]
fn the_turns_of_thousands_of_waiting_messages_stay_within_the_memory_and_leave_room_for_another_peers() {
    const MEMORY_BYTES: usize = 16_000_000;
    let mut network = Network::with(3, Config { memory_bytes: MEMORY_BYTES, ..Config::default() });
    let shard = payload(5_000_000);
    (0..3_000).for_each(|_| _ = network.call(1, 0, SINK, shard.clone()));
    for _ in 0..100 {
        network.run(10 * MS);
        let held = network.hosts[0].bulk.held_bytes();
        assert!(held <= MEMORY_BYTES, "one peer holds {held} bytes");
    }
    let other = network.call(2, 0, SINK, payload(1_000_000));
    assert_eq!(network.finish(other).err(), None);
}

/// Two peers have sent more to host 0 than its memory has room for, even by fairness grants.
fn network_with_full_memory() -> Network {
    let mut network = Network::with(4, Config { memory_bytes: 16_000_000, ..Config::default() });
    let shard = payload(1_000_000);
    (0..2_000).for_each(|call| _ = network.call(2 + call % 2, 0, SINK, shard.clone()));
    network.run(300 * MS);
    network
}

/// Rule A5.
#[test]
fn waiting_messages_of_dead_senders_get_no_buffers_though_their_turns_had_no_room() {
    let mut network = network_with_full_memory();
    network.hosts[2..].iter_mut().for_each(|host| host.frozen = true);
    network.run(100 * MS);
    let (began, live) = (network.now, network.call(1, 0, SINK, payload(3_000_000)));
    assert_eq!(network.finish(live).err(), None);
    assert!(network.now - began < 500 * MS, "it took {:?}", network.now - began);
    network.assert_nothing_is_left();
}

/// Rule A5.
#[test]
fn a_message_keeps_moving_while_other_peers_fill_the_memory() {
    let mut network = network_with_full_memory();
    let other = network.call(1, 0, SINK, payload(3_000_000));
    assert_eq!(network.finish(other).err(), None);
    assert!(network.longest_stall < 500 * MS, "it stalled for {:?}", network.longest_stall);
}

/// Rule A5. The link needs 1.2 s for all.
#[test]
fn thousands_of_messages_keep_moving_at_a_receiver_with_little_memory() {
    let longest_stall = |memory_bytes| {
        let mut network = Network::with(9, Config { memory_bytes, ..Config::default() });
        network.port_rate = Rate::from_gbps(1.0);
        let page = payload(23_000);
        let calls = Vec::from_iter((0..6_000).map(|nth| network.call(1 + nth % 8, 0, SINK, page.clone())));
        assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
        network.longest_stall
    };
    assert!(longest_stall(2_000_000_000) < 500 * MS, "CONTROL: one stalls with much memory too");
    lanebreak_test_support::expect_failure("bug-a-backlog-beyond-the-memory-stalls", "one stalled", || {
        let stall = longest_stall(4_000_000);
        assert!(stall < 500 * MS, "one stalled for {stall:?}");
    });
}

/// Rule G6. Repeats go before all other fairness grants, so they are only for a sender that is heard.
#[test]
fn the_turns_of_a_dead_sender_are_not_repeated() {
    let mut network = Network::new(2);
    network.port_rate = Rate::from_gbps(0.1);
    network.call(1, 0, SINK, payload(10_000_000));
    network.run(20 * MS);
    network.hosts[1].frozen = true;
    network.run(490 * MS);
    let turns = network.hosts[0].bulk.counters().fairness_grants_sent;
    assert!((8..=10).contains(&turns), "{turns} turns in ten rounds");
}

/// Rule G7.
#[test]
fn a_receiver_that_was_paused_does_not_take_the_pause_for_a_round_trip() {
    let mut network = Network::new(2);
    let paused = network.call(1, 0, SINK, payload(10_000));
    network.run_until(network.now + MS, |network| network.hosts[1].bulk.counters().packets_sent > 0);
    network.now = network.now + 1_500 * MS;
    assert!(network.finish(paused).is_ok());

    network.script =
        Box::new(|packet| if packet.bytes[0] == crate::wire::kind::GRANT { Vec::new() } else { on_time() });
    let (began, next) = (network.now, network.call(1, 0, SINK, payload(10_000)));
    network.run(200 * US);
    network.script = Box::new(|_| on_time());
    assert!(network.finish(next).is_ok());
    assert!(network.now - began < 100 * MS, "{:?}", network.now - began);
}

/// Rule B1. Each port here is one queue, so a short call's time tells how much is in it.
#[test]
fn however_many_send_at_once_less_than_half_a_port_is_queued() {
    let mut network = Network::new(32);
    network.echo(31, 0, 10);
    let shard = payload(1_000_000);
    let calls: Vec<_> = (1..=30).map(|host| network.call(host, 0, SINK, shard.clone())).collect();
    while !calls.iter().all(|&call| network.has_ended(call)) {
        let began = network.now;
        network.echo(31, 0, 10);
        assert!(Rate::from_gbps(10.0).bytes_in(network.now - began) < 500_000, "{:?}", network.now - began);
    }
}

/// Rules R2 and G7.
#[test]
fn what_waits_a_long_time_in_a_queue_is_not_sent_over_and_over() {
    for (slow_sender, length) in [(0, 8_000), (1, 8_000), (0, 9_000), (1, 9_000)] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.sent.clear();
        let is_slow = move |packet: &Packet| host_at(packet.from) == slow_sender;
        network.script = Box::new(move |packet| vec![MS * if is_slow(packet) { 200 } else { 0 }]);
        network.echo(0, 1, length);
        let full = network.sent.iter().filter(|packet| is_slow(packet) && packet.bytes.len() > 200);
        let bytes: usize = full.map(|packet| packet.bytes.len()).sum();
        assert!(bytes < 5 * length / 2, "{bytes} bytes from host {slow_sender} for {length}");
    }
}

/// Rule O7. A session with this much memory has room for under 3,000 long requests at once, and the link needs 0.16 s for all.
#[test]
fn long_requests_beyond_their_sessions_share_wait_for_room() {
    let page = payload(20_000);
    for pages in [3_000, 6_000, 10_000] {
        let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
        let calls = Vec::from_iter((0..pages).map(|_| network.call(1, 0, SINK, page.clone())));
        let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
        assert!(failures.is_empty(), "{} of {pages} failed, such as {:?}", failures.len(), failures[0]);
        network.assert_nothing_is_left();
    }
}

/// Rule O7.
#[test]
fn long_requests_that_never_find_room_are_refused_in_time() {
    let (mut network, shard) =
        (Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() }), payload(1_000_000));
    let calls = Vec::from_iter((0..6_000).map(|_| network.call(1, 0, SINK, shard.clone())));
    let unknown = calls.into_iter().filter(|&call| matches!(network.finish(call), Err(Failure::Unknown(_))));
    assert_eq!(unknown.count(), 0);
}

/// Rule O7. The link needs 0.16 s for the long requests, and the short calls add next to nothing.
#[test]
fn short_calls_beside_a_burst_of_long_requests_are_served() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    network.echo(1, 0, 10);
    let page = payload(20_000);
    let pages = Vec::from_iter((0..10_000).map(|_| network.call(1, 0, SINK, page.clone())));
    let calls = Vec::from_iter((0..100).map(|_| {
        network.run(2 * MS);
        network.call(1, 0, ECHO, payload(10))
    }));
    assert!(pages.into_iter().all(|page| network.finish(page).is_ok()));
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
    assert!(failures.iter().all(|failure| matches!(failure, Failure::NotExecuted(_))), "{failures:?}");
    assert!(failures.is_empty(), "{} short calls were refused: {:?}", failures.len(), failures[0]);
}

/// Rule O7. The link has time for under two thirds of the long requests, and the short calls add next to nothing.
#[test]
fn short_calls_beside_long_requests_that_have_no_time_to_wait_are_served() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    network.echo(1, 0, 10);
    let page = payload(20_000);
    for _ in 0..10_000 {
        network.start(1, NewCall { timeout: 100 * MS, ..network.new_call(0, SINK, page.clone()) });
    }
    let calls = Vec::from_iter((0..100).map(|_| {
        network.run(2 * MS);
        network.call(1, 0, ECHO, payload(10))
    }));
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
    assert!(failures.is_empty(), "{} short calls were refused", failures.len());
}

/// Rule O7. The link needs 0.1 s for all.
#[test]
fn a_burst_of_long_requests_with_a_short_timeout_is_served() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    let page = payload(20_000);
    let calls = Vec::from_iter((0..6_000).map(|_| {
        network.start(1, NewCall { timeout: 600 * MS, ..network.new_call(0, SINK, page.clone()) }).0
    }));
    let failures = Vec::from_iter(calls.into_iter().filter_map(|call| network.finish(call).err()));
    assert!(failures.is_empty(), "{} failed, such as {:?}", failures.len(), failures[0]);
}

/// Rule R3. Most of these calls are polled only rarely.
#[test]
fn a_restart_soon_moves_or_ends_thousands_of_calls_that_wait_in_the_bulk_lane() {
    for after in [150, 230, 310].map(|ms| ms * MS) {
        let mut network = Network::new(2);
        network.port_rate = Rate::from_gbps(0.5);
        let page = payload(20_000);
        let calls = Vec::from_iter((0..3_000).map(|_| network.call(1, 0, SINK, page.clone())));
        network.run(after);
        assert!(calls.iter().filter(|&&call| !network.has_ended(call)).count() > 1_000);
        network.restart(0);
        network.run(100 * MS);
        let open = calls.iter().filter(|&&call| !network.has_ended(call)).count() as u64;
        assert!(open <= network.hosts[1].express.counters().calls_moved, "after {after:?}");
        for &call in &calls {
            assert_ne!(network.finish(call), Err(Failure::Unknown(Doubt::TimedOut)), "after {after:?}");
        }
    }
}

/// Rule O7. Each burst is over long before the next.
#[test]
fn bursts_of_long_requests_that_keep_coming_are_served_like_the_first() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    let page = payload(9_000);
    for burst in 0..4 {
        let calls = Vec::from_iter((0..6_000).map(|_| {
            network.start(1, NewCall { timeout: 600 * MS, ..network.new_call(0, SINK, page.clone()) }).0
        }));
        network.run(450 * MS);
        let failed = calls.into_iter().filter(|&call| network.finish(call).is_err()).count();
        assert!(failed == 0, "{failed} of burst {burst} failed");
    }
}

/// How many calls fail of so many `bursts` of `count` requests of 9 KB, over a link of 10 Gbit/s.
fn failed_in_bursts(
    memory_bytes: usize,
    bursts: usize,
    count: usize,
    every: Duration,
    timeout: Duration,
) -> usize {
    let mut network = Network::with(2, Config { memory_bytes, ..Config::default() });
    let (page, mut calls) = (payload(9_000), Vec::new());
    for _ in 0..bursts {
        calls.extend(
            (0..count)
                .map(|_| network.start(1, NewCall { timeout, ..network.new_call(0, SINK, page.clone()) }).0),
        );
        network.run(every);
    }
    calls.into_iter().filter(|&call| network.finish(call).is_err()).count()
}

/// Rule O7. They need half of the link, and each is over only just before the next.
#[test]
fn bursts_of_long_requests_with_hardly_a_break_between_them_are_served() {
    assert_eq!(failed_in_bursts(128 << 20, 14, 6_000, 90 * MS, 600 * MS), 0);
}

/// Rule O7. They need two thirds of the link.
#[test]
fn bursts_of_long_requests_that_run_into_each_other_are_served() {
    assert_eq!(
        [1 << 30, 128 << 20].map(|bytes| failed_in_bursts(bytes, 9, 4_000, 45 * MS, 300 * MS)),
        [0; 2]
    );
}

/// Rule O7.
#[test]
fn thirty_bursts_of_long_requests_that_run_into_each_other_are_served() {
    let failed = |memory_bytes| failed_in_bursts(memory_bytes, 30, 4_000, 45 * MS, 300 * MS);
    assert_eq!(failed(1 << 30), 0, "CONTROL: they fail with much memory too");
    assert_eq!(failed(128 << 20), 0);
}

/// Rule O7. A request that has been refused is recorded too, but that is no sign that a burst is over.
#[test]
fn a_lasting_overload_of_long_requests_is_not_taken_for_one_burst_after_another() {
    let mut network = Network::with(2, Config { memory_bytes: 128 << 20, ..Config::default() });
    network.port_rate = Rate::from_gbps(1.0);
    let page = payload(9_000);
    let mut calls = Vec::new();
    for _ in 0..160 {
        calls.extend((0..200).map(|_| {
            network.start(1, NewCall { timeout: 150 * MS, ..network.new_call(0, SINK, page.clone()) }).0
        }));
        network.run(5 * MS);
    }
    let is_prompt = |&call: &_| {
        matches!(network.finish(call), Ok(_) | Err(Failure::NotExecuted(Refusal::Overloaded { .. })))
    };
    let last_half = calls.split_off(calls.len() / 2);
    let expired = last_half.len() - last_half.into_iter().filter(is_prompt).count();
    assert!(expired < 1_600, "{expired} of the last 16,000 waited out their time");
}
