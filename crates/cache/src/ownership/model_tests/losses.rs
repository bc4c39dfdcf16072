//! Values that must stay. A check for stale hits alone would pass a cache that forgets everything.

use std::time::Duration;

use fastrand::Rng;

use super::world::{KEY_COUNT, SERVERS, World, rosters};
use super::{BOUND, BOUNDS, ORIGINS};
use crate::ownership::{HEARTBEAT, LEASE, Origin};

const CLIENTS: usize = 4;

/// For each server, the keys that it has taken in its present run.
type Held = [[bool; KEY_COUNT]; SERVERS];

/// Ends all faults, and checks that every client finds each key that its owner holds.
fn count_kept(world: &mut World, held: &Held, running: &[usize]) -> Result<usize, String> {
    world.clients.iter_mut().for_each(|client| client.cut = [false; _]);
    world.wait(2 * LEASE, running);
    let mut kept = 0;
    for client in (0..CLIENTS).rev() {
        world.round(client, false);
        for key in (0..KEY_COUNT).filter(|&key| held[world.owner(client, key)][key]) {
            if !world.read(client, key)? {
                return Err(format!("client {client} has lost key {key}"));
            }
            kept += 1;
        }
    }
    Ok(kept)
}

/// The list stays, while servers and clients restart, pause and are cut off.
///
/// With `is_watched`, client 0 is never paused. Otherwise servers leave their files.
fn walk_with_one_list(seed: u64, origin: Origin, is_watched: bool) -> Result<usize, String> {
    let mut random = Rng::with_seed(seed);
    let (mut world, mut held) = (World::new(origin, CLIENTS, [Some(0), Some(1), Some(2)]), Held::default());
    world.has_files = !is_watched || random.bool();
    world.round(0, false);
    for _ in 0..200 {
        let (client, server, key) = (random.usize(..CLIENTS), random.usize(..3), random.usize(..KEY_COUNT));
        let is_paused = |client| client > 0 || !is_watched;
        match random.u8(..24) {
            0..2 if server > 0 || random.u8(..8) == 0 => {
                world.restart(server);
                held[server] = [false; _];
            }
            2..4 => world.clients[client].cut[server] = true,
            4 => world.clients.iter_mut().for_each(|client| client.cut[server] = true),
            5..8 => world.clients.iter_mut().for_each(|client| client.cut[server] = false),
            8 if is_paused(client) => world.restart_client(client),
            9..12 => {
                let running = Vec::from_iter((0..CLIENTS).filter(|&it| !is_paused(it) || random.bool()));
                world.wait(HEARTBEAT * random.u32(..12), &running);
            }
            12..15 => {
                world.round(client, true);
                held[world.owner(client, key)][key] |= world.write(client, key);
            }
            _ => drop(world.step(client, random.bool(), |count| random.usize(..count))),
        }
    }
    count_kept(&mut world, &held, if is_watched { &[0] } else { &[] })
}

fn check(seeds: u64, walk: impl Fn(u64) -> Result<usize, String>) {
    let kept = (0..seeds).map(|seed| {
        BOUND.set(BOUNDS[seed as usize % BOUNDS.len()]);
        walk(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    });
    assert!(kept.sum::<usize>() > 2 * seeds as usize, "it has checked too few values");
}

#[test]
fn no_fault_costs_a_value_while_the_list_stays_and_a_client_runs() {
    ORIGINS.into_iter().for_each(|origin| check(1_500, |seed| walk_with_one_list(seed, origin, true)));
}

#[test]
fn no_fault_costs_a_value_while_a_fixed_list_stays_and_servers_leave_their_files() {
    check(1_500, |seed| walk_with_one_list(seed, Origin::Names, false));
    check(1_500, |seed| walk_with_one_list(seed, Origin::Addresses, false));
}

#[test]
fn clients_that_take_turns_speak_for_a_server_that_none_of_them_could_reach() {
    let mut world = World::new(Origin::Service, CLIENTS, [Some(0), Some(1), Some(2)]);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.clients.iter_mut().for_each(|client| client.cut[0] = true);
    for client in [0, 1, 2, 0] {
        world.wait(3 * LEASE, &[client]);
    }
    world.clients[0].cut[0] = false;
    world.round(0, false);
    assert_eq!(world.read_all(0), Ok(KEY_COUNT));
}

#[test]
fn a_server_that_joins_while_another_is_silent_keeps_its_values_when_that_returns() {
    for origin in ORIGINS {
        let mut world = World::new(origin, CLIENTS, [Some(0), Some(1), None]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients[0].cut[1] = true;
        world.clients[0].follow([Some(0), Some(1), Some(2)]);
        assert_eq!(world.write_all(0), KEY_COUNT * 2 / 3);
        world.wait(2 * LEASE, &[0]);
        world.clients[0].cut[1] = false;
        world.wait(LEASE, &[0]);
        assert_eq!(world.read_all(0), Ok(KEY_COUNT));
    }
}

/// Each client has any list that it likes, and any fault may come.
///
/// If it `deletes`, server 1 is always a member that all can reach, and that has been running from the start.
fn walk_with_immutable_keys(seed: u64, deletes: bool) -> Result<usize, String> {
    let mut random = Rng::with_seed(seed);
    let rosters = Vec::from_iter(rosters().into_iter().filter(|it| it[1].is_some() || !deletes));
    let origin = ORIGINS[random.usize(..3)];
    let (mut world, mut held) =
        (World::new(origin, CLIENTS, rosters[random.usize(..rosters.len())]), Held::default());
    (world.is_immutable, world.has_files) = (true, random.bool());
    world.round(0, true);
    for _ in 0..200 {
        let (client, server, key) =
            (random.usize(..CLIENTS), random.usize(..SERVERS), random.usize(..KEY_COUNT));
        let roster = rosters[random.usize(..rosters.len())];
        match random.u8(..30) {
            0..2 => world.clients[client].follow(roster),
            2 => world.clients.iter_mut().for_each(|client| client.follow(roster)),
            3..9 if deletes && server == 1 => {}
            3 => {
                world.restart(server);
                held[server] = [false; _];
            }
            4..6 => world.clients[client].cut[server] = true,
            6 => world.clients.iter_mut().for_each(|client| client.cut[server] = true),
            7..9 => world.clients.iter_mut().for_each(|client| client.cut[server] = false),
            9 => world.restart_client(client),
            10..13 => world.wait(Duration::from_millis(random.u64(..3_000)), &[client]),
            13..19 => {
                world.round(client, true);
                held[world.owner(client, key)][key] |= world.write(client, key);
            }
            19 if deletes => {
                world.round(client, true);
                world.delete(client, key);
                held.iter_mut().for_each(|held| held[key] = false);
            }
            _ => drop(world.step(client, random.bool(), |count| random.usize(..count))),
        }
    }
    let roster = rosters[random.usize(..rosters.len())];
    world.clients.iter_mut().for_each(|client| client.follow(roster));
    count_kept(&mut world, &held, &[])
}

#[test]
fn no_fault_and_no_edit_costs_an_immutable_value() {
    check(3_000, |seed| walk_with_immutable_keys(seed, false));
}

#[test]
fn a_delete_costs_no_other_immutable_value() {
    check(3_000, |seed| {
        // Beyond its bound, a server that has missed deletes is cleared.
        BOUND.set(usize::MAX);
        walk_with_immutable_keys(seed, true)
    });
}

/// Of the keys that `server` owns, how many `client` finds once all faults have ended, and how many there are.
fn count_on(world: &mut World, client: usize, server: usize) -> (usize, usize) {
    world.clients[client].cut = [false; _];
    world.wait(LEASE, &[client]);
    let keys = Vec::from_iter((0..KEY_COUNT).filter(|&key| world.owner(client, key) == server));
    (keys.iter().filter(|&&key| world.read(client, key).unwrap()).count(), keys.len())
}

#[test]
fn a_paused_server_keeps_its_values_though_another_leaves() {
    let mut world = World::new(Origin::Service, CLIENTS, [Some(0), Some(1), Some(2)]);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.clients[0].cut[0] = true;
    world.wait(3 * LEASE, &[0]);
    world.clients[0].follow([Some(0), Some(1), None]);
    world.wait(2 * LEASE, &[0]);
    assert_eq!(count_on(&mut world, 0, 0), (2, 3));
}

#[test]
fn a_paused_server_keeps_its_values_through_anothers_end_and_a_later_time_with_no_client() {
    for (origin, dies) in
        [Origin::Names, Origin::Addresses].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::new(origin, CLIENTS, [Some(0), Some(1), Some(2)]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients.iter_mut().for_each(|client| client.cut[0] = true);
        for client in [0, 1] {
            world.wait(3 * LEASE, &[client]);
            world.restart(1);
            world.clients.iter_mut().for_each(|client| client.cut[1] = dies);
            world.wait(3 * LEASE, &[client]);
            world.wait(3 * LEASE, &[]);
        }
        assert_eq!(count_on(&mut world, 2, 0), (2, 2), "{origin:?}, {dies}");
    }
}

#[test]
fn a_paused_server_keeps_its_values_though_another_name_moves_and_clients_take_turns() {
    for origin in [Origin::Service, Origin::Names] {
        let mut world = World::new(origin, CLIENTS, [Some(0), Some(1), Some(2)]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients.iter_mut().for_each(|client| client.cut[1] = true);
        world.wait(3 * LEASE, &[0]);
        for client in &mut world.clients {
            client.cut[0] = true;
            client.follow([Some(3), Some(1), Some(2)]);
        }
        world.wait(3 * LEASE, &[0]);
        world.wait(3 * LEASE, &[1]);
        world.clients[1].cut[1] = false;
        world.wait(LEASE, &[1]);
        assert_eq!(world.read_all(1), Ok(4), "{origin:?}");
    }
}

#[test]
fn a_paused_server_keeps_its_values_through_a_change_that_only_an_earlier_client_saw() {
    let (one_leaves, one_moves) = ([None, Some(1), Some(2)], [Some(3), Some(1), Some(2)]);
    for roster in [one_leaves, one_moves] {
        let mut world = World::new(Origin::Service, CLIENTS, [Some(0), Some(1), Some(2)]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients.iter_mut().for_each(|client| client.cut = [false, true, false, true]);
        world.wait(3 * LEASE, &[0]);
        world.clients.iter_mut().for_each(|client| client.follow(roster));
        world.wait(3 * LEASE, &[0]);
        world.clients.iter_mut().for_each(|client| client.cut[3] = false);
        world.wait(3 * LEASE, &[0]);
        world.wait(3 * LEASE, &[1]);
        let (kept, _) = count_on(&mut world, 1, 1);
        assert_eq!(count_on(&mut world, 1, 2).0, 2);
        let bug = "bug-a-paused-cache-server-loses-its-values-if-it-misses-an-edit-and-its-clients-end";
        lanebreak_test_support::expect_failure(bug, "were lost", || assert_eq!(kept, 2, "values were lost"));
    }
}
