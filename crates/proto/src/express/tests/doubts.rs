//! When the lane tells its carrier that a peer may be out of UDP's reach (rule C4).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::world::{MS, ONE_WAY, Order, SECOND, SERVER, SMALL, World};
use crate::Destination;

fn count_doubts(world: &World) -> Arc<AtomicUsize> {
    let doubts = Arc::new(AtomicUsize::new(0));
    let counted = doubts.clone();
    world.directory.monitor.report_silence(move |_| _ = counted.fetch_add(1, Relaxed));
    doubts
}

fn block_the_way_to_the_server(world: &mut World) {
    world.network = Box::new(|packet| match Destination::of(packet) {
        Destination::Caller(_) => vec![ONE_WAY],
        Destination::Server(_) => vec![],
    });
}

#[test]
fn a_peer_that_ignores_calls_is_doubted_though_its_late_answers_arrive_and_a_slow_one_is_not() {
    for is_blocked in [false, true] {
        let mut world = World::new(1, 1);
        let doubts = count_doubts(&world);
        world.warm();
        for nth in 1..=50 {
            world.step(0, 2 * SECOND, &[Order { takes: nth * 30 * MS, ..SMALL }]);
        }
        world.run(200 * MS);
        if is_blocked {
            block_the_way_to_the_server(&mut world);
        }
        world.step(0, 2 * SECOND, &[SMALL]);
        world.run(if is_blocked { 150 * MS } else { 2 * SECOND });
        assert_eq!(doubts.load(Relaxed) > 0, is_blocked);
        world.check();
    }
}

#[test]
fn a_peer_that_ignores_hellos_is_doubted_though_its_own_calls_arrive() {
    let mut world = World::new(1, 1);
    let doubts = count_doubts(&world);
    block_the_way_to_the_server(&mut world);
    world.step(0, 2 * SECOND, &[SMALL]);
    for _ in 0..15 {
        world.run(10 * MS);
        world.directory.monitor.on_packet(SERVER);
    }
    assert!(doubts.load(Relaxed) > 0);
    world.check();
}
