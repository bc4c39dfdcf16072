//! Which of the network's paths packets take, in both lanes (section P).
//!
//! Switches choose among equal paths by a hash of addresses and ports, so a caller changes its path by changing its
//! source port. The end that drives recovery chooses: the caller for a session, the receiver for a long message. Answers
//! take the path of their question, so one draw changes both directions.
//!
//! A path is drawn after a timeout, as in PRR (Wetherall et al., 2023), or after lasting congestion, as in PLB (Qureshi
//! et al., 2022). A drawn path is only on trial until an answer has come by it. Drawing sends no packet of its own.

use std::time::Duration;

use crate::units::Time;

/// For how long a quiet peer keeps another path than the first, by how often the first has failed it in a row.
const STAYS: [Duration; 3] = [Duration::from_secs(10), Duration::from_secs(100), Duration::from_secs(1_000)];
/// The other ports seem closed after so many failed trials in a row, or after `FULL_CREDIT` once one has carried an answer.
const FIRST_CREDIT: u8 = 8;
const FULL_CREDIT: u8 = 64;
/// PLB leaves a path after this many rounds in which most chunks were congested, beyond those in which they were not.
const CONGESTED_ROUNDS: u32 = 12;
/// A round with a loss counts as this many congested rounds, since losses soon leave too small a window to see more.
const LOSS_WEIGHT: u32 = 4;

/// One of a caller's source ports in a lane. The first is the one at which it listens, and the kernel chooses the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path(u8);

impl Path {
    /// The ports on which the endpoint listens. Only stripes use another while nothing goes wrong.
    pub const FIRST: Self = Self(0);
    /// How many paths there are.
    pub const COUNT: usize = 1 << Self::BITS;
    const BITS: u32 = 3;
    const SHIFT: u32 = u64::BITS - Self::BITS;

    /// Every path, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    /// Its number.
    pub fn index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn from_low_bits(bits: u8) -> Self {
        Self(bits % Self::COUNT as u8)
    }

    /// Puts the path in the top bits of a packet's number or a hello's time.
    pub(crate) fn pack(self, value: u64) -> u64 {
        u64::from(self.0) << Self::SHIFT | Self::unpack(value).1
    }

    pub(crate) fn unpack(word: u64) -> (Self, u64) {
        (Self((word >> Self::SHIFT) as u8), word & u64::MAX >> Self::BITS)
    }
}

/// What one lane knows of its paths, over all its peers.
#[derive(Debug)]
pub(crate) struct Paths {
    /// Where every peer begins.
    first: Path,
    /// No other may be drawn.
    is_fixed: bool,
    /// How many more trials may fail before the other ports seem closed, as by a firewall.
    credit: u8,
}

impl Paths {
    pub fn new(fixed: Option<Path>) -> Self {
        Self { first: fixed.unwrap_or_default(), is_fixed: fixed.is_some(), credit: FIRST_CREDIT }
    }

    pub fn first(&self) -> Path {
        self.first
    }

    pub fn seem_closed(&self) -> bool {
        self.credit == 0
    }

    /// Takes any authentic answer, even one that is no longer needed.
    pub fn on_packet(&mut self, path: Path) {
        if path != Path::FIRST {
            self.credit = FULL_CREDIT;
        }
    }

    /// For each `index` but 0, another path than the `settled` one. No two have the same.
    pub fn beside(&self, settled: Path, index: usize) -> Option<Path> {
        let own = Path::from_low_bits(index as u8);
        (own != Path::FIRST && !self.is_fixed).then_some(if own == settled { Path::FIRST } else { own })
    }

    /// The switches' hash is as good as random, so drawing in turn loses nothing, and repeats no path too soon.
    fn draw(&self, after: Path, settled: Path) -> Option<Path> {
        let in_turn = (1..=Path::COUNT as u8).map(|step| Path::from_low_bits(after.0 + step));
        in_turn.into_iter().find(|&path| path != settled && !self.is_fixed)
    }
}

/// Why a path is on trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    Timeout,
    Congestion,
}

/// The choice of a path to one peer (rules P2 to P4).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Steering {
    /// The path that is kept, since it has worked.
    settled: Path,
    /// The latest draw. An answer by it settles it, while it is on `trial`.
    drawn: Path,
    trial: Option<Cause>,
    /// The path of the next try, which is `settled` or `drawn`.
    current: Path,
    /// The timeouts since the last answer.
    timeouts: u32,
    /// When the latest timeout was counted.
    timed_out_at: Time,
    /// How often in a row it has [gone back](Self::go_back) to the first path, and had no answer by that yet.
    returns: u8,
}

impl Steering {
    pub fn new(settled: Path) -> Self {
        Self {
            settled,
            drawn: settled,
            trial: None,
            current: settled,
            timeouts: 0,
            timed_out_at: Time(0),
            returns: 0,
        }
    }

    pub fn settled(&self) -> Path {
        self.settled
    }

    /// Whether an answer would change nothing.
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.timeouts == 0 && self.trial.is_none() && (self.returns == 0 || self.settled != Path::FIRST)
    }

    pub fn current(&self) -> Path {
        self.current
    }

    /// Takes the timeout of a try that left at `sent_at`, and returns the path for the next. Tries that were out
    /// together count once, or a step would go through all the paths without waiting for any.
    pub fn on_timeout(&mut self, now: Time, sent_at: Time, paths: &Paths) -> Path {
        if sent_at >= self.timed_out_at {
            (self.timed_out_at, self.timeouts) = (now, self.timeouts.saturating_add(1));
            // One try in four goes back, in case it is the others that are closed.
            let draws =
                if paths.seem_closed() { self.timeouts.is_multiple_of(4) } else { self.timeouts % 4 != 2 };
            self.current = draws.then(|| self.draw(Cause::Timeout, paths)).flatten().unwrap_or(self.settled);
        }
        self.current
    }

    /// Takes congestion that has lasted, and returns a path to try. If the last such trial is still open, it was lost.
    pub fn on_congestion(&mut self, paths: &mut Paths) -> Option<Path> {
        paths.credit = paths.credit.saturating_sub((self.trial == Some(Cause::Congestion)).into());
        (!paths.seem_closed()).then(|| self.draw(Cause::Congestion, paths))?
    }

    /// Puts another path on trial, if there is one.
    fn draw(&mut self, cause: Cause, paths: &Paths) -> Option<Path> {
        let path = paths.draw(self.drawn, self.settled)?;
        (self.drawn, self.trial) = (path, Some(cause));
        Some(path)
    }

    /// Takes an answer that was still needed, and that may show that an earlier try `was_lost`. It came by `path`, which
    /// therefore works both ways. Returns whether that is a new path to keep.
    pub fn on_answer(&mut self, path: Path, was_lost: bool, paths: &mut Paths) -> bool {
        let has_moved = self.trial.is_some() && path == self.drawn;
        if has_moved {
            (self.settled, self.trial) = (path, None);
        } else if was_lost && self.trial.is_some() && self.timeouts > 1 && self.current == path {
            // The peer is there, and the trial did not reach it. A dead host never gets this far.
            paths.credit = paths.credit.saturating_sub(1);
        }
        (self.current, self.timeouts) = (self.settled, 0);
        if self.settled == Path::FIRST {
            self.returns = 0;
        }
        has_moved
    }

    /// For a peer that has been quiet: goes back to the first path, if the other has been kept for long enough. Returns whether it did.
    ///
    /// Two endpoints share the first path's flow, and any other is one more in each host's connection tracking. Rare losses would
    /// otherwise move most of a fleet's pairs in the end. If the first path is dead, the next stay is longer.
    pub fn go_back(&mut self, now: Time, paths: &Paths) -> bool {
        let stay = STAYS[usize::from(self.returns).min(STAYS.len() - 1)];
        let goes = self.settled != Path::FIRST && !paths.is_fixed && now >= self.timed_out_at + stay;
        if goes {
            *self = Self { returns: self.returns.saturating_add(1), ..Self::new(Path::FIRST) };
        }
        goes
    }

    /// The timeouts were not the path's fault, so a late answer to their trial is no reason to move.
    pub fn call_off(&mut self) {
        self.trial.take_if(|cause| *cause == Cause::Timeout);
    }
}

/// Whether a flow's congestion has lasted long enough to try another path (rule P4).
#[derive(Debug, Default)]
pub(crate) struct Congestion {
    round_began: Time,
    /// This round's congested chunks, less its others.
    balance: isize,
    has_loss: bool,
    rounds: u32,
}

impl Congestion {
    pub fn on_loss(&mut self) {
        self.has_loss = true;
    }

    /// Takes `chunks` that were granted at `issued`, of which some were `congested`. Returns whether to draw.
    pub fn on_arrival(&mut self, now: Time, issued: Time, chunks: usize, congested: usize) -> bool {
        self.balance += 2 * congested as isize - chunks as isize;
        if issued <= self.round_began {
            return false;
        }
        let rounds = match (self.has_loss, self.balance > 0) {
            (true, _) => self.rounds + LOSS_WEIGHT,
            (false, true) => self.rounds + 1,
            (false, false) => self.rounds.saturating_sub(1),
        };
        let draws = rounds >= CONGESTED_ROUNDS;
        *self = Self { round_began: now, rounds: if draws { 0 } else { rounds }, ..Self::default() };
        draws
    }
}

#[cfg(test)]
#[path = "path_tests.rs"]
mod tests;
