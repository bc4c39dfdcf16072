//! The library's log, on its way to Python's `logging`. Any thread may write to it, and none takes the GIL for it.

use std::io;

use crossbeam_channel::{Receiver, Sender, bounded};
use lanebreak::fork::PerProcess;
use pyo3::prelude::*;
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::fmt::{self, MakeWriter};
use tracing_subscriber::prelude::*;

use crate::operation::hub::receive;

/// More are dropped while Python is not taking them.
const MAX_WAITING: usize = 1_024;
const WANTED_BY_DEFAULT: &str = "lanebreak=info";

/// In its parent's queue, a child of `fork` would wake the parent's reader, which it does not have.
static LINES: PerProcess<Queue> = PerProcess::new();

struct Queue {
    sender: Sender<(u8, String)>,
    receiver: Receiver<(u8, String)>,
}

impl Default for Queue {
    fn default() -> Self {
        let (sender, receiver) = bounded(MAX_WAITING);
        Self { sender, receiver }
    }
}

/// An event is written whole, at once.
struct Line(u8);

impl io::Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = LINES.get().sender.try_send((self.0, String::from_utf8_lossy(line).trim().into()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives each line the number that `logging` has for its level.
struct Lines;

impl MakeWriter<'_> for Lines {
    type Writer = Line;

    fn make_writer(&self) -> Line {
        Line(40)
    }

    fn make_writer_for(&self, event: &Metadata<'_>) -> Line {
        Line(match *event.level() {
            Level::ERROR => 40,
            Level::WARN => 30,
            Level::INFO => 20,
            Level::DEBUG | Level::TRACE => 10,
        })
    }
}

/// Keeps the lines from now on. `wanted` is a filter, as in `LANEBREAK_LOG`, whose spans are then logged as they end.
#[pyfunction]
pub fn collect_log(wanted: Option<&str>) -> PyResult<()> {
    let filter = lanebreak_log::filter(wanted.unwrap_or(WANTED_BY_DEFAULT)).map_err(crate::error::setup)?;
    let format = fmt::layer().with_ansi(false).with_timer(()).with_level(false).with_target(false);
    let format = format.with_span_events(wanted.map_or(FmtSpan::NONE, |_| FmtSpan::CLOSE));
    // It fails in a child of `fork`, which has its parent's.
    let _ = tracing_subscriber::registry().with(format.with_writer(Lines)).with(filter).try_init();
    Ok(())
}

/// A line and its level. Blocks until there is one.
#[pyfunction]
pub fn next_log_line(py: Python<'_>) -> PyResult<(u8, String)> {
    Ok(receive(py, &LINES.get().receiver)?.expect("the sender is never dropped"))
}
