//! Policy: what both ends do about sessions that are seldom used (rule S3).

use std::time::Duration;

use crate::units::{Grid, Time};

const TIDY_EVERY: Duration = Duration::from_millis(50);
const EXPIRE_EVERY: Duration = Duration::from_secs(5);

/// The first moment, from `time` on, at which sessions free the memory of their calls. Many thus share one waking.
pub(super) fn tidy_at(time: Time) -> Time {
    Grid::new(TIDY_EVERY, 0).at_or_before(time + (TIDY_EVERY - Duration::from_nanos(1)))
}

/// The last moment, up to `time`, at which unused sessions are forgotten. All of an endpoint's share these moments.
pub(super) fn expire_at(time: Time) -> Time {
    Grid::new(EXPIRE_EVERY, 0).at_or_before(time)
}
