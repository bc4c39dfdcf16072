//! How many threads each host and switch should have for its traffic, and how much of that falls on each thread.

use std::cmp::Reverse;

use lanebreak_workload::Workload;

use super::plain::Demand;
use super::traffic::{Tally, Traffic};
use super::{BUSY_CALLS, Thread};

/// A host's bulk thread gets a core if it moves this fast on average, or moves this share of all bulk.
/// A host that does both is a hub.
const BUSY_BULK_GBPS: f64 = 2.0;
const BUSY_BULK_SHARE: f64 = 0.2;
/// A switch gets another express thread for every this many calls a second, and another bulk thread for every this
/// many Gbit/s.
const CALLS_A_SWITCH_THREAD: f64 = 10_000.0;
const GBPS_A_SWITCH_THREAD: f64 = 3.0;
/// The same for bulk that is costly to relay.
const COSTLY_GBPS_A_SWITCH_THREAD: f64 = 1.0;
/// A host that takes part in every short call gets one express thread for every this many cores of the machine,
/// as long as each thread then has this many peers.
const CORES_AN_EXPRESS_THREAD: usize = 8;
const PEERS_AN_EXPRESS_THREAD: usize = 2;
const MAX_EXPRESS_THREADS: usize = 4;
const MAX_BULK_THREADS: usize = 4;

/// What a trace asks of a machine.
#[derive(Debug)]
pub struct Load {
    tally: Tally,
    seconds: f64,
    cores: usize,
    gbps_a_switch_thread: f64,
    busy_lane_threads: usize,
    /// The most threads that the switches together may have in their express lanes, and in their bulk lanes.
    switch_limits: [usize; 2],
}

impl Load {
    /// Adds up the trace, for a machine of so many cores.
    pub fn of(workload: &Workload, cores: usize) -> Self {
        let tally = Tally::of(workload);
        let seconds = tally.seconds(workload);
        Self {
            tally,
            seconds,
            cores,
            gbps_a_switch_thread: GBPS_A_SWITCH_THREAD,
            busy_lane_threads: 1,
            switch_limits: [usize::MAX; 2],
        }
    }

    /// Allows for bulk that is costly to relay: on TUN ports, where a switch's thread also runs the receiving
    /// kernel's TCP, or in small batches.
    pub fn widen_switches(&mut self) {
        self.gbps_a_switch_thread = COSTLY_GBPS_A_SWITCH_THREAD;
    }

    /// Allows for a transport in which a step's calls to one host are each as much work as a lone call.
    pub fn count_each_call_as_a_visit(&mut self) {
        let all = self.tally.issued.iter_mut().chain(&mut self.tally.hosts).chain(&mut self.tally.racks);
        all.for_each(|traffic| traffic.visits = traffic.calls);
    }

    /// Gives each busy host so many threads in each lane.
    pub fn widen_busy_hosts(&mut self, lane_threads: usize) {
        self.busy_lane_threads = lane_threads;
    }

    /// Keeps the switches to so many express threads, and so many bulk threads, though each has one of either.
    pub(super) fn limit_switches(&mut self, express: usize, bulk: usize) {
        self.switch_limits = [express, bulk];
    }

    /// What each host does.
    pub(super) fn demands(&self) -> Vec<Demand> {
        /// A call costs a host about as much as this many bytes of bulk.
        const BYTES_A_CALL: u64 = 20_000;
        let total = &self.tally.total;
        let demand = |host: &Traffic| Demand {
            work: host.calls * BYTES_A_CALL + host.bulk_bytes,
            is_hub: 2 * host.calls > total.calls || 2 * host.bulk_bytes > total.bulk_bytes,
        };
        self.tally.hosts.iter().map(demand).collect()
    }

    /// For a rack whose switches have no threads.
    pub fn leave_out_switches(&mut self) {
        self.tally.racks.clear();
    }

    /// A count over the whole trace, as a rate.
    pub(super) fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.seconds
    }

    fn gbps(&self, traffic: &Traffic) -> f64 {
        traffic.bulk_bytes as f64 * 8e-9 / self.seconds
    }

    /// The mean rate of all bulk together.
    pub(super) fn bulk_gbps(&self) -> f64 {
        self.gbps(&self.tally.total)
    }

    /// How many express threads this host should have. That goes by its share of the short calls, and by its peers,
    /// since one peer uses only one thread. The library wants a multiple of the bulk threads.
    pub fn host_express_threads(&self, host: usize) -> usize {
        let short_calls = self.tally.hosts.get(host).map_or(0, |host| host.short_calls);
        let share = short_calls as f64 / self.tally.total.short_calls.max(1) as f64;
        let most = (self.cores / CORES_AN_EXPRESS_THREAD).min(MAX_EXPRESS_THREADS);
        let useful = self.tally.short_peers[host].len() / PEERS_AN_EXPRESS_THREAD;
        let wanted = ((share * most as f64).round() as usize).min(useful);
        wanted.max(1).next_multiple_of(self.host_bulk_threads(host))
    }

    /// How many bulk threads this host should have. A hub that both sends and receives much of all bulk gets twice
    /// as many as other busy hosts.
    pub fn host_bulk_threads(&self, host: usize) -> usize {
        let Some(traffic) = self.tally.hosts.get(host) else { return 1 };
        let received = self.tally.received_bytes[host];
        let sent = traffic.bulk_bytes - received;
        let is_much = |bytes: u64| bytes as f64 > BUSY_BULK_SHARE * self.tally.total.bulk_bytes as f64;
        let is_hub = is_much(traffic.bulk_bytes) && self.gbps(traffic) > BUSY_BULK_GBPS;
        if is_hub && is_much(received) && is_much(sent) {
            (2 * self.busy_lane_threads).min(MAX_BULK_THREADS.max(self.busy_lane_threads))
        } else if is_hub || self.is_busy(traffic) {
            self.busy_lane_threads
        } else {
            1
        }
    }

    /// Whether this host issues so many calls that it may need more than one thread for them.
    pub fn is_busy_caller(&self, host: usize) -> bool {
        self.tally.issued.get(host).is_some_and(|issued| self.is_busy(issued))
    }

    fn is_busy(&self, traffic: &Traffic) -> bool {
        self.per_second(traffic.calls) >= BUSY_CALLS
    }

    /// How many express threads this rack's switch should have.
    pub fn switch_express_threads(&self, rack: usize) -> usize {
        let wanted = self.per_second(self.tally.racks[rack].calls) / CALLS_A_SWITCH_THREAD;
        self.switch_threads(rack, wanted, self.switch_limits[0], |traffic| traffic.calls)
    }

    /// Whether this rack's switch has under half the express threads that its calls deserve.
    pub fn is_switch_pressed(&self, rack: usize) -> bool {
        let wanted = self.per_second(self.tally.racks[rack].calls) / CALLS_A_SWITCH_THREAD;
        wanted > 2.0 * self.switch_express_threads(rack) as f64
    }

    /// How many bulk threads this rack's switch should have.
    pub fn switch_bulk_threads(&self, rack: usize) -> usize {
        let wanted = self.gbps(&self.tally.racks[rack]) / self.gbps_a_switch_thread;
        // Waves make the peak far higher than the mean, so the second thread comes early.
        self.switch_threads(rack, wanted.max(wanted.round().min(1.0)), self.switch_limits[1], |traffic| {
            traffic.bulk_bytes
        })
    }

    /// One thread and `wanted` more, if the machine has room. In each lane the switches together may have a quarter
    /// of the cores. They share those in proportion to their `work`, but none gets more than half.
    fn switch_threads(&self, rack: usize, wanted: f64, limit: usize, work: fn(&Traffic) -> u64) -> usize {
        let share = work(&self.tally.racks[rack]) as f64
            / self.tally.racks.iter().map(work).sum::<u64>().max(1) as f64;
        let allowed = (share.min(0.5) * (self.cores / 4) as f64).min(share * limit as f64).round() as usize;
        (1 + wanted as usize).min(allowed).clamp(1, lanebreak_switch::Threads::MAX)
    }

    /// The bulk threads that deserve a core, with their Gbit/s, busiest first.
    pub(super) fn bulk_threads(&self) -> Vec<(Thread, f64)> {
        let mut threads = Vec::new();
        for (rack, traffic) in self.tally.racks.iter().enumerate().filter(|(_, rack)| rack.bulk_bytes > 0) {
            let count = self.switch_bulk_threads(rack);
            threads.extend((0..count).map(|nth| (Thread::SwitchBulk(rack, nth), self.gbps(traffic))));
        }
        let busy_gbps = BUSY_BULK_GBPS.min(BUSY_BULK_SHARE * self.bulk_gbps());
        for (host, traffic) in
            self.tally.hosts.iter().enumerate().filter(|(_, host)| self.gbps(host) > busy_gbps)
        {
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
        for (rack, visits) in urgent(&self.tally.racks) {
            let count = self.switch_express_threads(rack);
            // A switch handles each visit twice: on its way out, and on its way back.
            threads
                .extend((0..count).map(|nth| (Thread::SwitchExpress(rack, nth), 2 * visits / count as u64)));
        }
        for (host, visits) in urgent(&self.tally.hosts) {
            let count = self.host_express_threads(host);
            threads.extend((0..count).map(|nth| (Thread::Express(host, nth), visits / count as u64)));
        }
        threads.extend(urgent(&self.tally.issued).map(|(host, visits)| (Thread::Issuer(host), visits)));
        threads.sort_by_key(|&(_, visits)| Reverse(visits));
        threads
    }
}

/// The number and the visits of each host or rack whose threads should poll.
fn urgent(all: &[Traffic]) -> impl Iterator<Item = (usize, u64)> {
    all.iter()
        .enumerate()
        .filter(|(_, traffic)| traffic.is_urgent())
        .map(|(number, traffic)| (number, traffic.visits))
}
