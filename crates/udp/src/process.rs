//! Tells a child of `fork` from its parent. The id alone does not: in a new PID namespace they can have the same.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use crate::unshared::mind_forks;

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

    pub(crate) fn count_fork() {
        FORKS.fetch_add(1, Relaxed);
    }

    /// The one that is running.
    pub fn current() -> Self {
        mind_forks();
        Self { id: std::process::id(), forks: FORKS.load(Relaxed) }
    }
}
