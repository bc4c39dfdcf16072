//! Policy: how the bulk lanes of one endpoint divide its link (rule B4).
//!
//! Each lane knows only its own messages, and a few sums from its siblings. Lanes share in proportion to their
//! backlogs, weighted by how near the deadlines are. Together they then behave much as one lane would: the
//! earliest deadline goes first when time is short, and otherwise the shortest message.

use std::iter::Sum;

use crate::MAX_MESSAGE_BYTES;
use crate::units::{Priority, Time};

/// However little a lane has to do, it may use this part of the link.
const MIN_SHARE: f64 = 0.125;
/// A lane can wait while its pressure is less than this many times its backlog. That holds until its messages
/// have used about a tenth of their time.
const CALM_PRESSURE: f64 = 1.25;

/// What a bulk lane tells its siblings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub(super) inbound: Demand,
    pub(super) outbound: Demand,
    pub(super) received_bytes: u64,
    /// Messages that are due by then have met an overload, whichever lane has them (rule A3).
    pub(super) contested_until: Time,
    /// The highest level for grants, while some lane has a message that higher ones must not starve (rule G4).
    pub(super) ceiling: Option<Priority>,
}

/// What a lane wants of the link in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Demand {
    /// Yet to be moved.
    pub bytes: u64,
    /// The same, or more when deadlines are near: see [`Plan::pressure`](super::plan::Plan::pressure).
    pressure: u64,
    /// The size of the message that it serves first, or less if that is urgent. Zero if there is none.
    leading_bytes: u64,
    /// The most bytes that any one lane has yet to move, when this is the demand of several.
    greatest_bytes: u64,
}

impl Demand {
    pub fn new(bytes: usize, pressure: usize) -> Self {
        Self {
            bytes: bytes as u64,
            pressure: if bytes == 0 { 0 } else { pressure.max(bytes) as u64 },
            leading_bytes: 0,
            greatest_bytes: bytes as u64,
        }
    }

    /// The same, with the bytes that the message which the lane serves first counts for.
    pub fn led_by(self, bytes: Option<usize>) -> Self {
        Self { leading_bytes: bytes.map_or(0, |bytes| bytes.clamp(1, MAX_MESSAGE_BYTES) as u64), ..self }
    }

    /// The demand of two lanes together, which is led by the better of their leaders.
    fn and(self, other: Self) -> Self {
        let leaders = [self.leading_bytes, other.leading_bytes].into_iter().filter(|&bytes| bytes > 0);
        Self {
            bytes: self.bytes + other.bytes,
            pressure: self.pressure + other.pressure,
            leading_bytes: leaders.min().unwrap_or(0),
            greatest_bytes: self.greatest_bytes.max(other.greatest_bytes),
        }
    }

    /// Whether its first message ranks far ahead of theirs, and theirs have time to wait for it (rule A1).
    fn is_ahead_of(self, others: Self) -> bool {
        let can_wait = (others.pressure as f64) < others.bytes as f64 * CALM_PRESSURE;
        can_wait && self.leading_bytes > 0 && self.leading_bytes < others.leading_bytes / 2
    }

    /// Whether some other lane has more left to move.
    pub fn is_less_than_one_of(self, others: Self) -> bool {
        self.bytes < others.greatest_bytes
    }

    /// The part of the link to use now.
    pub fn share(self, others: Self) -> f64 {
        match (self.is_ahead_of(others), others.is_ahead_of(self)) {
            (true, _) => 1.0 - MIN_SHARE,
            (_, true) => MIN_SHARE,
            _ => part(self.pressure, others.pressure).max(MIN_SHARE),
        }
    }

    /// The part of its budget that the lane may use: less than all, while a sibling's deadlines are nearer.
    /// Each lane learns a budget of its own, so a smaller share alone would move credit too slowly.
    pub fn deference(self, others: Self) -> f64 {
        (part(self.pressure, others.pressure) / part(self.bytes, others.bytes) * 2.0).clamp(MIN_SHARE, 1.0)
    }

    /// The part of the link to plan with. It is never less than this lane's part of the backlog, since a sibling
    /// is pressed only for a while, and then this lane gets its turn.
    pub fn expected_share(self, others: Self) -> f64 {
        part(self.bytes, others.bytes).max(part(self.pressure, others.pressure))
    }
}

/// The fraction of the whole that is `own`. It is 1 if both are zero.
fn part(own: u64, others: u64) -> f64 {
    own.max(1) as f64 / (own.max(1) + others) as f64
}

impl Load {
    /// How many numbers a load is. Threads can pass it as that many atomics: it need not be read all at once.
    pub const WORDS: usize = 9;

    /// One lane's load as plain numbers.
    pub fn to_words(self) -> [u64; Self::WORDS] {
        let Self { inbound, outbound, received_bytes, contested_until, ceiling } = self;
        [
            inbound.bytes,
            inbound.pressure,
            inbound.leading_bytes,
            outbound.bytes,
            outbound.pressure,
            outbound.leading_bytes,
            received_bytes,
            contested_until.0,
            ceiling.map_or(0, |level| level.level() as u64 + 1),
        ]
    }

    /// The inverse of [`Self::to_words`].
    pub fn from_words(words: [u64; Self::WORDS]) -> Self {
        let demand = |at: usize| Demand {
            bytes: words[at],
            pressure: words[at + 1],
            leading_bytes: words[at + 2],
            greatest_bytes: words[at],
        };
        Self {
            inbound: demand(0),
            outbound: demand(3),
            received_bytes: words[6],
            contested_until: Time(words[7]),
            ceiling: words[8].checked_sub(1).map(|level| Priority::from_low_bits(level as u8)),
        }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            inbound: sum.inbound.and(load.inbound),
            outbound: sum.outbound.and(load.outbound),
            received_bytes: sum.received_bytes + load.received_bytes,
            contested_until: sum.contested_until.max(load.contested_until),
            ceiling: sum.ceiling.into_iter().chain(load.ceiling).min(),
        })
    }
}
