//! Time as the machine had it: a stopwatch that stands still while any of the test's cores does.
//!
//! A hypervisor may take a core away for 100 ms at a time, and a test of a time limit then measures the hypervisor. So a thread
//! on each core sleeps in short ticks, and notes whenever it wakes late. On a calm machine none does, and a limit is as strict as
//! on the real clock. A wait behind this machine's other threads is no stall, so a product that hogs its cores is not excused.
//! Where they may, the threads take a real-time priority, with which they also see the stalls of a busy core.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// How long a watching thread sleeps, and how late it may wake.
const TICK: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Stalls {
    past: Vec<Range<Instant>>,
    /// When each core's thread should wake next.
    due: Vec<Instant>,
}

static STALLS: LazyLock<Mutex<Stalls>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).unwrap();
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let start = |(nth, core)| (thread::spawn(move || watch(nth, core)), Instant::now()).1;
    Mutex::new(Stalls { past: Vec::new(), due: cores.enumerate().map(start).collect() })
});

fn stalls() -> MutexGuard<'static, Stalls> {
    STALLS.lock().unwrap()
}

#[allow(unsafe_code)]
fn watch(nth: usize, core: usize) {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only).unwrap();
    // SAFETY: the pointer is to a local. The call fails without privilege, and the thread keeps its usual priority.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
    let statistics = File::open("/proc/thread-self/schedstat").ok();
    let all_waits = || statistics.as_ref().and_then(run_queue_wait).unwrap_or_default();
    let mut waits = all_waits();
    loop {
        let earlier = std::mem::replace(&mut waits, all_waits());
        let (mut stalls, now) = (stalls(), Instant::now());
        let due = std::mem::replace(&mut stalls.due[nth], now + TICK);
        let woken = now - waits.saturating_sub(earlier);
        if woken > due + TICK {
            stalls.past.push(due..woken);
        }
        drop(stalls);
        thread::sleep(TICK);
    }
}

/// For how long a thread has been ready to run while another had its core, by its `schedstat`.
fn run_queue_wait(statistics: &File) -> Option<Duration> {
    let mut line = [0; 64];
    let length = statistics.read_at(&mut line, 0).ok()?;
    str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// How much of `within` lies in at least one of `spans`.
fn covered(mut spans: Vec<Range<Instant>>, Range { start: mut from, end }: Range<Instant>) -> Duration {
    spans.sort_by_key(|span| span.start);
    let new_part = |span: &Range<Instant>| {
        let part = span.end.min(end).saturating_duration_since(span.start.max(from));
        from = from.max(span.end);
        part
    };
    spans.iter().map(new_part).sum()
}

/// Use it for "at most so long". For "at least so long" use [`Instant`], which no stall can make too short.
#[derive(Clone, Copy, Debug)]
pub struct Stopwatch(Instant);

impl Stopwatch {
    /// The first one of a process starts a thread for each core.
    pub fn start() -> Self {
        LazyLock::force(&STALLS);
        Self(Instant::now())
    }

    /// The time since the start for which all cores ran.
    pub fn elapsed(self) -> Duration {
        let now = Instant::now();
        now - self.0 - self.stalled_in(self.0..now)
    }

    /// The time since the start for which some core stood still.
    pub fn stalled(self) -> Duration {
        self.stalled_in(self.0..Instant::now())
    }

    /// The most that any one `length` of time since the start can have lost to stalls.
    pub fn most_stalled_in(self, length: Duration) -> Duration {
        let starts = Vec::from_iter(stalls().past.iter().map(|stall| stall.start.max(self.0)));
        starts.into_iter().map(|start| self.stalled_in(start..start + length)).max().unwrap_or_default()
    }

    fn stalled_in(self, span: Range<Instant>) -> Duration {
        let (stalls, now) = (stalls(), Instant::now());
        let present = stalls.due.iter().filter(|&&due| now > due + TICK).map(|&due| due..now);
        let spans =
            present.chain(stalls.past.iter().filter(|stall| stall.end > span.start).cloned()).collect();
        drop(stalls);
        covered(spans, span)
    }

    /// Runs assertions that need the machine to keep time, such as that a call beats its deadline. If they fail after the
    /// machine has stood still for longer than the `slack` that they leave, that says nothing of the product, and they are
    /// reported as skipped. Assert outside of this whatever must hold on any machine.
    pub fn unless_stalled<T>(self, slack: Duration, judge: impl FnOnce() -> T) -> Option<T> {
        match (catch_unwind(AssertUnwindSafe(judge)), self.stalled()) {
            (Ok(result), _) => return Some(result),
            (Err(panic), stalled) if stalled <= slack => resume_unwind(panic),
            (Err(panic), stalled) => {
                let failure =
                    String::from_iter(crate::message_of(&panic).chars().take(100)).replace('\n', " ");
                crate::skip(&format!(
                    "the machine stood still for {stalled:.1?}, so this is not judged: {failure}"
                ));
            }
        }
        None
    }
}

#[cfg(test)]
#[path = "stopwatch_tests.rs"]
mod tests;
