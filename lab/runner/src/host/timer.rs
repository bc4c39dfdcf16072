//! Service times. Responses that are not yet due are held here, so that handlers overlap and use no core meanwhile.
//! The timer is a thread of its own, since Tokio's is a millisecond coarse.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use crate::clock::monotonic_ns;

type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct Timer {
    waiting: Mutex<Waiting>,
    has_new_first: Condvar,
}

#[derive(Default)]
struct Waiting {
    /// By when they are due, and then by arrival.
    tasks: BTreeMap<(u64, u64), Task>,
    arrivals: u64,
}

impl Timer {
    pub fn start() -> io::Result<&'static Self> {
        let timer: &Self = Box::leak(Box::default());
        thread::Builder::new().name("service-timer".into()).spawn(|| {
            lanebreak_udp::tighten_timers();
            lanebreak_udp::shorten_time_slice();
            loop {
                timer.wait_for_task()();
            }
        })?;
        Ok(timer)
    }

    /// Runs `task` no sooner than `delay_ns` from now.
    pub fn after(&self, delay_ns: u64, task: impl FnOnce() + Send + 'static) {
        let (due_ns, mut waiting) = (monotonic_ns() + delay_ns, self.waiting());
        waiting.arrivals += 1;
        let key = (due_ns, waiting.arrivals);
        waiting.tasks.insert(key, Box::new(task));
        let is_first = waiting.tasks.keys().next() == Some(&key);
        drop(waiting);
        if is_first {
            self.has_new_first.notify_one();
        }
    }

    fn wait_for_task(&self) -> Task {
        let mut waiting = self.waiting();
        loop {
            let now_ns = monotonic_ns();
            let due_ns = match waiting.tasks.first_entry() {
                Some(first) if first.key().0 <= now_ns => return first.remove(),
                first => first.map_or(u64::MAX, |first| first.key().0),
            };
            let woken = self.has_new_first.wait_timeout(waiting, Duration::from_nanos(due_ns - now_ns));
            waiting = woken.expect("a panic ends the process").0;
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("a panic ends the process")
    }
}
