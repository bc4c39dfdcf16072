//! A thread that takes no turns, and only sweeps the [deadlines](super::deadlines) and the wakers that a relay has left lying.
//!
//! The endpoint's own thread sweeps deadlines too, but it also takes turns, and so may be the very thread that has stopped
//! in the middle of one. What must stay true: the watchdog sweeps no later than any watched call is overdue, until
//! every partition has closed. It sleeps until then, and only a deadline that is earlier still wakes it.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::driver::LOOK_EVERY;

use crate::Role;
use crate::lanes::Lanes;

/// A watchdog that wakes so late was probably stopped with its whole process. The protocol, which knows more of a call
/// than "unknown", then gets a [look](LOOK_EVERY) of its own first.
const STALL: Duration = Duration::from_millis(5);

pub(super) struct Watchdog {
    sweep_at: AtomicU64,
    is_stopped: AtomicBool,
    thread: OnceLock<Thread>,
}

impl Default for Watchdog {
    fn default() -> Self {
        Self { sweep_at: Time::NEVER.0.into(), is_stopped: false.into(), thread: OnceLock::new() }
    }
}

impl Watchdog {
    /// Starts the thread, which ends when this is stopped or dropped.
    pub fn start(&self, lanes: &Arc<Lanes>) -> io::Result<()> {
        let (on_start, lanes) = (lanes.settings.on_thread_start.clone(), Arc::downgrade(lanes));
        let spawned = thread::Builder::new().name("lb-watchdog".into()).spawn(move || {
            on_start(Role::Worker);
            while let Some(sleep) =
                lanes.upgrade().and_then(|lanes| lanes.express.threads.watchdog.sweep(&lanes))
            {
                thread::park_timeout(sleep);
            }
        })?;
        self.thread.get_or_init(|| spawned.thread().clone());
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
        self.wake();
    }

    fn wake(&self) {
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Sweeps if it is time to. Returns how long to sleep, or `None` once it has been stopped.
    fn sweep(&self, lanes: &Arc<Lanes>) -> Option<Duration> {
        let (now, at) = (lanes.clock.now(), Time(self.sweep_at.load(SeqCst)));
        if now >= at {
            if now - at > STALL {
                thread::sleep(LOOK_EVERY);
            }
            // Cleared first: either this sweep sees a new call, or its waiter sees that it must set the time.
            self.sweep_at.store(Time::NEVER.0, SeqCst);
            for caller in lanes.callers() {
                self.sweep_at.fetch_min(caller.shared().deadlines.sweep(now).0, SeqCst);
            }
            #[cfg(feature = "tokio")]
            self.sweep_at.fetch_min(lanes.express.relays.flush_neglected(now).0, SeqCst);
        }
        (!self.is_stopped.load(SeqCst)).then(|| Time(self.sweep_at.load(SeqCst)) - lanes.clock.now())
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.wake();
    }
}
