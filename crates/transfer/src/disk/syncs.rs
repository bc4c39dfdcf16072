//! Tells a slow sync from one that hangs, for a server's readiness. A long file is written back in steps, and each shows progress.
//!
//! The tracker goes with the thread, so that it reaches a draft through any that are wrapped around it.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use lanebreak::WorkTracker;
use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WRITE};

use crate::disk::on_disk::next_data;
use crate::disk::page_cache::was_made;

/// A disk that does not write so much in two seconds counts as stuck.
const STEP_BYTES: u64 = 8 << 20;

thread_local!(static TRACKER: RefCell<Option<Arc<WorkTracker>>> = const { RefCell::new(None) });

pub(crate) fn tracker() -> Option<Arc<WorkTracker>> {
    TRACKER.with_borrow(Clone::clone)
}

pub(crate) fn tracked_by<T>(tracker: Option<Arc<WorkTracker>>, work: impl FnOnce() -> T) -> T {
    let (outer, output) = (TRACKER.replace(tracker), work());
    TRACKER.set(outer);
    output
}

pub(crate) fn in_steps(file: &File) -> io::Result<()> {
    let Some(tracker) = tracker() else { return file.sync_all() };
    let (whole, facts, mut done) = (tracker.begin(), file.metadata()?, 0);
    let is_left = |offset: &u64| facts.is_file() && offset + STEP_BYTES < facts.len();
    while is_left(&done)
        && let Some(start) = next_data(file, done).map(|data| data.max(done)).filter(is_left)
    {
        // The next step is begun too, so that the disk is never idle.
        write_back(file, start, 2 * STEP_BYTES, SYNC_FILE_RANGE_WRITE)?;
        write_back(file, start, STEP_BYTES, SYNC_FILE_RANGE_WAIT_AFTER)?;
        tracker.begin().finish();
        done = start + STEP_BYTES;
    }
    file.sync_all().map(|()| whole.finish())
}

/// A failed write-back that this reports is not reported again.
#[allow(unsafe_code)]
fn write_back(file: &File, offset: u64, bytes: u64, flags: u32) -> io::Result<()> {
    // SAFETY: it takes no pointer.
    let status =
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset.cast_signed(), bytes.cast_signed(), flags) };
    was_made(if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }).map(drop)
}
