//! Gives a Tokio runtime a descriptor, if it has an I/O driver. Tokio tells that it has none only by panicking.
//!
//! That panic is caught, but the application's hook hears it and may end the process. So no runtime is tried where a panic
//! aborts, nor in a process that has no such driver at all. A runtime that has failed is not tried again.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::event::epoll::EventFlags;
use tokio::runtime::{Handle, Id};

use crate::base::per_process::PerProcess;

/// So many runtimes without a driver are remembered.
const MAX_RUNTIMES: usize = 256;

thread_local!(static HAS_NONE: Cell<bool> = const { Cell::new(false) });

/// Says that this thread's runtime is not to read sockets, and that its tasks are not to poll them while they wait.
pub fn this_thread_has_no_io_driver() {
    HAS_NONE.set(true);
}

pub(crate) fn this_thread_may_read() -> bool {
    !HAS_NONE.get()
}

/// The result of `register`, which is run inside `runtime`. If `has_io`, the application has said that there is a driver.
pub(crate) fn try_with<T>(runtime: &Handle, has_io: bool, register: impl FnOnce() -> T) -> Option<T> {
    try_if(runtime, || has_io || cfg!(panic = "unwind") && process_may_have_one(), register)
}

fn try_if<T>(runtime: &Handle, is_safe: impl FnOnce() -> bool, register: impl FnOnce() -> T) -> Option<T> {
    if HAS_NONE.get() || failed().contains(&runtime.id()) {
        return None;
    }
    let _entered = runtime.enter();
    let registered = is_safe().then(|| catch_unwind(AssertUnwindSafe(register)).ok()).flatten();
    if registered.is_none() {
        failed().push_front(runtime.id());
        failed().truncate(MAX_RUNTIMES);
        let advice = if cfg!(panic = "unwind") {
            "use `enable_io`"
        } else {
            "if it can, say so with `Builder::tokio_has_io`"
        };
        tracing::warn!("a Tokio runtime is not known to wait for sockets, so calls will be slower: {advice}");
    }
    registered
}

fn failed() -> MutexGuard<'static, VecDeque<Id>> {
    static FAILED: PerProcess<Mutex<VecDeque<Id>>> = PerProcess::new();
    FAILED.get().lock().unwrap_or_else(PoisonError::into_inner)
}

/// A driver is an epoll set that watches for edges and hang-ups, as none of this library's does. Without `/proc`, one is assumed.
fn process_may_have_one() -> bool {
    /// A search takes half a millisecond, so it begins with the descriptor at which the last one ended.
    static FOUND_AT: AtomicU32 = AtomicU32::new(0);
    let is_drivers = |line: &str| {
        let events = line.split_whitespace().skip_while(|&word| word != "events:").nth(1);
        let events = events.and_then(|events| u32::from_str_radix(events, 16).ok());
        EventFlags::from_bits_retain(events.unwrap_or(0)).contains(EventFlags::ET | EventFlags::RDHUP)
    };
    let Ok(descriptors) = fs::read_dir("/proc/self/fdinfo") else { return true };
    let is_driver = |number: &u32| {
        fs::read_to_string(format!("/proc/self/fdinfo/{number}"))
            .is_ok_and(|text| text.lines().any(is_drivers))
    };
    let numbers = descriptors.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let found = std::iter::once(FOUND_AT.load(Relaxed)).chain(numbers).find(is_driver);
    found.inspect(|&number| FOUND_AT.store(number, Relaxed)).is_some()
}

#[cfg(test)]
#[path = "io_driver_tests.rs"]
mod tests;
