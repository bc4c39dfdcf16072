//! Where one thread runs, and how it waits for work.

use std::time::Duration;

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
    /// For a thread that sleeps, on whichever of these cores the kernel puts it.
    pub fn sleeping(cores: &[usize]) -> Self {
        Self { cores: cores.to_vec(), waiting: Waiting::Sleeps }
    }

    /// Moves the calling thread here. Threads that it starts afterwards begin here too.
    pub fn take(&self) {
        let mut mask = CpuSet::new();
        self.cores.iter().for_each(|&core| mask.set(core));
        if let Err(error) = sched_setaffinity(None, &mask) {
            eprintln!("lanebreak: cannot move a thread to cores {:?}: {error}", self.cores);
        }
    }
}

/// How a thread that works for milliseconds at a time stands with the others on its cores. None needs a privilege.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheduling {
    /// As any thread.
    Normal,
    /// It asks for a long time slice, so that an ordinary thread that wakes takes the core (Linux 6.12).
    LongSlice,
    /// `SCHED_BATCH` with that slice: on waking, it takes the core from no other thread.
    Batch,
    /// `SCHED_IDLE`: it runs only on a core that nothing else wants.
    Idle,
}

impl Scheduling {
    const LONG_SLICE: Duration = Duration::from_millis(20);

    /// Asks this for the calling thread. A refusal changes nothing.
    pub fn adopt(self) {
        let policy = match self {
            Self::Normal => return,
            Self::LongSlice => libc::SCHED_OTHER,
            Self::Batch => libc::SCHED_BATCH,
            Self::Idle => libc::SCHED_IDLE,
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: Self::LONG_SLICE.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        #[allow(unsafe_code)]
        // SAFETY: `attributes` is as long as it says, and outlives the call.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0)
        };
    }
}

/// A lane's threads all wait alike: as the least favoured of them must.
pub fn waiting_of(lane: &[Seat]) -> Waiting {
    lane.iter().map(|seat| seat.waiting).max().unwrap_or(Waiting::Sleeps)
}
