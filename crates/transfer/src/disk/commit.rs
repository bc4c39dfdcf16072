//! The one step of a commit that makes a draft the object. A cancellation comes wholly before that step, which then
//! never happens, or wholly after it, and knows that it is too late.
//!
//! A cancellation may not reach a server. So a push's step is taken only while its pusher is still asking for it.
//!
//! The terms of a commit go with its thread, so that they reach a draft through any that are wrapped around it.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lanebreak::MAX_TIMEOUT;

use crate::common::error::Displaced;
use crate::common::error::TransferError;
use crate::common::fence::Version;
use crate::disk::store::Draft;
use crate::lock;
use crate::try_lock;

/// A pusher asks again whenever a call has run out of time. One that has not for so long has gone.
const GONE_AFTER: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(5);

thread_local!(static COMMITTING: RefCell<Option<Arc<Decision>>> = const { RefCell::new(None) });

/// Whether a draft is published or withdrawn. The first to come decides.
#[derive(Default)]
pub(crate) struct Decision {
    verdict: Mutex<Verdict>,
    /// Set once no withdrawal could reach it any more. That counts as one, since the pusher may have tried.
    unreachable: Arc<AtomicBool>,
    /// When a pusher last asked for the commit.
    asked_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Verdict {
    #[default]
    Open,
    Withdrawn,
    Published(Version),
}

impl Verdict {
    fn withdraw(&mut self) -> bool {
        if *self == Self::Open {
            *self = Self::Withdrawn;
        }
        *self == Self::Withdrawn
    }
}

impl Decision {
    pub fn open_until(unreachable: Arc<AtomicBool>) -> Self {
        Self { unreachable, ..Self::default() }
    }

    pub fn on_request(&self) {
        *lock(&self.asked_at) = Some(Instant::now());
    }

    /// A request holds for as long as its call can last. If no further one comes, that is a withdrawal.
    fn wait_for_a_request(&self) {
        while *self.verdict() == Verdict::Open {
            let age = lock(&self.asked_at).map_or(Duration::ZERO, |at| at.elapsed());
            if age < MAX_TIMEOUT || age > GONE_AFTER && self.withdraw() {
                return;
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn verdict(&self) -> MutexGuard<'_, Verdict> {
        let mut verdict = lock(&self.verdict);
        if self.unreachable.load(SeqCst) {
            verdict.withdraw();
        }
        verdict
    }

    /// Returns whether that was in time. It waits for a rename at most, and never for a sync.
    pub fn withdraw(&self) -> bool {
        self.verdict().withdraw()
    }

    /// The same, but `None` instead of a wait.
    pub fn try_withdraw(&self) -> Option<bool> {
        try_lock(&self.verdict).map(|mut verdict| verdict.withdraw())
    }

    pub fn published(&self) -> Option<Version> {
        match *self.verdict() {
            Verdict::Published(version) => Some(version),
            _ => None,
        }
    }

    /// Runs the step that makes a draft visible, unless the draft has been withdrawn.
    pub fn publish(&self, step: impl FnOnce() -> io::Result<Version>) -> io::Result<()> {
        self.wait_for_a_request();
        let mut verdict = self.verdict();
        if *verdict == Verdict::Withdrawn {
            return Err(start_again());
        }
        *verdict = Verdict::Published(step()?);
        Ok(())
    }

    /// What an error of its commit means for the object.
    pub fn explain(&self, error: io::Error) -> TransferError {
        match self.published() {
            _ if Displaced::is(&error) => TransferError::Displaced { reason: error.to_string() },
            Some(_) => TransferError::Unsynced { reason: error.to_string() },
            None => error.into(),
        }
    }

    /// After an error, [`published`](Self::published) says whether the object is in place all the same.
    pub fn commit(self: &Arc<Self>, draft: Box<dyn Draft>) -> io::Result<()> {
        struct Leave;
        impl Drop for Leave {
            fn drop(&mut self) {
                COMMITTING.set(None);
            }
        }
        if *self.verdict() == Verdict::Withdrawn {
            return Err(start_again());
        }
        let _leave = Leave;
        COMMITTING.set(Some(self.clone()));
        draft.commit()
    }
}

/// For [`Draft::commit`] to call, on its own thread, with the quick step that makes the object visible. The step gives
/// the [version](crate::Store::version) that it has made. If the transfer has been cancelled, it is not run.
///
/// A draft that wraps one of a [`Folder`](crate::Folder) or a [`MemoryStore`](crate::MemoryStore) need not call this, if it
/// commits that one on the same thread.
pub fn publish(step: impl FnOnce() -> io::Result<Version>) -> io::Result<()> {
    // Taken, so that a step which commits a draft within it does not wait for its own lock.
    let Some(decision) = COMMITTING.take() else { return step().map(drop) };
    decision.publish(step)
}

/// Whether [`publish`] is already sure to refuse.
pub(crate) fn is_withdrawn() -> bool {
    COMMITTING.with_borrow(|decision| decision.as_ref().is_some_and(|it| *it.verdict() == Verdict::Withdrawn))
}

/// The same, once a pusher has been heard from or has gone. After this, [`publish`] seldom has to wait.
pub(crate) fn is_unwanted() -> bool {
    COMMITTING.with_borrow(|decision| decision.iter().for_each(|it| it.wait_for_a_request()));
    is_withdrawn()
}

/// The error of a draft that can go no further, though a new one may. Nothing has been replaced.
pub(crate) fn start_again() -> io::Error {
    io::ErrorKind::StaleNetworkFileHandle.into()
}

#[cfg(test)]
#[path = "commit_tests.rs"]
mod tests;
