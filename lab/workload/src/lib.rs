//! What is asked of a transport, what it did, and whether that kept the promises.
//!
//! A [`Workload`] goes in: a folder of input files, or one of the built-in [`scenarios`]. The lab or the
//! simulator runs it and yields a [`History`]. [`conclude`] checks the [`promises`], works out the [`figures`]
//! and writes every file. This crate knows nothing of the lab, the simulator or the protocol, so it judges
//! every transport alike. `lab/workload/README.md` describes the files.

mod error;
#[cfg(test)]
mod example;
pub mod figures;
mod fit;
mod history;
mod input;
mod payloads;
pub mod promises;
mod quota;
pub mod recovery;
mod report;
pub mod scenarios;
mod survey;
mod table;

pub use error::FileError;
pub use fit::Fit;
pub use history::{
    CallRecord, Counters, Delivery, Event, Execution, History, Outcome, PortSamples, QueueSample, Setup,
    Stall, Waits, longest_stall_ms, read_events,
};
pub use input::{Action, Fault, Host, Load, Phase, Row, Target, Tolerance, Topology, Workload};
pub use payloads::Payloads;
pub use quota::Quota;
pub use report::{Comparison, Facts, Report, Standing, check, conclude};
pub use survey::{Finding, Survey, Yardstick};

/// A microsecond, in the nanoseconds that every time in this crate is counted in.
pub const US: u64 = 1_000;
/// A millisecond.
pub const MS: u64 = 1_000_000;
/// A second.
pub const SECOND: u64 = 1_000_000_000;
/// Every call ends within this long of being issued.
pub const DEADLINE_NS: u64 = 2 * SECOND;
