//! Servers that find a predecessor's file, and hosts whose wall clocks disagree.

use std::time::Duration;

use super::world::{KEY_COUNT, Roster, World};
use crate::ownership::{LEASE, Origin};

const BOTH: Roster = [Some(0), Some(1), None];
const FIRST: Roster = [Some(0), None, None];
const SECOND: Roster = [None, Some(1), None];

fn world(roster: Roster, is_immutable: bool) -> World {
    let mut world = World::new(Origin::Addresses, 4, roster);
    world.is_immutable = is_immutable;
    world
}

fn restart_with_file(world: &mut World, server: usize) {
    world.has_files = true;
    world.restart(server);
    world.has_files = false;
}

fn clear(world: &mut World, client: usize, roster: Roster) {
    world.clients[client].follow(roster);
    world.write_all(client);
    world.wait(2 * LEASE, &[client]);
    world.round(client, true);
    assert!(world.clear(client));
}

/// A new client reads, has the servers take its view, and reads again. Returns its last hits.
fn come_back(world: &mut World, roster: Roster) -> usize {
    world.restart_client(2);
    world.clients[2].follow(roster);
    world.read_all(2).unwrap();
    world.round(2, true);
    world.read_all(2).unwrap()
}

/// Server 0's clock is a minute ahead, and it has stored values.
fn world_that_is_ahead(is_immutable: bool) -> World {
    let mut world = world(BOTH, is_immutable);
    world.skews[0] = Duration::from_secs(60);
    world.restart(0);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world
}

#[test]
fn a_clock_that_is_ahead_brings_back_no_value_that_a_new_lineage_has_changed() {
    for (is_immutable, first_list) in [false, true].into_iter().flat_map(|it| [(it, SECOND), (it, BOTH)]) {
        for restarts_again in [false, true] {
            let mut world = world_that_is_ahead(is_immutable);
            world.restart(1);
            world.wait(2 * LEASE, &[]);
            world.clients[1].cut[0] = true;
            world.clients[1].follow(first_list);
            world.round(1, true);
            clear(&mut world, 1, SECOND);
            if restarts_again {
                restart_with_file(&mut world, 1);
            }
            assert_eq!(come_back(&mut world, BOTH), 0);
        }
    }
}

#[test]
fn a_successor_keeps_the_time_of_a_cache_that_is_ahead() {
    let mut world = world_that_is_ahead(true);
    world.clients[0].cut[1] = true;
    world.wait(20 * LEASE, &[0]);
    assert_eq!(world.write_all(0), KEY_COUNT / 2);
    restart_with_file(&mut world, 1);
    world.clients[1].cut[0] = true;
    clear(&mut world, 1, SECOND);
    assert_eq!(come_back(&mut world, BOTH), 0);
}

#[test]
fn a_clock_that_jumps_gives_a_witness_no_longer_memory() {
    let mut world = world_that_is_ahead(false);
    world.wait(2 * LEASE, &[]);
    world.restart(1);
    clear(&mut world, 1, SECOND);
    world.restart(1);
    world.clients[1].follow(BOTH);
    world.restart_client(1);
    world.clients[1].cut[0] = true;
    world.round(1, true);
    assert_eq!(come_back(&mut world, BOTH), 0);
}

#[test]
fn a_clear_by_a_new_lineage_outlasts_a_restart_of_the_server_that_saw_it() {
    let mut world = world(BOTH, true);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.restart(1);
    clear(&mut world, 1, [None, Some(1), Some(2)]);
    restart_with_file(&mut world, 1);
    assert_eq!(come_back(&mut world, BOTH), 0);
}

#[test]
fn a_former_member_that_is_restarted_for_another_cache_does_not_join_the_two() {
    for is_immutable in [false, true] {
        let mut world = world(BOTH, is_immutable);
        world.write_all(0);
        world.clients[0].follow(FIRST);
        assert_eq!(world.write_all(0), KEY_COUNT);
        restart_with_file(&mut world, 1);
        world.wait(2 * LEASE, &[0]);
        clear(&mut world, 1, [None, Some(1), Some(2)]);
        world.forgive();
        world.round(0, false);
        assert_eq!(world.read_all(0), Ok(KEY_COUNT));
    }
}

#[test]
fn a_server_that_was_tried_alone_and_restarted_costs_the_cache_that_it_joins_nothing() {
    for (is_immutable, is_watched) in [false, true].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = world(BOTH, is_immutable);
        assert_eq!(world.write_all(0), KEY_COUNT);
        clear(&mut world, 1, [None, None, Some(2)]);
        world.forgive();
        restart_with_file(&mut world, 2);
        let all = [Some(0), Some(1), Some(2)];
        if is_watched {
            world.clients[0].follow(all);
            world.wait(2 * LEASE, &[0]);
        }
        assert_eq!(come_back(&mut world, all), KEY_COUNT * 2 / 3);
    }
}

#[test]
fn members_that_find_each_others_files_take_stores() {
    let mut world = world([Some(0), Some(1), Some(2)], false);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.swap_files([0, 1]);
    [0, 1].into_iter().for_each(|server| restart_with_file(&mut world, server));
    assert_eq!(world.write_all(0), KEY_COUNT);
}

/// Server 1's address passes to another host and back, while no client of server 0's runs.
#[test]
fn an_old_file_does_not_vouch_for_a_time_in_which_another_host_had_its_address() {
    let mut world = world(BOTH, false);
    assert_eq!(world.write_all(0), KEY_COUNT);
    world.wait(2 * LEASE, &[]);
    // The spare server stands for the host that is idle.
    world.swap_files([1, 3]);
    world.restart(1);
    world.clients[1].follow(SECOND);
    assert_eq!(world.write_all(1), KEY_COUNT);
    world.swap_files([1, 3]);
    restart_with_file(&mut world, 1);
    let bug = "bug-cache-clients-that-share-no-server-keep-old-values";
    lanebreak_test_support::expect_failure(bug, "a stale value", || _ = come_back(&mut world, BOTH));
}

#[test]
fn a_trial_by_a_clock_that_is_ahead_does_not_pass_for_a_time_in_the_cache() {
    let mut world = world(BOTH, true);
    world.skews[2] = Duration::from_secs(60);
    world.restart(2);
    assert_eq!(world.write_all(0), KEY_COUNT);
    clear(&mut world, 1, [None, None, Some(2)]);
    world.forgive();
    let all = [Some(0), Some(1), Some(2)];
    world.clients[0].cut[2] = true;
    world.clients[0].follow(all);
    world.wait(2 * LEASE, &[0]);
    restart_with_file(&mut world, 2);
    assert_eq!(come_back(&mut world, all), KEY_COUNT * 2 / 3);
}

/// Server 1 restarts with nothing, and its new lineage is cleared. Then server 2, which is ahead, joins that lineage.
fn clear_and_grow(first_list: Roster) -> World {
    let mut world = world_that_is_ahead(true);
    world.skews[2] = world.skews[0];
    [1, 2].into_iter().for_each(|server| world.restart(server));
    world.clients[1].cut[0] = true;
    world.clients[1].follow(first_list);
    world.round(1, true);
    clear(&mut world, 1, SECOND);
    world.clients[1].follow([None, Some(1), Some(2)]);
    world.round(1, true);
    world
}

#[test]
fn a_clear_holds_though_its_lineage_has_caught_up_with_the_clock_that_was_ahead() {
    assert_eq!(come_back(&mut clear_and_grow(SECOND), BOTH), 0);
}

#[test]
fn so_does_a_clear_that_was_noted_for_the_silent_server() {
    let (mut world, bug) =
        (clear_and_grow(BOTH), "bug-a-clock-that-is-behind-can-let-removed-cache-values-return");
    lanebreak_test_support::expect_failure(bug, "a stale value", || _ = come_back(&mut world, BOTH));
    clear(&mut world, 2, BOTH);
    assert_eq!(come_back(&mut world, BOTH), 0);
}

#[test]
fn a_clear_holds_though_its_server_was_cut_off_when_the_others_clocks_jumped() {
    for is_immutable in [false, true] {
        let mut world = world(BOTH, is_immutable);
        world.skews[2] = Duration::from_secs(60);
        world.restart(2);
        world.write_all(0);
        world.clients[0].cut[1] = true;
        world.clients[0].follow([Some(0), None, Some(2)]);
        assert_eq!(world.write_all(0), KEY_COUNT);
        world.clients[1].cut[0] = true;
        clear(&mut world, 1, SECOND);
        assert_eq!(come_back(&mut world, [Some(0), Some(1), Some(2)]), 0);
    }
}

#[test]
fn a_newcomer_keeps_its_values_though_the_clocks_jump_while_another_server_is_silent() {
    for is_immutable in [false, true] {
        let mut world = world(BOTH, is_immutable);
        clear(&mut world, 0, BOTH);
        world.clients[0].cut[0] = true;
        world.clients[0].follow([Some(0), Some(1), Some(2)]);
        world.wait(3 * LEASE, &[0]);
        assert_eq!(world.write_all(0), KEY_COUNT * 2 / 3);
        world.skews[1] = Duration::from_secs(60);
        world.restart(1);
        world.wait(LEASE, &[0]);
        assert_eq!(world.read_all(0), Ok(KEY_COUNT / 3));
        world.clients[0].cut[0] = false;
        world.wait(LEASE, &[0]);
        let (kept, bug) =
            (world.read_all(0).unwrap(), "bug-a-clock-that-is-ahead-can-empty-a-caches-new-server");
        lanebreak_test_support::expect_failure(bug, "lost", || {
            assert_eq!(kept, KEY_COUNT / 3, "values were lost")
        });
    }
}
