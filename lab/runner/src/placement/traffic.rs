//! Adding up a trace: what passes through each host and each switch.

use std::collections::BTreeSet;

use lanebreak_workload::{Host, MS, Row, SECOND, Workload};

/// A host with no short call still polls if it has this many calls, since they cannot all be very long.
const CALLS_TO_POLL: u64 = 100;
/// A whole step waits for its issuer, as it begins and as it ends. So a step weighs more there than one visit,
/// but less than all of its calls.
const ISSUER_VISITS_A_STEP: u64 = 6;

/// What passes through one host or switch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub calls: u64,
    pub short_calls: u64,
    /// How often a thread has work. The calls of one step to one host travel together, and are one visit.
    pub visits: u64,
    pub bulk_bytes: u64,
}

impl Traffic {
    /// Whether the threads that carry it should poll.
    pub fn is_urgent(&self) -> bool {
        self.short_calls > 0 || self.calls >= CALLS_TO_POLL
    }

    fn add(&mut self, row: &Row, visits: u64) {
        self.calls += 1;
        self.visits += visits;
        self.short_calls += u64::from(row.is_short());
        self.bulk_bytes += if row.is_short() { 0 } else { u64::from(row.request_bytes + row.response_bytes) };
    }
}

/// The traffic of every host and switch, over a whole trace.
#[derive(Debug)]
pub struct Tally {
    pub total: Traffic,
    /// The calls that each host makes.
    pub issued: Vec<Traffic>,
    /// The calls that each host makes or serves.
    pub hosts: Vec<Traffic>,
    pub racks: Vec<Traffic>,
    /// The part of each host's bulk bytes that it receives.
    pub received_bytes: Vec<u64>,
    /// With whom each host has short calls.
    pub short_peers: Vec<BTreeSet<Host>>,
}

impl Tally {
    pub fn of(workload: &Workload) -> Self {
        let topology = &workload.topology;
        let hosts = topology.hosts() as usize;
        let mut tally = Self {
            total: Traffic::default(),
            issued: vec![Traffic::default(); hosts],
            hosts: vec![Traffic::default(); hosts],
            racks: vec![Traffic::default(); topology.racks as usize],
            received_bytes: vec![0; hosts],
            short_peers: vec![BTreeSet::new(); hosts],
        };
        let (mut last_step_from, mut last_step_to) = (vec![None; hosts], vec![None; hosts]);
        for row in &workload.trace {
            let is_new_visit = |last_step: &mut Option<_>| {
                u64::from(std::mem::replace(last_step, row.step) != row.step || row.step.is_none())
            };
            let issuer_weight = row.step.map_or(1, |_| ISSUER_VISITS_A_STEP);
            let issuer_visits = is_new_visit(&mut last_step_from[row.src.index()]) * issuer_weight;
            tally.issued[row.src.index()].add(row, issuer_visits);
            let racks = [row.src, row.dst].map(|host| topology.rack_of(host) as usize);
            tally.add(row, racks, is_new_visit(&mut last_step_to[row.dst.index()]));
        }
        tally
    }

    /// Counts a call at both of its hosts, and at the switches of their racks.
    fn add(&mut self, row: &Row, [from_rack, to_rack]: [usize; 2], visits: u64) {
        let (src, dst) = (row.src.index(), row.dst.index());
        self.total.add(row, visits);
        self.hosts[src].add(row, visits);
        self.hosts[dst].add(row, visits);
        self.racks[from_rack].add(row, visits);
        if to_rack != from_rack {
            self.racks[to_rack].add(row, visits);
        }
        if row.is_short() {
            self.short_peers[src].insert(row.dst);
            self.short_peers[dst].insert(row.src);
        } else {
            self.received_bytes[dst] += u64::from(row.request_bytes);
            self.received_bytes[src] += u64::from(row.response_bytes);
        }
    }

    /// How long the trace lasts: until its last row, and at least as long as its busiest link needs.
    pub fn seconds(&self, workload: &Workload) -> f64 {
        let busiest_bits = self.hosts.iter().map(|host| host.bulk_bytes * 8).max().unwrap_or(0);
        let last_start_ns = workload.trace.last().map_or(0, |row| row.start_ns).max(100 * MS);
        (last_start_ns as f64).max(busiest_bits as f64 / workload.topology.link_gbps) / SECOND as f64
    }
}
