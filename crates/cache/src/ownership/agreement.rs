//! What one round has found: which keys its client may use, and where, for a lease.

use std::net::SocketAddr;
use std::time::Duration;

use super::view::Seat;
use super::{LEASE, Member, Permit, Stamp, View};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Use {
    Read,
    Change,
}

/// Whether rule 6 applies to a use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attesting {
    Required,
    Waived,
}

/// Why a key cannot be used. Each takes another round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// Its server did not answer.
    Silent,
    /// Rule 1: the client's view, or some server's, gives it to another.
    Disputed,
    /// Rules 5 and 6.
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
    /// The spared servers that answered.
    pub(super) spared: Vec<(SocketAddr, Permit)>,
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
    /// Rule 6: older values do not count.
    pub attested_since: Stamp,
    /// Rule 6.
    pub settling: Option<Settling>,
}

/// A server may have been given keys less than a handover ago.
#[derive(Clone, Debug)]
pub(super) struct Settling {
    pub until: Duration,
    /// A key that it had in each of these views is not one of them. `None` if no key is known to be settled.
    pub views: Option<Vec<View>>,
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
        attesting: Attesting,
        now: Duration,
    ) -> Result<Permit, Obstacle> {
        let standing = self.standings.iter().find(|it| it.member == member).ok_or(Obstacle::Silent)?;
        let (attested_since, settling) = match attesting {
            Attesting::Required => (standing.attested_since, standing.settling.as_ref()),
            Attesting::Waived => (Stamp::default(), None),
        };
        let permit = Permit { floor: standing.permit.floor.max(attested_since), ..standing.permit };
        if usage == Use::Read {
            return Ok(permit);
        }
        if !standing.may_change {
            // The server's policy gives the better reason.
            return Ok(Permit::default());
        }
        // An empty seat gives its keys to nobody else.
        let is_its_seat =
            |seat: &Seat| seat.run().map_or(seat.member == member, |run| run == standing.permit.run);
        let gives_it = |view: &View| key.is_some_and(|key| view.owner(key).is_some_and(is_its_seat));
        let has_answered = |seat: &Seat| self.spared.iter().any(|(_, permit)| Some(permit.run) == seat.run());
        let disputes = |view: &View| {
            !view.spared_with(key).all(has_answered) || key.map_or(self.views.len() > 1, |_| !gives_it(view))
        };
        if !standing.is_informed || self.views.iter().any(disputes) {
            return Err(Obstacle::Disputed);
        }
        let covers = |hold: &&Hold| match (key, &hold.absent) {
            (Some(key), Some((view, absent))) => {
                view.spared_with(Some(key)).chain(view.owner(key)).any(|seat| absent.contains(seat))
            }
            _ => true,
        };
        let is_new = |it: &&Settling| it.views.as_ref().is_none_or(|views| !views.iter().all(gives_it));
        let ends = self.holds.iter().filter(covers).map(|hold| hold.until);
        let end = ends.chain(settling.filter(is_new).map(|it| it.until)).max();
        end.filter(|&end| end > now).map_or(Ok(permit), |end| Err(Obstacle::HeldUntil(end)))
    }

    /// Where a `key` that has been admitted must be removed before it is changed.
    pub fn copies(&self, key: Option<&[u8]>) -> impl Iterator<Item = (SocketAddr, Permit)> {
        self.spared.iter().copied().filter(move |(_, permit)| {
            self.views
                .iter()
                .flat_map(|view| view.spared_with(key))
                .any(|seat| seat.run() == Some(permit.run))
        })
    }
}
