//! A file's times move in ticks, and inodes are reused, so two versions within one tick can look alike. Whoever
//! relies on a time therefore holds the file open until its tick is over: any later version has a later time.

use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

/// The kernel's own clock, at its coarsest.
pub(crate) const CLOCK_TICK: Duration = Duration::from_millis(10);
/// FAT keeps only even seconds.
const FAT_MAGIC: u16 = 0x4d44;

/// Whether a time with these nanoseconds may have been rounded by its file system.
pub(crate) fn is_coarse(nanoseconds: i64) -> bool {
    nanoseconds % CLOCK_TICK.as_nanos() as i64 == 0
}

/// Sleeps until nothing that happens on the file system of `file` can be given this time any more.
pub(crate) fn wait_out_tick(file: impl AsFd, seconds: i64, nanoseconds: i64) {
    let is_fat =
        || rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == rustix::fs::FsWord::from(FAT_MAGIC));
    let tick = match nanoseconds {
        0 => Duration::from_secs(if is_fat() { 2 } else { 1 }),
        _ => CLOCK_TICK,
    };
    if let Some(age) = age(seconds, nanoseconds) {
        // A tick begins a little before the clock that we read says so.
        std::thread::sleep((tick + CLOCK_TICK).saturating_sub(age));
    }
}

/// By its time of change, since a writer can set the other back. It is zero if that is ahead of this host's clock.
pub(crate) fn unwritten_for(file: &std::fs::Metadata) -> Duration {
    let unchanged_for = age(file.ctime(), file.ctime_nsec()).unwrap_or_default();
    // Some file systems keep no time of change.
    let age = age(file.mtime(), file.mtime_nsec()).map_or(unchanged_for, |age| age.min(unchanged_for));
    // It may have been rounded down, on FAT by two seconds.
    age.saturating_sub(Duration::from_secs(if file.ctime_nsec() == 0 { 2 } else { 0 }))
}

fn age(seconds: i64, nanoseconds: i64) -> Option<Duration> {
    UNIX_EPOCH.checked_add(Duration::new(seconds.max(0) as u64, nanoseconds as u32))?.elapsed().ok()
}
