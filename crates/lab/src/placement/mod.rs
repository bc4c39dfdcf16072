//! Which cores each thread of a run may use, and how it waits. Decided from the trace alone, once for the
//! whole run, so that lone, quiet and flood phases are measured on the same cores.
//!
//! The cores fall into three sets that never overlap:
//! - *bulk cores*, one for each switch or host that moves much of the bulk;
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

/// Beyond this many on each core, yielding threads wait longer for a turn than sleeping ones take to wake.
const THREADS_A_CORE: usize = 12;
/// Where there are more than that, a thread still gets a core if it has this many calls a second.
const CALLS_TO_KEEP_A_CORE: f64 = 1_000.0;
/// A thread with this many calls a second cannot share a core and be timed fairly.
const BUSY_CALLS: f64 = 20_000.0;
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
        let mut pooled_gbps = load.hosts_bulk_gbps();
        for (thread, gbps) in load.bulk_threads().into_iter().take(cores.len() / 3) {
            placement.give_core(&[thread]);
            pooled_gbps -= if matches!(thread, Thread::Bulk(..)) { gbps } else { 0.0 };
        }
        let left = placement.pool.cores.len();
        let bulk_needs = 2 + (pooled_gbps / POOL_GBPS_A_CORE).ceil() as usize;
        let express_cores = left - bulk_needs.min(left / 2).max(cores.len().div_ceil(POOL_EVERY));

        let mut express_threads = load.express_threads();
        if express_threads.len() > express_cores * THREADS_A_CORE {
            // Most must sleep, so the pool needs the cores more than any but the busy threads do.
            express_threads.retain(|&(_, calls)| load.per_second(calls) >= CALLS_TO_KEEP_A_CORE);
            express_threads.truncate(express_cores / 2);
        }
        for sharers in sharing::share(&express_threads, express_cores) {
            placement.give_core(&sharers);
        }
        placement.pool.cores.sort_unstable();
        placement.divide_pool(load);
        placement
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
            load.express_threads().into_iter().filter(|&(_, calls)| load.per_second(calls) >= BUSY_CALLS);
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
