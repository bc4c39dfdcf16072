//! Random steps, cancellations and restarts, on a network that loses, repeats and reorders.

use std::time::Duration;

use fastrand::Rng;

use super::world::{MS, ONE_WAY, Order, SECOND, World};

fn network(mut rng: Rng, loss: f64) -> super::world::Network {
    Box::new(move |_| {
        let copies = if rng.f64() < loss { 0 } else { 1 + usize::from(rng.f64() < 0.05) };
        let most_us = [10, 10, 10, 10, 10, 10, 300, 30_000];
        (0..copies)
            .map(|_| ONE_WAY + Duration::from_micros(rng.u64(..most_us[rng.clone().usize(..8)])))
            .collect()
    })
}

fn order(rng: &mut Rng) -> Order {
    let [request_bytes, response_bytes] =
        [(); 2].map(|()| if rng.u8(..4) == 0 { rng.usize(..8_000) } else { rng.usize(..200) });
    let takes = if rng.u8(..8) == 0 { MS * rng.u32(..60) } else { Duration::ZERO };
    Order { request_bytes, response_bytes, takes, is_idempotent: rng.u8(..4) == 0 }
}

fn random_world(rng: &mut Rng, loss: f64) -> World {
    let mut world = World::new(1 << rng.u8(..3), 1 << rng.u8(..3));
    world.network = network(rng.fork(), loss);
    world
}

#[test]
fn every_call_succeeds_despite_loss() {
    for seed in 0..50 {
        let mut rng = Rng::with_seed(seed);
        let mut world = random_world(&mut rng, 0.03);
        for _ in 0..100 {
            let orders = Vec::from_iter((0..rng.usize(1..20)).map(|_| order(&mut rng)));
            world.step(rng.usize(..world.callers.len()), 2 * SECOND, &orders);
            world.run(MS * rng.u32(..5));
        }
        world.run(2 * SECOND);
        assert!(world.outcomes(0).iter().all(Option::is_none), "seed {seed}");
        world.check();
    }
}

#[test]
fn every_result_is_true_whatever_happens() {
    let mut seen = std::collections::HashSet::new();
    for seed in 0..300 {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let loss = rng.f64() * 0.3;
        let (mut world, mut steps) = (random_world(&mut rng, loss), Vec::new());
        for _ in 0..200 {
            match rng.u8(..100) {
                0..50 => {
                    let (shard, timeout) =
                        (rng.usize(..world.callers.len()), MS * [2, 30, 30, 1_000][rng.usize(..4)]);
                    let most = if rng.u8(..8) == 0 { 50 } else { 5 };
                    let orders = Vec::from_iter((0..rng.usize(..most)).map(|_| order(&mut rng)));
                    steps.push((shard, world.step(shard, timeout, &orders)));
                }
                50..60 if !steps.is_empty() => {
                    let (shard, step) = &steps[rng.usize(steps.len().saturating_sub(4)..steps.len())];
                    world.cancel(*shard, step, rng.bool().then(|| rng.usize(..4)));
                }
                60..63 => {
                    world
                        .files
                        .iter_mut()
                        .filter(|_| rng.u8(..6) == 0)
                        .for_each(|file| *file = Default::default());
                    world.restart(1 << rng.u8(..3));
                }
                63 => world.run(SECOND * rng.u32(..70)),
                _ => world.run(Duration::from_micros(1 << rng.u8(..15))),
            }
        }
        world.run(2 * SECOND);
        seen.extend(world.outcomes(0).into_iter().map(|outcome| format!("{outcome:?}")));
        world.check();
    }
    assert_eq!(seen.len(), 4, "some outcome never came up: {seen:?}");
}
