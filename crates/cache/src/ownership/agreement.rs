//! What one round has found: which keys its client may use, and where, for a lease.

use std::time::Duration;

use super::view::Seat;
use super::{LEASE, Member, Permit, View};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Use {
    Read,
    Change,
}

/// Why a key cannot be used. Each takes another round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// Its server did not answer.
    Silent,
    /// Rule 1: the client's view, or some server's, gives it to another.
    Disputed,
    /// Rule 5.
    HeldUntil(Duration),
}

/// Its times are by the client's clock.
#[derive(Clone, Debug, Default)]
pub struct Agreement {
    pub(super) asked_at: Duration,
    /// The members that answered.
    pub(super) standings: Vec<Standing>,
    /// The client's view, and each that some server is in.
    pub(super) views: Vec<View>,
    pub(super) holds: Vec<Hold>,
    /// From when a round would claim the client's view, if asked to. `None` if every server is in it.
    pub(super) claimable_at: Option<Duration>,
    /// The client has neither claimed this view before, nor seen every server in it. Or another has unseated a member that answers.
    pub(super) is_unclaimed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Standing {
    pub member: Member,
    pub permit: Permit,
    /// It is in some view, and has heard all the news.
    pub is_informed: bool,
    pub may_change: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Hold {
    pub until: Duration,
    /// A view, and those of its seats that could not be told of its end. `None` if the view is no longer known.
    pub absent: Option<(View, Vec<Seat>)>,
}

impl Agreement {
    /// Rule 3.
    pub fn holds_at(&self, now: Duration) -> bool {
        now < self.asked_at + LEASE
    }

    /// Whether to have the servers enter the client's view before a change.
    pub fn calls_for_a_claim(&self, is_disputed: bool, now: Duration) -> bool {
        (is_disputed || self.is_unclaimed) && self.claimable_at.is_some_and(|at| at <= now)
    }

    /// The permit to use `key` at `member`. No key stands for all of that member's.
    pub fn admit(
        &self,
        member: Member,
        key: Option<&[u8]>,
        usage: Use,
        now: Duration,
    ) -> Result<Permit, Obstacle> {
        let standing = self.standings.iter().find(|it| it.member == member).ok_or(Obstacle::Silent)?;
        if usage == Use::Read {
            return Ok(standing.permit);
        }
        if !standing.may_change {
            // The server's policy gives the better reason.
            return Ok(Permit::default());
        }
        // An empty seat gives its keys to nobody else.
        let is_its_seat =
            |seat: &Seat| seat.run().map_or(seat.member == member, |run| run == standing.permit.run);
        let disputes = |view: &View| match key {
            Some(key) => !view.owner(key).is_some_and(is_its_seat),
            None => self.views.len() > 1,
        };
        if !standing.is_informed || self.views.iter().any(disputes) {
            return Err(Obstacle::Disputed);
        }
        let covers = |hold: &&Hold| match (key, &hold.absent) {
            (Some(key), Some((view, absent))) => view.owner(key).is_some_and(|owner| absent.contains(owner)),
            _ => true,
        };
        let holds = self.holds.iter().filter(|hold| hold.until > now).filter(covers);
        holds.map(|hold| Obstacle::HeldUntil(hold.until)).max().map_or(Ok(standing.permit), Err)
    }
}
