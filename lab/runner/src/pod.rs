//! What a host finds in an ordinary pod of a cloud's cluster, where nobody has tuned the machine.

use std::io;

use lanebreak_workload::Topology;

use crate::{process, socket_limit};

/// What an overlay network leaves of 1,460 bytes.
pub const MTU: u64 = 1_410;
/// Linux's default for `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: u64 = 212_992;
const FLOW_GBPS: f64 = 5.0;

/// Puts every host of `topology` in a pod. `scale` is that of its links.
pub fn confine(topology: &mut Topology, scale: f64) {
    (topology.mtu, topology.socket_buffer_bytes) = (MTU, SOCKET_BUFFER_BYTES);
    (topology.flow_gbps, topology.private_memory) = (Some(FLOW_GBPS * scale), true);
}

/// Gives this process a pod's socket buffers, and a `/dev/shm` of its own. Must come before any thread.
pub fn enter() -> io::Result<()> {
    process::make_shared_memory_private()?;
    socket_limit::impose(SOCKET_BUFFER_BYTES)
}
