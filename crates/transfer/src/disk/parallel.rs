//! Work on many files or blocks at once. Its threads end with it, so none is missing in a child of `fork`.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use crate::disk::syncs;

/// Says whether to give up. The work then fails as `Interrupted`.
pub type Stop<'a> = &'a (dyn Fn() -> bool + Sync);

/// Enough to hash as fast as a disk or a link can follow.
pub fn hashing_threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).clamp(2, 16)
}

/// Runs `work` for each number below `count`, and begins no more once one has failed.
pub fn for_each(
    count: usize,
    threads: usize,
    stop: Stop<'_>,
    work: impl Fn(usize) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let next = AtomicUsize::new(0);
    let run = || {
        let mut numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&it| it < count);
        let result =
            numbers.try_for_each(|it| if stop() { Err(io::ErrorKind::Interrupted.into()) } else { work(it) });
        result.inspect_err(|_| next.store(count, Relaxed))
    };
    let tracker = syncs::tracker();
    let help = || syncs::tracked_by(tracker.clone(), run);
    thread::scope(|scope| {
        let spawn = |_| thread::Builder::new().name("lb-folder".into()).spawn_scoped(scope, help).ok();
        let others = Vec::from_iter((1..threads.min(count)).filter_map(spawn));
        run()?;
        others
            .into_iter()
            .try_for_each(|other| other.join().unwrap_or_else(|it| std::panic::resume_unwind(it)))
    })
}
