//! The fence: a push never replaces what a later push wrote.
//!
//! A push starts by taking a [`Claim`], which the pusher keeps and shows whenever it begins again. While the
//! server remembers a later claim to the name, the earlier one is refused, as a fencing token is. The server may
//! forget, so a commit is also a compare-and-swap: it replaces only the version in its claim, or nothing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};

use crate::Version;
use crate::message::Ticket;

/// A push's place in the order of pushes, and what it may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    /// Names the run of the server that gave it.
    epoch: u64,
    sequence: u64,
    /// A version that no later push wrote.
    pub replaces: Option<Version>,
}

impl Claim {
    pub const BYTES: usize = 25;

    /// Where there is no object there is nothing to lose.
    pub fn may_replace(&self, current: Option<Version>) -> bool {
        current.is_none() || current == self.replaces
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![self.replaces.is_some().into()];
        let replaces = self.replaces.map_or(0, |version| version.0);
        [replaces, self.epoch, self.sequence].into_iter().for_each(|word| bytes.put_u64_le(word));
        bytes
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let replaces = (bytes.try_get_u8().ok()? != 0).then_some(Version(bytes.try_get_u64_le().ok()?));
        Some(Self { replaces, epoch: bytes.try_get_u64_le().ok()?, sequence: bytes.try_get_u64_le().ok()? })
    }
}

/// Gives claims and orders them, with no clock.
pub(crate) struct Fence {
    epoch: u64,
    next_sequence: AtomicU64,
}

impl Fence {
    pub fn new() -> Self {
        Self { epoch: Ticket::random().0, next_sequence: 0.into() }
    }

    pub fn claim(&self, current: Option<Version>) -> Claim {
        Claim { epoch: self.epoch, sequence: self.next_sequence.fetch_add(1, Relaxed), replaces: current }
    }

    /// The claim under which a push may go on, if it may. `latest` is the last that was admitted for the name.
    pub fn admit(&self, claim: Claim, latest: Option<&Claim>, current: Option<Version>) -> Option<Claim> {
        let may_replace = match latest {
            None => claim.may_replace(current),
            Some(latest) if self.is_earlier(&claim, latest) => false,
            // Whatever an earlier push may replace, or has written, a later one may replace too.
            Some(latest) => claim.may_replace(current) || latest.may_replace(current),
        };
        may_replace.then_some(Claim { replaces: current, ..claim })
    }

    /// Claims from two different past runs have no known order, and then `claim` counts as the earlier.
    fn is_earlier(&self, claim: &Claim, other: &Claim) -> bool {
        if claim.epoch == other.epoch { claim.sequence < other.sequence } else { claim.epoch != self.epoch }
    }
}

#[cfg(test)]
#[path = "fence_tests.rs"]
mod tests;
