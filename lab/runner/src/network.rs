//! How the hosts of a run reach each other.

use std::io;
use std::net::SocketAddr;

use lanebreak_switch::AddressPlan;
use lanebreak_switch::model::Fabric;
use lanebreak_workload::Host;
use serde::{Deserialize, Serialize};

use crate::kernel::KernelPlan;

/// What lies between the hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Network {
    /// The lab's switches.
    Racks(AddressPlan),
    /// The kernel's own links and queues.
    Kernel(KernelPlan),
    /// A network of which nothing is known but each host's address.
    Real(Vec<SocketAddr>),
}

impl Network {
    /// The rates and sizes of the links, where the lab made them.
    pub fn fabric(&self) -> Option<&Fabric> {
        match self {
            Self::Racks(plan) => Some(plan.fabric()),
            Self::Kernel(plan) => Some(plan.fabric()),
            Self::Real(_) => None,
        }
    }

    /// Attaches this process to `host`'s port. Must come before any thread or socket.
    pub(crate) fn enter(&self, host: Host) -> io::Result<()> {
        match self {
            Self::Racks(plan) => plan.enter(host.index()),
            Self::Kernel(plan) => plan.enter(host.index()),
            Self::Real(_) => Ok(()),
        }
    }

    pub(crate) fn bind_address(&self, host: Host) -> SocketAddr {
        match self {
            Self::Racks(plan) => plan.bind_address(host.index()),
            Self::Kernel(plan) => plan.address(host.index()),
            Self::Real(addresses) => addresses[host.index()],
        }
    }

    pub(crate) fn peer_address(&self, host: Host, peer: Host) -> SocketAddr {
        match self {
            Self::Racks(plan) => plan.peer_address(host.index(), peer.index()),
            Self::Kernel(plan) => plan.address(peer.index()),
            Self::Real(addresses) => addresses[peer.index()],
        }
    }

    pub(crate) fn aliases(&self, host: Host) -> Vec<SocketAddr> {
        match self {
            Self::Racks(plan) => plan.aliases(host.index()).collect(),
            Self::Kernel(_) | Self::Real(_) => Vec::new(),
        }
    }
}
