//! What a thread can ask of the kernel's scheduler without any privilege.

use std::time::Duration;

use crate::sys::check;

/// The shortest that Linux accepts.
const SHORT_SLICE: Duration = Duration::from_micros(100);
/// Several times the usual one.
const LONG_SLICE: Duration = Duration::from_millis(20);

/// Makes this thread's timeouts end on time. By default Linux lets them run 50 us over.
pub fn tighten_timers() {
    const SLACK_NS: libc::c_ulong = 1;
    // SAFETY: this option takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, SLACK_NS) };
}

/// Has this thread run as soon as it wakes, rather than when the thread that has its core has used up a slice of
/// some milliseconds. Its share of the core stays the same. Linux before 6.12 ignores the request.
pub fn shorten_time_slice() {
    set_time_slice(SHORT_SLICE);
}

/// Has any ordinary thread that wakes take this thread's core at once. Its share of the core stays the same. Linux
/// before 6.12 ignores the request.
pub fn lengthen_time_slice() {
    set_time_slice(LONG_SLICE);
}

/// A thread, and the cores that it may use.
pub struct Cores(libc::pid_t, libc::cpu_set_t, std::sync::atomic::AtomicI32);

impl Cores {
    /// This thread's.
    pub fn of_this_thread() -> Self {
        // SAFETY: the set is all integers, and the kernel writes no more than its size.
        unsafe {
            let mut set = std::mem::zeroed();
            libc::sched_getaffinity(0, size_of_val(&set), &raw mut set);
            Self(libc::gettid(), set, (-1).into())
        }
    }

    /// Has the thread run anywhere but on the core of whoever calls this.
    pub fn keep_off_this_core(&self) {
        // SAFETY: the set is as long as is said.
        unsafe {
            let (core, mut set) = (libc::sched_getcpu(), self.1);
            if self.2.swap(core, std::sync::atomic::Ordering::Relaxed) != core {
                libc::CPU_CLR(core as usize, &mut set);
                libc::sched_setaffinity(self.0, size_of_val(&set), &raw const set);
            }
        }
    }
}

fn set_time_slice(slice: Duration) {
    let Some(mut attributes) = attributes().filter(|now| now.sched_policy == libc::SCHED_OTHER as u32) else {
        return;
    };
    attributes.sched_runtime = slice.as_nanos() as u64;
    // SAFETY: `attributes` is as long as it says, and outlives the call. A refusal changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

fn attributes() -> Option<libc::sched_attr> {
    // SAFETY: the type is all integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel writes no more than the size that it is given.
    check(unsafe {
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0)
    })
    .ok()
    .map(|_| attributes)
}

#[cfg(test)]
#[path = "scheduling_tests.rs"]
mod tests;
