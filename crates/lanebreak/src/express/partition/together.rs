//! A cork that the application holds itself, for threads that are not Tokio's.

use std::cell::RefCell;

use super::Partition;

thread_local! {
    /// Within [`together`], the partitions that have commands to flush.
    static CORKED: RefCell<Option<Vec<Partition>>> = const { RefCell::new(None) };
}

/// Runs `work`, and only then sends the calls and answers that it has made on this thread. Those for one peer share their
/// packets, which costs both ends much less. `work` must not wait for any of them.
pub fn together<T>(work: impl FnOnce() -> T) -> T {
    struct Uncork(Option<Vec<Partition>>);

    impl Drop for Uncork {
        fn drop(&mut self) {
            swap(self.0.take()).iter().flatten().for_each(Partition::flush);
        }
    }

    let _uncork = Uncork(swap(Some(Vec::new())));
    work()
}

/// A thread that is exiting has lost its variable, and so sends at once.
fn swap(corked: Option<Vec<Partition>>) -> Option<Vec<Partition>> {
    CORKED.try_with(|current| current.replace(corked)).ok()?
}

impl Partition {
    /// Whether this thread is within [`together`], which will then flush this partition.
    pub(super) fn flushes_later(&self) -> bool {
        let note = |corked: &mut Vec<Self>| {
            if !corked.iter().any(|known| known.is(self)) {
                corked.push(self.clone());
            }
        };
        CORKED.try_with(|corked| corked.borrow_mut().as_mut().map(note).is_some()).unwrap_or(false)
    }
}
