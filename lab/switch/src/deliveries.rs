//! When bulk reached which host from which. The lab measures stalls by this, and need not ask a transport.

use std::collections::HashMap;

/// A moment at which a packet of bulk reached a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The sending host.
    pub source: usize,
    /// The receiving host.
    pub destination: usize,
    /// On `CLOCK_MONOTONIC`.
    pub at_ns: u64,
}

impl Delivery {
    /// A shorter packet on a bulk port is taken for a grant or an acknowledgement, and is no delivery.
    pub const LEAST_PAYLOAD_BYTES: usize = 512;
}

/// Thins deliveries to one a millisecond for each pair of hosts.
#[derive(Debug, Default)]
pub struct DeliverySampler {
    last_kept_ns: HashMap<(usize, usize), u64>,
}

impl DeliverySampler {
    const EVERY_NS: u64 = 1_000_000;

    /// Whether this one is worth recording.
    pub fn keeps(&mut self, Delivery { source, destination, at_ns }: Delivery) -> bool {
        let last_ns = self.last_kept_ns.entry((source, destination)).or_default();
        let is_due = at_ns >= *last_ns + Self::EVERY_NS;
        if is_due {
            *last_ns = at_ns;
        }
        is_due
    }
}
