//! A run on separate machines, with no switch and nobody in charge.
//!
//! Each machine runs one host of the same workload from the same moment ([`Solo`]), and keeps that host's page
//! of the ledger in a file (`records`), with a `logbook` of when it was running. Afterwards [`merge`] reads the
//! files of all hosts into one history. Faults are the operator's to inflict.

mod logbook;
mod merge;
mod records;
mod solo;

pub use merge::merge;
pub use solo::{Solo, read_addresses};
