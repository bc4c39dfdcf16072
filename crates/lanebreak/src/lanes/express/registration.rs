//! A partition's registration with the one Tokio runtime that has a task reading it.
//!
//! It is kept in the partition and not in the task, so that a close need not wait for a runtime that is blocked.

use std::hash::BuildHasher;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use atomic_waker::AtomicWaker;
use lanebreak_udp::Unshared;
use rustc_hash::FxBuildHasher;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

use crate::base::callbacks::Guarded;
use crate::lanes::relay::Relay;

/// In place of the hash of a runtime, which is odd.
const NO_RUNTIME: u64 = 0;
/// After so many calls from outside any runtime, the task asks whether it is still needed. Each of their replies wakes it for
/// nothing, and that many cost about as much as starting another task.
const OUTSIDE_CALLS: u64 = 16;

/// The partition's descriptors as the runtime watches them, and the relay on that runtime.
type Watched = (Vec<AsyncFd<Unshared<OwnedFd>>>, Arc<Relay>);

#[derive(Default)]
pub(super) struct Registration {
    runtime: AtomicU64,
    task: AtomicWaker,
    outside_calls: AtomicU64,
    watched: Mutex<Option<Watched>>,
    /// Commands have been left for the task.
    pub is_corked: AtomicBool,
    pub has_helper: AtomicBool,
}

impl Registration {
    pub fn exists(&self) -> bool {
        self.runtime.load(SeqCst) != NO_RUNTIME
    }

    pub fn is_with(&self, runtime: &Handle) -> bool {
        self.runtime.load(SeqCst) == hash_of(runtime)
    }

    /// This thread starts a call in the partition.
    pub fn on_call(&self) {
        let is_outside = self.exists() && tokio::task::try_id().is_none() && Handle::try_current().is_err();
        if is_outside && self.outside_calls.fetch_add(1, SeqCst) + 1 == OUTSIDE_CALLS {
            self.wake();
        }
    }

    /// Whether [`OUTSIDE_CALLS`] have begun since this last said so.
    pub fn take_outside_calls(&self) -> bool {
        self.outside_calls.fetch_update(SeqCst, SeqCst, |calls| (calls >= OUTSIDE_CALLS).then_some(0)).is_ok()
    }

    /// Returns whether `runtime` has got the place, which it must later [give up](Self::give_up).
    pub fn claim(&self, runtime: &Handle) -> bool {
        self.runtime.compare_exchange(NO_RUNTIME, hash_of(runtime), SeqCst, SeqCst).is_ok()
    }

    /// Keeps the descriptors that `watch` registers. No [`deregister`](Self::deregister) comes between. Returns whether it did.
    pub fn register(
        &self,
        relay: Arc<Relay>,
        watch: impl FnOnce() -> Option<Vec<AsyncFd<Unshared<OwnedFd>>>>,
    ) -> bool {
        let mut watched = self.watched();
        *watched = watch().map(|descriptors| (descriptors, relay));
        watched.is_some()
    }

    /// The task ends when it is next woken.
    pub fn deregister(&self) {
        self.watched().take();
    }

    pub fn give_up(&self) {
        self.deregister();
        // A waker keeps its runtime's descriptors open.
        self.task.take();
        self.is_corked.store(false, SeqCst);
        self.runtime.store(NO_RUNTIME, SeqCst);
    }

    /// Ready when the task has work, with a bit for each descriptor that is readable. `None` ends the task.
    pub fn poll_work(&self, context: &mut Context<'_>) -> Poll<Option<u8>> {
        self.task.register(context.waker());
        let watched = self.watched();
        let Some((descriptors, _)) = &*watched else { return Poll::Ready(None) };
        let mut readable = 0;
        for (nth, descriptor) in descriptors.iter().enumerate() {
            match descriptor.poll_read_ready(context) {
                Poll::Ready(Ok(mut ready)) => (ready.clear_ready(), readable |= 1 << nth).0,
                Poll::Ready(Err(_)) => return Poll::Ready(None),
                Poll::Pending => {}
            }
        }
        if readable != 0 || self.is_corked.load(SeqCst) { Poll::Ready(Some(readable)) } else { Poll::Pending }
    }

    /// Wakes the task by way of its relay. At the end of a full runtime's queue, no packet could bring it forward.
    pub fn wake(&self) {
        let Some(task) = self.task.take() else { return };
        let relay = self.watched().as_ref().map(|(_, relay)| relay.clone());
        match relay {
            Some(relay) => relay.wake(Guarded::new(task)),
            None => task.wake(),
        }
    }

    fn watched(&self) -> MutexGuard<'_, Option<Watched>> {
        self.watched.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hash_of(runtime: &Handle) -> u64 {
    FxBuildHasher.hash_one(runtime.id()) | 1
}
