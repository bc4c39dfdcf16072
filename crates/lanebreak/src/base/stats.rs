//! What an endpoint has done, and what it holds.

use std::ops::AddAssign;

use lanebreak_proto::Counters;

/// A snapshot, summed over the lanes' threads.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// The protocol's totals.
    pub counters: Counters,
    /// Packets that the kernel dropped because one of our sockets was full.
    pub kernel_drops: u64,
    /// Sends that the kernel refused. The protocol takes them for lost.
    pub failed_sends: u64,
    /// Open channels, as caller and as server. A session counts once for each partition that calls in it, and at its server not
    /// until its first call has arrived.
    pub sessions: usize,
    /// Calls that have begun and not ended, as caller and as server.
    pub unfinished_calls: usize,
    /// Memory held for arriving messages and saved responses.
    pub held_bytes: usize,
    /// How many bytes may be granted at once, as learned so far.
    pub credit_cap_bytes: usize,
}

impl AddAssign<&Stats> for Stats {
    fn add_assign(&mut self, other: &Stats) {
        self.counters += &other.counters;
        self.kernel_drops += other.kernel_drops;
        self.failed_sends += other.failed_sends;
        self.sessions += other.sessions;
        self.unfinished_calls += other.unfinished_calls;
        self.held_bytes += other.held_bytes;
        self.credit_cap_bytes += other.credit_cap_bytes;
    }
}
