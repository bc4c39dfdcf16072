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
    Cork::default().hold(work)
}

/// Like [`together`], for work that is done in several pieces. Dropping it sends what they have made. That may leave sooner, with
/// any other pass of its endpoint, as when a caller asks after an answer or the endpoint closes.
#[derive(Default)]
pub struct Cork(Vec<Partition>);

impl Cork {
    /// Runs `work`, and keeps the calls and answers that it makes on this thread.
    pub fn hold<T>(&mut self, work: impl FnOnce() -> T) -> T {
        struct Restore<'a>(&'a mut Cork, Option<Vec<Partition>>);

        impl Drop for Restore<'_> {
            fn drop(&mut self) {
                self.0.0 = swap(self.1.take()).unwrap_or_default();
            }
        }

        let outer = swap(Some(std::mem::take(&mut self.0)));
        let _restore = Restore(self, outer);
        work()
    }
}

impl Drop for Cork {
    fn drop(&mut self) {
        self.0.iter().for_each(Partition::flush);
    }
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
