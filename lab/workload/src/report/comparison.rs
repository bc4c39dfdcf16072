//! Several transports on one scenario, as the figures that a chart is drawn from.

use crate::figures::Time;

/// What the runs of several transports showed. It draws a [chart](Self::chart).
#[derive(Clone, Debug)]
pub struct Comparison {
    /// What was run.
    pub title: String,
    /// The most goodput that there could be.
    pub link_gbps: f64,
    /// One for each transport, from the top down.
    pub standings: Vec<Standing>,
}

/// One transport's figures, as medians of its runs.
#[derive(Clone, Debug)]
pub struct Standing {
    /// The transport.
    pub name: String,
    /// The median with no other traffic.
    pub lone_median: Option<Time>,
    /// The P99 with no bulk.
    pub quiet_p99: Option<Time>,
    /// The P99 in the flood.
    pub loaded_p99: Option<Time>,
    /// The loaded P99 of the worst run.
    pub worst_p99: Option<Time>,
    /// The goodput in the flood.
    pub goodput_gbps: Option<f64>,
    /// Whether any run said that the machine was too small, or fell behind.
    pub warned: bool,
}
