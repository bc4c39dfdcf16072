//! A few thousand seeds, and every seed that has ever failed. `lanebreak swarm --seeds N --out DIR` shows one.

use lanebreak_sim::swarm;
use lanebreak_workload::Outcome;
use rayon::prelude::*;

use crate::loads::assert_none;

/// A seed means the same only while the swarm draws the same things in the same order. So new kinds of trouble
/// are drawn last.
const ONCE_FAILED: &str = include_str!("seeds_that_failed.txt");

/// It takes a hostile peer to fill a table, and the protocol's own tests play one.
const OUT_OF_REACH: [&str; 1] = ["dropped_for_room"];
/// These need a backup or a call that fails fast, which only the seeds for failover draw.
const ONLY_IN_FAILOVER: [&str; 2] = ["fast_failures", "hedges_sent"];
/// These need a link that drops large packets, which only the seeds for middleboxes draw.
const ONLY_WITH_MIDDLEBOXES: [&str; 4] = ["chunks_in_parts", "marks_given_up", "mtu_lowered", "mtu_raised"];
/// This needs a longer message than any here, but for the seeds with stripes.
const ONLY_WITH_STRIPES: &str = "chunks_striped";
/// These need thousands of messages. The floods in `pages` reach them.
const ONLY_IN_FLOODS: [&str; 2] = ["pulls_held", "pushes_held"];
/// The library counts the calls of streams and transfers under names that begin so. The simulator has neither.
const ONLY_IN_THE_LIBRARY: &str = "inner_calls_";

#[test]
fn three_thousand_seeds_break_no_promise_and_reach_every_counted_path() {
    let tally = swarm::run(0..3_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    let unreached =
        tally.reached.iter().filter(|&(_, &seeds)| seeds == 0).map(|(counter, _)| counter.as_str());
    let unreached = unreached
        .filter(|&counter| counter != ONLY_WITH_STRIPES && !ONLY_IN_FLOODS.contains(&counter))
        .filter(|counter| !counter.starts_with(ONLY_IN_THE_LIBRARY))
        .filter(|counter| !ONLY_IN_FAILOVER.contains(counter) && !ONLY_WITH_MIDDLEBOXES.contains(counter));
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

#[test]
fn a_thousand_seeds_with_goodbyes_and_checked_deadlines_break_no_promise() {
    let tally = swarm::run(swarm::GOODBYE_SEEDS.start..swarm::GOODBYE_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

/// Rule K4 and section T.
#[test]
fn a_thousand_seeds_whose_links_begin_to_drop_large_or_marked_packets_break_no_promise_and_repeat_no_nonce() {
    let tally = swarm::run(swarm::MIDDLEBOX_SEEDS.start..swarm::MIDDLEBOX_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(ONLY_WITH_MIDDLEBOXES.iter().all(|&counter| tally.reached[counter] > 20), "{:#?}", tally.reached);
}

/// Rule T3. A hop begins to drop the chunks of a request that is under way, amid loss, at a server that is short of memory.
#[test]
fn a_request_under_way_finds_new_terms_in_time_on_most_draws() {
    let failed = (0..400_u64)
        .into_par_iter()
        .filter(|&draw| !swarm::try_again(50_000_000_306, draw).breaches.is_empty())
        .count();
    // The first two controls go only once, and one draw in twelve loses one of them.
    assert!(failed < 56, "{failed} of 400 draws failed");
}

const DROPPING_HOP: &str = "bug-a-hop-that-begins-to-drop-packets-can-stall-a-call";

/// Rules T3 and T4.
#[test]
fn a_hop_that_begins_to_drop_packets_stalls_no_call() {
    let breaches = |seed| (0..10).flat_map(move |draw| swarm::try_again(seed, draw).breaches);
    let breaches = Vec::from_iter([50_000_209_240, 50_000_209_607].into_iter().flat_map(breaches));
    assert_none(breaches.iter().filter(|it| !it.contains("the longest stall")).cloned().collect());
    lanebreak_test_support::expect_excess(DROPPING_HOP, "draws stall a call", breaches.len(), 0..=20);
}

/// P40.
#[test]
fn a_suspect_that_returns_as_a_hop_begins_to_drop_marks_is_served_within_a_second() {
    let breaches = Vec::from_iter((0..10).flat_map(|draw| swarm::try_again(50_000_201_314, draw).breaches));
    assert_none(breaches.iter().filter(|it| !it.contains("may not be not_executed")).cloned().collect());
    lanebreak_test_support::expect_excess(DROPPING_HOP, "calls are refused", breaches.len(), 0..=10);
}

/// Rule D4. A welcome waits in a queue for most of a second, and a long request then goes by its clock.
#[test]
fn a_long_request_after_a_late_welcome_does_not_expire_early_on_any_draw() {
    let breach =
        |draw| swarm::try_again(963_530, draw).breaches.first().map(|it| format!("draw {draw}: {it}"));
    assert_none(Vec::from_par_iter((0..30_u64).into_par_iter().filter_map(breach)));
}

/// Rules K4 and G9.
#[test]
fn a_thousand_seeds_with_stripes_through_failing_paths_and_falling_mtus_break_no_promise_and_repeat_no_nonce()
{
    let tally = swarm::run(swarm::STRIPE_SEEDS.start..swarm::STRIPE_SEEDS.start + 1_000, || ());
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(
        tally.reached[ONLY_WITH_STRIPES] > 500 && tally.reached["chunks_in_parts"] > 20,
        "{:#?}",
        tally.reached
    );
}

fn assert_pass(seeds: &[u64]) {
    let breach = |&seed: &u64| swarm::try_seed(seed).breaches.first().map(|it| format!("seed {seed}: {it}"));
    assert_none(Vec::from_par_iter(seeds.par_iter().filter_map(breach)));
}

/// 7% of loss and 1.5 ms of jitter at one caller, beside a neighbour at one of its peers.
#[test]
fn loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call() {
    assert_pass(&[10_020_173_235]);
}

#[test]
fn loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call_whichever_packets_are_lost() {
    let breach = |draw: u64| swarm::try_again(10_020_173_235, draw).breaches.into_iter().next();
    assert_none(Vec::from_iter((1..=300_u64).into_par_iter().find_map_first(breach)));
}

/// Rule R7. The window is shut by a peer that is 130 ms away, and this row's is 4 ms away.
#[test]
fn a_lossy_caller_sheds_no_call_to_a_prompt_peer_that_is_clear_of_the_neighbours_queue() {
    let failed =
        |&draw: &u64| swarm::try_again(10_020_173_235, draw).history.calls[708].outcome != Outcome::Ok;
    assert_eq!(Vec::from_par_iter((1..=20_u64).into_par_iter().filter(failed)), [0; 0]);
}

#[test]
fn a_suspect_that_returns_behind_a_cut_path_is_served_within_a_second() {
    assert_pass(&[30_000_003_408, 30_000_020_011, 30_000_020_446, 30_000_020_489, 30_041_004_545]);
}

/// The receiver has memory for one message, and gives it to a sender that loses half of its packets.
#[test]
fn a_message_that_only_trickles_does_not_keep_a_healthy_one_from_memory() {
    assert_pass(&[411_009_162]);
}

/// 758 KB there and 833 KB back, on an idle link of 247 Gbit/s whose port marks any burst, with a round trip of 20 ms.
#[test]
fn marks_alone_make_no_megabyte_late() {
    const SEED: u64 = 10_020_164_747;
    let draws = (0..100).into_par_iter().chain([SEED]).map(|draw| swarm::try_again(SEED, draw).breaches);
    let failed = Vec::from_par_iter(draws.filter(|breaches| !breaches.is_empty()));
    assert_none(failed.iter().flatten().filter(|it| !it.contains("may not be")).cloned().collect());
    let bug = "bug-marks-amid-jitter-make-a-megabyte-late";
    lanebreak_test_support::expect_excess(bug, "draws fail a call", failed.len(), 0..=43);
}
