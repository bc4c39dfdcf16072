//! Which cores each thread of a run may use, and how it waits. Decided from the trace alone, once for the
//! whole run, so that lone, quiet and flood phases are measured on the same cores.
//!
//! The cores fall into three sets that never overlap:
//! - *bulk cores*, one for each switch or host that moves much of the bulk, and some that the other switches share;
//! - *express cores*, for the threads that carry short calls: a busy one polls alone, and light ones take
//!   turns by yielding. Nothing that works for long at a time runs here;
//! - the *pool*, where every other thread sleeps until it has work. Bulk threads and checkers each keep to a part.

mod load;
mod nearness;
mod sharing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};

pub use load::Load;
pub use nearness::{Vigil, nearest_first};

/// Beyond this many on each core, yielding threads wait too long for a turn. Sleeping is quicker on average from
/// about a third of it, but its tail is milliseconds.
const THREADS_A_CORE: usize = 32;
/// Where there are more than that, a thread still polls if it has this many visits a second.
const VISITS_TO_KEEP_POLLING: f64 = 1_000.0;
/// A thread with this many calls a second, each a visit of its own, cannot share a core and be timed fairly.
const BUSY_CALLS: f64 = 20_000.0;
/// The switches of racks with less than this share of all bulk, and this rate, take turns on a core for each so much of it.
const LIGHT_SWITCH_SHARE: f64 = 0.2;
const LIGHT_SWITCH_GBPS: f64 = 1.5;
const LIGHT_SWITCHES_SHARE_A_CORE: f64 = 0.4;
/// One core in so many stays in the pool. Another program that wakes and finds no idle core takes milliseconds from
/// a polling thread.
const POOL_EVERY: usize = 6;
/// What one core of the pool is counted on to send, receive and compare.
const POOL_GBPS_A_CORE: f64 = 8.0;

/// What one core is counted on to compare.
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

/// What a thread does when it has no work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiting {
    /// Polls without pause: the core is its own.
    Polls,
    /// Polls, and yields to the others on its core between polls.
    Yields,
    /// Sleeps.
    Sleeps,
}

/// Where a thread runs, and how it waits there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The cores that it may use.
    pub cores: Vec<usize>,
    /// How it waits.
    pub waiting: Waiting,
}

impl Seat {
    /// Moves the calling thread here. Threads that it starts afterwards begin here too.
    pub fn take(&self) {
        let mut mask = CpuSet::new();
        self.cores.iter().for_each(|&core| mask.set(core));
        if let Err(error) = sched_setaffinity(None, &mask) {
            eprintln!("lanebreak: cannot move a thread to cores {:?}: {error}", self.cores);
        }
    }
}

/// A lane's threads all wait alike: as the least favoured of them must.
pub fn waiting_of(lane: &[Seat]) -> Waiting {
    lane.iter().map(|seat| seat.waiting).max().unwrap_or(Waiting::Sleeps)
}

/// A seat for every thread of a run.
#[derive(Debug)]
pub struct Placement {
    seats: BTreeMap<Thread, Seat>,
    pool: Seat,
    /// The pool's two parts: for the checkers, and for bulk threads.
    checkers: Seat,
    movers: Seat,
}

impl Placement {
    /// Every thread sleeps, wherever the kernel puts it.
    pub fn all_sleeping(cores: &[usize]) -> Self {
        let pool = Seat { cores: cores.to_vec(), waiting: Waiting::Sleeps };
        Self { seats: BTreeMap::new(), checkers: pool.clone(), movers: pool.clone(), pool }
    }

    /// Seats the threads of a run with this load. The busiest get the first of `cores`, but threads that poll keep
    /// off the `occupied` ones if they can.
    pub fn new(cores: &[usize], occupied: &[usize], load: &Load) -> Self {
        let mut placement = Self::all_sleeping(cores);
        // Seats are taken from the pool's end, so the cores that it is sure to keep go first.
        placement.pool.cores.reverse();
        placement.pool.cores.sort_by_key(|core| !occupied.contains(core));
        placement.seat_bulk_threads(load, cores.len() / 3);

        let left = placement.pool.cores.len();
        let bulk_needs = 2 + (placement.pooled_gbps(load) / POOL_GBPS_A_CORE).ceil() as usize;
        let pool_cores = bulk_needs.min(left / 2).max(cores.len().div_ceil(POOL_EVERY));
        placement.seat_express_threads(load, left - pool_cores);

        placement.pool.cores.sort_unstable();
        placement.divide_pool(load);
        placement
    }

    fn seat_bulk_threads(&mut self, load: &Load, cores: usize) {
        let all_gbps = load.hosts_bulk_gbps() / 2.0;
        let is_light = |&(thread, gbps): &(Thread, f64)| {
            matches!(thread, Thread::SwitchBulk(..))
                && gbps < (LIGHT_SWITCH_SHARE * all_gbps).min(LIGHT_SWITCH_GBPS)
        };
        let (light, heavy): (Vec<_>, Vec<_>) = load.bulk_threads().into_iter().partition(is_light);
        heavy.iter().take(cores).for_each(|&(thread, _)| self.give_core(&[thread]));

        let light_share = light.iter().map(|(_, gbps)| gbps / all_gbps).sum::<f64>();
        let wanted = (light_share / LIGHT_SWITCHES_SHARE_A_CORE).ceil() as usize;
        let weighed: Vec<_> = light.iter().map(|&(thread, gbps)| (thread, (gbps * 1e9) as u64)).collect();
        self.share_cores(&weighed, wanted.min(cores.saturating_sub(heavy.len())));
    }

    /// What the hosts' bulk threads that have no core of their own send and receive.
    fn pooled_gbps(&self, load: &Load) -> f64 {
        let is_seated =
            |thread: &Thread| matches!(thread, Thread::Bulk(..)) && self.seats.contains_key(thread);
        let seated = load.bulk_threads().into_iter().filter(|(thread, _)| is_seated(thread));
        load.hosts_bulk_gbps() - seated.map(|(_, gbps)| gbps).sum::<f64>()
    }

    fn seat_express_threads(&mut self, load: &Load, mut cores: usize) {
        let mut threads = load.express_threads();
        if threads.len() > cores * THREADS_A_CORE {
            // Most must sleep, so the pool needs more of the cores.
            cores = cores * 2 / 3;
            threads.retain(|&(_, visits)| load.per_second(visits) >= VISITS_TO_KEEP_POLLING);
            threads.truncate(cores * THREADS_A_CORE);
        }
        self.share_cores(&threads, cores);
    }

    fn share_cores(&mut self, threads: &[(Thread, u64)], cores: usize) {
        sharing::share(threads, cores).iter().for_each(|sharers| self.give_core(sharers));
    }

    fn give_core(&mut self, threads: &[Thread]) {
        let core = self.pool.cores.pop().expect("some cores are always left to the pool");
        let waiting = if threads.len() == 1 { Waiting::Polls } else { Waiting::Yields };
        self.seats.extend(threads.iter().map(|&thread| (thread, Seat { cores: vec![core], waiting })));
    }

    /// Keeps checkers and bulk threads apart. Left to choose, a kernel may wake a checker on the core of a sender, which
    /// then loses milliseconds with ten cores idle beside it.
    fn divide_pool(&mut self, load: &Load) {
        let wanted = 1 + (load.hosts_bulk_gbps() / 2.0 / CHECKER_GBPS_A_CORE) as usize;
        let cores = &self.pool.cores;
        let at = wanted.min(cores.len() / 2);
        (self.checkers.cores, self.movers.cores) = (cores[..at.max(1)].to_vec(), cores[at..].to_vec());
    }

    /// The seat of this thread.
    pub fn seat(&self, thread: Thread) -> &Seat {
        self.seats.get(&thread).unwrap_or(if matches!(thread, Thread::Bulk(..)) {
            &self.movers
        } else {
            &self.pool
        })
    }

    /// The seats of the `count` threads in one lane of one host or switch.
    pub fn lane_seats(&self, lane: fn(usize, usize) -> Thread, owner: usize, count: usize) -> Vec<Seat> {
        (0..count).map(|nth| self.seat(lane(owner, nth)).clone()).collect()
    }

    /// The seat of every thread that has no other.
    pub fn pool(&self) -> &Seat {
        &self.pool
    }

    /// Whether any thread polls, as in a run that is to be timed.
    pub fn has_pollers(&self) -> bool {
        !self.seats.is_empty()
    }

    /// The seat of the threads that compare long messages, for milliseconds at a time.
    pub fn checkers(&self) -> &Seat {
        &self.checkers
    }

    /// How many busy threads had to go without a core of their own.
    pub fn crowded_threads(&self, load: &Load) -> usize {
        let busy =
            load.express_threads().into_iter().filter(|&(_, visits)| load.per_second(visits) >= BUSY_CALLS);
        busy.filter(|&(thread, _)| self.seat(thread).waiting != Waiting::Polls).count()
    }

    /// One line for each core that threads poll on, and one for the pool.
    pub fn describe(&self) -> Vec<String> {
        let mut by_core = BTreeMap::<usize, Vec<Thread>>::new();
        for (&thread, seat) in &self.seats {
            by_core.entry(seat.cores[0]).or_default().push(thread);
        }
        let polled = by_core.iter().map(|(core, threads)| format!("core {core}: {threads:?}"));
        [format!("cores {:?}: every other thread, sleeping", self.pool.cores)]
            .into_iter()
            .chain(polled)
            .collect()
    }
}
