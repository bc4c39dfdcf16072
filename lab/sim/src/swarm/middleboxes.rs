//! Hosts whose links begin to drop large or marked packets, for the seeds from [`MIDDLEBOX_SEEDS`](super::MIDDLEBOX_SEEDS) on.

use lanebreak_workload::US;

use super::universe::{Chance, Universe};
use crate::script::{Drops, Middlebox};

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    let largest = universe.workload.topology.mtu;
    for _ in 0..chance.0.u32(1..3) {
        // Mostly just after a call has begun, so that its message is under way.
        let row = chance.pick(&universe.workload.trace);
        let drops = match chance.0.u32(..4) {
            0 => Drops::Marked,
            _ => Drops::Over { ip_bytes: chance.spread(576, largest) as u32 },
        };
        let from_ns = row.start_ns + chance.spread(US, 5_000 * US);
        universe.middleboxes.push(Middlebox { host: chance.pick(&[row.src, row.dst]), from_ns, drops });
    }
}
