//! What a run knows beyond its calls. All but the queue samples are kept in `report.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How a run was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Setup {
    /// `lab` or `sim`.
    pub runner: String,
    /// The transport, by its name on the command line.
    pub transport: String,
    /// `plain` or `tuned`.
    pub hosts: String,
    /// The seed.
    pub seed: u64,
    /// Whether sessions were opened before time zero.
    pub warm: bool,
    /// Whether every port was one FIFO.
    pub no_priorities: bool,
    /// Why this run meets no target: the machine was too small, or fell behind. Reports say these first.
    pub warnings: Vec<String>,
    /// Whatever else a reader should know: how cores were shared, what was stood in for.
    pub notes: Vec<String>,
}

/// The totals of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Packets that did not fit a port's buffer.
    pub switch_drops: u64,
    /// Packets that did not fit a socket's buffer.
    pub kernel_drops: u64,
    /// The most that any port toward a host held.
    pub peak_port_buffer_bytes: u64,
    /// See [`crate::longest_stall_ms`]. `None` where nothing could tell.
    pub longest_stall_ms: Option<f64>,
    /// See [`crate::Waits`].
    pub longest_held_back_ms: Option<f64>,
    /// The most memory that any host used.
    pub peak_host_rss_bytes: u64,
    /// The processor time of all hosts together, from the trace's zero on.
    pub host_cpu_s: Option<f64>,
    /// The part of that in quiet phases.
    pub quiet_host_cpu_s: Option<f64>,
    /// The median round trip of a bare polling UDP echo on the same machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bare_echo_us: Option<f64>,
    /// What the streams of `neighbour` faults got together, while long calls were under way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub neighbour_gbps: Option<f64>,
    /// Any further counts, by name: the transport's own, summed over the hosts, and the switches'.
    pub details: BTreeMap<String, u64>,
}

/// One port's queues over time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PortSamples {
    /// Which port, in words: "to host 0".
    pub name: String,
    /// Sorted by time. A stretch without samples is drawn as empty.
    pub samples: Vec<QueueSample>,
}

/// What a port held at one moment: best the fullest moment since the sample before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueSample {
    /// When.
    pub at_ns: u64,
    /// The bytes queued at each priority.
    pub bytes: [u32; 8],
}
