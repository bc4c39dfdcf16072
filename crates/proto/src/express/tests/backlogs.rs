//! A pass's work does not grow with the calls that wait to leave (promise 2).

use std::net::SocketAddr;
use std::time::Duration;

use super::fleet::{Fleet, US, at};
use super::world::MS;
use crate::{Failure, MAX_TIMEOUT, NewCall, Refusal};

const STEP_CALLS: usize = 50;
/// The budget of a pass, and the oldest few bundles of each peer of a step.
const MOST_LOOKS: usize = 2_200;

fn peer(nth: usize) -> SocketAddr {
    at(1 + (nth / 16) as u8, (nth % 16) as u16)
}

/// Starts one step of so many `calls`, in turn to so many `peers`. Their timeouts differ, so that each has a bundle to itself.
fn step(
    fleet: &mut Fleet,
    (calls, peers): (usize, usize),
    timeout: Duration,
    is_movable: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let calls = Vec::from_iter((0..calls).map(|nth| {
        let timeout = timeout - timeout / 100 * (nth / peers % 8) as u32;
        let call = NewCall {
            timeout,
            movable: is_movable(nth),
            fail_fast: false,
            ..fleet.new_call(peer(nth % peers))
        };
        (call, fleet.token())
    }));
    let (now, numbers) = (fleet.now, calls.iter().map(|(_, token)| token.call).collect());
    fleet.node(US).shards[0].step(now, calls, |_, _| ());
    numbers
}

/// Has so many `calls` wait for silent `peers` while further steps come. Three of the peers then return, and the other calls run out of
/// time. Returns the most that a pass has looked at, but for the one that took the backlog in.
fn most_looks(calls: usize, peers: usize) -> usize {
    let mut fleet = Fleet::new(1, []);
    let backlog = step(&mut fleet, (calls, peers), MAX_TIMEOUT, |_| false);
    fleet.run(MS / 100);
    fleet.node(US).shards[0].take_most_looks();
    for nth in 0..100 {
        if nth == 50 {
            (0..3).for_each(|nth| fleet.start(peer(nth)));
        }
        // They end before the next step comes, so that the backlog stays as it is.
        step(&mut fleet, (STEP_CALLS, peers), 10 * MS, |_| false);
        fleet.run(10 * MS);
    }
    fleet.run(MAX_TIMEOUT);
    for (nth, call) in backlog.into_iter().enumerate() {
        let (result, took) = fleet.finish(call);
        assert!(
            result.is_ok() == (nth % peers < 3) && took <= MAX_TIMEOUT,
            "{nth}: {result:?} after {took:?}"
        );
    }
    fleet.node(US).shards[0].take_most_looks()
}

#[test]
fn a_pass_does_no_more_with_100_000_calls_waiting_than_its_budget_allows() {
    let looks = [3, 2_400].map(|peers| [100, 100_000].map(|calls| most_looks(calls, peers)));
    println!("for 3 peers and for 2,400, with 100 calls and with 100,000: {looks:?}");
    assert!(looks.as_flattened().iter().all(|looks| (1..=MOST_LOOKS).contains(looks)), "{looks:?}");
}

/// Rule F2.
#[test]
fn a_movable_call_in_the_midst_of_a_backlog_soon_leaves_a_silent_peer() {
    let mut fleet = Fleet::new(1, []);
    let calls = step(&mut fleet, (10_000, 1), MAX_TIMEOUT, |nth| nth % 1_000 == 500);
    for &call in calls[500..].iter().step_by(1_000) {
        let (result, took) = fleet.finish(call);
        assert!(
            result == Err(Failure::NotExecuted(Refusal::Unreachable)) && took < 250 * MS,
            "{result:?} after {took:?}"
        );
    }
    fleet.check();
}
