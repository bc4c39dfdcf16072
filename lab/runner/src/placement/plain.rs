//! The sets of cores that plain hosts are confined to, as containers are. No thread is pinned within a set.
//!
//! A host's set has two cores or more, and a *hub*'s three times as many. Where the machine has too few for that, the
//! hubs still keep theirs, and the other hosts share sets.

use super::sharing;

/// The fewest cores that a host has to itself.
const OWN_CORES: usize = 2;
/// How many times as many a hub has.
const HUB_SHARES: usize = 3;
/// How many cores hosts share. The more there are, the more workers each host's Tokio has to wake and to search.
const SHARED_CORES: usize = 4;

/// What one host does in a trace.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// In any unit. 0 for a host that the trace never names.
    pub work: u64,
    /// Whether most calls, or most bytes, are to or from this host.
    pub is_hub: bool,
}

/// How many cores give each host a set of its own.
pub fn cores_wanted(hosts: &[Demand]) -> usize {
    OWN_CORES * hosts.iter().map(shares).sum::<usize>()
}

fn shares(host: &Demand) -> usize {
    if host.is_hub { HUB_SHARES } else { usize::from(host.work > 0) }
}

/// Each host's set.
pub fn divide(hosts: &[Demand], mut cores: &[usize]) -> Vec<Vec<usize>> {
    let mut sets = vec![cores[cores.len().saturating_sub(OWN_CORES)..].to_vec(); hosts.len()];
    let (hubs, mut others): (Vec<_>, Vec<_>) =
        (0..hosts.len()).filter(|&host| hosts[host].work > 0).partition(|&host| hosts[host].is_hub);
    let wanted = cores_wanted(hosts).max(1);
    let has_room = wanted <= cores.len();
    let a_share = (OWN_CORES * cores.len() / wanted).max(OWN_CORES);

    let a_hub = if has_room { HUB_SHARES * a_share } else { cores.len() / 3 / hubs.len().max(1) };
    if a_hub < OWN_CORES {
        others.extend(hubs);
    } else {
        for host in hubs {
            sets[host] = cores.split_off(..a_hub.min(HUB_SHARES * a_share)).expect("hubs fit").to_vec();
        }
    }

    let mut by_work = Vec::from_iter(others.into_iter().map(|host| (host, hosts[host].work)));
    by_work.sort_by_key(|&(host, work)| (u64::MAX - work, host));
    let count = if has_room { by_work.len() } else { (cores.len() / SHARED_CORES).max(1) };
    let groups = sharing::share(&by_work, count);
    for (nth, group) in groups.iter().enumerate() {
        let edge = |nth| if has_room { nth * a_share } else { nth * cores.len() / groups.len() };
        group.iter().for_each(|&host| sets[host] = cores[edge(nth)..edge(nth + 1)].to_vec());
    }
    sets
}

#[cfg(test)]
#[path = "plain_tests.rs"]
mod tests;
