//! The library's warnings, on their way to Python's `logging`. Any thread may warn, and none takes the GIL for it.

use std::io;

use crossbeam_channel::{Receiver, Sender, bounded};
use lanebreak::internal::PerProcess;
use pyo3::prelude::*;
use tracing_subscriber::filter::LevelFilter;

/// More are dropped while Python is not taking them.
const MAX_WAITING: usize = 64;

/// In its parent's queue, a child of `fork` would wake the parent's reader, which it does not have.
static WARNINGS: PerProcess<Queue> = PerProcess::new();

struct Queue {
    sender: Sender<String>,
    receiver: Receiver<String>,
}

impl Default for Queue {
    fn default() -> Self {
        let (sender, receiver) = bounded(MAX_WAITING);
        Self { sender, receiver }
    }
}

/// An event is written whole, at once.
struct Line;

impl io::Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = WARNINGS.get().sender.try_send(String::from_utf8_lossy(line).trim().into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps the warnings from now on.
#[pyfunction]
pub fn collect_warnings() {
    let format =
        tracing_subscriber::fmt().with_ansi(false).without_time().with_level(false).with_target(false);
    // It fails in a child of `fork`, which has its parent's.
    let _ = format.with_max_level(LevelFilter::WARN).with_writer(|| Line).try_init();
}

/// Blocks until there is one.
#[pyfunction]
pub fn next_warning(py: Python<'_>) -> String {
    py.detach(|| WARNINGS.get().receiver.recv()).expect("the sender is never dropped")
}
