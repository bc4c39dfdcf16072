//! Uplinks of several paths, one of which fails, for the seeds from [`PATH_SEEDS`](super::PATH_SEEDS) on.

use lanebreak_workload::{Action, Fault, MS, SECOND};

use super::universe::{Chance, Universe};

/// With fewer, too many pairs would find all their eight source ports hashed onto the one that has failed.
pub(super) const ENOUGH_PATHS: u64 = 8;

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    let Universe { workload, storm_ns, .. } = universe;
    let topology = &mut workload.topology;
    if topology.racks == 1 {
        (topology.racks, topology.hosts_per_rack) = (2, topology.hosts_per_rack / 2);
    }
    // Each path is as the whole uplink was, so a load that fitted still does when it all hashes onto one.
    topology.paths = chance.pick(&[2, 4, 8, 8, 8, 16]);
    topology.uplink_gbps *= topology.paths as f64;

    let at_ns = chance.pick(&workload.trace).start_ns.saturating_add_signed(chance.0.i64(-1..=1) * MS as i64);
    let duration_ns = chance.pick(&[*storm_ns, *storm_ns + 3 * SECOND]);
    let fault = Fault::outage(at_ns, Action::PathLoss, chance.0.u32(..topology.racks), duration_ns);
    workload.faults.push(Fault { value: chance.pick(&[100.0, 100.0, 50.0, 10.0]), ..fault });
    workload.faults.sort_by_key(|fault| fault.at_ns);
}
