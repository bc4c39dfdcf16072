//! How many flows a fleet's quiet peers leave in their hosts' connection tracking (rule P2).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::world::{ONE_WAY, Order, SECOND, SMALL, World};
use crate::path::Path;
use crate::units::Time;
use crate::wire::handshake::Hello;
use crate::wire::{Sealed, SessionHeader, kind};

/// A host's eight endpoints each have a flow to every other, by which both ends call on the first path.
const PAIRS: f64 = 8.0 * 19_200.0;
const BETWEEN_CALLS: Duration = Duration::from_millis(3_400);
/// Linux keeps a UDP flow that has been in use for this long.
const TRACKED_FOR: Duration = Duration::from_secs(120);

fn path_of(packet: &[u8]) -> Option<Path> {
    let packed = match packet[0] {
        kind::HELLO => Sealed::<Hello>::parse(packet).ok()?.header.sent_at.get(),
        kind::FROM_CALLER => Sealed::<SessionHeader>::parse(packet).ok()?.header.number.get(),
        _ => return None,
    };
    Some(Path::unpack(packed).0)
}

/// One pair's calls over a day stand for all pairs' at one time.
fn flows_of_a_host(loss: f64) -> f64 {
    const CALLS: usize = 25_000;
    let (mut world, mut random, used) =
        (World::new(1, 1), fastrand::Rng::with_seed(1), Rc::new(Cell::new(0)));
    let seen = used.clone();
    world.network = Box::new(move |packet| {
        seen.set(seen.get() | path_of(packet).map_or(0, |path| 1 << path.index()));
        Vec::from_iter((random.f64() >= loss).then_some(ONE_WAY))
    });
    let (mut tracked_until, mut further_flows) = ([Time(0); Path::COUNT], 0);
    for _ in 0..CALLS {
        world.step(0, SECOND, &[SMALL]);
        world.run(BETWEEN_CALLS);
        let paths: u8 = used.take();
        (0..Path::COUNT)
            .filter(|path| paths & 1 << path != 0)
            .for_each(|path| tracked_until[path] = world.now + TRACKED_FOR);
        further_flows += tracked_until[1..].iter().filter(|&&until| until > world.now).count();
    }
    assert!(world.outcomes(0).iter().all(Option::is_none));
    world.check();
    // A host has those of its own calls, and as many of its callers'.
    PAIRS * (1.0 + 2.0 * further_flows as f64 / CALLS as f64)
}

#[test]
fn a_host_of_a_large_fleet_has_under_200_000_flows_at_an_ordinary_loss() {
    let flows = flows_of_a_host(0.000_1);
    println!("{flows:.0} flows, and {:.0} at ten times the loss", flows_of_a_host(0.001));
    assert!((PAIRS + 1.0..200_000.0).contains(&flows), "{flows:.0} flows");
}

#[test]
fn a_dead_first_path_delays_few_of_a_quiet_peers_calls() {
    let mut world = World::new(1, 1);
    world.network =
        Box::new(|packet| Vec::from_iter((path_of(packet) != Some(Path::FIRST)).then_some(ONE_WAY)));
    let mut delayed = 0;
    for call in 0..300 {
        world.step(0, SECOND, &[Order { is_idempotent: call % 2 == 0, ..SMALL }]);
        world.run(10 * ONE_WAY);
        delayed += usize::from(world.records[call].ended.is_none());
        world.run(BETWEEN_CALLS);
    }
    // The first call, and those 10 s and 110 s later. The server may also challenge the new port.
    assert!((3..=6).contains(&delayed), "{delayed} of 300");
    assert!(world.outcomes(0).iter().all(Option::is_none));
    world.check();
}
