//! Keeps the program's signals away from the library's threads. A new thread inherits the mask of the thread that starts it.

use std::{panic, thread};

use nix::sys::signal::SigSet;
use nix::sys::signal::Signal::{SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP};

use crate::error::{Result, setup};

/// Opens something that has threads, on one that takes no signals. That also spares the caller's stack, which may be small.
pub fn open_aside<T: Send>(open: impl FnOnce() -> Result<T> + Send) -> Result<Box<T>> {
    thread::scope(|scope| {
        let opening = thread::Builder::new().spawn_scoped(scope, || {
            block_signals();
            open().map(Box::new)
        });
        opening.map_err(setup)?.join().unwrap_or_else(|reason| panic::resume_unwind(reason))
    })
}

/// Blocks every signal on this thread, except those that crash handlers and profilers need on the thread that caused them.
pub fn block_signals() {
    let mut signals = SigSet::all();
    for signal in [SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP] {
        signals.remove(signal);
    }
    signals.thread_block().expect("the set is valid");
}
