//! The rules, checked on the code that carries them out: every short history, and long ones at random.
//!
//! `losses` checks that values stay, `successors` has files and clocks, and `scale` counts work.
//! Under a service no hit may be stale. Only the tests that say so excuse a value whose writer reached
//! neither its server nor any witness that was with that when it was stored. `tests/histories.rs` has that as an open bug.

mod losses;
mod scale;
mod successors;
mod world;

use std::time::Duration;

use fastrand::Rng;

use self::world::{KEY_COUNT, Roster, SERVERS, World, rosters};
use super::{HEARTBEAT, LEASE, Origin};

const ORIGINS: [Origin; 3] = [Origin::Service, Origin::Names, Origin::Addresses];

/// The two lowest let four servers reach every bound on what is remembered.
const BOUNDS: [usize; 3] = [1, 2, usize::MAX];

thread_local! {
    pub static BOUND: std::cell::Cell<usize> = const { std::cell::Cell::new(usize::MAX) };
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Paused or cut off, for one phase.
    Silence(usize),
    Restart(usize),
    RestartOfAll,
}

/// Who acts in a phase. The idle ones took part in the first phase, and have been stopped since.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Actor {
    New,
    Idle,
    IdleReader,
    NewReader,
}

/// The members change, faults begin, time passes, and one client reads every key and then stores every key.
#[derive(Clone, Debug)]
struct Phase {
    roster: Roster,
    faults: Vec<Fault>,
    rest: Duration,
    actor: Actor,
}

impl Phase {
    /// Returns its client, which has yet to store.
    fn read(&self, world: &mut World) -> Result<(usize, usize), String> {
        let mut cut = [false; SERVERS];
        for &fault in &self.faults {
            match fault {
                Fault::Silence(server) => cut[server] = true,
                Fault::Restart(server) => world.restart(server),
                Fault::RestartOfAll => (0..SERVERS).for_each(|server| world.restart(server)),
            }
        }
        for client in &mut world.clients {
            client.follow(self.roster);
            client.cut = cut;
        }
        world.now += self.rest;
        let client = (self.actor as usize).min(2);
        if matches!(self.actor, Actor::New | Actor::NewReader) {
            world.restart_client(client);
        }
        Ok((client, world.read_all(client)?))
    }
}

fn phases(rosters: &[Roster], actors: &[Actor], most_faults: usize) -> Vec<Phase> {
    let faults =
        (0..SERVERS).flat_map(|it| [Fault::Silence(it), Fault::Restart(it)]).chain([Fault::RestartOfAll]);
    let mut sets = vec![Vec::new()];
    for fault in faults {
        let more = sets.iter().filter(|set| set.len() < most_faults).map(|set| [set, &[fault][..]].concat());
        sets.extend(Vec::from_iter(more));
    }
    let mut phases = Vec::new();
    for (&roster, &actor) in rosters.iter().flat_map(|roster| actors.iter().map(move |actor| (roster, actor)))
    {
        for faults in &sets {
            phases.extend([Duration::ZERO, 2 * LEASE].map(|rest| Phase {
                roster,
                faults: faults.clone(),
                rest,
                actor,
            }));
        }
    }
    phases
}

/// Every history of a first store, `changes` phases that store, and one that reads with one of `last_rosters`.
fn check_every_history(
    origin: Origin,
    changes: usize,
    most_faults: usize,
    last_rosters: fn(Roster) -> Vec<Roster>,
) {
    fn explore(world: &World, steps: &[Vec<Phase>], faults_left: usize) -> Result<(usize, usize), String> {
        let (mut histories, mut hits) = (0, 0);
        for phase in steps[0].iter().filter(|phase| phase.faults.len() <= faults_left) {
            let (mut world, blame) = (world.clone(), |error| format!("{phase:?}\n{error}"));
            let (client, found) = phase.read(&mut world).map_err(blame)?;
            let (more, found) = if steps.len() == 1 {
                (1, found)
            } else {
                world.write_all(client);
                explore(&world, &steps[1..], faults_left - phase.faults.len()).map_err(blame)?
            };
            (histories, hits) = (histories + more, hits + found);
        }
        Ok((histories, hits))
    }

    let everybody = [Actor::New, Actor::Idle, Actor::IdleReader, Actor::NewReader];
    for first in [[Some(0), None, None], [Some(0), Some(1), None], [Some(0), Some(1), Some(2)]] {
        let mut steps = vec![phases(&rosters(), &everybody[..2], most_faults); changes];
        steps.push(phases(&last_rosters(first), &everybody, most_faults));
        let mut world = World::new(origin, 3, first);
        world.has_excuse = origin != Origin::Service;
        assert_eq!((world.write_all(1), world.read_all(2)), (KEY_COUNT, Ok(KEY_COUNT)));
        let (histories, hits) =
            explore(&world, &steps, most_faults).unwrap_or_else(|error| panic!("from {first:?}\n{error}"));
        println!("from {first:?}: {histories} histories, {hits} hits");
        // Under a service, nothing outlasts the rest with which half of the last phases begin.
        assert!(
            hits > histories / if origin == Origin::Service { 4 } else { 2 },
            "it is safe only because it misses"
        );
    }
}

#[test]
fn members_that_change_and_change_back_give_no_stale_hit_under_any_two_faults() {
    check_every_history(Origin::Service, 1, 2, |first| vec![first]);
}

#[test]
fn a_list_of_names_that_changes_and_changes_back_gives_no_stale_hit_without_an_excuse() {
    check_every_history(Origin::Names, 1, 2, |first| vec![first]);
}

#[test]
fn after_a_time_with_no_client_only_the_stores_of_ordinary_keys_wait() {
    for (is_immutable, stored_at_once) in [(true, KEY_COUNT), (false, 0)] {
        let mut world = World::new(Origin::Service, 3, [Some(0), Some(1), Some(2)]);
        world.is_immutable = is_immutable;
        assert_eq!(world.write_all(1), KEY_COUNT);
        world.now += 2 * LEASE;
        world.round(0, true);
        assert_eq!((0..KEY_COUNT).filter(|&key| world.write(0, key)).count(), stored_at_once);
    }
}

#[test]
#[ignore = "takes minutes"]
fn no_short_history_gives_a_stale_hit() {
    for origin in [Origin::Service, Origin::Names] {
        check_every_history(origin, 1, 3, |_| rosters());
        check_every_history(origin, 2, 2, |first| vec![first]);
    }
}

/// Clients' messages interleave, and each client has cuts of its own.
///
/// If it `is_anchored`, clients also hear of changes at any time or never, but server 1 is always a member that all can reach.
fn walk(seed: u64, origin: Origin, is_anchored: bool) -> Result<usize, String> {
    walk_in(seed, origin, is_anchored, |_| {})
}

fn walk_in(
    seed: u64,
    origin: Origin,
    is_anchored: bool,
    set_up: impl Fn(&mut World),
) -> Result<usize, String> {
    const CLIENTS: usize = 4;
    let mut random = Rng::with_seed(seed);
    let rosters = Vec::from_iter(rosters().into_iter().filter(|it| it[1].is_some() || !is_anchored));
    let (mut world, mut hits) = (World::new(origin, CLIENTS, rosters[random.usize(..rosters.len())]), 0);
    world.has_excuse = origin != Origin::Service && !is_anchored;
    set_up(&mut world);
    // In some walks faults are rare, and in others they are most of what happens.
    let kinds_of_step = [24, 40, 100][random.usize(..3)];
    for _ in 0..600 {
        let (client, server, key) =
            (random.usize(..CLIENTS), random.usize(..SERVERS), random.usize(..KEY_COUNT));
        let roster = rosters[random.usize(..rosters.len())];
        match random.u8(..kinds_of_step) {
            0..4 if is_anchored => world.clients[client].follow(roster),
            0..4 => world.clients.iter_mut().for_each(|client| client.follow(roster)),
            4..10 if is_anchored && server == 1 => {}
            4 => world.restart(server),
            5..7 => world.clients[client].cut[server] = true,
            7 => world.clients.iter_mut().for_each(|client| client.cut[server] = true),
            8..10 => world.clients.iter_mut().for_each(|client| client.cut[server] = false),
            10..12 => world.restart_client(client),
            12..15 => {
                let running = Vec::from_iter((0..CLIENTS).filter(|client| key >> (client % 3) & 1 == 0));
                world.wait(Duration::from_millis(random.u64(..2_000) >> random.u8(..8)), &running);
            }
            15..18 => world.round(client, random.bool()),
            18 => drop(world.write_all(client)),
            19..21 | 90.. => drop(world.write(client, key)),
            21 if world.has_removals => drop(world.delete(client, key)),
            22 if world.has_removals && key == 0 => drop(world.clear(client)),
            _ => drop(world.step(client, random.bool(), |count| random.usize(..count))),
        }
        for (client, key) in (0..CLIENTS).flat_map(|client| (0..KEY_COUNT).map(move |key| (client, key))) {
            hits += usize::from(world.read(client, key)?);
        }
    }
    heals(&mut world, origin, rosters[random.usize(..rosters.len())])?;
    Ok(hits)
}

/// Once the faults have ended, every store succeeds and every client finds it, however long all are idle. Under a service they are for half a lease.
fn heals(world: &mut World, origin: Origin, roster: Roster) -> Result<(), String> {
    let clients = 0..world.clients.len();
    for client in &mut world.clients {
        client.follow(roster);
        client.cut = [false; _];
    }
    // Clients deliver old news only to servers that have come round to their view, so that may cost values once more.
    for heartbeat in 0..16 {
        if heartbeat == 8 {
            world.write_all(0);
        }
        clients.clone().for_each(|client| world.round(client, false));
        world.now += HEARTBEAT;
    }
    let mut counts = vec![world.write_all(0)];
    for _ in 0..2 {
        for client in clients.clone() {
            world.round(client, false);
            counts.push(world.read_all(client)?);
            world.restart_client(client);
            world.now += if origin == Origin::Service { LEASE / 2 } else { 1_000 * LEASE };
        }
    }
    if counts.iter().all(|&count| count == KEY_COUNT) {
        Ok(())
    } else {
        Err(format!("it did not heal: {counts:?}"))
    }
}

fn check_walks(seeds: std::ops::Range<u64>, origin: Origin, is_anchored: bool) {
    let hits = seeds.clone().map(|seed| {
        walk(seed, origin, is_anchored).unwrap_or_else(|error| panic!("{origin:?}, seed {seed}: {error}"))
    });
    assert!(hits.sum::<usize>() > 100 * seeds.count(), "it is safe only because it misses");
}

#[test]
fn clients_of_one_source_never_get_a_stale_hit_and_recover_from_any_faults() {
    check_walks(0..2_000, Origin::Service, false);
}

#[test]
fn clients_of_one_list_of_names_never_get_a_stale_hit_without_an_excuse() {
    check_walks(0..2_000, Origin::Names, false);
}

#[test]
fn clients_that_disagree_on_all_members_but_one_never_get_a_stale_hit() {
    ORIGINS.into_iter().for_each(|origin| check_walks(0..2_000, origin, true));
}

#[test]
fn no_delete_or_clear_is_undone_whatever_the_kind_of_key_the_bounds_and_the_files() {
    for seed in 0..3_000 {
        let mut random = Rng::with_seed(!seed);
        let (origin, is_immutable, has_files) = (ORIGINS[random.usize(..3)], random.bool(), random.bool());
        // An immutable value outlives a removal that no server recalls.
        let is_anchored = is_immutable || origin == Origin::Addresses || random.bool();
        BOUND.set(BOUNDS[random.usize(..3)]);
        let set_up = |it: &mut World| {
            (it.has_removals, it.is_immutable, it.has_files) = (true, is_immutable, has_files)
        };
        walk_in(seed, origin, is_anchored, set_up).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn no_stale_hit_comes_of_hosts_whose_clocks_disagree() {
    for seed in 0..1_500 {
        let mut random = Rng::with_seed(!seed);
        let (origin, is_immutable, has_files) = (ORIGINS[random.usize(..3)], random.bool(), random.bool());
        let is_anchored = is_immutable || origin == Origin::Addresses || random.bool();
        let skews = [(); SERVERS].map(|()| Duration::from_millis(random.u64(..100_000) >> random.u8(..12)));
        let set_up = |it: &mut World| {
            (it.has_removals, it.is_immutable, it.skews) = (true, is_immutable, skews);
            (0..SERVERS).for_each(|server| it.restart(server));
            it.has_files = has_files;
        };
        walk_in(seed, origin, is_anchored, set_up).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn a_name_that_passes_from_an_unseated_server_to_another_gives_no_stale_hit() {
    [3_092, 17_277].into_iter().for_each(|seed| _ = walk(seed, Origin::Names, true).unwrap());
}

/// Server 1 restarts with nothing. Before client 0 next looks, another client takes it into a list with no other server of client 0's.
#[test]
fn a_server_that_restarts_with_nothing_into_another_list_leaves_no_stale_hit() {
    for other_list in [[None, Some(1), None], [None, Some(1), Some(2)]] {
        let mut world = World::new(Origin::Addresses, 3, [Some(0), Some(1), None]);
        world.clients[1].follow([None, None, Some(2)]);
        world.write_all(1);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.restart(1);
        world.clients[1].follow(other_list);
        world.restart_client(1);
        assert_eq!(world.write_all(1), KEY_COUNT);
        let bug = "bug-cache-clients-that-share-no-server-keep-old-values";
        lanebreak_test_support::expect_failure(bug, "a stale value", || _ = world.read_all(0).unwrap());
    }
}

#[test]
fn a_name_that_moves_and_returns_within_a_writers_lease_gives_no_stale_hit() {
    walk(7_065, Origin::Names, true).unwrap();
}

#[test]
fn former_members_whose_views_have_dropped_each_other_let_a_round_end() {
    walk(9_859, Origin::Service, false).unwrap();
}

#[test]
fn a_restarted_server_that_a_cut_off_client_takes_for_a_new_cache_gives_no_stale_hit() {
    walk(97_272, Origin::Names, false).unwrap();
}

#[test]
#[ignore = "takes minutes"]
fn many_more_long_histories_of_a_service_give_no_stale_hit() {
    [true, false]
        .into_iter()
        .for_each(|is_anchored| check_walks(2_000..100_000, Origin::Service, is_anchored));
}

#[test]
#[ignore = "takes minutes"]
fn many_more_long_histories_of_one_list_of_names_give_no_stale_hit() {
    check_walks(2_000..100_000, Origin::Names, false);
}

#[test]
#[ignore = "takes minutes"]
fn many_more_long_histories_of_lists_that_disagree_give_no_stale_hit() {
    for (origin, seed) in (2_000..100_000).flat_map(|seed| [(Origin::Names, seed), (Origin::Addresses, seed)])
    {
        walk_in(seed, origin, true, |it| it.excuses_lineages = true)
            .unwrap_or_else(|error| panic!("{origin:?}, seed {seed}: {error}"));
    }
}

#[test]
fn a_server_that_fell_silent_beside_an_open_client_is_not_needed_after_a_later_pause() {
    let mut world = World::new(Origin::Names, 2, [Some(0), Some(1), None]);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.clients[0].cut[1] = true;
    for _ in 0..4 {
        world.now += HEARTBEAT;
        world.round(0, false);
    }
    world.now += 10 * LEASE;
    assert_eq!(world.read_all(0), Ok(KEY_COUNT / 2));
    world.clients[0].cut[1] = false;
    world.round(0, false);
    assert_eq!(world.read_all(0), Ok(KEY_COUNT));
}

#[test]
fn servers_that_never_met_forget_each_others_keys_once_a_writer_lists_them_all() {
    let mut world = World::new(Origin::Names, 3, [Some(0), None, None]);
    world.clients[1].follow([None, Some(1), None]);
    assert_eq!([0, 1].map(|client| world.write_all(client)), [KEY_COUNT; 2]);
    world.clients[0].follow([Some(0), Some(1), None]);
    assert_eq!(world.read_all(0), Ok(KEY_COUNT / 2), "only the later writer's values may stay");
}

#[test]
fn a_cache_that_grows_while_its_servers_are_silent_keeps_the_values_that_stay() {
    let mut world = World::new(Origin::Names, 3, [Some(0), Some(1), None]);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.clients[1].follow([Some(0), Some(1), Some(2)]);
    for cut in [[true, true, false, false], [false; SERVERS]] {
        world.clients[1].cut = cut;
        world.now += 2 * LEASE;
        world.round(1, true);
    }
    assert_eq!(world.read_all(1), Ok(KEY_COUNT * 2 / 3));
}

#[test]
fn a_client_that_cannot_reach_a_server_fails_no_others_stores() {
    for origin in ORIGINS {
        let mut world = World::new(origin, 3, [Some(0), Some(1), None]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients[0].cut[1] = true;
        for beat in 0..12 {
            world.now += HEARTBEAT;
            world.round(0, false);
            assert_eq!(world.write_all(1), KEY_COUNT, "{origin:?}, beat {beat}");
        }
    }
}

#[test]
fn members_that_are_replaced_and_return_with_one_more_within_a_round_give_no_stale_hit() {
    let mut world = World::new(Origin::Service, 3, [Some(0), None, None]);
    assert_eq!(world.write_all(0), KEY_COUNT);
    assert!(world.step(0, false, |_| 0));
    world.clients.iter_mut().for_each(|client| client.follow([None, Some(1), None]));
    for _ in 0..6 {
        world.round(1, true);
        world.wait(HEARTBEAT, &[0, 1]);
    }
    assert_eq!(world.write_all(1), KEY_COUNT);
    world.clients.iter_mut().for_each(|client| client.follow([Some(0), None, Some(2)]));
    for client in [0, 0, 2] {
        world.round(client, true);
        assert_eq!(world.read_all(client), Ok(0));
    }
}

#[test]
fn a_pause_of_under_a_lease_costs_no_value_wherever_it_begins() {
    for (next, restarts) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut world = World::new(Origin::Service, 3, [Some(0), Some(1), None]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.now += HEARTBEAT + LEASE * 99 / 100;
        if restarts {
            world.restart(1);
        }
        assert_eq!(world.read_all(next), Ok(if restarts { KEY_COUNT / 2 } else { KEY_COUNT }));
    }
}

#[test]
fn no_order_of_silences_costs_a_value_while_the_members_stay() {
    for (seed, origin) in (0..3_000).zip(ORIGINS.into_iter().cycle()) {
        let (mut random, mut world) =
            (Rng::with_seed(seed), World::new(origin, 3, [Some(0), Some(1), Some(2)]));
        let (clients, mut turns) = (0..random.usize(1..=3), Vec::new());
        assert_eq!(world.write_all(0), KEY_COUNT);
        for is_last in [false; 5].into_iter().chain([true]) {
            let (cut, beats) = ([(); SERVERS].map(|()| !is_last && random.u8(..3) == 0), random.usize(1..8));
            turns.push((cut, beats));
            world.clients.iter_mut().for_each(|client| client.cut = cut);
            for _ in 0..if is_last { 8 } else { beats } {
                world.now += HEARTBEAT;
                clients.clone().for_each(|client| world.round(client, false));
            }
        }
        world.restart_client(2);
        for client in 0..3 {
            assert_eq!(
                world.read_all(client),
                Ok(KEY_COUNT),
                "{origin:?}, seed {seed}, client {client} of {clients:?}: {turns:?}"
            );
        }
    }
}
