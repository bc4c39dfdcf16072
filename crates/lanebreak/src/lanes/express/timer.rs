//! A kernel timer that any thread may move, with no lock and as few system calls as will do.
//!
//! What must stay true: if each thread that changes the wanted time then calls [`Timer::follow`], the timer goes off no later
//! than that time. It may go off earlier. Its descriptor stays readable from then until it is moved.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use lanebreak_proto::Time;

use super::sync::AtomicU64;

/// The timer is postponed only by this much or more, or else by more than the time that it has left.
const WORTH_POSTPONING: Duration = Duration::from_millis(3);
/// Where calls follow each other within this, the timer would be postponed only to be brought forward again.
const BACK_TO_BACK: Duration = Duration::from_micros(200);
/// It is then left alone until it has only this long to go.
const IMMINENT: Duration = Duration::from_millis(1);

pub(super) struct Timer {
    set_for: AtomicU64,
    postponed_at: std::sync::atomic::AtomicU64,
    is_lazy: std::sync::atomic::AtomicBool,
}

impl Timer {
    pub fn new() -> Self {
        Self { set_for: AtomicU64::new(Time::NEVER.0), postponed_at: 0.into(), is_lazy: false.into() }
    }

    /// Moves the timer to the `wanted` time, if that is earlier or worth the system call that `arm` makes.
    pub fn follow(&self, now: Time, wanted: impl Fn() -> Time, arm: impl Fn(Time)) {
        loop {
            let (set_for, at) = (Time(self.set_for.load(SeqCst)), wanted());
            let left = set_for - now;
            if at < set_for && !left.is_zero() {
                self.is_lazy.store(now < Time(self.postponed_at.load(Relaxed)) + BACK_TO_BACK, Relaxed);
            } else if at > now
                && at - set_for > left.min(WORTH_POSTPONING)
                && (left < IMMINENT || !self.is_lazy.load(Relaxed) && !lanebreak_udp::trial::on(14))
            {
                self.postponed_at.store(now.0, Relaxed);
            } else {
                return;
            }
            self.set(at, &arm);
        }
    }

    pub fn set(&self, mut at: Time, arm: impl Fn(Time)) {
        self.set_for.store(at.0, SeqCst);
        loop {
            arm(at);
            // Of two threads that set it at once, the one whose system call comes last sees the other's time.
            let latest = Time(self.set_for.load(SeqCst));
            if std::mem::replace(&mut at, latest) == latest {
                return;
            }
        }
    }
}
