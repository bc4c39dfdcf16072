//! File descriptors are shared with the whole process, so running out of them is load, and no error.
//!
//! A request that finds none is told "busy". A draft, which keeps its descriptor, is opened only while some are to spare.
//! So a commit that finds none need only wait for requests that are under way.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// What a commit needs, and one more.
const SPARE: usize = 4;
/// Sooner than refused requests come back.
const TRY_EVERY: Duration = Duration::from_millis(2);
const TRY_FOR: Duration = Duration::from_secs(10);

pub(crate) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Makes a shortage an error of the kind that means "ask again".
pub(crate) fn busy_if_short(error: io::Error) -> io::Error {
    if is_shortage(&error) { io::Error::new(io::ErrorKind::WouldBlock, error) } else { error }
}

/// Fails with a shortage unless there are some to spare. `any` is copied to find out.
pub(crate) fn check_spare(any: impl AsFd) -> io::Result<()> {
    (0..SPARE).map(|_| any.as_fd().try_clone_to_owned()).collect::<io::Result<Vec<_>>>().map(drop)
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
