//! The log of the commands and the bindings: what `LANEBREAK_LOG` means, and a standard error for which no server waits.
//!
//! A Rust program has a `tracing` subscriber of its own, and does not need this.

#![forbid(unsafe_code)]

mod filter;
mod queue;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::prelude::*;

pub use self::filter::{filter, wanted};
pub use self::queue::{Hold, detach, flush, say};

/// Prints the events and spans that `filter` passes, unless this process has a subscriber already.
pub fn print(filter: Targets) {
    let format = tracing_subscriber::fmt::layer().with_ansi(false).with_span_events(FmtSpan::CLOSE);
    let printer = format.log_internal_errors(false).with_writer(|| queue::Log);
    let _ = tracing_subscriber::registry().with(printer).with(filter).try_init();
}
