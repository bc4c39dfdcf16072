//! Lets several meshes share the same cores by turns, so that two builds can be compared on a machine whose speed drifts.

use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Long beside a step, and short beside a machine's drift.
const LENGTH: Duration = Duration::from_millis(100);

/// One of so many turns, which come round by the wall clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Turn {
    /// Counted from 1.
    place: u8,
    count: u8,
}

impl Turn {
    pub(super) fn includes(self, instant: Instant) -> bool {
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + (instant - Instant::now());
        time.as_millis() / LENGTH.as_millis() % u128::from(self.count) + 1 == u128::from(self.place)
    }
}

impl FromStr for Turn {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(place, count)| Some(Self { place: place.parse().ok()?, count: count.parse().ok()? }))
            .filter(|turn| (1..=turn.count).contains(&turn.place))
            .ok_or("a turn is K/N, with K from 1 to N")
    }
}
