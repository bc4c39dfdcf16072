//! How many more pieces a fast link needs on their way at once, since each spends some round trips in asking and in ending.

use std::time::{Duration, Instant};

/// What a link moves in this time may wait for it. Every hop delays a piece by as much.
const HORIZON: Duration = Duration::from_millis(16);

/// A count of the pieces that have moved, which decays.
#[derive(Default)]
pub struct Throughput(Option<(f32, Instant)>);

impl Throughput {
    pub fn on_piece(&mut self, now: Instant) {
        self.0 = Some((self.count(now) + 1.0, now));
    }

    /// About how many have moved in the last [`HORIZON`].
    pub fn recent_pieces(&self, now: Instant) -> usize {
        self.count(now) as usize
    }

    fn count(&self, now: Instant) -> f32 {
        self.0.map_or(0.0, |(count, at)| count * (-(now - at).div_duration_f32(HORIZON)).exp())
    }
}
