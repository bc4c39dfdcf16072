//! How much of a trace falls on each thread.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lanebreak_workload::{Host, MS, SECOND, Workload};

use super::{BUSY_CALLS, Thread};

/// A host with no short call still polls if it has this many calls, since they cannot all be very long.
const CALLS_TO_POLL: u64 = 100;
/// A host's bulk thread gets a core if it moves this fast on average, or this share of all bulk.
const BUSY_BULK_GBPS: f64 = 2.0;
const BUSY_BULK_SHARE: f64 = 0.2;
/// A switch gets another express thread for each so many calls a second, and another bulk thread likewise.
const CALLS_A_SWITCH_THREAD: f64 = 10_000.0;
const GBPS_A_SWITCH_THREAD: f64 = 3.0;
/// The same for traffic that is costly to relay.
const COSTLY_GBPS_A_SWITCH_THREAD: f64 = 1.0;
/// A host that takes part in every short call has an express thread for each so many cores of the machine, and
/// for each so many peers, up to a limit.
const CORES_AN_EXPRESS_THREAD: usize = 8;
const PEERS_AN_EXPRESS_THREAD: usize = 2;
const MAX_EXPRESS_THREADS: usize = 4;
const MAX_BULK_THREADS: usize = 4;
/// A whole step waits for its issuer, twice. So that counts for more than one visit, but less than all of them.
const ISSUER_VISITS_A_STEP: u64 = 6;
/// A host that receives this much bulk in all has a reserve of memory.
const BYTES_TO_RESERVE: u64 = 4_000_000;
const RESERVE_BYTES_A_CORE: usize = 128 << 20;
const MAX_RESERVE_BYTES: usize = 384 << 20;

/// What passes through one host or switch.
#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    calls: u64,
    short_calls: u64,
    /// How often a thread has work. The calls of one step to one host travel together, and are one visit.
    visits: u64,
    bulk_bytes: u64,
}

impl Traffic {
    fn is_urgent(&self) -> bool {
        self.short_calls > 0 || self.calls >= CALLS_TO_POLL
    }
}

/// The traffic of every host and switch, over a whole trace.
#[derive(Debug)]
pub struct Load {
    seconds: f64,
    cores: usize,
    gbps_a_switch_thread: f64,
    busy_lane_threads: usize,
    total: Traffic,
    issued: Vec<Traffic>,
    hosts: Vec<Traffic>,
    racks: Vec<Traffic>,
    /// The part of each host's bulk bytes that it receives.
    received_bytes: Vec<u64>,
    /// With whom each host has short calls.
    short_peers: Vec<BTreeSet<Host>>,
}

impl Load {
    /// Adds up the trace, for a machine of so many cores.
    pub fn of(workload: &Workload, cores: usize) -> Self {
        let topology = &workload.topology;
        let (mut total, mut racks) = (Traffic::default(), vec![Traffic::default(); topology.racks as usize]);
        let mut hosts = vec![Traffic::default(); topology.hosts() as usize];
        let (mut issued, mut short_peers) = (hosts.clone(), vec![BTreeSet::new(); hosts.len()]);
        let mut received_bytes = vec![0; hosts.len()];
        let (mut last_steps_from, mut last_steps_to) = (vec![None; hosts.len()], vec![None; hosts.len()]);
        for row in &workload.trace {
            let is_new =
                |last: &mut Option<_>| std::mem::replace(last, row.step) != row.step || row.step.is_none();
            let visits = u64::from(is_new(&mut last_steps_to[row.dst.index()]));
            let issuer_visits = u64::from(is_new(&mut last_steps_from[row.src.index()]))
                * row.step.map_or(1, |_| ISSUER_VISITS_A_STEP);
            let bulk_bytes = if row.is_short() { 0 } else { row.request_bytes + row.response_bytes };
            let add = |traffic: &mut Traffic, visits| {
                traffic.calls += 1;
                traffic.visits += visits;
                traffic.short_calls += u64::from(row.is_short());
                traffic.bulk_bytes += u64::from(bulk_bytes);
            };
            if row.is_short() {
                short_peers[row.src.index()].insert(row.dst);
                short_peers[row.dst.index()].insert(row.src);
            } else {
                received_bytes[row.dst.index()] += u64::from(row.request_bytes);
                received_bytes[row.src.index()] += u64::from(row.response_bytes);
            }
            add(&mut total, visits);
            add(&mut issued[row.src.index()], issuer_visits);
            add(&mut hosts[row.src.index()], visits);
            add(&mut hosts[row.dst.index()], visits);
            let (from, to) = (topology.rack_of(row.src), topology.rack_of(row.dst));
            add(&mut racks[from as usize], visits);
            if to != from {
                add(&mut racks[to as usize], visits);
            }
        }
        // A trace lasts until its last row, and at least as long as its busiest link needs.
        let busiest_bits = hosts.iter().map(|host| host.bulk_bytes * 8).max().unwrap_or(0);
        let last_start_ns = workload.trace.last().map_or(0, |row| row.start_ns).max(100 * MS);
        let seconds = (last_start_ns as f64).max(busiest_bits as f64 / topology.link_gbps) / SECOND as f64;
        Self {
            seconds,
            cores,
            gbps_a_switch_thread: GBPS_A_SWITCH_THREAD,
            busy_lane_threads: 1,
            total,
            issued,
            hosts,
            racks,
            received_bytes,
            short_peers,
        }
    }

    /// Allows for bulk that is costly to relay: on TUN ports, where a switch's thread also runs the receiving
    /// kernel's TCP, or in small batches.
    pub fn widen_switches(&mut self) {
        self.gbps_a_switch_thread = COSTLY_GBPS_A_SWITCH_THREAD;
    }

    /// Allows for a transport in which a step's calls to one host are each as much work as a lone call.
    pub fn count_each_call_as_a_visit(&mut self) {
        let all = self.issued.iter_mut().chain(&mut self.hosts).chain(&mut self.racks);
        all.for_each(|traffic| traffic.visits = traffic.calls);
    }

    /// Gives each busy host so many threads in each lane.
    pub fn widen_busy_hosts(&mut self, lane_threads: usize) {
        self.busy_lane_threads = lane_threads;
    }

    /// Has the hosts' threads ask for no seat, so that they sleep in the pool.
    pub fn leave_out_hosts(&mut self) {
        self.hosts.clear();
        self.issued.clear();
    }

    /// So many over the whole trace, as a rate.
    pub(super) fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.seconds
    }

    fn gbps(&self, traffic: &Traffic) -> f64 {
        traffic.bulk_bytes as f64 * 8e-9 / self.seconds
    }

    /// What all hosts' bulk threads send and receive together.
    pub(super) fn hosts_bulk_gbps(&self) -> f64 {
        2.0 * self.gbps(&self.total)
    }

    /// How many express threads this host should have: its share of the short calls, of what all hosts may have.
    /// One peer uses only one.
    pub fn host_express_threads(&self, host: usize) -> usize {
        let share = self.hosts.get(host).map_or(0, |host| host.short_calls) as f64
            / self.total.short_calls.max(1) as f64;
        let wanted =
            (share * (self.cores / CORES_AN_EXPRESS_THREAD).min(MAX_EXPRESS_THREADS) as f64).round() as usize;
        let wanted = wanted.min(self.short_peers[host].len() / PEERS_AN_EXPRESS_THREAD);
        wanted.max(1).next_multiple_of(self.host_bulk_threads(host))
    }

    /// How many bulk threads this host should have: twice as many if much of all bulk goes both to it and from it.
    pub fn host_bulk_threads(&self, host: usize) -> usize {
        let Some(traffic) = self.hosts.get(host) else { return 1 };
        let (received, sent) = (self.received_bytes[host], traffic.bulk_bytes - self.received_bytes[host]);
        let is_much = |bytes: u64| bytes as f64 > BUSY_BULK_SHARE * self.total.bulk_bytes as f64;
        let is_hub = is_much(traffic.bulk_bytes) && self.gbps(traffic) > BUSY_BULK_GBPS;
        match is_hub && is_much(received.min(sent)) {
            true => (2 * self.busy_lane_threads).min(MAX_BULK_THREADS.max(self.busy_lane_threads)),
            false if is_hub || self.is_busy(Some(traffic)) => self.busy_lane_threads,
            false => 1,
        }
    }

    /// How much memory this host keeps ready for arriving messages. Those that get any share a fixed sum equally,
    /// whatever the sizes of their messages.
    pub fn reserve_bytes(&self, host: usize) -> usize {
        let receives = |bytes: &u64| *bytes >= BYTES_TO_RESERVE;
        let receivers = self.received_bytes.iter().filter(|bytes| receives(bytes)).count();
        let share = || (self.cores * RESERVE_BYTES_A_CORE / receivers).min(MAX_RESERVE_BYTES);
        if receives(&self.received_bytes[host]) { share() } else { 0 }
    }

    /// Whether this host issues so many calls that it may need more than one thread for them.
    pub fn is_busy_caller(&self, host: usize) -> bool {
        self.is_busy(self.issued.get(host))
    }

    fn is_busy(&self, traffic: Option<&Traffic>) -> bool {
        traffic.is_some_and(|traffic| self.per_second(traffic.calls) >= BUSY_CALLS)
    }

    /// How many express threads this rack's switch should have.
    pub fn switch_express_threads(&self, rack: usize) -> usize {
        let wanted = self.per_second(self.racks[rack].calls) / CALLS_A_SWITCH_THREAD;
        self.switch_threads(rack, wanted, |traffic| traffic.calls)
    }

    /// How many bulk threads this rack's switch should have.
    pub fn switch_bulk_threads(&self, rack: usize) -> usize {
        let wanted = self.gbps(&self.racks[rack]) / self.gbps_a_switch_thread;
        // Waves make the peak far higher than the mean, so the second thread comes early.
        self.switch_threads(rack, wanted.max(wanted.round().min(1.0)), |traffic| traffic.bulk_bytes)
    }

    /// In each lane, all racks together may have a quarter of the cores, divided by their `work`, and one rack half of that.
    fn switch_threads(&self, rack: usize, wanted: f64, work: fn(&Traffic) -> u64) -> usize {
        let share = work(&self.racks[rack]) as f64 / self.racks.iter().map(work).sum::<u64>().max(1) as f64;
        let allowed = (share.min(0.5) * (self.cores / 4) as f64).round() as usize;
        (1 + wanted as usize).min(allowed).clamp(1, lanebreak_switch::Threads::MAX)
    }

    /// The bulk threads that deserve a core, with their Gbit/s, busiest first.
    pub(super) fn bulk_threads(&self) -> Vec<(Thread, f64)> {
        let mut threads = Vec::new();
        for (rack, traffic) in self.racks.iter().enumerate().filter(|(_, rack)| rack.bulk_bytes > 0) {
            let count = self.switch_bulk_threads(rack);
            threads.extend((0..count).map(|nth| (Thread::SwitchBulk(rack, nth), self.gbps(traffic))));
        }
        let busy_gbps = BUSY_BULK_GBPS.min(BUSY_BULK_SHARE * self.gbps(&self.total));
        for (host, traffic) in self.hosts.iter().enumerate().filter(|(_, host)| self.gbps(host) > busy_gbps) {
            let count = self.host_bulk_threads(host);
            threads
                .extend((0..count).map(|nth| (Thread::Bulk(host, nth), self.gbps(traffic) / count as f64)));
        }
        threads.sort_by(|(_, one), (_, other)| other.total_cmp(one));
        threads
    }

    /// The threads that some short call waits for, with the visits that pass through each, busiest first.
    pub(super) fn express_threads(&self) -> Vec<(Thread, u64)> {
        let mut threads = Vec::new();
        for (rack, visits) in urgent(&self.racks) {
            let count = self.switch_express_threads(rack);
            // A switch handles each visit twice: on its way out, and on its way back.
            threads
                .extend((0..count).map(|nth| (Thread::SwitchExpress(rack, nth), 2 * visits / count as u64)));
        }
        for (host, visits) in urgent(&self.hosts) {
            let count = self.host_express_threads(host);
            threads.extend((0..count).map(|nth| (Thread::Express(host, nth), visits / count as u64)));
        }
        threads.extend(urgent(&self.issued).map(|(host, visits)| (Thread::Issuer(host), visits)));
        threads.sort_by_key(|&(_, visits)| Reverse(visits));
        threads
    }
}

fn urgent(all: &[Traffic]) -> impl Iterator<Item = (usize, u64)> {
    all.iter()
        .enumerate()
        .filter(|(_, traffic)| traffic.is_urgent())
        .map(|(number, traffic)| (number, traffic.visits))
}
