//! A static of which each process has its own.
//!
//! A child of `fork` may make endpoints, but has none of its parent's other threads. A lock that one of those held would stay
//! held for ever. What must stay true: finding the value takes no lock, not even the first time.

use crossbeam_utils::atomic::AtomicCell;
use lanebreak_udp::Process;

/// Each process that uses it begins with the default value.
pub struct PerProcess<T: 'static>(AtomicCell<Option<&'static Owned<T>>>);

struct Owned<T> {
    process: Process,
    value: T,
}

impl<T: Default> PerProcess<T> {
    /// For a static, which `Default` cannot make.
    #[allow(clippy::new_without_default)]
    pub const fn new() -> Self {
        const { assert!(AtomicCell::<Option<&'static Owned<T>>>::is_lock_free()) };
        Self(AtomicCell::new(None))
    }

    /// This process's value.
    pub fn get(&self) -> &'static T {
        let process = Process::current();
        loop {
            let known = self.0.load();
            if let Some(ours) = known.filter(|known| known.process == process) {
                return &ours.value;
            }
            // If another thread is quicker, its value serves.
            let new = Box::leak(Box::new(Owned { process, value: T::default() }));
            let _ = self.0.compare_exchange(known, Some(new));
        }
    }
}

impl<T> PartialEq for Owned<T> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl<T> Eq for Owned<T> {}

#[cfg(test)]
#[path = "per_process_tests.rs"]
mod tests;
