//! Where one thread runs, and how it waits for work.

use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};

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
