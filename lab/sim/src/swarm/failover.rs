//! Dead hosts and what callers do about them, for the seeds from [`FAILOVER_SEEDS`](super::FAILOVER_SEEDS) on.

use lanebreak_workload::{Action, Fault, MS, Row, SECOND};

use super::universe::{Chance, Universe};

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    universe.options.fail_fast = chance.one_in(2);
    if !chance.one_in(3) {
        add_long_outage(universe, chance);
    }
    let workload = &mut universe.workload;
    let Some(rarity) = chance.pick(&[None, Some(1), Some(1), Some(3)]) else { return };
    for row in &mut workload.trace {
        row.backup = chance.one_in(rarity).then(|| chance.host(&workload.topology));
    }
}

/// Takes a server away for long enough to be suspect, and goes on calling it until well after its return.
fn add_long_outage(universe: &mut Universe, chance: &mut Chance) {
    let workload = &mut universe.workload;
    let Row { src, dst, start_ns, .. } = chance.pick(&workload.trace);
    let (action, duration_ns) = (
        chance.pick(&[Action::Kill, Action::Kill, Action::Pause, Action::Isolate]),
        chance.spread(SECOND, 8 * SECOND),
    );
    workload.faults.push(Fault::outage(start_ns, action, dst.0, duration_ns));
    workload.faults.sort_by_key(|fault| fault.at_ns);

    // Quirks go by row, so these come after all other rows.
    let from_ns = workload.trace.last().map_or(0, |row| row.start_ns);
    let starts =
        (from_ns..start_ns + duration_ns + 2 * SECOND).step_by(chance.spread(30 * MS, 2 * SECOND) as usize);
    workload.trace.extend(starts.map(|start_ns| Row::new(start_ns, src, dst, 100, 100)));
}
