//! Admission: what waits at a caller, what is refused, and what must not be.

use std::time::Duration;

use super::hosts::Hosts;
use super::world::{MS, SECOND};
use crate::{Failure, NewCall, Refusal, Time};

const SERVER: &[usize] = &[0];
const ALWAYS: std::ops::Range<f64> = 0.0..f64::INFINITY;

/// Host 0 is a server that finishes so many calls a second.
fn hosts_with_a_server(count: usize, capacity: u32) -> Hosts {
    let mut hosts = Hosts::new(count);
    hosts.all[0].burns = SECOND / capacity;
    hosts
}

/// Host 1 has more than half a second of calls waiting for host 0. Host 2 is idle.
fn hosts_with_a_backlog() -> Hosts {
    let mut hosts = hosts_with_a_server(3, 500);
    hosts.load(500 * MS, &[(1..2, 1_500.0, SERVER)]);
    hosts
}

#[test]
fn an_overloaded_server_keeps_its_rate_and_a_light_caller_loses_nothing() {
    for times in [2.0, 4.0] {
        let mut hosts = hosts_with_a_server(10, 2_000);
        hosts.load(7 * SECOND, &[(1..9, 250.0 * times, SERVER), (9..10, 20.0, SERVER)]);
        hosts.finish();
        let (all, late, light) =
            (hosts.tally(0..10, ALWAYS), hosts.tally(0..10, 4.0..7.0), hosts.tally(9..10, ALWAYS));
        assert_eq!((all.otherwise, light.shed), (0, 0), "{all:?} {light:?}");
        assert!(late.succeeded > 5_700 && late.longest < 400 * MS, "{late:?}");
        hosts.assert_nothing_is_left();
    }
}

#[test]
fn a_light_caller_loses_nothing_however_an_overload_begins() {
    let losses = |seed| {
        let mut hosts = hosts_with_a_server(18, 3_500);
        hosts.rng.seed(seed);
        hosts.load(
            5 * SECOND,
            &[(1..17, [625.0, 1_250.0][seed as usize % 2], SERVER), (17..18, 20.0, SERVER)],
        );
        hosts.finish();
        hosts.tally(17..18, ALWAYS).shed
    };
    assert_eq!(Vec::from_iter((0..12).map(losses)), [0; 12]);
}

#[test]
fn steps_are_spaced_out_if_one_from_each_caller_is_too_much_and_are_refused_whole() {
    let mut hosts = hosts_with_a_server(41, 500);
    hosts.load(12 * SECOND, &[(1..41, 4.0, &[0; 12])]);
    hosts.finish();
    let late = hosts.tally(0..41, 6.0..12.0);
    assert!(late.succeeded > 2_550 && late.otherwise == 0, "{late:?}");
    for step in hosts.records.chunk_by(|a, b| a.step == b.step) {
        assert!(step.iter().all(|call| call.is_shed() == step[0].is_shed()));
    }
}

#[test]
fn service_is_back_within_a_third_of_a_second_after_an_overload() {
    let mut hosts = hosts_with_a_server(9, 2_000);
    hosts.load(3 * SECOND, &[(1..9, 1_000.0, SERVER)]);
    hosts.load(2 * SECOND, &[(1..9, 125.0, SERVER)]);
    hosts.finish();
    let after = hosts.tally(0..9, 3.3..5.0);
    assert!(after.shed + after.otherwise == 0 && after.longest < 100 * MS, "{after:?}");
}

#[test]
fn a_burst_that_is_done_within_its_time_gets_no_error() {
    let mut hosts = hosts_with_a_server(9, 2_000);
    hosts.load(400 * MS, &[(1..9, 940.0, SERVER)]);
    hosts.load(3 * SECOND, &[(1..9, 110.0, SERVER)]);
    hosts.finish();
    let all = hosts.tally(0..9, ALWAYS);
    assert!(all.shed + all.otherwise == 0 && all.longest > SECOND, "{all:?}");
}

#[test]
fn a_pause_of_a_second_at_either_end_gets_no_error() {
    for paused in [0, 1] {
        let mut hosts = hosts_with_a_server(5, 2_000);
        for reads in [usize::MAX, 0, usize::MAX, usize::MAX, usize::MAX] {
            hosts.all[paused].reads = reads;
            hosts.load(SECOND, &[(1..5, 350.0, SERVER)]);
        }
        hosts.finish();
        let all = hosts.tally(0..5, ALWAYS);
        assert_eq!(all.shed + all.otherwise, 0, "{paused}: {all:?}");
    }
}

#[test]
fn jitter_loss_and_a_dead_peer_hold_no_other_call_back() {
    let (mut hosts, mut rng) = (Hosts::new(12), fastrand::Rng::with_seed(1));
    hosts.network = Box::new(move |now, to| {
        let is_dead = to == 11 && now > Time(0) + SECOND;
        (!is_dead && rng.f32() > 0.03).then(|| MS * rng.u32(..=50))
    });
    hosts.load(4 * SECOND, &[(0..1, 300.0, &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11])]);
    hosts.finish();
    let mut to_the_living = hosts.records.chunks(11).flat_map(|step| &step[..10]);
    assert!(to_the_living.all(|call| matches!(call.ended, Some((_, Ok(_))))));
}

#[test]
fn a_lone_callers_own_step_does_not_pass_for_a_queue() {
    let mut hosts = hosts_with_a_server(2, 100);
    for _ in 0..8 {
        hosts.step(1, &[0; 80]);
        hosts.run(810 * MS);
    }
    hosts.finish();
    let all = hosts.tally(1..2, ALWAYS);
    assert!(all.succeeded == 640 && all.longest < 820 * MS, "{all:?}");
}

#[test]
fn an_overloaded_server_holds_up_no_call_to_another() {
    let mut hosts = hosts_with_a_server(3, 500);
    hosts.load(4 * SECOND, &[(1..2, 2_000.0, SERVER), (1..2, 100.0, &[2, 2])]);
    assert_eq!(hosts.all[1].express.room_for_calls(hosts.now), None);
    hosts.finish();
    for call in hosts.records.chunk_by(|a, b| a.step == b.step).filter(|step| step.len() == 2).flatten() {
        assert!(matches!(call.ended, Some((at, Ok(_))) if at < call.issued + 10 * MS));
    }
}

#[test]
fn a_caller_that_cannot_read_its_answers_has_no_room_until_the_load_falls() {
    let (mut hosts, servers) = (Hosts::new(13), Vec::from_iter(1..13));
    hosts.all[0].reads = 2;
    // No two responses share a packet, so no bundle makes this load fit.
    hosts.all.iter_mut().for_each(|host| host.response_bytes = 1_200);
    let mut load = |steps_a_second: u32, time: Duration| {
        for tick in 0..time.as_millis() as u32 {
            if tick % (1_000 / steps_a_second) == 0 {
                hosts.step(0, &servers);
            }
            hosts.run(MS);
        }
        hosts.all[0].express.room_for_calls(hosts.now)
    };
    assert_eq!(load(100, 2 * SECOND), None);
    assert!(load(1_000, 5 * SECOND).is_some_and(|(calls, _)| calls < 5_000));
    assert_eq!(load(100, 2 * SECOND), None);
    hosts.finish();
    let (all, after) = (hosts.tally(0..1, ALWAYS), hosts.tally(0..1, 8.0..9.0));
    assert_eq!((all.otherwise, after.shed), (0, 0), "{all:?} {after:?}");
}

#[test]
fn a_port_that_overflows_carries_its_rate_and_few_calls_end_in_doubt() {
    let (mut hosts, mut free_at, mut rng) = (Hosts::new(21), Time(0), fastrand::Rng::with_seed(1));
    hosts.network = Box::new(move |now, to| {
        if to != 0 {
            return Some(Duration::ZERO);
        }
        // Hosts take turns in a fixed order, so an exact limit would always drop the same ones' packets.
        (free_at - now < MS * rng.u32(15..25)).then(|| {
            free_at = free_at.max(now) + MS / 2;
            free_at - now
        })
    });
    hosts.load(5 * SECOND, &[(1..21, 300.0, SERVER)]);
    hosts.finish();
    let all = hosts.tally(0..21, ALWAYS);
    assert!(all.succeeded > 9_000 && all.otherwise < 30, "{all:?}");
}

#[test]
fn waiting_calls_send_nothing_and_those_that_have_left_are_not_probed_within_the_stated_wait() {
    let mut hosts = hosts_with_a_server(2, 500);
    hosts.load(3 * SECOND, &[(1..2, 2_000.0, SERVER)]);
    let before = hosts.all[1].express.counters();
    hosts.load(2 * SECOND, &[(1..2, 2_000.0, SERVER)]);
    let after = hosts.all[1].express.counters();
    assert!(after.probes_sent - before.probes_sent < 10, "{before:?} {after:?}");
    assert!(after.packets_sent - before.packets_sent < 1_100, "{before:?} {after:?}");
}

#[test]
fn an_urgent_call_passes_the_steps_that_wait() {
    let mut hosts = hosts_with_a_backlog();
    let first = hosts.records.len();
    hosts.step(1, SERVER);
    hosts.step_with(1, SERVER, |call| NewCall { urgent: true, ..call });
    hosts.finish();
    let [plain, urgent] = [first, first + 1].map(|call| hosts.records[call].ended.as_ref().unwrap().0);
    assert!(urgent + 300 * MS < plain, "{urgent:?} {plain:?}");
}

#[test]
fn a_waiting_call_ends_at_once_when_it_is_cancelled_and_the_rest_of_its_step_goes_on() {
    let mut hosts = hosts_with_a_backlog();
    let (first, handles) = (hosts.records.len(), hosts.step(1, &[0, 0]));
    hosts.all[1].express.cancel(hosts.now, handles[0]);
    hosts.run(MS);
    assert!(matches!(hosts.records[first].ended, Some((_, Err(Failure::NotExecuted(Refusal::Cancelled))))));
    hosts.finish();
    assert_eq!((hosts.records[first].runs, hosts.records[first + 1].runs), (0, 1));
    hosts.assert_nothing_is_left();
}

#[test]
fn a_step_waits_whole_until_it_is_split() {
    let mut hosts = hosts_with_a_backlog();
    let (first, handles) = (hosts.records.len(), hosts.step(1, &[0, 2]));
    hosts.run(100 * MS);
    assert_eq!(hosts.records[first + 1].runs, 0);
    hosts.all[1].express.split_step(hosts.now, handles[0]);
    hosts.run(10 * MS);
    assert_eq!((hosts.records[first].runs, hosts.records[first + 1].runs), (0, 1));
    hosts.finish();
    assert_eq!(hosts.records[first].runs, 1);
    hosts.assert_nothing_is_left();
}

#[test]
fn a_call_with_little_time_that_gives_up_proves_no_overload() {
    let mut hosts = hosts_with_a_backlog();
    for _ in 0..100 {
        hosts.step_with(1, &[0; 4], |call| NewCall { timeout: 20 * MS, ..call });
        hosts.run(MS);
    }
    hosts.finish();
    assert!(hosts.tally(1..2, 0.5..1.0).shed > 0);
    assert_eq!(hosts.tally(1..2, 0.0..0.5).shed, 0);
}

#[test]
fn closing_ends_the_calls_that_wait() {
    let mut hosts = hosts_with_a_backlog();
    hosts.all[1].express.close(hosts.now);
    hosts.run(MS);
    assert!(hosts.records.iter().all(|call| call.ended.is_some()));
    assert!(matches!(hosts.records.last().unwrap().ended, Some((_, Err(Failure::NotExecuted(_))))));
}

#[test]
fn calls_to_dead_peers_do_not_fill_the_shared_gate() {
    let (mut hosts, servers) = (Hosts::new(19), Vec::from_iter(1..19));
    hosts.network = Box::new(|now, to| (to <= 12 || now < Time(0) + 2 * SECOND).then_some(MS));
    hosts.load(1_500 * MS, &[(0..1, 100.0, &servers)]);
    // The servers are late for a moment, so the shared gate has a limit as a third of them die.
    hosts.all.iter_mut().for_each(|host| host.burns = 15 * MS);
    hosts.load(500 * MS, &[(0..1, 100.0, &servers)]);
    hosts.all.iter_mut().for_each(|host| host.burns = Duration::ZERO);
    hosts.load(3 * SECOND, &[(0..1, 100.0, &servers)]);
    hosts.finish();
    for call in hosts.records.chunks(18).flat_map(|step| &step[..12]) {
        assert!(matches!(call.ended, Some((at, Ok(_))) if at < call.issued + SECOND), "{:?} {:?}", call.issued, call.ended);
    }
    hosts.assert_nothing_is_left();
}
