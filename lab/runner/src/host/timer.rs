//! Service times. Responses that are not yet due are held here, so that handlers overlap and use no core meanwhile.
//!
//! A transport that polls looks here between polls. For one that sleeps, a thread of the timer's own does.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use crate::Seat;
use crate::clock::monotonic_ns;

type Task = Box<dyn FnOnce() + Send>;

const NEVER: u64 = u64::MAX;

pub struct Timer {
    waiting: Mutex<Waiting>,
    /// When the first task is due. Changed only under the lock.
    next_ns: AtomicU64,
    is_polled: AtomicBool,
    thread: OnceLock<Thread>,
}

#[derive(Default)]
struct Waiting {
    /// By when they are due, and then by arrival.
    tasks: BTreeMap<(u64, u64), Task>,
    arrivals: u64,
}

impl Timer {
    pub fn start(seat: Seat) -> io::Result<&'static Self> {
        let (waiting, is_polled, thread) = Default::default();
        let timer: &Self = Box::leak(Box::new(Self { waiting, next_ns: NEVER.into(), is_polled, thread }));
        let handle = thread::Builder::new().name("service-timer".into()).spawn(move || {
            seat.take();
            loop {
                timer.run_due();
                thread::park_timeout(Duration::from_nanos(
                    timer.next_ns.load(SeqCst).saturating_sub(monotonic_ns()),
                ));
            }
        })?;
        timer.thread.get_or_init(|| handle.thread().clone());
        Ok(timer)
    }

    /// Leaves the thread asleep from now on. The caller must keep calling [`Self::run_due`].
    pub fn take_over(&self) {
        self.is_polled.store(true, SeqCst);
    }

    /// Runs `task` no sooner than `delay_ns` from now.
    pub fn after(&self, delay_ns: u64, task: impl FnOnce() + Send + 'static) {
        let (due_ns, mut waiting) = (monotonic_ns() + delay_ns, self.waiting());
        waiting.arrivals += 1;
        let key = (due_ns, waiting.arrivals);
        waiting.tasks.insert(key, Box::new(task));
        let is_first = due_ns < self.next_ns.fetch_min(due_ns, SeqCst);
        drop(waiting);
        if is_first && !self.is_polled.load(SeqCst) {
            self.thread.wait().unpark();
        }
    }

    pub fn run_due(&self) {
        while let Some(task) = self.take_due() {
            task();
        }
    }

    fn take_due(&self) -> Option<Task> {
        let is_due = |at_ns| at_ns != NEVER && at_ns <= monotonic_ns();
        let mut waiting = is_due(self.next_ns.load(SeqCst)).then(|| self.waiting())?;
        let task = waiting.tasks.first_entry().filter(|first| is_due(first.key().0))?.remove();
        self.next_ns.store(waiting.tasks.first_key_value().map_or(NEVER, |(&(due_ns, _), _)| due_ns), SeqCst);
        Some(task)
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("a panic ends the process")
    }
}
