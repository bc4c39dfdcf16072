//! Endpoints that close, and deadlines on clocks that come round, for the seeds from [`GOODBYE_SEEDS`](super::GOODBYE_SEEDS) on.

use lanebreak_workload::Action;

use super::trouble;
use super::universe::{Chance, Universe};
use crate::script::Clock;

/// A server's readings of its clock come round after this long (rule D4).
const READINGS_NS: u64 = 1_000 << 32;

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    universe.says_goodbye = true;
    for _ in 0..chance.spread(1, 8) {
        let fault = trouble::fault(Action::Kill, universe, chance);
        universe.workload.faults.push(fault);
    }
    universe.workload.faults.sort_by_key(|fault| fault.at_ns);

    universe.checks_deadlines = !chance.one_in(4);
    if universe.checks_deadlines {
        for host in &mut universe.hosts {
            let origin_ns = chance.spread(1, 1_000) * READINGS_NS / 2 - chance.0.u64(..universe.storm_ns);
            host.clock = Clock { origin_ns, ..Clock::TRUE };
        }
    }
}
