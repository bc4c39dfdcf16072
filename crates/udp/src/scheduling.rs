//! What a thread can ask of the kernel's scheduler without any privilege.

use std::time::Duration;

use crate::sys::check;

/// The shortest time slice that Linux accepts.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// The core that this thread is running on, or 0 if the kernel does not say. rustix's call of this name crashes under Valgrind.
pub fn current_core() -> usize {
    // SAFETY: it takes no argument.
    unsafe { libc::sched_getcpu() }.try_into().unwrap_or(0)
}

/// Makes this thread's timeouts end on time. By default Linux lets them run 50 us over.
pub fn tighten_timers() {
    const SLACK_NS: libc::c_ulong = 1;
    // SAFETY: this option takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, SLACK_NS) };
}

/// Has this thread run as soon as it wakes, rather than when the thread that has its core has used up a slice of
/// some milliseconds. Its share of the core stays the same. Linux before 6.12 ignores the request.
pub fn shorten_time_slice() {
    set_scheduling(libc::SCHED_OTHER, SHORT_SLICE);
}

/// Gives this thread the kernel's usual time slice again.
pub fn restore_time_slice() {
    set_scheduling(libc::SCHED_OTHER, Duration::ZERO);
}

/// Has this thread, when it wakes, wait until the thread that has its core yields or sleeps. Its share of the core stays the same.
pub fn never_preempt() {
    set_scheduling(libc::SCHED_BATCH, SHORT_SLICE);
}

/// A thread that the application has given a policy of its own is left alone.
fn set_scheduling(policy: libc::c_int, slice: Duration) {
    let Some(mut attributes) = attributes().filter(|now| now.sched_policy == libc::SCHED_OTHER as u32) else {
        return;
    };
    (attributes.sched_policy, attributes.sched_runtime) = (policy as u32, slice.as_nanos() as u64);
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
