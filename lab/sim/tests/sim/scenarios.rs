//! The built-in scenarios as a table, so that a change in the protocol's behaviour shows as a diff.
//! To accept a change: `INSTA_UPDATE=always cargo test -p lanebreak-sim`.

use std::sync::LazyLock;

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::figures::Group;
use lanebreak_workload::scenarios::{self, Scenario};
use lanebreak_workload::{History, MS, Report, Workload};
use rayon::prelude::*;

/// Links, shards and call rates are shrunk by this, so that the table takes seconds.
const SCALE: f64 = 0.05;
/// These differ from `fleet-600`, `rack-loss` and `machines-mesh-51` in size and speed alone.
const LEFT_OUT: [&str; 7] = [
    "fleet",
    "fleet-light",
    "fleet-10k",
    "fleet-400g",
    "rack-loss-long",
    "machines-mesh-200",
    "machines-mesh-256",
];

fn line(cells: [&str; 9]) -> String {
    let [name, rest @ ..] = cells;
    format!("{name:<16}{}\n", String::from_iter(rest.map(|cell| format!("{cell:>11}"))))
}

fn play(scenario: &Scenario, seed: u64) -> (Workload, History) {
    let workload = scenario.build(seed, SCALE);
    let history = simulate(&workload, Options { seed, ..Options::default() }, |_| ()).unwrap();
    (workload, history)
}

fn errors(history: &History) -> usize {
    history.calls.iter().filter(|call| call.outcome.is_error()).count()
}

fn run(scenario: &Scenario) -> String {
    let (workload, history) = play(scenario, 1);
    let (report, errors) = (Report::new(&workload, &history), errors(&history));
    // That one has tests of its own, below.
    assert!(report.exit_code() == 0 || scenario.name == "relapse", "{report}");

    let (figures, counters) = (&report.figures, &report.facts.counters);
    let p99 = |group: &Group| group.flood.as_ref().map_or("-".into(), |flood| flood.p99_us.to_string());
    line([
        scenario.name,
        &history.calls.len().to_string(),
        &errors.to_string(),
        &p99(&figures.short_calls),
        &figures.steps.as_ref().map_or("-".into(), |steps| p99(&steps.all)),
        &figures
            .goodput_gbps
            .map_or("-".into(), |gbps| format!("{:.0}%", 100.0 * gbps / workload.topology.link_gbps)),
        &counters.switch_drops.to_string(),
        &format!("{} KB", counters.peak_port_buffer_bytes / 1000),
        &format!("{:.0} ms", counters.longest_stall_ms.unwrap()),
    ])
}

#[test]
fn the_built_in_scenarios_keep_their_promises_and_their_figures() {
    let header =
        line(["", "calls", "errors", "short P99", "step P99", "goodput", "drops", "peak port", "stall"]);
    let chosen = scenarios::ALL.par_iter().filter(|scenario| !LEFT_OUT.contains(&scenario.name));
    insta::assert_snapshot!("scenarios", header + &chosen.map(run).collect::<String>());
}

#[test]
fn a_shrunk_relapse_fails_no_call() {
    let (workload, history) = play(scenarios::find("relapse").unwrap(), 1);
    let report = Report::new(&workload, &history).to_string();
    expect_excess("bug-a-shrunk-relapse-sheds-steps", "calls failed", errors(&history), 0..=342);
    assert!(!report.replace("No errors BROKEN", "").contains("BROKEN"), "{report}");
    expect_excess(
        "bug-lost-call-waits-for-its-retry",
        "ms of stall",
        crate::loads::stall_ms(&history),
        499..=1_800,
    );
}

/// How many calls fail on each of twenty seeds, all of which keep the other promises.
static RELAPSE_ERRORS: LazyLock<Vec<usize>> = LazyLock::new(|| {
    Vec::from_par_iter((1..=20_u64).into_par_iter().map(|seed| {
        let (workload, history) = play(scenarios::find("relapse").unwrap(), seed);
        let report = Report::new(&workload, &history).to_string();
        assert!(report.contains("Whole kept | Ends kept | Once kept"), "{report}");
        errors(&history)
    }))
});

/// It does not fit, so steps may be shed. Most of all it must not collapse, as it does if every call needs a handshake.
#[test]
fn a_shrunk_relapse_keeps_the_other_promises_and_sheds_little_on_any_seed() {
    assert!(RELAPSE_ERRORS.iter().sum::<usize>() <= 3_000, "{:?}", *RELAPSE_ERRORS);
}

/// The limits are what 416700f has on those seeds.
#[test]
fn a_shrunk_relapse_sheds_no_more_than_it_once_did() {
    let failed = &*RELAPSE_ERRORS;
    let is_no_worse = failed.iter().sum::<usize>() <= 1_566 && failed.iter().all(|&calls| calls <= 342);
    assert!(is_no_worse, "more calls fail: {failed:?}");
}

/// With these seeds a receiver loses all of its first grants, which once passed for a starved level.
#[test]
fn neighbours_without_ecn_drop_little_even_after_an_unlucky_start() {
    for seed in [2, 6] {
        let workload = scenarios::find("neighbours").unwrap().build(seed, 1.0);
        let options = Options { seed, no_ecn: true, stand_ins: true, ..Options::default() };
        let drops = simulate(&workload, options, |_| ()).unwrap().counters.switch_drops;
        assert!(drops < 600, "{drops} drops with seed {seed}");
    }
}

/// Plays `incast` at its full rates, up to 0.3 s into its first wave. So short a run may be fast by chance, and has four draws.
/// Returns how many times slower short calls are than on an idle network, at worst.
fn slowdown_in_an_incast(options: Options) -> f64 {
    let mut workload = scenarios::find("incast").unwrap().build(1, 1.0);
    workload.trace.retain(|row| row.start_ns < 1_800 * MS);
    let slowdowns = (1..=4).map(|seed| {
        let history = simulate(&workload, Options { seed, stand_ins: true, ..options }, |_| ()).unwrap();
        Report::new(&workload, &history).figures.worst_short_calls().unwrap().1
    });
    slowdowns.fold(0.0, f64::max)
}

/// The most that keeps the promise Fast.
const FAST: f64 = 10_f64.next_down();

#[test]
fn short_calls_stay_fast_in_an_incast_at_tuned_hosts() {
    let slowdown = slowdown_in_an_incast(Options::default());
    assert!(slowdown <= FAST, "{slowdown} times slower");
}

#[test]
fn short_calls_stay_fast_in_an_incast_at_plain_hosts() {
    let slowdown = slowdown_in_an_incast(Options { hosts: Hosts::Plain, ..Options::default() });
    expect_excess("bug-an-incast-misses-fast", "times slower", slowdown, FAST..=15.0);
}

#[test]
fn short_calls_stay_fast_in_an_incast_at_plain_hosts_without_priorities() {
    let slowdown =
        slowdown_in_an_incast(Options { hosts: Hosts::Plain, no_priorities: true, ..Options::default() });
    expect_excess("bug-an-incast-misses-fast", "times slower", slowdown, FAST..=22.0);
}
