//! One sender, for as long as it has messages on their way to us.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::InboundKey;
use super::budget::floor_bytes;
use crate::bulk::plan::Rank;
use crate::units::{Grid, Time};

/// However congested its path, a sender may have this part of what others may.
const MIN_SHARE: f64 = 1.0 / 16.0;

/// A sender's waiting messages are nudged together, this often, so that they share sends both ways.
const NUDGE_GRID: Duration = Duration::from_millis(14);
/// The most that go in one run.
pub(super) const NUDGE_RUN: usize = 32;
/// This many nudges may be unanswered. Beyond that, one goes for each answer, and one in each `NUDGE_FORGIVEN_AFTER`.
/// So a sender or a network that has fallen behind is never given much more than it works off.
const UNANSWERED_NUDGES: usize = 2 * NUDGE_RUN;
const NUDGE_FORGIVEN_AFTER: Duration = Duration::from_millis(2);

pub(super) struct Path {
    /// How many messages it has on their way.
    pub messages: usize,
    /// Its messages that could use a grant now, best first.
    pub wanting: BTreeSet<(Rank, InboundKey)>,
    /// The entry that stands for this path among the receiver's candidates.
    pub listed: Option<(Rank, InboundKey)>,
    /// Its messages that are due a nudge, and since when. Some may have been granted to meanwhile, or be gone.
    pub due_nudges: VecDeque<(Time, InboundKey)>,
    /// Its place among the senders that wait for a run of nudges.
    pub nudge_turn: Option<Time>,
    /// Sums over its messages, as in [`Booked`](super::books::Booked).
    pub credit_bytes: usize,
    pub held_bytes: usize,
    pub buffers: usize,
    /// The round trip when nothing is queued.
    pub base_rtt: Option<Duration>,
    /// When it last announced a message or delivered scheduled data.
    pub heard_at: Time,
    /// When it last did that, or answered at the top level.
    pub answered_at: Time,
    /// Falls while its packets carry congestion marks, so that credit moves to senders whose paths are clear.
    share: f64,
    grid: Grid,
    /// When the unanswered nudges will all have been forgiven.
    nudges_clear_at: Time,
    /// When the present round trip began, and the packets and marks that have arrived in it.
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
            due_nudges: VecDeque::new(),
            nudge_turn: None,
            credit_bytes: 0,
            held_bytes: 0,
            buffers: 0,
            base_rtt: None,
            heard_at: now,
            answered_at: now,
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

    /// When to nudge one of its messages, if that is to be no later than `latest`.
    pub fn next_nudge(&self, latest: Time) -> Time {
        self.grid.at_or_before(latest)
    }

    /// How many more nudges may be unanswered.
    pub fn nudge_room(&self, now: Time) -> usize {
        let unanswered = (self.nudges_clear_at - now).div_duration_f32(NUDGE_FORGIVEN_AFTER);
        UNANSWERED_NUDGES.saturating_sub(unanswered as usize)
    }

    /// Since when its next run of nudges has been due. One that has no room yet waits for answers or for the grid,
    /// since a run that was split would come back split, and stay so.
    pub fn next_nudge_turn(&self, now: Time) -> Option<Time> {
        let &(since, _) = self.due_nudges.front()?;
        let has_room = self.nudge_room(now) >= self.due_nudges.len().min(NUDGE_RUN);
        Some(if has_room { since } else { self.grid.at_or_before(now + NUDGE_GRID) })
    }

    pub fn on_nudge(&mut self, now: Time) {
        self.nudges_clear_at = self.nudges_clear_at.max(now) + NUDGE_FORGIVEN_AFTER;
    }

    pub fn on_nudge_answered(&mut self) {
        self.nudges_clear_at = self.nudges_clear_at - NUDGE_FORGIVEN_AFTER;
    }

    pub fn on_data(&mut self, marked: bool) {
        self.packets += 1;
        self.marked += u32::from(marked);
    }

    /// A grant made at `issued` has been answered. If that ends a round, its marks adjust the share (rule B3).
    pub fn on_answer(&mut self, now: Time, issued: Time) {
        if issued >= self.round_began {
            let marked_part = f64::from(self.marked) / f64::from(self.packets.max(1));
            self.share = (self.share * (1.0 - marked_part / 4.0) + MIN_SHARE / 2.0).clamp(MIN_SHARE, 1.0);
            (self.round_began, self.packets, self.marked) = (now, 0, 0);
        }
    }
}
