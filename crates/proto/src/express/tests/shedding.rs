//! Shedding, where it meets hedged calls and changes of keys.

use std::time::Duration;

use bytes::Bytes;
use lanebreak_test_support::expect_excess;

use super::fleet::key;
use super::hosts::Hosts;
use super::world::{MS, SECOND};
use crate::{Keys, NewCall, Time};

/// P25. Host 0 is overloaded, and hosts 2 and 3 are idle.
#[test]
fn a_step_that_is_shed_does_not_run_its_hedged_call_on_the_backup() {
    let mut hosts = Hosts::new(4);
    hosts.all[0].burns = 2 * MS;
    let [overloaded, backup] = [1, 4].map(|last| ([10, 0, 0, last], 7_000).into());
    let hedge = |call: NewCall| NewCall { backup: (call.peer != overloaded).then_some(backup), ..call };
    for _ in 0..4_000 {
        (0..2).for_each(|_| _ = hosts.step_with(1, &[0, 2], hedge));
        hosts.run(MS);
    }
    hosts.run(2 * SECOND);
    let shed = Vec::from_iter(hosts.records.chunks(2).filter(|step| step[0].is_shed()));
    assert!(shed.len() > 4_000, "only {} steps were shed", shed.len());
    let in_part = shed.iter().filter(|step| step[1].runs > 0).count();
    expect_excess("bug-a-shed-step-runs-its-hedged-calls", "shed steps ran in part", in_part, 0..=600);
}

/// 32 callers offer host 0's port twice what it carries, and its buffer holds 160 ms. After 6 s they take the `next` keys. Returns how
/// many of the calls that were made after that neither succeeded nor were shed.
fn unknown_outcomes_after_taking(next: [u8; 2]) -> usize {
    let (mut hosts, mut free_at, mut rng) = (Hosts::new(33), Time(0), fastrand::Rng::with_seed(1));
    hosts.network = Box::new(move |now, to| {
        if to != 0 {
            return Some(Duration::ZERO);
        }
        // Hosts take turns in a fixed order, so an exact limit would always drop the same ones' packets.
        (free_at - now < MS * rng.u32(155..165)).then(|| {
            free_at = free_at.max(now) + MS / 8;
            free_at - now
        })
    });
    // A request fills a packet, and still ends with the number of its record.
    let pad = |call: NewCall| {
        let body = Bytes::from([&[0; 1_200][..], &call.body.clone().joined()].concat());
        NewCall { body: body.into(), ..call }
    };
    for ([first, second], ms) in [([1, 2], 6_000), (next, 3_000)] {
        let keys = Keys::from(key(first)).also(key(second));
        hosts.all.iter_mut().for_each(|host| host.express.set_keys(keys.clone()));
        for _ in 0..ms {
            for _ in 0..2 {
                let caller = hosts.rng.usize(1..=32);
                hosts.step_with(caller, &[0; 8], pad);
            }
            hosts.run(MS);
        }
    }
    hosts.finish();
    hosts.tally(0..33, 6.0..9.0).otherwise
}

/// P25 and P121.
#[test]
fn an_overload_is_still_shed_when_its_callers_change_keys() {
    let unchanged = unknown_outcomes_after_taking([1, 2]);
    assert!(unchanged < 200, "{unchanged} calls ended unknown with no change of keys");
    let unknown = unknown_outcomes_after_taking([2, 1]);
    expect_excess(
        "bug-a-key-rotation-in-an-overload-leaves-calls-unknown",
        "calls ended unknown",
        unknown,
        200..=15_000,
    );
}
