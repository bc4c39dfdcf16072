//! What becomes of calls whose server drains, closes or drops their key, and of those whose caller closes (rules S3, S9 and K8).

use std::sync::Arc;
use std::time::Duration;

use super::world::{MS, ONE_WAY, Order, SECOND, SMALL, World};
use crate::wire::kind;
use crate::{Failure, Key, Keys, Method, Outcome, Refusal};

const SLOW: Order = Order { takes: Duration::from_millis(100), ..SMALL };
const NOT_EXECUTED: Option<Outcome> = Some(Outcome::NotExecuted);
const UNKNOWN: Option<Outcome> = Some(Outcome::Unknown);

/// Every shard says its goodbyes. The server reads nothing from then on.
fn close(world: &mut World) {
    let now = world.server_now();
    world.servers.iter_mut().for_each(|server| server.close(now));
    world.packets.clear();
    world.network = Box::new(|packet| Vec::from_iter((packet[0] == kind::FROM_SERVER).then_some(ONE_WAY)));
}

fn drain(world: &mut World, except: &[Method]) {
    world.servers.iter_mut().for_each(|server| server.drain_except(except.to_vec()));
}

fn unfinished(world: &World) -> usize {
    world.servers.iter().map(|server| server.unfinished_requests()).sum()
}

#[test]
fn a_goodbye_never_says_of_a_declared_call_that_has_run_that_it_has_not() {
    let mut world = World::new(1, 1);
    world.warm();
    world.step(0, 50 * MS, &[Order { is_idempotent: true, ..SLOW }]);
    world.run(MS);
    world.step(0, 50 * MS, &[Order { is_idempotent: true, ..SMALL }, SMALL]);
    world.run(Duration::ZERO);
    close(&mut world);
    world.run(ONE_WAY);
    assert_eq!(world.outcomes(2), [NOT_EXECUTED; 2]);
    world.run(SECOND);
    assert_eq!(world.outcomes(1)[0], UNKNOWN);
    world.check();
}

#[test]
fn a_call_that_crosses_a_goodbye_in_a_channel_that_the_server_never_opened_is_not_executed() {
    let mut world = World::new(2, 2);
    world.step(0, SECOND, &[SMALL]);
    world.run(MS);
    world.step(1, SECOND, &[SMALL]);
    world.run(Duration::ZERO);
    assert_eq!(world.callers[1].counters().packets_sent, 1, "CONTROL: it has not left");
    close(&mut world);
    world.run(10 * MS);
    assert_eq!(world.outcomes(1), [NOT_EXECUTED]);
    world.check();
}

/// The first shard's goodbye says that the second channel was never opened.
#[test]
fn a_shard_that_has_yet_to_close_opens_no_channel_for_calls_once_another_has() {
    let mut world = World::new(2, 2);
    world.step(0, SECOND, &[SMALL]);
    world.run(MS);
    let now = world.server_now();
    world.servers[0].close(now);
    world.step(1, SECOND, &[SLOW]);
    world.run(10 * MS);
    assert_eq!(world.outcomes(1), [NOT_EXECUTED]);
    world.check();
}

#[test]
fn a_shard_that_has_yet_to_close_keeps_the_calls_of_its_channels() {
    let mut world = World::new(2, 2);
    world.warm();
    let now = world.server_now();
    world.servers[0].close(now);
    world.step(1, SECOND, &[SLOW]);
    world.run(SECOND);
    assert_eq!(world.outcomes(2), [None]);
    world.check();
}

#[test]
fn no_call_leaves_in_a_session_whose_goodbye_an_answer_has_followed() {
    for order in [SMALL, Order { is_idempotent: true, ..SMALL }] {
        let mut world = World::new(2, 1);
        world.step(0, SECOND, &[Order { takes: 5 * MS, ..SMALL }]);
        world.run(MS);
        close(&mut world);
        world.run(10 * MS);
        (0..2).for_each(|shard| _ = world.step(shard, SECOND, &[order]));
        world.run(100 * MS);
        world.files.clear();
        world.restart(1);
        world.network = Box::new(|_| vec![ONE_WAY]);
        world.run(SECOND);
        assert_eq!(world.outcomes(0), [None; 3]);
        assert_eq!(world.callers_count(|it| it.calls_moved), 0);
        world.check();
    }
}

#[test]
fn any_two_packets_of_a_goodbye_may_be_lost_even_to_a_dormant_channel() {
    for (spared, quiet) in (0..3).flat_map(|spared| [(spared, MS), (spared, 5 * SECOND)]) {
        let mut world = World::new(1, 1);
        world.warm();
        world.run(quiet);
        world.step(0, SECOND, &[Order { is_idempotent: true, ..SMALL }]);
        world.run(Duration::ZERO);
        close(&mut world);
        let mut sent = 0..;
        world.network = Box::new(move |packet| {
            Vec::from_iter((packet[0] == kind::FROM_SERVER && sent.next() == Some(spared)).then_some(ONE_WAY))
        });
        world.run(ONE_WAY);
        assert_eq!(world.outcomes(1), [NOT_EXECUTED], "packet {spared} after {quiet:?}");
        world.check();
    }
}

#[test]
fn a_close_frees_the_watermark_files_and_leaves_them_as_they_are() {
    let mut world = World::new(2, 2);
    world.warm();
    world.step(0, SECOND, &[SLOW]);
    world.run(MS);
    close(&mut world);
    assert!(world.files.iter().all(|file| Arc::strong_count(file) == 1));
    let words = |world: &World| Vec::from_iter(world.files.iter().map(|file| file.lock().unwrap().clone()));
    let before = words(&world);
    world.run(100 * SECOND);
    assert_eq!(words(&world), before);
    world.check();
}

#[test]
fn a_drain_takes_only_the_exempt_calls_of_a_bundle_until_it_is_made_strict() {
    let mut world = World::new(1, 1);
    world.warm();
    drain(&mut world, &[Method(2), Method(4)]);
    drain(&mut world, &[Method(1)]);
    world.step(0, SECOND, &[SMALL; 3]);
    world.run(MS);
    drain(&mut world, &[]);
    world.step(0, SECOND, &[SMALL]);
    world.run(MS);
    assert_eq!(world.outcomes(1), [NOT_EXECUTED, None, NOT_EXECUTED, NOT_EXECUTED]);
    assert!(matches!(world.records[1].ended, Some((_, Err(Failure::NotExecuted(Refusal::Draining))))));
    world.check();
}

#[test]
fn a_drain_ends_soon_after_every_shards_last_answer() {
    let mut world = World::new(4, 2);
    world.warm();
    (0..4).for_each(|shard| _ = world.step(shard, SECOND, &[SLOW, SMALL]));
    world.run(MS);
    drain(&mut world, &[]);
    world.run(98 * MS);
    assert_eq!(unfinished(&world), 4);
    world.run(25 * MS);
    assert_eq!((unfinished(&world), world.outcomes(4)), (0, vec![None; 8]));
    world.check();
}

#[test]
fn a_caller_that_closes_ends_its_calls_truly_and_stops_their_handlers() {
    let mut world = World::new(1, 1);
    world.warm();
    world.step(0, SECOND, &[SLOW]);
    world.run(MS);
    world.step(0, SECOND, &[SMALL]);
    world.callers[0].close(world.now);
    world.run(ONE_WAY);
    assert_eq!((world.outcomes(1), &world.stopped[..]), (vec![UNKNOWN, NOT_EXECUTED], &[1][..]));
    drain(&mut world, &[]);
    assert_eq!(unfinished(&world), 0);
    world.check();
}

#[test]
fn a_dropped_key_stops_the_calls_of_every_shard_and_older_keys_do_not_come_back() {
    let mut world = World::new(4, 2);
    world.warm();
    world.run(5 * SECOND);
    (0..2).for_each(|shard| _ = world.step(shard, SECOND, &[SLOW]));
    world.run(MS);
    let (old, new) = (world.keys.clone(), Keys::from(Key::generate()).for_roles(1, &[], [].into_iter()));
    for keys in [new, old] {
        world.servers.iter_mut().for_each(|server| server.set_keys(keys.clone()));
    }
    assert!(world.servers.iter().all(|server| server.is_empty()));
    world.step(3, SECOND, &[SMALL]);
    world.run(SECOND);
    world.stopped.sort();
    assert_eq!((&world.stopped[..], &world.records[6].starts[..]), (&[4, 5][..], &[][..]));
    world.check();
}

/// Every outcome is checked against what ran.
#[test]
fn every_outcome_is_true_whenever_each_shard_drains_and_closes_amid_loss() {
    let mut crossed = 0;
    for seed in 0..300 {
        let (mut world, mut rng) = (World::new(4, 2), fastrand::Rng::with_seed(seed));
        let mut fates = rng.fork();
        world.network = Box::new(move |_| {
            (0..[0, 1, 1, 1, 2][fates.usize(..5)]).map(|_| ONE_WAY * fates.u32(1..100)).collect()
        });
        for _ in 0..100 {
            let (now, shard) = (world.server_now(), rng.usize(..2));
            match rng.u8(..60) {
                0 => world.servers[shard].close(now),
                1 => world.servers[shard].drain_except(Vec::from_iter((0..300).step_by(3).map(Method))),
                2 | 3 => world.restart(2),
                _ => {
                    let order = |_| Order {
                        request_bytes: [10, 3_000][rng.usize(..2)],
                        takes: MS * rng.u32(..3),
                        is_idempotent: rng.bool(),
                        ..SMALL
                    };
                    let orders = Vec::from_iter((0..3).map(order));
                    world.step(rng.usize(..4), [5 * MS, SECOND][rng.usize(..2)], &orders);
                }
            }
            world.run(ONE_WAY * rng.u32(..50));
        }
        let has_crossed = |it: &&super::world::Record| {
            matches!(it.ended, Some((_, Err(Failure::NotExecuted(Refusal::Unreachable)))))
        };
        crossed += world.records.iter().filter(has_crossed).count();
        world.check();
    }
    assert!(crossed > 1_000, "{crossed}");
}

#[test]
fn a_drain_lasts_until_a_lost_answer_has_got_through() {
    let mut world = World::new(1, 1);
    world.warm();
    world.network = Box::new(|packet| Vec::from_iter((packet[0] == kind::FROM_CALLER).then_some(ONE_WAY)));
    world.step(0, SECOND, &[SMALL]);
    world.run(MS);
    drain(&mut world, &[]);
    world.run(500 * MS);
    assert_eq!(unfinished(&world), 1);
    world.network = Box::new(|_| vec![ONE_WAY]);
    world.run(300 * MS);
    assert_eq!((unfinished(&world), world.outcomes(1)), (0, vec![None]));
    world.check();
}
