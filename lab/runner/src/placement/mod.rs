//! Which cores each thread of a run may use, and how it waits. Decided from the trace alone, once for the
//! whole run, so that lone, quiet and flood phases are measured on the same cores.
//!
//! Plain hosts get only a set of cores each (`plain`). For tuned ones the cores fall into three sets that never overlap:
//! - *bulk cores*, one for each switch or host that moves much of the bulk, and some that the other switches share;
//! - *express cores*, for the threads that carry short calls: a busy one polls alone, and light ones take
//!   turns by yielding. Nothing that works for long at a time runs here;
//! - the *pool*, where every other thread sleeps until it has work. Bulk threads and checkers each keep to a part.

mod load;
mod nearness;
mod plain;
mod seat;
mod sharing;
#[cfg(test)]
mod tests;
mod traffic;

use std::collections::BTreeMap;

pub use load::Load;
pub use nearness::{KeepAwake, nearest_first};
pub use seat::{Scheduling, Seat, Waiting, waiting_of};

use crate::Tuned;

/// Beside plain hosts, so many cores are kept for the lab's own threads and the checkers: if the hosts can do without
/// them, or must share anyway and have the second number.
const LAB_CORES: usize = 2;
const CORES_TO_SPARE_SOME: usize = 16;
/// With more yielding threads than this on a core, each waits too long for its turn. Sleeping is quicker on average
/// from about a third of this number, but its tail is milliseconds.
const THREADS_A_CORE: usize = 32;
/// When there are too many threads for all to poll, one still does if it has this many visits a second.
const VISITS_TO_KEEP_POLLING: f64 = 1_000.0;
/// A host's thread with fewer visits a second than this is one of the crowd, which takes turns on a few cores.
const LIGHT_VISITS: f64 = 2_000.0;
/// A thread with this many calls a second, each a visit of its own, cannot share a core and be timed fairly.
const BUSY_CALLS: f64 = 20_000.0;
/// A switch is light if it relays less than this share of all bulk, and less than this rate.
const LIGHT_SWITCH_SHARE: f64 = 0.2;
const LIGHT_SWITCH_GBPS: f64 = 1.5;
/// The bulk threads of light switches take turns, on one core for every this much of all bulk that they relay.
const LIGHT_SWITCHES_SHARE_A_CORE: f64 = 0.4;
/// At least one core in this many stays in the pool. Another program that wakes and finds no idle core takes
/// milliseconds from a polling thread.
const POOL_EVERY: usize = 6;
/// What one core of the pool is counted on to send, receive and compare.
const POOL_GBPS_A_CORE: f64 = 8.0;
/// What one core is counted on to compare, if it does nothing else.
const CHECKER_GBPS_A_CORE: f64 = 16.0;

/// A thread whose place matters. A lane's thread is known by its host or rack, and its number in the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thread {
    /// Relays a rack's express lanes.
    SwitchExpress(usize, usize),
    /// Relays a rack's bulk lanes.
    SwitchBulk(usize, usize),
    /// A host's express lane.
    Express(usize, usize),
    /// A host's bulk lane.
    Bulk(usize, usize),
    /// Issues and times a host's calls.
    Issuer(usize),
}

/// A seat for every thread of a run.
#[derive(Debug)]
pub struct Placement {
    seats: BTreeMap<Thread, Seat>,
    pool: Seat,
    /// The part of the pool for the threads that compare long messages.
    checkers: Seat,
    /// The part for the hosts' bulk threads that have no core of their own.
    pooled_bulk: Seat,
    /// The cores of each host, if the hosts are plain.
    sets: Vec<Seat>,
}

impl Placement {
    /// Every thread sleeps, wherever the kernel puts it.
    pub fn all_sleeping(cores: &[usize]) -> Self {
        let pool = Seat::sleeping(cores);
        Self {
            seats: BTreeMap::new(),
            checkers: pool.clone(),
            pooled_bulk: pool.clone(),
            pool,
            sets: Vec::new(),
        }
    }

    /// Seats the threads of a run with this load. The busiest get the first of `cores`, but threads that poll keep
    /// off the `occupied` ones if they can.
    pub fn new(cores: &[usize], occupied: &[usize], load: &Load) -> Self {
        let mut placement = Self::unseated(cores, occupied);
        placement.seat_bulk_threads(load, cores.len() / 3);

        let left = placement.pool.cores.len();
        let bulk_needs = 2 + (placement.pooled_gbps(load) / POOL_GBPS_A_CORE).ceil() as usize;
        let pool_cores = bulk_needs.min(left / 2).max(cores.len().div_ceil(POOL_EVERY));
        placement.seat_express_threads(load, left - pool_cores);

        placement.pool.cores.sort_unstable();
        placement.divide_pool(load);
        placement
    }

    /// Confines each host to a set of cores. If `switches_poll`, they get cores first, and `load` is told how many.
    /// The lab's own threads and the checkers get what the hosts leave, or else run wherever a core is idle.
    pub fn plain(cores: &[usize], occupied: &[usize], load: &mut Load, switches_poll: bool) -> Self {
        let (mut placement, demands) = (Self::unseated(cores, occupied), load.demands());
        let wanted = plain::cores_wanted(&demands);
        let spare = cores.len().saturating_sub(wanted);
        if switches_poll {
            placement
                .seat_switches(load, if spare >= 2 { spare.min(cores.len() / 3) } else { cores.len() / 3 });
        }
        let mut left = placement.pool.cores.clone();
        left.sort_by_key(|core| (occupied.contains(core), *core));
        let needed = if wanted <= left.len() { wanted } else { CORES_TO_SPARE_SOME };
        let (for_hosts, for_lab) =
            left.split_at(left.len() - if left.len() >= needed + LAB_CORES { LAB_CORES } else { 0 });
        let sets = plain::divide(&demands, for_hosts);
        placement.sets = sets.iter().map(|set| Seat::sleeping(set)).collect();
        placement.pool = Seat::sleeping(if for_lab.is_empty() { for_hosts } else { for_lab });
        placement.checkers = placement.pool.clone();
        placement
    }

    /// Like [`Self::plain`], for a lab that cannot claim its cores. Its switches and checkers may run on any, since
    /// every such lab would otherwise crowd them onto the same two.
    pub fn plain_unclaimed(cores: &[usize], load: &mut Load) -> Self {
        Self { sets: Self::plain(cores, &[], load, false).sets, ..Self::all_sleeping(cores) }
    }

    /// Seats are taken from the pool's end, so the first of `cores` go there, and the occupied ones to the front.
    fn unseated(cores: &[usize], occupied: &[usize]) -> Self {
        let mut placement = Self::all_sleeping(cores);
        placement.pool.cores.reverse();
        placement.pool.cores.sort_by_key(|core| !occupied.contains(core));
        placement
    }

    /// Gives the switches' threads up to so many cores, of which bulk may have half.
    fn seat_switches(&mut self, load: &mut Load, cores: usize) {
        load.limit_switches(cores, cores / 2);
        let bulk =
            load.bulk_threads().into_iter().filter(|(thread, _)| matches!(thread, Thread::SwitchBulk(..)));
        let bulk = sharing::share(
            &Vec::from_iter(bulk.map(|(thread, gbps)| (thread, (gbps * 1e9) as u64))),
            cores / 2,
        );
        load.limit_switches(cores - bulk.len(), cores / 2);
        let mut express = load.express_threads();
        express.retain(|(thread, _)| matches!(thread, Thread::SwitchExpress(..)));
        sharing::share(&express, cores - bulk.len())
            .iter()
            .chain(&bulk)
            .for_each(|sharers| self.give_core(sharers));
    }

    /// Gives each heavy bulk thread a core, and has the light switches share what is left of `cores`.
    fn seat_bulk_threads(&mut self, load: &Load, cores: usize) {
        let all_gbps = load.bulk_gbps();
        let is_light = |&(thread, gbps): &(Thread, f64)| {
            matches!(thread, Thread::SwitchBulk(..))
                && gbps < (LIGHT_SWITCH_SHARE * all_gbps).min(LIGHT_SWITCH_GBPS)
        };
        let (light, heavy): (Vec<_>, Vec<_>) = load.bulk_threads().into_iter().partition(is_light);
        heavy.iter().take(cores).for_each(|&(thread, _)| self.give_core(&[thread]));

        let light_share = light.iter().map(|(_, gbps)| gbps / all_gbps).sum::<f64>();
        let wanted = (light_share / LIGHT_SWITCHES_SHARE_A_CORE).ceil() as usize;
        let weighed: Vec<_> = light.iter().map(|&(thread, gbps)| (thread, (gbps * 1e9) as u64)).collect();
        let cores = wanted.min(cores.saturating_sub(heavy.len()));
        sharing::share(&weighed, cores).iter().for_each(|sharers| self.give_core(sharers));
    }

    /// What the hosts' bulk threads that have no core of their own send and receive.
    fn pooled_gbps(&self, load: &Load) -> f64 {
        let is_seated =
            |thread: &Thread| matches!(thread, Thread::Bulk(..)) && self.seats.contains_key(thread);
        let seated = load.bulk_threads().into_iter().filter(|(thread, _)| is_seated(thread));
        // Every byte is handled twice: by the host that sends it, and by the one that receives it.
        2.0 * load.bulk_gbps() - seated.map(|(_, gbps)| gbps).sum::<f64>()
    }

    fn seat_express_threads(&mut self, load: &Load, mut cores: usize) {
        let mut threads = load.express_threads();
        if threads.len() > cores * THREADS_A_CORE {
            // Most must sleep, so the pool needs more of the cores.
            cores = cores * 2 / 3;
            threads.retain(|&(_, visits)| load.per_second(visits) >= VISITS_TO_KEEP_POLLING);
            threads.truncate(cores * THREADS_A_CORE);
        }
        let is_light = |&(thread, visits): &(Thread, u64)| {
            !matches!(thread, Thread::SwitchExpress(..)) && load.per_second(visits) < LIGHT_VISITS
        };
        sharing::share_with_crowd(&threads, is_light, cores)
            .iter()
            .for_each(|sharers| self.give_core(sharers));
    }

    /// Takes a core out of the pool for these threads.
    fn give_core(&mut self, threads: &[Thread]) {
        let core = self.pool.cores.pop().expect("some cores are always left to the pool");
        let waiting = if threads.len() == 1 { Waiting::Polls } else { Waiting::Yields };
        self.seats.extend(threads.iter().map(|&thread| (thread, Seat { cores: vec![core], waiting })));
    }

    /// Keeps checkers and bulk threads apart. Left to choose, a kernel may wake a checker on the core of a sender, which
    /// then loses milliseconds with ten cores idle beside it.
    fn divide_pool(&mut self, load: &Load) {
        let wanted = 1 + (load.bulk_gbps() / CHECKER_GBPS_A_CORE) as usize;
        let cores = &self.pool.cores;
        let at = wanted.min(cores.len() / 2);
        (self.checkers.cores, self.pooled_bulk.cores) = (cores[..at.max(1)].to_vec(), cores[at..].to_vec());
    }

    /// The seat of this thread.
    pub fn seat(&self, thread: Thread) -> &Seat {
        let otherwise = if matches!(thread, Thread::Bulk(..)) { &self.pooled_bulk } else { &self.pool };
        self.seats.get(&thread).unwrap_or(otherwise)
    }

    /// The seats of the `count` threads in one lane of one host or switch.
    pub fn lane_seats(&self, lane: fn(usize, usize) -> Thread, owner: usize, count: usize) -> Vec<Seat> {
        (0..count).map(|nth| self.seat(lane(owner, nth)).clone()).collect()
    }

    /// The seat of every thread that has no other.
    pub fn pool(&self) -> &Seat {
        &self.pool
    }

    /// The seat of each of this host's threads that has no other. A plain host has no others.
    pub fn host_pool(&self, host: usize) -> &Seat {
        self.sets.get(host).unwrap_or(&self.pool)
    }

    /// What this host is to set, unless the hosts are plain.
    pub fn tuned(&self, host: usize, load: &Load) -> Option<Tuned> {
        self.sets.is_empty().then(|| Tuned {
            busy_caller: load.is_busy_caller(host),
            express: self.lane_seats(Thread::Express, host, load.host_express_threads(host)),
            bulk: self.lane_seats(Thread::Bulk, host, load.host_bulk_threads(host)),
            issuer: self.seat(Thread::Issuer(host)).clone(),
        })
    }

    /// The seat of the threads that compare long messages, for milliseconds at a time.
    pub fn checkers(&self) -> &Seat {
        &self.checkers
    }

    /// How many busy threads had to go without a core of their own.
    pub fn crowded_threads(&self, load: &Load) -> usize {
        let busy =
            load.express_threads().into_iter().filter(|&(_, visits)| load.per_second(visits) >= BUSY_CALLS);
        busy.filter(|(thread, _)| self.sets.is_empty() || matches!(thread, Thread::SwitchExpress(..)))
            .filter(|&(thread, _)| self.seat(thread).waiting != Waiting::Polls)
            .count()
    }

    /// One line for each core that threads poll on, one for each set of plain hosts, and one for the pool.
    pub fn describe(&self) -> Vec<String> {
        let mut by_core = BTreeMap::<usize, Vec<Thread>>::new();
        for (&thread, seat) in &self.seats {
            by_core.entry(seat.cores[0]).or_default().push(thread);
        }
        let mut by_set = BTreeMap::<&[usize], Vec<usize>>::new();
        self.sets.iter().enumerate().for_each(|(host, set)| by_set.entry(&set.cores).or_default().push(host));
        let sets = by_set.iter().map(|(cores, hosts)| format!("cores {cores:?}: hosts {hosts:?}"));
        let polled = by_core.iter().map(|(core, threads)| format!("core {core}: {threads:?}"));
        [format!("cores {:?}: every other thread, sleeping", self.pool.cores)]
            .into_iter()
            .chain(polled)
            .chain(sets)
            .collect()
    }
}
