//! A thread that takes no turns, and only sweeps the [deadlines](super::deadlines) and the wakers that a relay has left lying.
//!
//! The endpoint's own thread sweeps deadlines too, but it also takes turns, and so may be the very thread that has stopped
//! in the middle of one. What must stay true: the watchdog sweeps no later than any watched call is overdue, until
//! every partition has closed. It sleeps until then, and only a deadline that is earlier still wakes it.
//!
//! A waker may block. So a watchdog hands its watch to another before it calls one, as in Leader/Followers.

use std::cell::OnceCell;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::driver::LOOK_EVERY;

use crate::Role;
use crate::lanes::Lanes;

/// A watchdog that wakes so late was probably stopped with its whole process. The protocol, which knows more of a call
/// than "unknown", then gets a [look](LOOK_EVERY) of its own first.
const STALL: Duration = Duration::from_millis(5);
/// So many are kept once they have been needed, which saves starting one for each late call.
const MAX_IDLE: usize = 2;
/// No more are started while so many are held up by wakers.
const MAX_WAKING: usize = 256;

pub(super) struct Watchdog {
    sweep_at: AtomicU64,
    is_stopped: AtomicBool,
    /// The threads that call no waker. The first has the watch.
    idle: Mutex<Vec<Thread>>,
    waking: AtomicUsize,
}

impl Default for Watchdog {
    fn default() -> Self {
        let (is_stopped, idle, waking) = Default::default();
        Self { sweep_at: Time::NEVER.0.into(), is_stopped, idle, waking }
    }
}

impl Watchdog {
    /// Starts a thread, which ends when this is stopped or dropped.
    pub fn start(&self, lanes: &Arc<Lanes>) -> io::Result<()> {
        let (on_start, lanes) = (lanes.settings.on_thread_start.clone(), Arc::downgrade(lanes));
        let spawned = thread::Builder::new().name("lb-watchdog".into()).spawn(move || {
            on_start(Role::Worker);
            while let Some(sleep) =
                lanes.upgrade().and_then(|lanes| lanes.express.threads.watchdog.watch(&lanes))
            {
                thread::park_timeout(sleep);
            }
        })?;
        self.idle().push(spawned.thread().clone());
        spawned.thread().unpark();
        Ok(())
    }

    /// A call or a waker that is overdue `at` has just been added.
    pub fn on_deadline(&self, at: Time) {
        if at.0 < self.sweep_at.load(SeqCst) && at.0 < self.sweep_at.fetch_min(at.0, SeqCst) {
            self.wake();
        }
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
        self.idle().iter().for_each(Thread::unpark);
    }

    fn wake(&self) {
        let first = self.idle().first().cloned();
        first.inspect(Thread::unpark);
    }

    /// Sweeps if this thread has the watch and it is time to. Returns how long to sleep, or `None` if the thread is to end.
    fn watch(&self, lanes: &Arc<Lanes>) -> Option<Duration> {
        let has_watch = || self.idle().first().is_some_and(|first| first.id() == thread::current().id());
        let (now, at) = (lanes.clock.now(), Time(self.sweep_at.load(SeqCst)));
        if now >= at && has_watch() {
            if now - at > STALL {
                thread::sleep(LOOK_EVERY);
            }
            let handed_over = OnceCell::new();
            self.sweep(lanes, now, &|| *handed_over.get_or_init(|| self.hand_over(lanes)));
            if handed_over.get().is_some() && !self.come_back() {
                return None;
            }
        }
        let until = if has_watch() { Time(self.sweep_at.load(SeqCst)) } else { Time::NEVER };
        (!self.is_stopped.load(SeqCst)).then(|| until - lanes.clock.now())
    }

    fn sweep(&self, lanes: &Arc<Lanes>, now: Time, before_waking: &dyn Fn()) {
        // Cleared first: either this sweep sees a new call, or its waiter sees that it must set the time.
        self.sweep_at.store(Time::NEVER.0, SeqCst);
        for caller in lanes.callers() {
            self.on_deadline(caller.shared().deadlines.sweep(now, before_waking));
        }
        #[cfg(feature = "tokio")]
        self.on_deadline(lanes.express.relays.flush_neglected(now, before_waking));
    }

    /// Has another thread sweep in a moment, in case this one does not come back.
    fn hand_over(&self, lanes: &Arc<Lanes>) {
        let mut idle = self.idle();
        idle.retain(|idle| idle.id() != thread::current().id());
        let is_last = idle.is_empty();
        drop(idle);
        if self.waking.fetch_add(1, SeqCst) < MAX_WAKING && is_last {
            // Without another, the watch waits for this one.
            let _ = self.start(lanes);
        }
        self.sweep_at.fetch_min((lanes.clock.now() + LOOK_EVERY).0, SeqCst);
        self.wake();
    }

    /// Returns whether this thread is still of use.
    fn come_back(&self) -> bool {
        self.waking.fetch_sub(1, SeqCst);
        let mut idle = self.idle();
        let is_kept = idle.len() < MAX_IDLE;
        idle.extend(is_kept.then(thread::current));
        is_kept
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Thread>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.stop();
    }
}
