//! What becomes of calls whose server crashes and is replaced (rule S8).

use std::cell::RefCell;
use std::rc::Rc;

use super::world::{MS, ONE_WAY, Order, SECOND, SMALL, World};
use crate::Outcome;

const SLOW: Order = Order { takes: SECOND, ..SMALL };

#[test]
fn a_call_that_never_arrived_moves_to_the_successor_and_one_that_ran_does_not() {
    for shards in [1, 2, 8] {
        let mut world = World::new(2, 2);
        world.warm();
        world.step(1, SECOND, &[SLOW]);
        world.run(MS);
        world.restart(shards);
        world.step(1, SECOND, &[SMALL]);
        world.run(10 * MS);
        assert_eq!(world.outcomes(2), [Some(Outcome::Unknown), None]);
        world.check();
    }
}

#[test]
fn a_call_moves_from_a_channel_that_the_old_server_never_saw() {
    let mut world = World::new(2, 2);
    world.step(0, SECOND, &[SMALL]);
    world.run(MS);
    world.restart(2);
    world.step(1, SECOND, &[SMALL]);
    world.run(10 * MS);
    assert_eq!((world.outcomes(1), world.callers_count(|it| it.calls_moved)), (vec![None], 1));
    world.check();
}

#[test]
fn no_call_that_ran_moves_whichever_files_are_lost() {
    for lost in 0..8 {
        let mut world = World::new(2, 2);
        world.step(0, SECOND, &[SLOW]);
        world.run(MS);
        world.step(1, SECOND, &[SLOW]);
        world.run(MS);
        (0..3).filter(|file| lost & 1 << file != 0).for_each(|file| world.files[file] = Default::default());
        world.restart(2);
        world.run(200 * MS);
        assert_eq!(world.outcomes(0), [Some(Outcome::Unknown); 2]);
        world.check();
    }
}

#[test]
fn a_declared_call_runs_again_with_no_file() {
    let mut world = World::new(1, 1);
    world.step(0, SECOND, &[Order { takes: 10 * MS, is_idempotent: true, ..SMALL }]);
    world.run(MS);
    world.files.clear();
    world.restart(1);
    world.run(200 * MS);
    assert_eq!((world.outcomes(0), world.records[0].starts.len()), (vec![None], 2));
    world.check();
}

#[test]
fn a_restart_costs_no_call_that_begins_a_second_later() {
    for order in [SMALL, Order { is_idempotent: true, ..SMALL }] {
        let mut world = World::new(1, 1);
        world.warm();
        world.network = Box::new(|_| Vec::new());
        for _ in 0..3_000 {
            world.step(0, 2 * SECOND, &[order]);
            world.step(0, 2 * SECOND, &[SMALL]);
            world.run(MS);
        }
        world.restart(1);
        world.network = Box::new(|_| vec![ONE_WAY]);
        for _ in 0..1_000 {
            world.step(0, 2 * SECOND, &[order]);
            world.run(MS);
        }
        let late = world.records.len();
        world.step(0, 100 * MS, &[SMALL]);
        world.run(2 * SECOND);
        assert_eq!(world.outcomes(late), [None], "{order:?}");
    }
}

#[test]
fn more_bundles_move_than_the_outbox_holds() {
    let mut world = World::new(1, 1);
    world.warm();
    world.network = Box::new(|_| Vec::new());
    for _ in 0..20_000 {
        world.step(0, 2 * SECOND, &[Order { is_idempotent: true, ..SMALL }]);
        world.run(MS / 20);
    }
    world.restart(1);
    world.network = Box::new(|_| vec![ONE_WAY]);
    world.run(500 * MS);
    assert!(world.outcomes(0).iter().all(Option::is_none));
    world.check();
}

#[test]
fn a_bundle_that_comes_out_of_order_does_not_lower_the_watermark() {
    let mut world = World::new(1, 1);
    world.warm();
    for delay in [10 * ONE_WAY, ONE_WAY] {
        world.network = Box::new(move |_| vec![delay]);
        world.step(0, SECOND, &[SLOW]);
        world.run(ONE_WAY);
    }
    world.run(MS);
    world.restart(1);
    world.run(200 * MS);
    assert_eq!(world.outcomes(1), [Some(Outcome::Unknown); 2]);
    world.check();
}

#[test]
fn a_watermark_outlasts_its_channels_sleep() {
    let mut world = World::new(1, 1);
    world.warm();
    for (order, outcome) in [(SLOW, Some(Outcome::Unknown)), (SMALL, None)] {
        world.run(10 * SECOND);
        world.step(0, SECOND, &[order]);
        // The hello and its welcome, and then the slow request alone.
        world.run(if outcome.is_some() { MS } else { 2 * ONE_WAY });
        world.restart(1);
        world.run(200 * MS);
        assert_eq!(world.outcomes(world.records.len() - 1), [outcome]);
    }
    world.check();
}

#[test]
fn a_conversation_that_is_replayed_to_a_successor_runs_nothing() {
    let (mut world, overheard) = (World::new(1, 1), Rc::new(RefCell::new(Vec::new())));
    let tap = overheard.clone();
    world.network = Box::new(move |packet| {
        tap.borrow_mut().push(packet.to_vec());
        vec![ONE_WAY]
    });
    world.warm();
    world.restart(1);
    let now = world.now;
    world.packets.extend((0..).map(|nth| (now, nth)).zip(overheard.take()));
    world.run(MS);
    assert_eq!(world.servers[0].counters().sessions_opened, 1, "CONTROL: the hello was not replayed");
    world.check();
}
