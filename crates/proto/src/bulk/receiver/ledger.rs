//! Where each missing chunk of one message stands.
//!
//! A chunk that has not arrived is in exactly one place: not yet granted, in one open grant, or lost and waiting
//! to be granted again. A chunk that is in none has arrived. So a duplicate is known without a bitmap, and a
//! resend needs no mechanism of its own.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ranges::Ranges;
use crate::rtt::MAX_RTT;
use crate::units::{Chunk, Chunks, GrantNumber, Priority, Time};

/// How many grants are remembered after they were given up unanswered, and for how long at least.
const MAX_GIVEN_UP: usize = 32;
const GIVEN_UP_FOR: Duration = MAX_RTT;
/// Grants are answered in order, so those that were overtaken stand near the front. Only this many are looked at.
const FRONT_GRANTS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(super) struct OpenGrant {
    pub number: GrantNumber,
    /// Those that are still to come.
    pub chunks: Chunks,
    pub priority: Priority,
    pub issued: Time,
    /// Nudges are outside the budget.
    pub nudge: bool,
    /// What the arrival of its next chunk will show.
    next_arrival: Arrival,
    /// When something that was sent after its missing chunks arrived.
    overtaken_at: Time,
}

/// What a chunk's arrival shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    /// It is the first answer to a grant made at this time.
    First(Time),
    /// Its grant had been answered before.
    Further,
    /// Its grant had been given up. If this is the first sign of that grant, when it was made.
    Late(Option<Time>),
    /// Its grant had been given up, and then [reopened](Ledger::reopen_behind).
    Overdue,
}

impl Arrival {
    /// When its grant was made, if it is the first answer to that grant and so times a round trip.
    pub fn answers_grant_of(self) -> Option<Time> {
        match self {
            Self::First(issued) | Self::Late(Some(issued)) => Some(issued),
            Self::Further | Self::Late(None) | Self::Overdue => None,
        }
    }
}

#[derive(Debug)]
pub(super) struct Ledger {
    /// The first chunk never granted.
    next: Chunk,
    end: Chunk,
    /// In order of number.
    open: VecDeque<OpenGrant>,
    lost: Ranges,
    next_number: GrantNumber,
    /// Grants that were given up unanswered, so that a late answer can still teach us to wait longer. Keeping only
    /// one would not do: if its answer were lost, every later grant would be given up just as early.
    given_up: Vec<OpenGrant>,
    /// The credit that was last [taken back](Self::take_back), until there is new credit.
    taken_back: Vec<OpenGrant>,
    missing: usize,
    in_open_grants: usize,
}

impl Ledger {
    pub fn new(end: Chunk) -> Self {
        Self {
            next: Chunk(0),
            end,
            open: VecDeque::new(),
            lost: Ranges::default(),
            next_number: GrantNumber(0),
            given_up: Vec::new(),
            taken_back: Vec::new(),
            missing: end.0 as usize,
            in_open_grants: 0,
        }
    }

    /// How many chunks have not arrived.
    pub fn missing(&self) -> usize {
        self.missing
    }

    /// How many of them no open grant asks for.
    pub fn ungranted(&self) -> usize {
        self.missing - self.in_open_grants
    }

    /// How many of them count against the budget.
    pub fn credit(&self) -> usize {
        self.in_open_grants - usize::from(self.oldest().is_some_and(|grant| grant.nudge))
    }

    pub fn oldest(&self) -> Option<&OpenGrant> {
        self.open.front()
    }

    /// Whether chunks are still to come out of a queue that has made them [overdue](Arrival::Overdue).
    pub fn is_overdue(&self) -> bool {
        self.oldest().is_some_and(|grant| grant.next_arrival == Arrival::Overdue)
    }

    pub fn next_number(&self) -> GrantNumber {
        self.next_number
    }

    /// Opens a grant for up to `count` chunks, lost ones first. There must be some [ungranted](Self::ungranted).
    /// A nudge may be opened only when no other grant is.
    pub fn grant(&mut self, now: Time, count: usize, priority: Priority, nudge: bool) -> OpenGrant {
        let count = count.min(Chunks::SPAN as usize) as u32;
        let chunks = self.take_lost(count).unwrap_or_else(|| {
            let run = Chunks::run(self.next, count.min(self.end.0 - self.next.0));
            self.next = run.end();
            run
        });
        let number = self.next_number;
        self.next_number.0 += 1;
        self.in_open_grants += chunks.len();
        let grant = OpenGrant {
            number,
            chunks,
            priority,
            issued: now,
            nudge,
            next_arrival: Arrival::First(now),
            overtaken_at: Time::NEVER,
        };
        self.open.push_back(grant);
        if !nudge {
            self.taken_back.clear();
        }
        grant
    }

    /// Takes out the first of the lost chunks: up to `count`, and only as far as one grant can span.
    fn take_lost(&mut self, count: u32) -> Option<Chunks> {
        let first = self.lost.first()?.start;
        let mut chunks = Chunks { first: Chunk(first as u32), bits: 0 };
        while let Some(range) = self.lost.first() {
            let room = u64::from(count) - chunks.len() as u64;
            let end = range.end.min(first + u64::from(Chunks::SPAN)).min(range.start + room);
            if end <= range.start {
                break;
            }
            chunks.bits |= Chunks::run(Chunk(0), (end - range.start) as u32).bits << (range.start - first);
            self.lost.remove(range.start..end);
        }
        Some(chunks)
    }

    /// Whether `chunk`, sent for grant `number`, is one that we lack and have asked for.
    pub fn wants(&self, number: GrantNumber, chunk: Chunk) -> bool {
        self.holder(number, chunk).is_some() || self.lost.contains(chunk.0.into())
    }

    /// Records a chunk that was [wanted](Self::wants).
    pub fn arrive(&mut self, now: Time, number: GrantNumber, chunk: Chunk) -> Arrival {
        self.missing -= 1;
        let Some(at) = self.holder(number, chunk) else {
            self.lost.remove(chunk.0.into()..u64::from(chunk.0) + 1);
            return self.late(number);
        };
        let grant = &mut self.open[at];
        let was_last = grant.chunks.end() == Chunk(chunk.0 + 1);
        grant.chunks.remove(chunk);
        self.in_open_grants -= 1;
        let arrival = match *grant {
            OpenGrant { number: own, .. } if own != number => self.late(number),
            OpenGrant { next_arrival, priority, overtaken_at, .. } => {
                if was_last || overtaken_at != Time::NEVER {
                    grant.overtaken_at = now;
                }
                if let Arrival::First(_) = next_arrival {
                    grant.next_arrival = Arrival::Further;
                }
                if next_arrival != Arrival::Further {
                    self.overtake(now, at, priority);
                }
                next_arrival
            }
        };
        if self.open[at].chunks.is_empty() {
            self.open.remove(at);
        }
        arrival
    }

    /// The grant at `at` has been answered. A sender serves grants in order and a queue keeps order, so the earlier
    /// ones should have come. Those at a lower priority are excused, since they may just be waiting (rule G6).
    fn overtake(&mut self, now: Time, at: usize, priority: Priority) {
        for earlier in self.open.range_mut(..at).filter(|earlier| earlier.priority >= priority) {
            earlier.overtaken_at = earlier.overtaken_at.min(now);
        }
    }

    /// Takes a chunk that was sent for grant `number`, which no longer asks for it.
    fn late(&mut self, number: GrantNumber) -> Arrival {
        let grant = self.given_up.iter().find(|grant| grant.number == number).copied();
        if let Some(grant) = grant {
            // The others of its kind would only teach the same again. Nudges and ordinary grants are two kinds,
            // since a nudge passes the queue that the others wait in.
            self.given_up.retain(|other| other.nudge != grant.nudge);
        }
        Arrival::Late(grant.map(|grant| grant.issued))
    }

    /// Where in `open` the grant is that asks for `chunk`. That is usually the one that the packet names.
    fn holder(&self, number: GrantNumber, chunk: Chunk) -> Option<usize> {
        let named = self.open.binary_search_by_key(&number, |grant| grant.number).ok();
        let holds = |at: &usize| self.open[*at].chunks.contains(chunk);
        named.filter(holds).or_else(|| (0..self.open.len()).find(holds))
    }

    /// The earliest time at which an open grant was overtaken, or `NEVER`.
    pub fn overtaken_at(&self) -> Time {
        self.open.iter().take(FRONT_GRANTS).map(|grant| grant.overtaken_at).min().unwrap_or(Time::NEVER)
    }

    /// Gives up what was overtaken at least `wait` ago. Returns how many chunks that is.
    pub fn lose_overtaken(&mut self, now: Time, wait: Duration) -> usize {
        self.void(|grant| grant.overtaken_at + wait <= now)
    }

    /// Gives up all grants, since the sender is silent (rule G7).
    pub fn take_back(&mut self) {
        if self.credit() > 0 {
            self.taken_back = self.open.iter().filter(|grant| !grant.nudge).copied().collect();
        }
        self.void_from(GrantNumber(0));
    }

    /// Takes note that `chunk` has come late for grant `number`, which its sender had `held` for so long. If most of
    /// the delay was in a queue, the chunks that were to follow are in that queue too. To ask for them again would
    /// double it, so those of their grants that were last taken back are opened again (rule G7).
    pub fn reopen_behind(&mut self, now: Time, number: GrantNumber, chunk: Chunk, held: Duration) {
        let at = self.taken_back.partition_point(|grant| grant.number < number);
        if self.taken_back.get(at).is_none_or(|grant| held >= (now - grant.issued) / 2) {
            return;
        }
        self.void_from(GrantNumber(0));
        for mut grant in std::mem::take(&mut self.taken_back).split_off(at) {
            let mut asked = grant.chunks;
            while let Some(next) = asked.pop_first() {
                if (grant.number, next) > (number, chunk) && self.lost.contains(next.0.into()) {
                    self.lost.remove(next.0.into()..u64::from(next.0) + 1);
                } else {
                    grant.chunks.remove(next);
                }
            }
            if !grant.chunks.is_empty() {
                self.in_open_grants += grant.chunks.len();
                self.open.push_back(OpenGrant {
                    next_arrival: Arrival::Overdue,
                    overtaken_at: Time::NEVER,
                    ..grant
                });
            }
        }
    }

    /// Gives up the grants from `number` on. Returns how many chunks that is.
    pub fn void_from(&mut self, number: GrantNumber) -> usize {
        self.void(|grant| grant.number >= number)
    }

    fn void(&mut self, doomed: impl Fn(&OpenGrant) -> bool) -> usize {
        let before = self.in_open_grants;
        for grant in self.open.iter().filter(|grant| doomed(grant)) {
            let mut chunks = grant.chunks;
            while let Some(Chunk(chunk)) = chunks.pop_first() {
                self.lost.insert(chunk.into()..u64::from(chunk) + 1);
            }
            self.in_open_grants -= grant.chunks.len();
            self.given_up.retain(|old| old.issued + GIVEN_UP_FOR >= grant.issued);
            if matches!(grant.next_arrival, Arrival::First(_)) && self.given_up.len() < MAX_GIVEN_UP {
                self.given_up.push(*grant);
            }
        }
        self.open.retain(|grant| !doomed(grant));
        before - self.in_open_grants
    }
}

#[cfg(test)]
#[path = "ledger_tests.rs"]
mod tests;
