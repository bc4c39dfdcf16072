//! What a server keeps of one call, from its mark until the caller no longer cares.

use std::ops::{AddAssign, SubAssign};

use crate::express::head::{Incoming, Outgoing};
use crate::failure::Verdict;
use crate::units::{Method, Round, Seq, Time};
use crate::wire::frame::Gap;

/// A call's first probes may be early, and the response only queued. They bring a copy of no more than this.
const MAX_EARLY_COPY_BYTES: usize = 2_048;

pub(super) struct Served {
    pub seq: Seq,
    /// When the latest piece of the request's head came.
    pub arrived: Time,
    pub deadline: Time,
    /// That piece had been sent before.
    pub again: bool,
    /// The caller has been told to be patient, so it will not notice soon if the answer is lost.
    pub told_working: bool,
    pub stage: Stage,
}

/// A call only ever moves down this list, so it enters `Running` at most once.
pub(super) enum Stage {
    Arriving(Target, Incoming),
    /// The bulk lane is fetching the rest of the request.
    InBulk(Target),
    /// With the application.
    Running {
        cancelled: bool,
    },
    Responded {
        response: Outgoing,
        failed: bool,
        sending: bool,
        sent_at: Time,
    },
    Judged(Verdict),
}

/// What to run once the request is whole.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub method: Method,
    pub one_way: bool,
}

/// What some calls hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::express) struct Tally {
    pub bytes: usize,
    /// Calls that a draining server must wait for.
    pub unfinished: usize,
}

impl Stage {
    /// Whether there is a response, but a probe for `gap` of it is only to be told so (rule R3).
    pub fn withholds_copy(&self, gap: Gap, round: Round) -> bool {
        let Self::Responded { response, .. } = self else { return false };
        let is_early = round == Round::default();
        gap == Gap::NONE || is_early && gap.within(response.bytes()).len() > MAX_EARLY_COPY_BYTES
    }

    pub fn tally(&self) -> Tally {
        /// Roughly what the bulk lane keeps for a message that is waiting its turn.
        const IN_BULK_BYTES: usize = 4_096;
        let (bytes, unfinished) = match self {
            Self::Arriving(_, head) => (head.bytes(), true),
            Self::InBulk(_) => (IN_BULK_BYTES, true),
            Self::Running { .. } => (0, true),
            Self::Responded { response, sending, .. } => (response.bytes(), *sending),
            Self::Judged(_) => (0, false),
        };
        Tally { bytes: bytes + size_of::<Served>(), unfinished: unfinished.into() }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.unfinished += other.unfinished;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.bytes -= other.bytes;
        self.unfinished -= other.unfinished;
    }
}
