//! Service times. One sleeping thread holds back every response that is not yet due, so that handlers overlap
//! and use no core meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, fence};
use std::thread::{self, Thread};
use std::time::Duration;

use crossbeam_queue::SegQueue;

use crate::Seat;
use crate::clock::monotonic_ns;

type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Inbox {
    tasks: SegQueue<(u64, Task)>,
    /// When the thread will next look, unless it is woken.
    wakes_ns: AtomicU64,
}

pub struct Timer {
    inbox: Arc<Inbox>,
    thread: Thread,
}

impl Timer {
    pub fn start(seat: Seat) -> io::Result<Self> {
        let inbox = Arc::<Inbox>::default();
        let shared = Arc::clone(&inbox);
        let thread = thread::Builder::new().name("service-timer".into()).spawn(move || {
            seat.take();
            run(&shared)
        })?;
        Ok(Self { inbox, thread: thread.thread().clone() })
    }

    /// Runs `task` on the timer's thread, no sooner than `delay_ns` from now.
    pub fn after(&self, delay_ns: u64, task: impl FnOnce() + Send + 'static) {
        let due_ns = monotonic_ns() + delay_ns;
        self.inbox.tasks.push((due_ns, Box::new(task)));
        fence(SeqCst);
        if due_ns < self.inbox.wakes_ns.load(SeqCst) {
            self.thread.unpark();
        }
    }
}

fn run(inbox: &Inbox) -> ! {
    let (mut waiting, mut arrivals) = (BTreeMap::<(u64, u64), Task>::new(), 0);
    loop {
        while let Some((due_ns, task)) = inbox.tasks.pop() {
            arrivals += 1;
            waiting.insert((due_ns, arrivals), task);
        }
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= monotonic_ns()) {
            first.remove()();
        }
        let next_ns = waiting.first_key_value().map_or(u64::MAX, |(&(due_ns, _), _)| due_ns);
        inbox.wakes_ns.store(next_ns, SeqCst);
        fence(SeqCst);
        if inbox.tasks.is_empty() {
            thread::park_timeout(Duration::from_nanos(next_ns.saturating_sub(monotonic_ns())));
        }
    }
}
