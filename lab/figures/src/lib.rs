//! The figures that the documents show: which experiments they come from, and how runs become tables and charts.
//!
//! - An [`Experiment`] is a workload, the flags to run it with, the rivals, and what to show (`experiments`).
//! - A [`Series`] runs each [`Entrant`] in turn, as `lanebreak lab` in a process of its own (`series`).
//! - Each run is judged here, from its raw files, and boiled down to a few numbers (`measures`). So another build of
//!   the program gets the same trace and the same arithmetic.
//! - [`Results`] are medians and ranges, as Markdown and as a chart (`results`).
//! - The experiments that judge congestion control (`control`) say what Lanebreak must achieve (`musts`).

mod control;
mod experiments;
mod measures;
mod musts;
mod results;
mod series;

pub use experiments::{EXPERIMENTS, Experiment};
pub use musts::VERDICTS_HEADING;
pub use results::Results;
pub use series::{Entrant, Series};
