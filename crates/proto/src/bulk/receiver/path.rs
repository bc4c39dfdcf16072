//! One sender, for as long as it has messages on their way to us.

use std::collections::BTreeSet;
use std::time::Duration;

use super::InboundKey;
use super::budget::floor_bytes;
use super::inbound::NUDGE_AFTER;
use crate::bulk::plan::Rank;
use crate::units::{Grid, Time};

/// However congested its path, a sender may have this part of what others may.
const MIN_SHARE: f64 = 1.0 / 16.0;

/// A sender's waiting messages are nudged together, this often, so that they share sends both ways.
const NUDGE_GRID: Duration = Duration::from_millis(14);
/// So many nudges may be unanswered. Beyond that, one goes for each answer, or in each `NUDGE_FORGIVEN_AFTER`.
/// A sender or a network that has fallen behind is so never given more than it works off.
const UNANSWERED_NUDGES: u32 = 32;
const NUDGE_FORGIVEN_AFTER: Duration = Duration::from_millis(2);

pub(super) struct Path {
    pub messages: usize,
    /// Its messages that could use a grant now, best first.
    pub wanting: BTreeSet<(Rank, InboundKey)>,
    /// The entry that stands for this path among the receiver's candidates.
    pub listed: Option<(Rank, InboundKey)>,
    pub credit_bytes: usize,
    pub held_bytes: usize,
    pub buffers: usize,
    /// The round trip when nothing is queued.
    pub base_rtt: Option<Duration>,
    /// When it last announced a message or delivered scheduled data.
    pub heard_at: Time,
    /// Falls while its packets carry congestion marks, so that credit moves to senders whose paths are clear.
    share: f64,
    grid: Grid,
    /// When the unanswered nudges will all have been forgiven.
    nudges_clear_at: Time,
    round_began: Time,
    packets: u32,
    marked: u32,
}

impl Path {
    pub fn new(now: Time, random: u64) -> Self {
        Self {
            messages: 0,
            wanting: BTreeSet::new(),
            listed: None,
            credit_bytes: 0,
            held_bytes: 0,
            buffers: 0,
            base_rtt: None,
            heard_at: now,
            share: 1.0,
            grid: Grid::new(NUDGE_GRID, random),
            nudges_clear_at: now,
            round_began: now,
            packets: 0,
            marked: 0,
        }
    }

    /// How much credit it may hold, when a sender with a clear path may hold `full_bytes`.
    pub fn window(&self, full_bytes: usize) -> usize {
        ((full_bytes as f64 * self.share) as usize).max(self.base_rtt.map_or(0, floor_bytes).min(full_bytes))
    }

    /// When to nudge one of its messages, if that gets no new byte until then.
    pub fn next_nudge(&self, now: Time) -> Time {
        self.grid.at_or_before(now + NUDGE_AFTER)
    }

    /// Counts a nudge as sent, or says when to ask again: the sooner, the longer its message has `waited`.
    pub fn take_nudge(&mut self, now: Time, waited: Duration) -> Result<(), Time> {
        if self.nudges_clear_at > now + NUDGE_FORGIVEN_AFTER * UNANSWERED_NUDGES {
            return Err(self.grid.at_or_before(now + NUDGE_GRID + NUDGE_GRID / 8)
                - (waited / 4_096).min(NUDGE_GRID / 16));
        }
        self.nudges_clear_at = self.nudges_clear_at.max(now) + NUDGE_FORGIVEN_AFTER;
        Ok(())
    }

    pub fn on_nudge_answered(&mut self) {
        self.nudges_clear_at = self.nudges_clear_at - NUDGE_FORGIVEN_AFTER;
    }

    pub fn on_data(&mut self, marked: bool) {
        self.packets += 1;
        self.marked += u32::from(marked);
    }

    /// A grant made at `issued` has been answered.
    pub fn on_answer(&mut self, now: Time, issued: Time) {
        if issued >= self.round_began {
            let marked_part = f64::from(self.marked) / f64::from(self.packets.max(1));
            self.share = (self.share * (1.0 - marked_part / 4.0) + MIN_SHARE / 2.0).clamp(MIN_SHARE, 1.0);
            (self.round_began, self.packets, self.marked) = (now, 0, 0);
        }
    }
}
