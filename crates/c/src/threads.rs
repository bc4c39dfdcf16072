//! Keeps the program's signals away from the library's threads. A new thread inherits the mask of the thread that starts it.

use std::{mem, panic, thread};

use lanebreak_completion::HeldSignals;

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

/// Blocks the program's signals on this thread for good.
pub fn block_signals() {
    mem::forget(HeldSignals::on_this_thread());
}
