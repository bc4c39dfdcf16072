//! The arithmetic of the fault `quota`, which the lab and the simulator share.

use crate::MS;

/// Linux's default for `cpu.max`.
const PERIOD_NS: u64 = 100 * MS;

/// A limit on a host's processor time, as Linux's CFS bandwidth control sets one. A host that has used its share of a
/// period is stopped until the next. Time that it did not use is lost, and time that it overdrew is owed.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    share_ns: u64,
    period_end_ns: u64,
    /// The host is stopped once its processor time in all has reached this.
    allowed_ns: u64,
}

impl Quota {
    /// `percent` of one core from `now_ns` on, for a host that has used `cpu_ns` so far. 0 is no limit.
    pub fn new(percent: f64, now_ns: u64, cpu_ns: u64) -> Option<Self> {
        let share_ns = (percent / 100.0 * PERIOD_NS as f64) as u64;
        (share_ns > 0).then_some(Self {
            share_ns,
            period_end_ns: now_ns + PERIOD_NS,
            allowed_ns: cpu_ns + share_ns,
        })
    }

    /// When to ask again, if the host is to be stopped now.
    pub fn stops_until(&mut self, now_ns: u64, cpu_ns: u64) -> Option<u64> {
        while now_ns >= self.period_end_ns {
            self.period_end_ns += PERIOD_NS;
            self.allowed_ns = self.allowed_ns.min(cpu_ns) + self.share_ns;
        }
        (cpu_ns >= self.allowed_ns).then_some(self.period_end_ns)
    }
}

#[cfg(test)]
#[path = "quota_tests.rs"]
mod tests;
