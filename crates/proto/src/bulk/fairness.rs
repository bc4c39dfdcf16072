//! The one fairness rule's numbers, which receivers and senders both keep to (rules G6 and G7).

use std::time::Duration;

use crate::units::Rate;

/// A message that has had no new byte for this long gets a chunk, whatever its rank. The promise's aim is 100 ms,
/// which leaves room for one such chunk to be lost, and for the next to queue.
pub(super) const FAIRNESS_AFTER: Duration = Duration::from_millis(47);
/// The most of a link that such chunks take. At 10 Gbit/s it serves 10,000 messages within that aim.
const SHARE: f64 = 1.0 / 5.0;
/// They take up to the first of these if every message would otherwise not have a turn within the second.
const MAX_SHARE: f64 = 1.0 / 2.0;
const LONGEST_ROUND: Duration = Duration::from_millis(300);
/// What those are shares of, until a rate is known.
const UNKNOWN_LINK_GBPS: f64 = 1.0;
/// A thread that wakes late may make up for this much of the share.
pub(super) const FAIRNESS_BURST: Duration = Duration::from_micros(200);

/// How long after a chunk of `bytes` the next may follow, with so many `messages` on a `link`.
pub(super) fn fairness_gap(link: Option<Rate>, bytes: usize, messages: usize) -> Duration {
    let link = link.unwrap_or(Rate::from_gbps(UNKNOWN_LINK_GBPS));
    let needed = LONGEST_ROUND / messages.max(1) as u32;
    needed.clamp(link.times(MAX_SHARE).time_for(bytes), link.times(SHARE).time_for(bytes))
}
