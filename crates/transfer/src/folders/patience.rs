//! How long a piece may take before its other end counts as slow or dead. It follows the link, whatever its rate.

use std::time::Duration;

const TIMES_THE_USUAL: u32 = 4;
/// A thread on a busy host can be this late.
const LEAST: Duration = Duration::from_millis(150);
const BEFORE_THE_FIRST: Duration = Duration::from_secs(1);

/// A moving average of what pieces have taken.
#[derive(Default)]
pub struct Patience(Option<Duration>);

impl Patience {
    pub fn limit(&self) -> Duration {
        self.0
            .map_or(BEFORE_THE_FIRST, |usual| (TIMES_THE_USUAL * usual).clamp(LEAST, lanebreak::MAX_TIMEOUT))
    }

    pub fn note(&mut self, took: Duration) {
        let took = took.min(self.limit());
        self.0 = Some((7 * self.0.unwrap_or(took) + took) / 8);
    }
}
