//! Which core each busy thread gets. The far end counts down from the last, and the near end up from the first,
//! so that on one machine they do not meet. With few cores, threads go where the kernel puts them.

use std::sync::LazyLock;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

const CORES_TO_PIN: usize = 16;

/// Read before any thread is pinned, since new threads inherit their maker's mask.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    sched_getaffinity(None)
        .map_or(Vec::new(), |mask| (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect())
});

#[derive(Clone, Copy, Debug)]
pub enum Seat {
    Near(usize),
    Far(usize),
    /// This core, however few there are.
    Own(usize),
    /// Any of the first four cores.
    NearFour,
    /// Any core of the first half.
    NearHalf,
    /// Any core of the second half.
    FarHalf,
    Anywhere,
}

/// The cores that this process may use.
pub fn all() -> &'static [usize] {
    &CORES
}

pub fn count() -> usize {
    CORES.len()
}

/// Whether there are cores for threads that never sleep or yield.
pub fn are_plenty() -> bool {
    count() >= CORES_TO_PIN
}

impl Seat {
    /// Moves the calling thread here.
    pub fn take(self) {
        let cores = match self {
            Self::Near(index) if are_plenty() => &CORES[(index + 1) % count()..][..1],
            Self::Far(index) if are_plenty() => &CORES[count() - 1 - index..][..1],
            Self::Own(index) => &CORES[index % count()..][..1],
            Self::NearFour if are_plenty() => &CORES[..8],
            Self::NearHalf if are_plenty() => &CORES[..count() / 2],
            Self::FarHalf if are_plenty() => &CORES[count() / 2..],
            _ => &CORES[..],
        };
        let mut mask = CpuSet::new();
        cores.iter().for_each(|&core| mask.set(core));
        // An unpinned thread is only noisier.
        let _ = sched_setaffinity(None, &mask);
    }
}

/// Between two polls that found nothing.
pub fn pause() {
    if are_plenty() { std::hint::spin_loop() } else { std::thread::yield_now() }
}

/// How long this process's threads have run.
pub fn cpu_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

/// How long this thread has run.
pub fn thread_cpu_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
