//! What calls cost and how they end, while the server stays up.

use std::collections::BTreeSet;
use std::time::Duration;

use super::hosts::Hosts;
use super::world::{MS, ONE_WAY, Order, Record, SECOND, SMALL, World};
use crate::{Config, NewCall, Outcome};

fn packets(world: &World) -> [u64; 2] {
    [world.callers_count(|it| it.packets_sent), world.callers_count(|it| it.packets_received)]
}

/// Loses the packets that have these places among all that are sent from now on.
fn lose(world: &mut World, places: &'static [usize]) {
    let mut sent = 0..;
    world.network =
        Box::new(move |_| Vec::from_iter(sent.next().filter(|it| !places.contains(it)).map(|_| ONE_WAY)));
}

#[test]
fn steps_that_are_made_together_share_one_packet_each_way() {
    let mut world = World::new(1, 1);
    world.warm();
    let before = packets(&world);
    for _ in 0..10 {
        world.step(0, SECOND, &[SMALL]);
    }
    world.run(2 * ONE_WAY);
    assert_eq!(world.outcomes(1), [None; 10]);
    assert_eq!(packets(&world), before.map(|count| count + 1));
    world.check();
}

#[test]
fn messages_of_every_short_size_arrive_whole() {
    let mut world = World::new(1, 1);
    let most = crate::Tuning::default().short_bytes;
    for bytes in (0..3_000).chain((3_000..most).step_by(97)).chain([most]) {
        world.step(
            0,
            SECOND,
            &[SMALL, Order { request_bytes: bytes, response_bytes: most - bytes, ..SMALL }],
        );
        world.run(MS);
    }
    assert!(world.outcomes(0).iter().all(Option::is_none));
    assert_eq!(world.callers_count(|it| it.retries_sent), 0);
    world.check();
}

#[test]
fn all_shards_share_one_handshake_and_reach_every_serving_shard() {
    let mut world = World::new(8, 4);
    world.warm();
    assert_eq!(world.callers_count(|it| it.hellos_sent), 1);
    assert_eq!(
        Vec::from_iter(world.servers.iter().map(|server| server.counters().requests_dispatched)),
        [2; 4]
    );
    world.check();
}

#[test]
fn a_slow_call_does_not_hold_up_its_bundle() {
    let mut world = World::new(1, 1);
    world.warm();
    world.step(0, SECOND, &[Order { takes: 500 * MS, ..SMALL }]);
    world.step(0, SECOND, &[SMALL]);
    world.run(2 * ONE_WAY);
    assert_eq!(world.outcomes(2), [None]);
    world.run(501 * MS);
    assert_eq!(world.outcomes(1), [None; 2]);
    world.check();
}

#[test]
fn the_loss_of_any_packet_or_two_is_repaired() {
    const LOSSES: [&[usize]; 8] = [&[0], &[1], &[2], &[3], &[5], &[0, 3], &[2, 3], &[4, 6]];
    for (places, bytes) in LOSSES.into_iter().flat_map(|places| [(places, 100), (places, 4_000)]) {
        let mut world = World::new(1, 1);
        world.warm();
        lose(&mut world, places);
        world.step(0, SECOND, &[Order { request_bytes: bytes, response_bytes: bytes, ..SMALL }]);
        world.run(50 * MS);
        assert_eq!(world.outcomes(1), [None], "{places:?} of {bytes}");
        world.check();
    }
}

#[test]
fn a_cancelled_call_is_stopped_alone() {
    let mut world = World::new(1, 1);
    world.warm();
    let step = world.step(0, SECOND, &[Order { takes: 10 * MS, ..SMALL }; 3]);
    world.cancel(0, &step, Some(0));
    world.run(MS);
    world.cancel(0, &step, Some(2));
    world.run(10 * MS);
    assert_eq!(world.outcomes(1), [Some(Outcome::NotExecuted), None, Some(Outcome::Executed)]);
    assert_eq!(world.stopped, [3]);
    world.check();
}

#[test]
fn a_cancellation_that_overtakes_its_request_keeps_it_from_running() {
    let mut world = World::new(1, 1);
    world.warm();
    let mut delays = [5 * MS].into_iter();
    world.network = Box::new(move |_| vec![delays.next().unwrap_or(ONE_WAY)]);
    let step = world.step(0, SECOND, &[SMALL]);
    world.run(ONE_WAY);
    world.cancel(0, &step, None);
    world.run(10 * MS);
    assert_eq!(world.outcomes(1), [Some(Outcome::NotExecuted)]);
    world.check();
}

#[test]
fn a_deadline_ends_a_call_and_stops_its_handler() {
    let mut world = World::new(1, 1);
    world.warm();
    world.step(0, 50 * MS, &[Order { takes: SECOND, ..SMALL }]);
    world.run(51 * MS);
    assert_eq!((world.outcomes(1), &world.stopped[..]), (vec![Some(Outcome::Unknown)], &[1][..]));
    world.check();
}

#[test]
fn a_request_that_is_held_past_its_deadline_does_not_run() {
    let mut world = World::new(1, 1);
    world.warm();
    world.network = Box::new(|_| vec![60 * MS]);
    world.step(0, 50 * MS, &[SMALL]);
    world.run(SECOND);
    assert_eq!(world.records[1].starts, []);
    world.check();
}

#[test]
fn a_call_to_a_silent_peer_is_not_executed() {
    for quiet_for in [None, Some(SECOND)] {
        let mut world = World::new(1, 1);
        if let Some(time) = quiet_for {
            world.warm();
            world.run(time);
        }
        world.network = Box::new(|_| Vec::new());
        world.step(0, 100 * MS, &[SMALL]);
        world.run(100 * MS);
        assert_eq!(world.outcomes(world.records.len() - 1), [Some(Outcome::NotExecuted)]);
        world.check();
    }
}

#[test]
fn only_a_declared_call_to_a_quiet_peer_takes_one_round_trip() {
    for (is_idempotent, trips) in [(true, 1), (false, 2)] {
        let mut world = World::new(1, 1);
        world.warm();
        world.run(10 * SECOND);
        let began = world.now;
        world.step(0, SECOND, &[Order { is_idempotent, ..SMALL }]);
        world.run(MS);
        assert!(matches!(world.records[1].ended, Some((at, Ok(_))) if at - began == 2 * trips * ONE_WAY));
        world.check();
    }
}

#[test]
fn a_shard_that_has_dropped_its_channel_takes_a_new_session_and_disturbs_no_other() {
    let mut world = World::new(2, 2);
    world.warm();
    for _ in 0..80 {
        world.step(0, SECOND, &[Order { takes: Duration::from_millis(600), ..SMALL }]);
        world.run(500 * MS);
    }
    assert!(world.callers[1].is_empty());
    world.step(1, SECOND, &[SMALL]);
    world.run(SECOND);
    assert!(world.outcomes(0).iter().all(Option::is_none));
    assert_eq!(world.callers_count(|it| it.sessions_lost), 0);
    world.check();
}

#[test]
fn a_handler_is_stopped_at_its_deadline_though_a_cancel_overtook_its_bundle() {
    for overtakes in [false, true] {
        let mut world = World::new(1, 1);
        world.warm();
        world.network = Box::new(move |_| vec![if overtakes { 10 * ONE_WAY } else { ONE_WAY }]);
        let step = world.step(0, 100 * MS, &[SMALL, Order { takes: 5 * SECOND, ..SMALL }]);
        world.run(ONE_WAY / 2);
        world.network = Box::new(|_| vec![ONE_WAY]);
        world.cancel(0, &step, Some(0));
        world.run(MS);
        world.network = Box::new(|_| Vec::new());
        world.run(130 * MS);
        assert_eq!(world.records[2].starts.len(), 1);
        assert_eq!(world.stopped, [2], "overtakes: {overtakes}");
    }
}

#[test]
fn a_new_shard_of_an_old_session_needs_no_retry() {
    let mut world = World::new(2, 1);
    for _ in 0..600 {
        world.step(0, SECOND, &[SMALL]);
        world.run(SECOND / 2);
    }
    world.step(1, 200 * MS, &[SMALL]);
    world.run(2 * ONE_WAY);
    assert!(world.records[600].ended.is_some());
}

#[test]
fn a_welcome_corrects_the_servers_clock() {
    for quiet in [2, 25] {
        let mut world = World::new(1, 1);
        world.network = Box::new(|_| vec![4 * MS]);
        world.step(0, SECOND, &[SMALL]);
        world.run(quiet * SECOND);
        world.step(0, 30 * MS, &[SMALL]);
        world.run(16 * MS);
        assert!(world.records[1].ended.is_some(), "after {quiet} s");
    }
}

#[test]
fn shards_that_begin_together_come_to_share_a_session() {
    let mut world = World::new(8, 1);
    for _ in 0..1_000 {
        (0..8).for_each(|shard| _ = world.step(shard, SECOND, &[SMALL]));
        world.run(100 * MS);
    }
    let counters = world.servers[0].counters();
    assert_eq!(counters.sessions_opened - counters.sessions_forgotten, 1);
}

#[test]
fn a_channel_that_holds_its_share_of_memory_has_further_calls_refused() {
    let mut world = World::with(2, 1, Config { memory_bytes: 0, ..Config::default() });
    world.warm();
    for _ in 0..40 {
        world.step(0, SECOND, &[Order { request_bytes: 8_000, takes: 500 * MS, ..SMALL }; 100]);
        world.run(MS);
        assert!(
            world.servers[0].holds() < 17 << 20,
            "that is over a quarter of the least that a shard may hold"
        );
    }
    let other = world.records.len();
    world.step(1, SECOND, &[SMALL]);
    world.run(SECOND);
    let count = |outcome| world.outcomes(2).into_iter().filter(|&it| it == outcome).count();
    assert!(count(None) > 1_000 && count(None) + count(Some(Outcome::NotExecuted)) == 4_001);
    assert_eq!(world.outcomes(other), [None]);
    world.check();
}

#[test]
fn a_lost_answer_that_could_not_be_kept_is_known_to_have_run() {
    let mut world = World::with(1, 1, Config { memory_bytes: 0, ..Config::default() });
    world.warm();
    world.step(0, SECOND, &[Order { response_bytes: 8_000, takes: 10 * MS, ..SMALL }; 4_000]);
    world.run(9 * MS);
    world.network = Box::new(|_| Vec::new());
    world.run(2 * MS);
    assert!(world.servers[0].holds() < 17 << 20);
    world.network = Box::new(|_| vec![ONE_WAY]);
    world.run(SECOND);
    let count = |outcome| world.outcomes(1).into_iter().filter(|&it| it == outcome).count();
    assert!(
        count(None) > 1_000 && count(None) < 4_000 && count(None) + count(Some(Outcome::Executed)) == 4_000
    );
    world.check();
}

/// The pool's slabs are soon all pinned by the responses that are kept.
#[test]
fn responses_that_are_kept_pin_few_of_their_blocks() {
    let mut world = World::new(1, 1);
    for _ in 0..3_000 {
        world.step(0, SECOND, &[1, 2_000].map(|response_bytes| Order { response_bytes, ..SMALL }));
        world.run(MS);
    }
    let shares_a_block = |record: &&Record| matches!(&record.ended, Some((_, Ok(body))) if !body.is_unique());
    let pinned = world.records.iter().step_by(2).filter(shares_a_block).count();
    assert!((1..=(1 << 20) / 2_000).contains(&pinned), "{pinned}");
    world.check();
}

#[test]
fn a_held_call_sets_no_timer_within_its_hold_and_is_asked_after_once_that_is_over() {
    let mut hosts = Hosts::new(2);
    hosts.step(0, &[1]);
    hosts.run(500 * MS);
    hosts.network = Box::new(|_, _| None);
    hosts.step_with(0, &[1], |call| NewCall { held_ms: 1_600, ..call });
    let (held_until, mut timers) = (hosts.now + 1_600 * MS, BTreeSet::new());
    while hosts.now < held_until {
        hosts.run(MS);
        timers.extend(hosts.all[0].express.poll_timeout().filter(|&at| at < held_until));
    }
    // The peer's own timer may fire.
    assert!(timers.len() <= 1, "{timers:?}");
    hosts.network = Box::new(|_, _| Some(Duration::ZERO));
    hosts.run(20 * MS);
    assert!(matches!(hosts.records[1].ended, Some((_, Ok(_)))));
}
