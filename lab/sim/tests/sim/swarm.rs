//! A few thousand seeds, and every seed that has ever failed. `lanebreak swarm --seeds N --out DIR` shows one.

use lanebreak_sim::swarm;

/// A seed means the same only while the swarm draws the same things in the same order. So new kinds of trouble
/// are drawn last.
const ONCE_FAILED: &str = include_str!("seeds_that_failed.txt");

/// It takes a hostile peer to fill a table, and the protocol's own tests play one.
const OUT_OF_REACH: [&str; 1] = ["dropped_for_room"];
/// These need a backup or a call that fails fast, which only the seeds for failover draw.
const ONLY_IN_FAILOVER: [&str; 2] = ["fast_failures", "hedges_sent"];

#[test]
fn three_thousand_seeds_break_no_promise_and_reach_every_counted_path() {
    let tally = swarm::run(0..3_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    let unreached =
        tally.reached.iter().filter(|&(_, &seeds)| seeds == 0).map(|(counter, _)| counter.as_str());
    let unreached = unreached.filter(|counter| !ONLY_IN_FAILOVER.contains(counter));
    assert_eq!(Vec::from_iter(unreached), OUT_OF_REACH);
}

#[test]
fn every_seed_that_ever_failed_now_passes() {
    let seeds = ONCE_FAILED.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace);
    for seed in seeds {
        assert_eq!(swarm::try_seed(seed.parse().unwrap()).breaches, [""; 0], "seed {seed}");
    }
}

#[test]
fn a_thousand_seeds_with_late_hosts_and_shared_networks_break_no_promise() {
    let tally = swarm::run(swarm::LATE_SEEDS.start..swarm::LATE_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn a_thousand_seeds_with_backups_and_suspects_break_no_promise() {
    let tally = swarm::run(swarm::FAILOVER_SEEDS.start..swarm::FAILOVER_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(ONLY_IN_FAILOVER.iter().all(|&counter| tally.reached[counter] > 0), "{:#?}", tally.reached);
}

#[test]
fn a_thousand_seeds_with_a_failing_path_break_no_promise() {
    let tally = swarm::run(swarm::PATH_SEEDS.start..swarm::PATH_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}
