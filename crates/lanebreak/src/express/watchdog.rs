//! A thread that takes no turns, and only sweeps the [deadlines](super::deadlines).
//!
//! The endpoint's own thread sweeps them too, but it also takes turns, and so may be the very thread that has stopped
//! in the middle of one. While calls are being waited for, the watchdog wakes every [`PERIOD`] and when one is
//! overdue. Otherwise it sleeps, and the first waiter wakes it.

use std::io;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use lanebreak_proto::Time;

use crate::Role;
use crate::lanes::Lanes;

/// Shorter than a call's life, so that a call is known here before it is overdue.
const PERIOD: Duration = Duration::from_millis(500);

/// No deadline has been watched since the last sweep.
const IDLE: u8 = 0;
const IN_USE: u8 = 1;
/// The thread sleeps until it is woken.
const PARKED: u8 = 2;

#[derive(Default)]
pub(super) struct Watchdog {
    state: AtomicU8,
    thread: OnceLock<Thread>,
}

impl Watchdog {
    /// Starts the thread, which ends once it is [woken](Self::wake) in an endpoint that has closed.
    pub fn start(&self, lanes: &Arc<Lanes>) -> io::Result<()> {
        let (on_start, lanes) = (lanes.settings.on_thread_start.clone(), Arc::downgrade(lanes));
        let spawned = thread::Builder::new().name("lb-watchdog".into()).spawn(move || {
            on_start(Role::Worker);
            let open = || lanes.upgrade().filter(|lanes| !lanes.is_closed());
            while let Some(sleep) = open().map(|lanes| lanes.express.threads.watchdog.sweep(&lanes)) {
                sleep.map_or_else(thread::park, thread::park_timeout);
            }
        })?;
        self.thread.get_or_init(|| spawned.thread().clone());
        Ok(())
    }

    /// A deadline has just been added.
    pub fn on_deadline(&self) {
        if self.state.load(SeqCst) != IN_USE && self.state.swap(IN_USE, SeqCst) == PARKED {
            self.wake();
        }
    }

    pub fn wake(&self) {
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Returns how long to sleep, or `None` for until the thread is woken.
    fn sweep(&self, lanes: &Arc<Lanes>) -> Option<Duration> {
        let (was_in_use, now) = (self.state.swap(IDLE, SeqCst) == IN_USE, lanes.clock.now());
        let due =
            lanes.callers().map(|caller| caller.shared().deadlines.sweep(now)).fold(Time::NEVER, Time::min);
        let parks = !was_in_use
            && due == Time::NEVER
            && self.state.compare_exchange(IDLE, PARKED, SeqCst, SeqCst).is_ok();
        (!parks).then(|| PERIOD.min(due - now))
    }
}
