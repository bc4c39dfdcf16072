//! The fence: a push never replaces what a later push wrote.
//!
//! A push starts by taking a [`Claim`], which the pusher keeps and shows whenever it begins again. What stays true
//! is that **a claim names only a version whose bytes no later push wrote, or else bytes that are its push's own**,
//! and a commit is a compare-and-swap: it replaces that version, or nothing. A claim comes by a version in three
//! ways. It is *given* the one that is there as the claim is made. It *inherits* one from a claim that is proved
//! to be no later. Or its pusher *adopts* one that has the very bytes that it is sending; since a later push may
//! have written those, they are inherited only by a claim that is proved to be later than the adoption too. Order is
//! proved by one run's counter and by nothing else, for another run may be a past one or a server that still
//! lives. Without proof nothing is inherited, and so the push fails. This holds whatever a server forgets, as long as the
//! store lets one draft of a name be open at a time, and never gives two objects one version.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::{Buf, BufMut};

use crate::common::message::Ticket;

/// A push's place in the order of pushes, and what it may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Claim {
    /// Names the run of the server that gave it.
    epoch: u64,
    sequence: u64,
    pub replaces: Option<Version>,
    has_adopted: bool,
    pub has_been_admitted: bool,
}

impl Claim {
    pub const BYTES: usize = 25;

    /// Where there is no object there is nothing to lose.
    pub fn may_replace(&self, current: Option<Version>) -> bool {
        current.is_none() || current == self.replaces
    }

    pub fn is_the_push_of(&self, other: &Self) -> bool {
        (self.epoch, self.sequence) == (other.epoch, other.sequence)
    }

    /// For a version that has been found to have the push's own bytes.
    pub fn adopt(&mut self, version: Option<Version>) {
        (self.replaces, self.has_adopted) = (version, true);
    }

    pub fn encode(&self) -> Vec<u8> {
        let flags = [self.replaces.is_some(), self.has_adopted, self.has_been_admitted];
        let mut bytes = vec![flags.into_iter().zip(0..).map(|(flag, bit)| u8::from(flag) << bit).sum()];
        let replaces = self.replaces.map_or(0, |version| version.0);
        [replaces, self.epoch, self.sequence].into_iter().for_each(|word| bytes.put_u64_le(word));
        bytes
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let flags = bytes.try_get_u8().ok()?;
        let [has_version, has_adopted, has_been_admitted] = [0, 1, 2].map(|bit| flags >> bit & 1 == 1);
        let replaces = has_version.then_some(Version(bytes.try_get_u64_le().ok()?));
        let (epoch, sequence) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
        Some(Self { epoch, sequence, replaces, has_adopted, has_been_admitted })
    }
}

/// What a server remembers of the last push that it admitted to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Admission {
    pub claim: Claim,
    /// This run's claims from this one on were given after the admission.
    next_sequence: u64,
    has_ended: bool,
    wrote: Option<Version>,
}

impl Admission {
    /// The commit is over. `wrote` must be the draft's own word: the name may lead to a rival's object by now.
    pub fn end(&mut self, wrote: Option<Version>) {
        (self.has_ended, self.wrote) = (true, wrote);
    }

    pub fn has_written(&self, current: Option<Version>) -> bool {
        current.is_some() && current == self.wrote
    }

    fn could_still_commit(&self, current: Option<Version>) -> bool {
        !self.has_ended && self.claim.may_replace(current)
    }
}

/// Gives claims and orders them, with no clock.
pub(crate) struct Fence {
    pub epoch: u64,
    next_sequence: AtomicU64,
}

impl Fence {
    pub fn new() -> Self {
        Self { epoch: Ticket::random().0, next_sequence: 0.into() }
    }

    /// `current` must have been read before this is called.
    pub fn claim(&self, current: Option<Version>) -> Claim {
        let (epoch, sequence) = (self.epoch, self.next_sequence.fetch_add(1, SeqCst));
        Claim { epoch, sequence, replaces: current, has_adopted: false, has_been_admitted: false }
    }

    /// Whether a push may go on, and take the draft from `latest`.
    pub fn admit(
        &self,
        claim: Claim,
        latest: Option<&Admission>,
        current: Option<Version>,
    ) -> Option<Admission> {
        let may_go_on = match latest {
            None => claim.may_replace(current),
            Some(latest) if claim.epoch == latest.claim.epoch && claim.sequence < latest.claim.sequence => {
                false
            }
            Some(latest) if claim.epoch == latest.claim.epoch || self.was_given_after(&claim, latest) => {
                claim.may_replace(current) || self.inherits(&claim, latest, current)
            }
            // The order is unknown, so one of the two must fail. It is this one, unless it has only just begun.
            Some(latest) => {
                let is_new = claim.epoch == self.epoch && !claim.has_been_admitted;
                claim.may_replace(current) && (is_new || !latest.could_still_commit(current))
            }
        };
        let claim = Claim { replaces: current, has_been_admitted: true, ..claim };
        let next_sequence = match latest {
            Some(latest) if latest.claim == claim => latest.next_sequence,
            _ => self.next_sequence.load(SeqCst),
        };
        may_go_on.then_some(Admission { claim, next_sequence, has_ended: false, wrote: None })
    }

    fn was_given_after(&self, claim: &Claim, admission: &Admission) -> bool {
        claim.epoch == self.epoch && claim.sequence >= admission.next_sequence
    }

    /// Whatever an earlier push may replace, or has written, a later one may replace too.
    fn inherits(&self, claim: &Claim, earlier: &Admission, current: Option<Version>) -> bool {
        let follows_what_was_adopted =
            self.was_given_after(claim, earlier) || claim.may_replace(earlier.claim.replaces);
        (earlier.claim.may_replace(current) || current == earlier.wrote)
            && (!earlier.claim.has_adopted || follows_what_was_adopted)
    }
}

/// Tells an object from every other that has had its name, even one with the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version(pub u64);

#[cfg(test)]
#[path = "fence_tests.rs"]
mod tests;

#[cfg(test)]
#[path = "fence_model_tests.rs"]
mod model_tests;
