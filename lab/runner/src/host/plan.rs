//! What a host is told. A plain host's transport learns only addresses and a secret from it.

use std::net::SocketAddr;
use std::ops::Range;

use lanebreak_workload::{Host, Load, Workload};
use serde::{Deserialize, Serialize};

use crate::{Network, Seat};

/// All that a host's process is told, beside the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostPlan {
    /// The host's number.
    pub host: u32,
    /// How many times it has been started before.
    pub incarnation: u32,
    /// The transport, by its name on the command line.
    pub transport: String,
    /// Whether to open sessions before time zero.
    pub warm: bool,
    /// Whether calls end at once if their peer is suspect.
    pub fail_fast: bool,
    /// Whether a plain host is told its link's rate, which a veth does not report as a NIC would.
    pub link_rate_known: bool,
    /// Whether the process has a `/dev/shm` of its own.
    pub private_memory: bool,
    /// The network.
    pub network: Network,
    /// The run's secret, from which each transport makes its keys.
    pub secret: [u8; 32],
    /// For every thread that has no other seat. On a plain host, that is all but the checker.
    pub pool: Seat,
    /// For the thread that compares long messages.
    pub checker: Seat,
    /// `None` for a plain host.
    pub tuned: Option<Tuned>,
    /// What the lab times.
    pub timing: Timing,
}

/// What an operator with spare cores would set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tuned {
    /// Whether the host issues tens of thousands of calls a second.
    pub busy_caller: bool,
    /// One for each thread that carries short calls.
    pub express: Vec<Seat>,
    /// One for each thread that carries long messages.
    pub bulk: Vec<Seat>,
    /// For the thread that issues calls and times them.
    pub issuer: Seat,
}

/// What the lab's instruments in a host need to know of the workload. No transport reads it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timing {
    /// The quiet phases, in order. Processor time is counted apart for them.
    pub(super) quiet_ns: Vec<Range<u64>>,
    /// Whether some fault takes a host away, so that one call of a step may end seconds after the others.
    pub(super) has_outages: bool,
}

impl Timing {
    pub(crate) fn of(workload: &Workload) -> Self {
        let quiet = workload.phases.iter().filter(|phase| phase.load == Load::Quiet);
        let mut quiet_ns = Vec::from_iter(quiet.map(|phase| phase.start_ns..phase.end_ns));
        quiet_ns.sort_by_key(|phase| phase.start);
        Self { quiet_ns, has_outages: workload.faults.iter().any(|fault| fault.action.is_outage()) }
    }
}

impl HostPlan {
    /// The address that this host binds.
    pub fn address(&self) -> SocketAddr {
        self.network.bind_address(Host(self.host))
    }

    /// The address at which this host reaches `peer`.
    pub fn address_of(&self, peer: Host) -> SocketAddr {
        self.network.peer_address(Host(self.host), peer)
    }

    /// The cores of the host's transport: a plain host's whole set, or those of a tuned host's lanes.
    pub fn cores(&self) -> Vec<usize> {
        let Some(tuned) = &self.tuned else { return self.pool.cores.clone() };
        tuned.express.iter().chain(&tuned.bulk).flat_map(|seat| seat.cores.clone()).collect()
    }
}
