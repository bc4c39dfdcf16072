//! How fast granted data has been arriving: of late, and at best.

use std::time::Duration;

use crate::units::{Rate, Time};

/// A rate is measured over this long at least, and over at least one round trip.
const MIN_SPAN: Duration = Duration::from_millis(1);
const RECENT_RATES: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Delivery {
    /// When the present measurement began, and what has arrived since.
    began: Time,
    bytes: usize,
    /// Latest first.
    recent: [Option<Rate>; RECENT_RATES],
    /// The highest rate and the least base round trip that were ever measured, not always together.
    best: Option<(Rate, Duration)>,
}

impl Delivery {
    pub fn on_data(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Ends the present measurement and returns its rate, if it is long enough for a path of `base` round trip.
    pub fn measure(&mut self, now: Time, base: Duration) -> Option<Rate> {
        if now - self.began < MIN_SPAN.max(base) {
            return None;
        }
        let rate = Rate::of(self.bytes, now - self.began);
        (self.began, self.bytes) = (now, 0);
        self.recent.rotate_right(1);
        self.recent[0] = Some(rate);
        self.best = Some(self.best.map_or((rate, base), |(best, least)| (best.max(rate), least.min(base))));
        Some(rate)
    }

    /// The best of the latest rates.
    pub fn recent(&self) -> Option<Rate> {
        self.recent.iter().flatten().copied().reduce(Rate::max)
    }

    /// The best rate ever.
    pub fn best(&self) -> Option<Rate> {
        self.best.map(|(rate, _)| rate)
    }

    /// The bandwidth-delay product of the best rate and the shortest path.
    pub fn best_product_bytes(&self) -> usize {
        self.best.map_or(0, |(rate, base)| rate.bytes_in(base))
    }
}
