//! Whether each end's kernel is set up for bulk.

use indicatif::DecimalBytes;
use lanebreak::diagnosis::View;

use super::Finding::{self, Good, Poor, Unclear};

/// What an endpoint asks the kernel for.
const WANTED_BUFFER_BYTES: u64 = 4 << 20;

pub fn offloads(host: &str, view: &View) -> Finding {
    match (view.bulk.sends_batches, view.bulk.largest_batch) {
        (true, 2..) => Good(format!(
            "On {host}, batches leave whole and arrive in up to {} packets.",
            view.bulk.largest_batch
        )),
        (true, _) => Unclear(format!(
            "On {host}, batches leave whole, but packets arrived one by one. Unless the link is slow, turn on GRO: \
             `ethtool -K DEVICE gro on`."
        )),
        (false, _) => Poor(format!(
            "On {host}, packets leave one by one, so bulk costs several times the CPU. Leave out --no-offloads, or \
             turn on checksum offload: `ethtool -K DEVICE tx on`."
        )),
    }
}

pub fn buffers(host: &str, view: &View) -> Finding {
    let bytes = view.express.receive_buffer_bytes.min(view.bulk.receive_buffer_bytes);
    let (text, drops) = (
        format!("On {host}, each socket holds {}", DecimalBytes(bytes)),
        view.express.kernel_drops + view.bulk.kernel_drops,
    );
    if bytes < WANTED_BUFFER_BYTES {
        Poor(format!(
            "{text}, which limits bulk and loses bursts. Set the sysctls net.core.rmem_max and net.core.wmem_max to \
             {WANTED_BUFFER_BYTES}, and restart the endpoint."
        ))
    } else if drops > 0 {
        Poor(format!(
            "{text}, yet overflowed {drops} times. Give the lanes cores of their own, or more threads."
        ))
    } else {
        Good(format!("{text}, and has never overflowed."))
    }
}

pub fn link(host: &str, view: &View) -> Finding {
    match view.link_mbps {
        Some(mbps) => Good(format!("On {host}, bulk is paced to {} Gbit/s.", mbps as f64 / 1e3)),
        None => Unclear(format!(
            "On {host}, the link's rate is unknown, so short calls may wait behind its own bulk. Give --link-gbps."
        )),
    }
}
