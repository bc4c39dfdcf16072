//! A smoothed delay and its variation, in the manner of RFC 6298.

use std::time::Duration;

/// A longer sample tells of a pause, not of the path.
pub(crate) const MAX_RTT: Duration = Duration::from_millis(50);

/// The most by which a peer's clock is taken to overstate `time`. A round trip less a time that the peer
/// measured is too short by that much, and a least round trip would keep the error for good.
pub(crate) fn drift_over(time: Duration) -> Duration {
    time / 8
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rtt {
    smoothed_ns: u32,
    variation_ns: u32,
}

impl Rtt {
    pub fn new(first: Duration) -> Self {
        Self { smoothed_ns: nanos(first), variation_ns: nanos(first) / 4 }
    }

    pub fn sample(&mut self, sample: Duration) {
        let sample = nanos(sample);
        self.variation_ns = self.variation_ns - self.variation_ns / 4 + self.smoothed_ns.abs_diff(sample) / 4;
        self.smoothed_ns = self.smoothed_ns - self.smoothed_ns / 8 + sample / 8;
    }

    /// A delay that few samples exceed.
    pub fn upper(self) -> Duration {
        Duration::from_nanos(u64::from(self.smoothed_ns) + 4 * u64::from(self.variation_ns))
    }
}

fn nanos(sample: Duration) -> u32 {
    sample.min(MAX_RTT).as_nanos() as u32
}
