//! The faults that a seed invents. Most are aimed at a call, a moment after its start, where they do most harm.

use lanebreak_workload::{Action, Fault, MS, Row, SECOND, Target, US};

use super::universe::{Chance, Universe};
use crate::script::{OneWayCut, Replay};

/// A seed means the same only while these are drawn in this order.
const ACTIONS: [Action; 8] = {
    use Action::*;
    [Kill, Pause, Isolate, Loss, Duplicate, Reorder, Corrupt, KillSwitch]
};

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    let Some(rarity) = chance.pick(&[None, Some(6), Some(6), Some(3), Some(3), Some(1)]) else { return };
    for action in ACTIONS {
        for _ in 0..how_many(chance, rarity) {
            let fault = fault(action, universe, chance);
            universe.workload.faults.push(fault);
        }
    }
    universe.workload.faults.sort_by_key(|fault| fault.at_ns);

    for _ in 0..how_many(chance, rarity) {
        let (row, at_ns) = aim(universe, chance);
        let (from, to) = chance.pick(&[(row.src, row.dst), (row.dst, row.src)]);
        universe.one_way_cuts.push(OneWayCut { from, to, span_ns: at_ns..at_ns + duration_ns(chance) });
    }
    if chance.one_in(rarity) {
        universe.replay = Some(Replay { share: chance.pick(&[0.01, 0.1, 0.5]), latest_ns: 300 * SECOND });
    }
}

fn how_many(chance: &mut Chance, rarity: u32) -> u64 {
    if chance.one_in(rarity) { chance.spread(1, 4) } else { 0 }
}

pub(super) fn fault(action: Action, universe: &Universe, chance: &mut Chance) -> Fault {
    let (row, at_ns) = aim(universe, chance);
    let host = chance.pick(&[row.src, row.dst]);
    let number = if action == Action::KillSwitch { universe.workload.topology.rack_of(host) } else { host.0 };
    let target = if chance.one_in(6) { Target::All } else { Target::One(number) };
    let value = if action.is_outage() { 0.0 } else { chance.spread(1, 60) as f64 };
    let whole_storm = !action.is_outage() && chance.one_in(2);
    let (at_ns, duration_ns) =
        if whole_storm { (0, universe.storm_ns + SECOND) } else { (at_ns, duration_ns(chance)) };
    Fault { at_ns, action, target, duration_ns, value }
}

/// A call, and a moment near its start.
fn aim(universe: &Universe, chance: &mut Chance) -> (Row, u64) {
    let row = chance.pick(&universe.workload.trace);
    let offset_ns = chance.spread(100, 100 * MS);
    (row, if chance.one_in(5) { row.start_ns.saturating_sub(offset_ns) } else { row.start_ns + offset_ns })
}

fn duration_ns(chance: &mut Chance) -> u64 {
    chance.spread(US, 4 * SECOND)
}
