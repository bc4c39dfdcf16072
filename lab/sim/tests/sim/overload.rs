//! An overloaded endpoint finishes about as much with several bulk threads as with one (rule A3).

use lanebreak_sim::{Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Host, MS, Row, Topology, Workload};
use rayon::prelude::*;

/// What a link of 200 Mbit/s carries in the time of one call.
const FITTING_BYTES: u32 = 44_000_000;

/// How many of 40 shards finish at a receiver with no stated rate, and how many fit.
fn flood(seed: u64) -> (u32, u32) {
    let mut chance = fastrand::Rng::with_seed(seed);
    let bytes = chance.u32(FITTING_BYTES / 12..FITTING_BYTES / 5);
    let mut workload = Workload::new(Topology { lane_threads: 4, ..Topology::new(1, 6, 0.2, 0.2) });
    let shard = |row: u32| Row::new(chance.u64(..50 * MS), Host(1 + row % 5), Host(0), bytes, 100);
    workload.trace.extend((0..40).map(shard));
    workload.trace.sort_by_key(|row| row.start_ns);

    let options = Options { seed, stand_ins: true, no_link_rate: true, ..Options::default() };
    let calls = simulate(&workload, options, |_| ()).unwrap().calls;
    (calls.iter().filter(|call| !call.outcome.is_error()).count() as u32, FITTING_BYTES / bytes)
}

/// With no stated rate 70% of what fits is expected, rounded down once and not once for each thread.
#[test]
fn four_threads_finish_most_of_the_few_shards_that_fit() {
    (1..=40_u64).into_par_iter().for_each(|seed| {
        let (finished, fitting) = flood(seed);
        assert!(2 * finished > fitting, "{finished} of {fitting} finished with seed {seed}");
    });
}

/// The black box asks for 85%.
#[test]
fn a_receiver_with_no_stated_rate_finishes_what_fits() {
    let floods = (1..=40_u64).into_par_iter().map(flood);
    let short = floods.filter(|(finished, fitting)| 100 * finished < 85 * fitting).count();
    expect_excess(
        "bug-an-overloaded-receiver-finishes-less-than-fits",
        "floods finished too few",
        short,
        0..=10,
    );
}
