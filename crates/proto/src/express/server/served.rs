//! What a server keeps of one call, from its record until the caller no longer cares.

use std::time::Duration;

use derive_more::{AddAssign, SubAssign};

use crate::express::channel::Channel;
use crate::express::head::{Incoming, Outgoing};
use crate::failure::Verdict;
use crate::units::{Method, Seq, Time};
use crate::wire::frame::{Echo, Stamp};

pub(super) struct Served {
    pub seq: Seq,
    pub deadline: Time,
    /// The caller's latest frame about it.
    pub asked: Asked,
    /// The piece that completed the request's head was a copy.
    pub again: bool,
    /// The caller has been told `Working`, so it will not notice soon if the answer is lost.
    pub told_working: bool,
    pub stage: Stage,
}

/// A frame of the caller's, as it is kept for the answer to echo.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub stamp: Stamp,
    pub waited: Duration,
    pub read_at: Time,
}

impl Asked {
    pub fn echo(self, now: Time) -> Echo {
        Echo { stamp: self.stamp, waited: self.waited, held: now - self.read_at }
    }
}

/// A call only ever moves down this list, so it enters `Running` at most once.
pub(super) enum Stage {
    /// Some of the request's head has yet to come.
    Arriving(Target, Incoming),
    /// The bulk lane is fetching the rest of the request.
    InBulk(Target),
    /// With the application.
    Running { cancelled: bool },
    Responded {
        response: Outgoing,
        /// The response holds the handler's error.
        failed: bool,
        /// The bulk lane is still sending the rest of it.
        sending: bool,
    },
    /// There will be no response.
    Judged(Verdict),
}

/// What to run once the request is whole.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub method: Method,
    pub one_way: bool,
}

/// A sum over some calls: the memory that they hold, and how many are unfinished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, AddAssign, SubAssign)]
pub(in crate::express) struct Tally {
    pub bytes: usize,
    /// Calls that a draining server must wait for.
    pub unfinished: usize,
    /// Set aside for those calls. An answer may come long after its request was let in, and must find room.
    reserved_bytes: usize,
}

impl Tally {
    /// What a call counts for until it is finished, beside what it holds: room for any response that is short by
    /// either end's parameters. A longer one is the driver's to count.
    pub fn of_being_unfinished(channel: &Channel) -> Self {
        let heads = [channel.ours.short_bytes, channel.theirs.short_bytes, channel.theirs.prefix_bytes];
        Self {
            bytes: 0,
            unfinished: 1,
            reserved_bytes: heads.into_iter().max().map_or(0, |bytes| bytes.get().into()),
        }
    }

    pub fn committed(&self) -> usize {
        self.bytes + self.reserved_bytes
    }
}

impl Stage {
    pub fn tally(&self, channel: &Channel) -> Tally {
        /// Roughly what the bulk lane keeps for a message that is waiting its turn.
        const IN_BULK_BYTES: usize = 4_096;
        let (bytes, unfinished) = match self {
            Self::Arriving(_, head) => (head.bytes(), true),
            Self::InBulk(_) => (IN_BULK_BYTES, true),
            Self::Running { .. } => (0, true),
            Self::Responded { response, sending, .. } => (response.bytes(), *sending),
            Self::Judged(_) => (0, false),
        };
        let rest = if unfinished { Tally::of_being_unfinished(channel) } else { Tally::default() };
        Tally { bytes: bytes + size_of::<Served>(), ..rest }
    }
}
