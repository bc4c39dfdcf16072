//! Runs a workload on real processes: one for each host, and one for each rack's switch.
//!
//! - [`run`] is the lab's own process. It seats every thread (`placement`), starts the others and inflicts the
//!   faults (`orchestrator`), and reads the history out of the memory that it shares with them (`ledger`).
//! - [`Child`] is any of the others. A host drives a [`Transport`] through its public API alone (`host`).
//! - The switches are `lanebreak_switch`'s, or else the kernel is the rack (`kernel`).
//! - [`Solo`] is the same host on a machine of its own, and [`merge`] joins what such hosts recorded (`apart`).

mod apart;
mod child;
mod clock;
mod echo;
mod host;
mod kernel;
mod ledger;
mod machine;
mod network;
mod orchestrator;
mod placement;
pub mod pod;
mod process;
mod socket_limit;
mod transport;

pub use apart::{Solo, merge, read_addresses};
pub use child::{Child, Part};
pub use host::{HostPlan, Server, Timing, Tuned};
pub use machine::Machine;
pub use network::Network;
pub use orchestrator::{Hosts, Interrupted, Options, RackKind, run};
pub use placement::{Scheduling, Seat, Waiting};
pub use transport::{Call, Classic, Lanebreak, Library, Reply, Request, Transport};
