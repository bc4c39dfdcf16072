//! How many bytes of pages one shard may have asked for at a time (rule E4).
//!
//! As in Swift, the window follows the network's delay, and time spent in hosts does not count. Pages are not paced, so a path on
//! which even the least window builds a queue or loses packets is not for them.

use std::time::Duration;

use super::{LAPSES_AFTER, SEND_BYTES};
use crate::units::Time;

const FIRST_BYTES: usize = 2 * SEND_BYTES;
/// A larger window is slower, since its packets no longer stay in the processor's cache (`journal/decisions/pages.md`).
const MOST_BYTES: usize = 8 * SEND_BYTES;
/// The delay that is aimed at, from a grant to the last byte that it asks for. It includes the two sends, and a send's time on the link.
const TARGET: Duration = Duration::from_micros(150);
/// The least window fails if it meets more than this. One send takes as long at 1.3 Gbit/s.
const MOST_DELAY: Duration = Duration::from_micros(400);
/// A round lasts a round trip and so many samples. It goes by most of them, since any one may have met a late thread.
const ROUND_SAMPLES: u32 = 4;
const IDLE_AFTER: Duration = Duration::from_millis(100);
/// So many bad rounds in a row at the least window make it fail.
const BAD_ROUNDS: u8 = 3;
/// Pages then rest for this long, doubled for each failure that has not been followed by so many good rounds.
const REST: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u8 = 5;
const GOOD_ROUNDS: u32 = 256;

pub struct Window {
    bytes: usize,
    most_bytes: usize,
    /// Grants from before this time say nothing of the present window.
    cut_at: Time,
    round: Round,
    bad_rounds: u8,
    good_rounds: u32,
    failures: u8,
    /// Its latest sample came after the credit had lapsed.
    was_late: bool,
}

#[derive(Default)]
struct Round {
    began: Time,
    /// All of its samples, those over the target, and those over the most.
    samples: [u32; 3],
    was_full: bool,
}

impl Default for Window {
    fn default() -> Self {
        let (cut_at, round, bad_rounds, good_rounds, failures, was_late) = Default::default();
        Self {
            bytes: FIRST_BYTES,
            most_bytes: MOST_BYTES,
            cut_at,
            round,
            bad_rounds,
            good_rounds,
            failures,
            was_late,
        }
    }
}

impl Window {
    /// Keeps it within what the shard's socket holds.
    pub fn fit(&mut self, socket_bytes: usize) {
        self.most_bytes = socket_bytes.clamp(SEND_BYTES, MOST_BYTES);
        self.bytes = self.bytes.min(self.most_bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Comes before credit is given while none is owed. Receivers that share a port tend to begin together, and what each has learned
    /// while the others were idle would overflow it. So a window that has met a limit starts again, as TCP's does (RFC 5681).
    pub fn restart_if_idle(&mut self, now: Time) {
        if self.cut_at > Time(0) && now > self.round.began + IDLE_AFTER {
            self.cut(now, SEND_BYTES);
        }
    }

    /// Whether a quarter is free, while so many bytes are `owed`. Credit is given in such rounds, so that grants share packets.
    pub fn has_room(&mut self, owed: usize) -> bool {
        let has_room = owed <= self.bytes - self.bytes / 4;
        self.round.was_full |= !has_room;
        has_room
    }

    /// How many of the `wanted` bytes may be asked for now, while so many are `owed`. It is all, or none, or enough for a send.
    pub fn allow(&mut self, owed: usize, wanted: usize) -> usize {
        let room = self.bytes.saturating_sub(owed);
        self.round.was_full |= wanted > room;
        if room >= wanted.min(SEND_BYTES.max(self.bytes / 4)) { wanted.min(room) } else { 0 }
    }

    /// Takes the `delay` in the network of a grant that left at `asked_at`. If pages are to rest, returns until when.
    pub fn on_delay(&mut self, now: Time, asked_at: Time, delay: Duration) -> Option<Time> {
        (asked_at >= self.cut_at).then_some(())?;
        // The bulk lane takes over a page that is so late, and sends its bytes again. No round would ever be whole.
        self.was_late = delay > LAPSES_AFTER;
        if self.was_late {
            self.cut(now, SEND_BYTES);
            return Some(self.fail(now));
        }
        let Round { began, samples: [all, over, far_over], was_full } = &mut self.round;
        (*all, *over, *far_over) =
            (*all + 1, *over + u32::from(delay > TARGET), *far_over + u32::from(delay > MOST_DELAY));
        (*all >= ROUND_SAMPLES && asked_at >= *began).then_some(())?;
        if 2 * *far_over > *all {
            return self.on_bad_round(now);
        }
        (self.bad_rounds, self.good_rounds) = (0, self.good_rounds.saturating_add(1));
        if 2 * *over > *all {
            self.cut(now, self.bytes - self.bytes / 5);
        } else {
            let growth = if self.cut_at == Time(0) { self.bytes / 2 } else { self.bytes / 8 };
            self.bytes = self.most_bytes.min(self.bytes + if *was_full { growth } else { 0 });
            self.round = Round { began: now, ..Round::default() };
        }
        None
    }

    /// The same for a grant that has lost some of its bytes.
    pub fn on_loss(&mut self, now: Time, asked_at: Time) -> Option<Time> {
        (asked_at >= self.cut_at).then(|| self.on_bad_round(now))?
    }

    /// Whether credit would lapse again, on a path that `took` so long for a message of this `length`.
    pub fn would_lapse(&self, length: usize, took: Duration) -> bool {
        self.was_late && took > LAPSES_AFTER * length.div_ceil(SEND_BYTES) as u32
    }

    fn on_bad_round(&mut self, now: Time) -> Option<Time> {
        self.bad_rounds += u8::from(self.bytes == SEND_BYTES);
        self.cut(now, self.bytes / 2);
        (self.bad_rounds == BAD_ROUNDS).then(|| self.fail(now))
    }

    /// Returns until when pages are to rest.
    fn fail(&mut self, now: Time) -> Time {
        let doublings = if std::mem::take(&mut self.good_rounds) >= GOOD_ROUNDS { 0 } else { self.failures };
        (self.bad_rounds, self.failures) = (0, MAX_DOUBLINGS.min(doublings + 1));
        now + REST * (1 << doublings)
    }

    fn cut(&mut self, now: Time, bytes: usize) {
        (self.bytes, self.cut_at) = (bytes.max(SEND_BYTES), now);
        self.round = Round { began: now, ..Round::default() };
    }
}
