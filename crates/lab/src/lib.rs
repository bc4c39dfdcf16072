//! Runs a workload on real processes: one for each host, and one for each rack's switch.
//!
//! - [`run`] is the lab's own process. It seats every thread (`placement`), starts the others and inflicts the
//!   faults (`conductor`), and reads the history out of the memory that it shares with them (`ledger`).
//! - [`Child`] is any of the others. A host drives a [`Transport`] through its public API alone (`host`).

mod child;
mod clock;
mod conductor;
mod echo;
mod host;
mod ledger;
mod machine;
mod placement;
mod process;
mod transport;

pub use child::{Child, Part};
pub use conductor::{Interrupted, Options, run};
pub use host::{HostPlan, Server};
pub use machine::Machine;
pub use placement::{Seat, Waiting};
pub use transport::{Call, Classic, Lanebreak, Library, Reply, Request, Transport};
