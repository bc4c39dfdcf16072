//! What a run did: the end of every call, every start of a handler, every fault, and the counters.

mod counters;
mod files;
mod outages;
mod stalls;
#[cfg(test)]
mod tests;

pub use counters::{Counters, PortSamples, QueueSample, Setup};
pub use files::read_events;
pub(crate) use outages::Outages;
pub use outages::{Stall, longest_stall_ms};
pub use stalls::{Delivery, Waits};

use crate::{Action, Host, Target};

/// How a call ended, as its caller saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The right response arrived.
    Ok,
    /// An error that says that the handler did not run, and never will.
    NotExecuted,
    /// An error that says that the handler ran.
    Executed,
    /// An error that cannot say whether the handler ran.
    Unknown,
    /// A response with wrong bytes arrived.
    Corrupt,
    /// The call never ended.
    Hung,
    /// The caller was dead at the call's start, or was killed before its end.
    CallerDown,
}

impl Outcome {
    /// Every outcome, in the order of their discriminants.
    pub const ALL: [Self; 7] = [
        Self::Ok,
        Self::NotExecuted,
        Self::Executed,
        Self::Unknown,
        Self::Corrupt,
        Self::Hung,
        Self::CallerDown,
    ];

    /// How it is written in files.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::NotExecuted => "not_executed",
            Self::Executed => "executed",
            Self::Unknown => "unknown",
            Self::Corrupt => "corrupt",
            Self::Hung => "hung",
            Self::CallerDown => "caller_down",
        }
    }

    /// Whether a live caller got anything but the right response.
    pub fn is_error(self) -> bool {
        !matches!(self, Self::Ok | Self::CallerDown)
    }
}

/// What became of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallRecord {
    /// When it was handed to the transport, if it was.
    pub issued_ns: Option<u64>,
    /// When its caller learned of its end, if it did.
    pub ended_ns: Option<u64>,
    /// How it ended.
    pub outcome: Outcome,
}

/// One start of a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    /// The number of the row.
    pub row: usize,
    /// Where it ran.
    pub host: Host,
    /// How many times that host had been started again.
    pub incarnation: u32,
    /// When it started.
    pub at_ns: u64,
    /// Whether the request had the right bytes.
    pub intact: bool,
}

/// One fault, as it really happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// What it did.
    pub action: Action,
    /// Whom it hit.
    pub target: Target,
    /// When it began.
    pub began_ns: u64,
    /// When it was over: for a kill, when the process was serving again.
    pub ended_ns: u64,
}

/// Everything that was recorded during a run. Times count from the trace's zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// How the run was made.
    pub setup: Setup,
    /// One record for each row of the trace, in the same order.
    pub calls: Vec<CallRecord>,
    /// Every start of a handler, in any order.
    pub executions: Vec<Execution>,
    /// Every fault.
    pub events: Vec<Event>,
    /// What the switches, the kernel and the transport counted.
    pub counters: Counters,
    /// The queues of the ports over time. The report draws the busiest.
    pub ports: Vec<PortSamples>,
}
