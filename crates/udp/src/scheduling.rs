//! What a thread can ask of the kernel's scheduler without any privilege.

use std::time::Duration;

use crate::sys::check;

/// The shortest time slice that Linux accepts.
const SHORT_SLICE: Duration = Duration::from_micros(100);
/// Several times the usual time slice.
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

/// Trial: a number from the environment.
#[macro_export]
macro_rules! trial {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or(0, |it| it.parse().unwrap()));
        *VALUE
    }};
}

/// Trial.
pub fn set_policy(policy: u64, slice_us: u64) {
    let mut attributes = attributes().unwrap();
    (attributes.sched_policy, attributes.sched_runtime) = (policy as u32, slice_us * 1000);
    // SAFETY: as above.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Trial: which of so many variants is in force. They take turns of 40 ms.
pub fn variant(count: usize) -> usize {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: trial.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &raw mut now) };
    let turn = (now.tv_sec as usize * 1000 + now.tv_nsec as usize / 1_000_000) / 40;
    (turn + turn / count) % count
}

/// Trial: a number of the variant in force.
#[macro_export]
macro_rules! turn {
    ($name:literal) => {{
        static VALUES: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| {
            let value = |it: &str| it.split(',').find_map(|it| match it.split_once('=').unwrap_or((it, "1")) { ($name, value) => value.parse().ok(), _ => None });
            std::env::var("TURNS").unwrap_or_default().split(' ').map(|it| value(it).unwrap_or(0)).collect()
        });
        VALUES[if VALUES.len() == 1 { 0 } else { $crate::variant(VALUES.len()) }]
    }};
}

/// Trial.
pub fn this_core() -> usize {
    // SAFETY: trial.
    unsafe { libc::sched_getcpu() as usize }
}

/// Trial.
pub fn affinity() -> u64 {
    let mut set = [0u64; 16];
    // SAFETY: trial.
    unsafe { libc::sched_getaffinity(0, 128, set.as_mut_ptr().cast()) };
    set[0]
}

/// Trial.
pub fn set_affinity(mask: u64) {
    // SAFETY: trial.
    unsafe { libc::syscall(libc::SYS_sched_setaffinity, 0, 8, &raw const mask) };
}
