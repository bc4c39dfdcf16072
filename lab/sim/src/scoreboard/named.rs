//! The families whose loads come from elsewhere: the cases of recovery, the built-in scenarios, and generated loads.

use lanebreak_workload::scenarios::{self, RESERVED_SEEDS};
use lanebreak_workload::{Tolerance, recovery};

use super::draw::Draw;
use crate::Hosts;

/// Shrinks the cases of 120 hosts, which take up to half a minute each at full size.
const RECOVERY_SCALE: f64 = 0.25;
const QUICK_CASES: [&str; 8] = [
    "relapse-small",
    "deep-800",
    "shallow-400",
    "shallow-burst",
    "overload-creep",
    "lossy-peer-2",
    "noise-both",
    "noise-few",
];

/// The first so many of these are in a quick run.
const QUICK_SCENARIOS: usize = 8;
const SCENARIOS: &str = "incast incast+tuned steps-few steps-few+fifo starve neighbours+fifo uplink+fifo backlog \
    incast+fifo incast+tuned+fifo incast-pull incast-25g incast-loss steps starve+tuned neighbours neighbours+tuned \
    uplink saturate overload overload-pull scatter shuffle cut frozen crash steps-path-cut uplink-path-cut \
    uplink-path-loss barrier incast+virtual steps-few+virtual steps-few+fifo+virtual starve+virtual";

pub(super) fn recovery_cases() -> Vec<(String, bool)> {
    recovery::names().into_iter().map(|name| (name.clone(), QUICK_CASES.contains(&name.as_str()))).collect()
}

pub(super) fn recovery_case(draw: &mut Draw, name: &str) {
    // These cases are small, or press on cores and sockets, which a scale leaves as they are.
    let is_whole =
        ["relapse-small", "paused", "lossy", "hot", "noise-few", "overload-creep", "overload-port"];
    let scale = if is_whole.iter().any(|it| name.starts_with(it)) { 1.0 } else { RECOVERY_SCALE };
    let case = recovery::build(name, draw.options.seed, scale);
    draw.options.hosts = if case.tuned { Hosts::Tuned } else { Hosts::Plain };
    (draw.options.warm, draw.workload) = (case.warm, case.workload.clone());
    draw.is_exposed = Box::new(move |row| case.is_exposed(row));
}

pub(super) fn scenarios() -> Vec<(String, bool)> {
    SCENARIOS.split_whitespace().zip(0..).map(|(name, nth)| (name.into(), nth < QUICK_SCENARIOS)).collect()
}

/// `+tuned` asks for tuned hosts, `+fifo` for ports with no priorities and no ECN, and `+virtual` for the
/// kernel's ports and crowded cores.
pub(super) fn scenario(draw: &mut Draw, name: &str) {
    let scenario = name.split('+').next().and_then(scenarios::find).expect("the list has built-in scenarios");
    draw.workload = scenario.build(draw.options.seed, 1.0);
    draw.workload.keep_first_round();
    draw.options.hosts = if name.contains("+tuned") { Hosts::Tuned } else { Hosts::Plain };
    (draw.options.no_priorities, draw.options.no_ecn) = (name.contains("+fifo"), name.contains("+fifo"));
    let topology = &mut draw.workload.topology;
    (topology.kernel_ports, topology.crowded_cores) = (name.contains("+virtual"), name.contains("+virtual"));
    if scenario.tolerance != Tolerance::NoErrors {
        draw.is_exposed = Box::new(|row| !row.is_short());
    }
}

pub(super) fn generated(draw: &mut Draw) {
    draw.workload = scenarios::generate(draw.options.seed);
}

/// Takes the six ranges of harder seeds in turn. Each is as long as the range of plain and reserved ones.
pub(super) fn hardships(draw: &mut Draw) {
    draw.options.seed += (1 + draw.options.seed % 6) * RESERVED_SEEDS.end;
    generated(draw);
}
