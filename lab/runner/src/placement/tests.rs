use std::time::Duration;

use lanebreak_workload::{Host, MS, Row, Topology, Workload};

use super::*;

fn place(workload: &Workload, cores: &[usize]) -> Placement {
    Placement::new(cores, &[], &Load::of(workload, cores.len()))
}

fn built_in(name: &str) -> Workload {
    Workload::load(name, 1, 1.0).unwrap()
}

/// Every host calls its neighbour once.
fn ring(racks: u32) -> Workload {
    let topology = Topology::new(racks, 40, 10.0, 100.0);
    let hosts = topology.hosts();
    let call = |host| Row::new(u64::from(host) * MS, Host(host), Host((host + 1) % hosts), 100, 100);
    Workload { trace: (0..hosts).map(call).collect(), ..Workload::new(topology) }
}

fn sharers(placement: &Placement, thread: Thread) -> usize {
    placement.seats.values().filter(|seat| seat.cores == placement.seat(thread).cores).count()
}

#[test]
fn every_thread_on_the_path_of_an_incasts_short_calls_polls_alone() {
    let workload = built_in("incast");
    let placement = place(&workload, &Vec::from_iter(0..32));
    let callers = workload.trace.iter().filter(|row| row.is_short()).take(100).map(|row| row.src.index());
    let fixed =
        [Thread::Express(0, 0), Thread::Bulk(0, 0), Thread::SwitchExpress(1, 0), Thread::SwitchBulk(0, 0)];
    for thread in callers.flat_map(|host| [Thread::Express(host, 0), Thread::Issuer(host)]).chain(fixed) {
        assert_eq!((placement.seat(thread).waiting, sharers(&placement, thread)), (Waiting::Polls, 1));
    }
}

#[test]
fn the_servers_of_a_step_all_poll_and_the_busier_share_with_fewer() {
    let workload = built_in("steps");
    let (placement, load) = (place(&workload, &Vec::from_iter(0..32)), Load::of(&workload, 32));
    let threads = load.express_threads();
    assert!(threads.iter().all(|&(thread, _)| placement.seat(thread).waiting != Waiting::Sleeps));
    assert!(sharers(&placement, threads[10].0) < sharers(&placement, threads[threads.len() - 1].0));
    assert_eq!(placement.crowded_threads(&load), 0);
}

#[test]
fn seats_keep_within_the_mask_and_bulk_keeps_off_express_cores() {
    for workload in [built_in("steps"), built_in("crash"), built_in("mixed"), ring(60)] {
        for count in [8, 11, 32, 200] {
            let cores = Vec::from_iter((0..count).map(|nth| 3 + 2 * nth));
            let placement = place(&workload, &cores);
            assert!(!placement.pool.cores.is_empty());
            for (&thread, seat) in &placement.seats {
                assert!(cores.contains(&seat.cores[0]) && !placement.pool.cores.contains(&seat.cores[0]));
                let mut others = placement
                    .seats
                    .iter()
                    .filter(|(other, its)| **other != thread && its.cores == seat.cores);
                let relays_bulk = |thread| matches!(thread, Thread::SwitchBulk(..));
                assert!(others.all(|(&other, _)| !matches!(other, Thread::Bulk(..))
                    && relays_bulk(other) == relays_bulk(thread)));
            }
        }
    }
}

#[test]
fn a_steps_caller_gets_several_express_threads_and_a_server_with_one_peer_does_not() {
    let load = Load::of(&built_in("steps"), 32);
    assert_eq!(load.host_express_threads(0), 4);
    assert!((1..80).all(|host| load.host_express_threads(host) == 1));
    assert_eq!(Load::of(&built_in("steps"), 8).host_express_threads(0), 1);
}

#[test]
fn the_cores_of_the_larger_socket_come_first() {
    let sockets = [1, 0, 0, 1, 0];
    let distances = sockets
        .map(|from| sockets.map(|to| Duration::from_nanos(if from == to { 60 } else { 140 })).to_vec());
    assert_eq!(nearness::gather(&distances), [1, 2, 4, 0, 3]);
}

#[test]
fn shard_senders_and_checkers_sleep_in_different_parts_of_the_pool() {
    let placement = place(&built_in("incast"), &Vec::from_iter(0..32));
    let parts = [placement.checkers(), placement.seat(Thread::Bulk(2, 0))].map(|seat| seat.cores.clone());
    assert!(parts.iter().all(|part| !part.is_empty()) && parts.concat() == placement.pool.cores);
}

#[test]
fn a_host_that_sends_as_many_shards_as_it_receives_gets_two_bulk_threads() {
    let mut workload = built_in("incast");
    let one_way = Load::of(&workload, 32);
    assert_eq!(one_way.host_bulk_threads(0), 1);
    let shards = workload.trace.iter().filter(|row| !row.is_short());
    let back: Vec<_> = shards.map(|row| Row { src: row.dst, dst: row.src, ..*row }).collect();
    let receiver = back[0].dst.index();
    workload.trace.extend(back);
    let both_ways = Load::of(&workload, 32);
    assert_eq!((both_ways.host_bulk_threads(0), both_ways.host_bulk_threads(receiver)), (2, 1));
}

#[test]
fn nothing_polls_on_a_core_that_another_program_is_using() {
    let placement = Placement::new(&Vec::from_iter(0..32), &[3, 31], &Load::of(&built_in("steps"), 32));
    assert!(placement.pool.cores.contains(&3) && placement.pool.cores.contains(&31));
}

#[test]
fn thousands_of_idle_hosts_sleep_and_have_the_whole_machine_to_do_it_on() {
    let cores = Vec::from_iter(0..32);
    assert_eq!(place(&ring(60), &cores).pool().cores, cores);
}

#[test]
fn hundreds_of_servers_get_a_third_of_the_cores_and_share_them_with_no_switch() {
    let mut workload = built_in("steps");
    workload.topology.racks = 8;
    let rows = workload.trace.iter_mut().enumerate().filter(|(_, row)| row.is_short());
    rows.for_each(|(number, row)| row.dst = Host(1 + number as u32 % 319));
    let placement = place(&workload, &Vec::from_iter(0..32));
    assert!((1..320).all(|host| sharers(&placement, Thread::Express(host, 0)) <= 32));
    assert!((0..8).all(|rack| sharers(&placement, Thread::SwitchExpress(rack, 0)) <= 3));
}

#[test]
fn among_many_racks_the_callers_switch_gets_the_most_and_every_switch_polls() {
    let mut workload = built_in("steps");
    workload.topology.racks = 8;
    workload.trace.iter_mut().for_each(|row| row.dst = Host(row.dst.0 % 8 * 40 + row.dst.0 / 8));
    let (placement, load) = (place(&workload, &Vec::from_iter(0..32)), Load::of(&workload, 32));
    assert_eq!((load.switch_express_threads(0), load.switch_express_threads(7)), (4, 1));
    assert_eq!(sharers(&placement, Thread::SwitchBulk(0, 0)), 1);
    let far = [Thread::SwitchExpress, Thread::SwitchBulk].map(|lane| (1..8).map(move |rack| lane(rack, 0)));
    assert!(far.into_iter().flatten().all(|thread| placement.seat(thread).waiting != Waiting::Sleeps));
}

#[test]
fn the_calls_of_a_step_to_one_server_weigh_as_one() {
    let call = |dst| Row { step: Some(7), ..Row::new(0, Host(0), Host(dst), 100, 100) };
    let workload = Workload { trace: [1, 2, 1, 1].map(call).into(), ..ring(1) };
    let threads = Load::of(&workload, 8).express_threads();
    assert!(threads.contains(&(Thread::Express(1, 0), 1)) && threads.contains(&(Thread::Express(0, 0), 2)));
}
