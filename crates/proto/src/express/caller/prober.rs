//! Policy: finds the terms that a session's path allows, by packetization-layer probes as in RFC 8899 (rules T3 and T4).
//!
//! A *round* is a few tests and then a *control*, which is small, and unmarked if marks are in doubt. A test has failed only
//! if the control is answered and the test is not, so an outage or a dead server proves nothing. There is no timer: each
//! control's answer starts the next round, and a call that stays stuck restarts a round that was lost.

use std::time::Duration;

use crate::units::Time;
use crate::wire::terms::Terms;
use crate::wire::{BASE_PACKET_BYTES, MIN_PACKET_BYTES};

/// Terms that are in use are given up after so many failed rounds. With 20% loss each way, chance does that once in 3,000 checks.
const ROUNDS_TO_FALL_BACK: u8 = 8;
/// A try for better terms is given up after only so many failed rounds, since a mistake costs little.
const ROUNDS_TO_STAY: u8 = 2;
/// The least time between two checks, and the wait for a control that may be lost.
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// The wait before better terms are tried again. It doubles each time, up to RFC 8899's `PMTU_RAISE_TIMER`.
const FIRST_RAISE_AFTER: Duration = Duration::from_secs(2);
const MAX_RAISE_AFTER: Duration = Duration::from_secs(600);
/// A search ends once it is this near, which is within 1% of Ethernet's MTU.
const STEP_BYTES: u16 = 12;

/// One packet to send, or whose answer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::express) enum Probe {
    Control,
    Size(u16),
    /// Small and ECN-capable, at the top priority or the next.
    Marks {
        is_top: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Idle,
    /// A call gets no answer. Only the control is sent.
    Knocking {
        since: Time,
    },
    /// Calls are stuck, and the terms in use are tested. If they hold, there may be room between them and `too_large`.
    Checking {
        too_large: u16,
    },
    /// Marks have been given up, and are tested again.
    Remarking,
    /// `trying` is tested. Nothing from `too_large` on will do.
    Searching {
        trying: u16,
        too_large: u16,
    },
}

#[derive(Debug)]
pub(in crate::express) struct Prober {
    phase: Phase,
    /// Names the latest round, and the first of this phase.
    pub round: u16,
    first_round: u16,
    /// When this phase began.
    began: Time,
    /// The tests of this phase that have had no answer.
    unanswered: Vec<Probe>,
    /// What the session's ends and this host's route allow.
    ceiling: u16,
    check_at: Time,
    raise_at: Time,
    raise_after: Duration,
    /// When the first call left that has since expired with a timeout too short to start a check.
    pub expiring_since: Option<Time>,
    /// What the caller has yet to send.
    pub outbox: Vec<Probe>,
}

impl Default for Prober {
    fn default() -> Self {
        let (round, first_round, unanswered, ceiling, check_at, raise_at, outbox) = Default::default();
        let (phase, raise_after) = (Phase::Idle, FIRST_RAISE_AFTER);
        Self {
            phase,
            round,
            first_round,
            began: Time(0),
            unanswered,
            ceiling,
            check_at,
            raise_at,
            raise_after,
            expiring_since: None,
            outbox,
        }
    }
}

const CHECKING: Phase = Phase::Checking { too_large: 0 };
const MARKS: [Probe; 2] = [Probe::Marks { is_top: true }, Probe::Marks { is_top: false }];

impl Prober {
    /// Whether a reason for doubt would start a round now.
    pub fn may_check(&self, now: Time) -> bool {
        now >= self.check_at
    }

    /// Whether better terms would be tried now.
    pub fn may_raise(&self, now: Time) -> bool {
        now >= self.raise_at && (self.phase == Phase::Idle || self.may_check(now))
    }

    /// Whether a call that has long had no answer would start a round now. Its server is most likely dead or behind, so such
    /// rounds become ever rarer.
    pub fn may_knock(&self, now: Time) -> bool {
        match self.phase {
            Phase::Knocking { since } => {
                now - since >= 2 * (self.check_at - CHECK_EVERY - since) + CHECK_EVERY
            }
            _ => self.may_check(now),
        }
    }

    pub fn knock(&mut self, now: Time) {
        match self.phase {
            Phase::Knocking { .. } => self.send_round(now),
            _ => self.begin(now, Phase::Knocking { since: now }, []),
        }
    }

    /// Whether marks are being tested again.
    pub fn is_remarking(&self) -> bool {
        self.phase == Phase::Remarking
    }

    /// Whether the control must go unmarked. It is marked wherever possible, since behind overloaded priorities an unmarked
    /// packet would lie in the switch for ever, and take buffer from the calls.
    pub fn doubts_marks(&self) -> bool {
        matches!(self.phase, Phase::Knocking { .. })
            || self.unanswered.iter().any(|test| MARKS.contains(test))
    }

    pub fn was_answered_late(&self, now: Time) -> bool { now + CHECK_EVERY > self.check_at + Duration::from_millis(40) }
    /// The calls have been answered after all.
    pub fn stop_knocking(&mut self) {
        if let Phase::Knocking { .. } = self.phase {
            self.phase = Phase::Idle;
        }
    }

    /// The server answers, but a call's bytes do not get through.
    pub fn check(&mut self, now: Time, terms: Terms, ceiling: u16, doubts_marks: bool) {
        self.ceiling = ceiling;
        let marks = MARKS.into_iter().filter(|_| terms.is_marked && doubts_marks);
        self.begin(now, CHECKING, marks.chain([Probe::Size(terms.packet_bytes)]));
    }

    /// Tries for marks if they have been given up, and then for larger packets.
    pub fn raise(&mut self, now: Time, terms: Terms, ceiling: u16) {
        self.ceiling = ceiling;
        self.put_off_raising(now);
        match terms.is_marked {
            true => self.search(now, terms, ceiling, ceiling + 1),
            false => self.begin(now, Phase::Remarking, MARKS),
        }
    }

    fn put_off_raising(&mut self, now: Time) {
        (self.raise_at, self.raise_after) =
            (now + self.raise_after, MAX_RAISE_AFTER.min(2 * self.raise_after));
    }

    /// Takes the answer to a probe of some `round`, and changes the `terms` if that decides anything.
    pub fn on_answer(&mut self, now: Time, (round, probe): (u16, Probe), terms: &mut Terms) {
        let rounds = self.round.wrapping_sub(self.first_round);
        if self.phase == Phase::Idle || round.wrapping_sub(self.first_round) > rounds {
            return;
        }
        self.unanswered.retain(|&test| test != probe);
        let limit =
            if matches!(self.phase, Phase::Checking { .. }) { ROUNDS_TO_FALL_BACK } else { ROUNDS_TO_STAY };
        if self.unanswered.is_empty() {
            self.on_success(now, terms);
        } else if (round, probe) != (self.round, Probe::Control) {
            // Only the latest control shows a failure.
        } else if rounds + 1 < u16::from(limit) && !self.has_taken_too_long(now, rounds + 1) {
            self.send_round(now);
            // A lost control voids the rounds before it, and stuck calls would wait for the next check.
            self.outbox.extend((limit == ROUNDS_TO_FALL_BACK).then_some(Probe::Control));
        } else {
            self.on_failure(now, terms);
        }
    }

    /// Whether a check of the size has failed so many `rounds`, and more would use up the stuck calls' time on this long path.
    fn has_taken_too_long(&self, now: Time, rounds: u16) -> bool {
        rounds > u16::from(ROUNDS_TO_STAY) && now > self.began + CHECK_EVERY && !self.doubts_marks()
    }

    fn on_success(&mut self, now: Time, terms: &mut Terms) {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Knocking { .. } => self.check(now, *terms, self.ceiling, true),
            Phase::Remarking => {
                terms.is_marked = true;
                self.search(now, *terms, self.ceiling, self.ceiling + 1);
            }
            Phase::Searching { trying, too_large } => {
                terms.packet_bytes = trying;
                self.search(now, *terms, trying.midpoint(too_large), too_large);
            }
            Phase::Checking { too_large } => {
                self.search(now, *terms, terms.packet_bytes.midpoint(too_large), too_large)
            }
            Phase::Idle => {}
        }
    }

    fn on_failure(&mut self, now: Time, terms: &mut Terms) {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Checking { .. } => {
                self.raise_after = FIRST_RAISE_AFTER;
                self.put_off_raising(now);
                if self.unanswered.iter().any(|test| MARKS.contains(test)) {
                    terms.is_marked = false;
                    // The test of the size was marked too, and so showed nothing.
                    return self.begin(now, CHECKING, [Probe::Size(terms.packet_bytes)]);
                }
                let (too_large, base) = (terms.packet_bytes, BASE_PACKET_BYTES as u16);
                terms.packet_bytes = if too_large > base { base } else { MIN_PACKET_BYTES as u16 };
                if terms.packet_bytes < too_large {
                    self.begin(now, Phase::Checking { too_large }, [Probe::Size(terms.packet_bytes)]);
                }
            }
            Phase::Remarking => self.search(now, *terms, self.ceiling, self.ceiling + 1),
            // Most paths that do not carry all that their ends allow carry no more than before.
            Phase::Searching { trying, .. } if trying == self.ceiling => {
                self.search(now, *terms, terms.packet_bytes + STEP_BYTES, trying);
            }
            Phase::Searching { trying, .. } => {
                self.search(now, *terms, terms.packet_bytes.midpoint(trying), trying)
            }
            Phase::Knocking { .. } | Phase::Idle => {}
        }
    }

    fn search(&mut self, now: Time, terms: Terms, trying: u16, too_large: u16) {
        if terms.packet_bytes + STEP_BYTES < too_large {
            self.begin(now, Phase::Searching { trying, too_large }, [Probe::Size(trying)]);
        }
    }

    fn begin(&mut self, now: Time, phase: Phase, tests: impl IntoIterator<Item = Probe>) {
        self.began = now;
        (self.phase, self.first_round, self.unanswered) =
            (phase, self.round.wrapping_add(1), Vec::from_iter(tests));
        self.send_round(now);
    }

    fn send_round(&mut self, now: Time) {
        (self.round, self.check_at) = (self.round.wrapping_add(1), now + CHECK_EVERY);
        self.outbox.extend(self.unanswered.iter().chain([&Probe::Control]));
    }
}
