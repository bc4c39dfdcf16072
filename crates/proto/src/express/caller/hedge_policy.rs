//! When to hedge, and how often (rules F5 and F6).
//!
//! The delay is a high quantile of recent latencies, as in Dean and Barroso's "The tail at scale". The budget is a
//! token bucket that calls refill, as in Finagle's backup requests, for when the recent past is no guide.

use std::time::Duration;

/// One call in this many outlasts the delay, which is thus the 98th percentile.
const LATE_ONE_IN: usize = 50;
/// How many latencies are kept. Calls of one step are late together, so this must be many steps.
const SAMPLES: usize = 2_048;
/// The quantile is computed anew after this many samples, and sooner at first.
const SAMPLES_PER_UPDATE: usize = 128;
/// The delay until there is a sample.
const FIRST_DELAY: Duration = Duration::from_millis(10);
/// A hedge costs what this many calls earn, so hedges add 4% at most.
const CALLS_PER_HEDGE: u32 = 25;
/// The bucket's size, which is enough for all of a usual step. It starts a quarter full.
const MAX_HEDGES: u32 = 40;

/// When a call that has a backup is late, and whether its backup may be called.
pub struct HedgePolicy {
    /// A ring, in microseconds.
    latencies: Vec<u32>,
    sampled: usize,
    delay: Duration,
    /// Counted in calls.
    tokens: u32,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self {
            latencies: Vec::new(),
            sampled: 0,
            delay: FIRST_DELAY,
            tokens: MAX_HEDGES / 4 * CALLS_PER_HEDGE,
        }
    }
}

impl HedgePolicy {
    /// How long a call may take before it is late.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Takes how long a call with a backup took to succeed.
    pub fn sample(&mut self, latency: Duration) {
        let micros = u32::try_from(latency.as_micros() + 1).unwrap_or(u32::MAX);
        match self.latencies.get_mut(self.sampled % SAMPLES) {
            Some(oldest) => *oldest = micros,
            None => self.latencies.push(micros),
        }
        self.sampled += 1;
        if self.sampled.is_multiple_of(SAMPLES_PER_UPDATE) || self.sampled.is_power_of_two() {
            let mut latencies = self.latencies.clone();
            let rank = latencies.len() - 1 - latencies.len() / LATE_ONE_IN;
            self.delay = Duration::from_micros((*latencies.select_nth_unstable(rank).1).into());
        }
    }

    /// A call with a backup has been made.
    pub fn earn(&mut self) {
        self.tokens = (self.tokens + 1).min(MAX_HEDGES * CALLS_PER_HEDGE);
    }

    /// Pays for a hedge if it can.
    pub fn try_spend(&mut self) -> bool {
        self.tokens.checked_sub(CALLS_PER_HEDGE).map(|left| self.tokens = left).is_some()
    }
}

#[cfg(test)]
#[path = "hedge_policy_tests.rs"]
mod tests;
