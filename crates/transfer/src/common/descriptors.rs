//! File descriptors are shared with the whole process, so running out of them is load, and no error.
//!
//! A request that finds none is told "busy". A draft, which keeps its descriptor, is opened only while some are to spare.
//! A commit takes at once all that it will keep, and begins only if that leaves some for the steps of those that have begun.
//! So a write or a commit that finds none need only wait for requests that are under way. If that is in vain, something
//! else has taken the spare ones. The draft is then closed to free its own, and its transfer begins again from what it holds.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanebreak::fork::PerProcess;
use rustix::io::{Errno, fcntl_dupfd_cloexec};

/// The descriptors that drafts leave for commits, and for the sockets that an endpoint opens when it first needs them.
const SPARE: usize = 48;
/// What a commit needs: the three that it keeps, and those of a step. Drafts then go one at a time.
const SPARE_FOR_ONE: usize = 3 + SPARE_FOR_A_STEP;
/// What commits leave for their steps, each of which closes all that it has opened.
const SPARE_FOR_STEPS: usize = SPARE / 2;
/// The most that one step opens. Commits then go one at a time.
const SPARE_FOR_A_STEP: usize = 4;
/// How often to try again for descriptors, which is sooner than refused requests come back.
const TRY_EVERY: Duration = Duration::from_millis(2);
const TRY_FOR: Duration = Duration::from_secs(2);

/// How many this process has open, or is opening.
static DRAFTS: PerProcess<AtomicUsize> = PerProcess::new();
/// How many this process has begun, or is beginning.
static COMMITS: PerProcess<AtomicUsize> = PerProcess::new();

pub(crate) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// A shortage of descriptors is neither a yes nor a no.
pub(crate) fn succeeds<T>(attempt: io::Result<T>) -> io::Result<bool> {
    if_any(attempt).map(|found| found.is_some())
}

/// The same, with what was found.
pub(crate) fn if_any<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if is_shortage(&error) => Err(error),
        found => Ok(found.ok()),
    }
}

/// Makes a shortage an error of the kind that means "ask again".
pub(crate) fn busy_if_short(error: io::Error) -> io::Error {
    if is_shortage(&error) { io::Error::new(io::ErrorKind::WouldBlock, error) } else { error }
}

/// The leave of a draft or a commit to keep descriptors.
pub(crate) struct Allowance(&'static AtomicUsize);

impl Allowance {
    /// For a draft. It fails with a shortage unless there are some to spare.
    pub fn take(any: impl AsFd) -> io::Result<Self> {
        Self::among(DRAFTS.get(), any, SPARE_FOR_ONE, SPARE)
    }

    /// The same for a commit. It has already opened those that it keeps, so that two cannot count on the same ones.
    pub fn take_for_a_commit(any: impl AsFd) -> io::Result<Self> {
        Self::among(COMMITS.get(), any, SPARE_FOR_A_STEP, SPARE_FOR_STEPS)
    }

    fn among(
        holders: &'static AtomicUsize,
        any: impl AsFd,
        if_alone: usize,
        spare: usize,
    ) -> io::Result<Self> {
        let (others, allowance) = (holders.fetch_add(1, Relaxed), Self(holders));
        if are_free(any, if others == 0 { if_alone } else { spare }) {
            Ok(allowance)
        } else {
            Err(Errno::MFILE.into())
        }
    }
}

/// Whether one may be kept that is not needed. That leaves enough for a draft to be opened.
pub(crate) fn has_many_to_spare(any: impl AsFd) -> bool {
    leaves_many_to_spare(any, 0)
}

/// The same for so many further ones.
pub(crate) fn leaves_many_to_spare(any: impl AsFd, count: usize) -> bool {
    are_free(any, count + 2 * SPARE)
}

/// Counts them by copying `any` to one after another.
fn are_free(any: impl AsFd, count: usize) -> bool {
    (0..count).try_fold(0, |from, _| fcntl_dupfd_cloexec(&any, from).map(|copy| copy.as_raw_fd() + 1)).is_ok()
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Repeats `step` during a shortage. It holds nothing between tries, so that those who wait cannot block each other.
pub(crate) fn patiently<T>(mut step: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match step() {
            Err(error) if is_shortage(&error) && began.elapsed() < TRY_FOR => std::thread::sleep(TRY_EVERY),
            result => return result,
        }
    }
}

#[cfg(test)]
#[path = "descriptors_tests.rs"]
mod tests;
