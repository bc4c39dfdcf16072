//! Tells a child of `fork` from its parent. The id alone does not: in a new PID namespace they can have the same.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};

/// Grows in each child of `fork`, and never within a process.
static FORKS: AtomicU32 = AtomicU32::new(0);

/// A process's identity, which differs from that of each of its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    /// Only this shows a child that was made by a bare system call.
    pub id: u32,
    /// Only this shows a child that has its ancestor's id.
    pub forks: u32,
}

impl Process {
    /// Whether the running process descends from this one by `fork`. Unlike a comparison, it takes no system call.
    #[inline]
    pub fn is_an_ancestor(self) -> bool {
        self.forks != FORKS.load(Relaxed)
    }

    /// The one that is running.
    pub fn current() -> Self {
        extern "C" fn count() {
            FORKS.fetch_add(1, Relaxed);
        }
        // Not a `Once`, for which the child of a `fork` just now would wait for ever. To count twice does no harm.
        static IS_COUNTING: AtomicBool = AtomicBool::new(false);
        if !IS_COUNTING.load(Acquire) {
            // SAFETY: the handler neither allocates nor waits for a lock.
            unsafe { libc::pthread_atfork(None, None, Some(count)) };
            IS_COUNTING.store(true, Release);
        }
        Self { id: std::process::id(), forks: FORKS.load(Relaxed) }
    }
}
