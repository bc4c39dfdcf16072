//! Users' conditions, for the seeds from [`LATE_SEEDS`](super::LATE_SEEDS) on: hosts that are late, and a network that
//! is shared.

use lanebreak_workload::{Action, Fault, Host, MS, SECOND, Target};

use super::universe::{Chance, Universe};

/// A neighbour lasts for at most this many packets of its link, which keeps a seed to milliseconds.
const NEIGHBOUR_PACKETS: f64 = 20_000.0;

pub(super) fn add(universe: &mut Universe, chance: &mut Chance) {
    let Universe { workload, hosts, storm_ns, .. } = universe;
    let topology = &mut workload.topology;
    topology.host_cores = chance.pick(&[1, 2, 4]);
    topology.switch_packets_per_s = chance.one_in(4).then(|| chance.spread(5_000, 1_000_000) as f64);
    let rarity = chance.pick(&[1, 1, 2]);
    hosts.iter_mut().for_each(|host| host.is_plain = chance.one_in(rarity));

    for action in [Action::Busy, Action::Jitter, Action::Neighbour] {
        let row = chance.pick(&workload.trace);
        let (Host(host), mut duration_ns) = (chance.pick(&[row.src, row.dst]), *storm_ns + SECOND);
        let (target, value) = match action {
            Action::Busy => (chance.pick(&[Target::One(host), Target::All]), chance.pick(&[30, 100])),
            Action::Jitter => (chance.pick(&[Target::One(host), Target::All]), chance.spread(1, 5_000)),
            _ => {
                duration_ns = duration_ns
                    .min((NEIGHBOUR_PACKETS * 8.0 * topology.mtu as f64 / topology.link_gbps) as u64);
                (Target::One(host), chance.spread(1, 8))
            }
        };
        if chance.one_in(3) {
            let at_ns = row.start_ns.saturating_sub(chance.spread(100, 10 * MS));
            workload.faults.push(Fault { at_ns, action, target, duration_ns, value: value as f64 });
            target
                .hosts(action, topology)
                .for_each(|host| hosts[host.index()].is_plain |= action == Action::Busy);
        }
    }
    workload.faults.sort_by_key(|fault| fault.at_ns);
}
