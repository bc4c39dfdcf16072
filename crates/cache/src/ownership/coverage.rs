//! The times for which clients have attested a server, by that server's monotonic clock.
//!
//! A client's look at the cache covers the [`HANDOVER`] that follows, since no key can be changed elsewhere sooner.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{HANDOVER, Member, Stamp, bound};

/// Beyond this, the two oldest gaps become one.
const MAX_GAPS: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Oldest first.
    gaps: Vec<Gap>,
    pub ends: Duration,
    /// The members that the last client to attest had found silent, in order.
    silent: Vec<Member>,
}

/// A time for which nobody has spoken.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Gap {
    from: Duration,
    to: Duration,
    /// The date of its end.
    floor: Stamp,
    /// The members that were silent as it began.
    silent: Vec<Member>,
}

impl Coverage {
    /// Notes that a client has spoken for the time from `since`, whose date is `floor`, to its look at `as_of`.
    pub fn cover(&mut self, since: Duration, floor: Stamp, as_of: Duration, silent: &[Member]) {
        let ends = as_of + HANDOVER;
        if since > self.ends {
            self.gaps.push(Gap { from: self.ends, to: since, floor, silent: self.silent.clone() });
        }
        self.gaps.retain_mut(|gap| {
            if since < gap.to && gap.to <= ends {
                (gap.to, gap.floor) = (since, floor.min(gap.floor));
            }
            gap.from < gap.to
        });
        if ends > self.ends {
            (self.ends, self.silent) = (ends, silent.to_vec());
        }
        if self.gaps.len() > bound(MAX_GAPS) {
            let Gap { from, silent, .. } = self.gaps.remove(0);
            self.gaps[0].from = from;
            self.gaps[0].silent.retain(|member| silent.binary_search(member).is_ok());
        }
    }

    /// The end of the last gap.
    pub fn began(&self) -> Duration {
        self.gaps.last().map_or(Duration::ZERO, |gap| gap.to)
    }

    /// The date before which values are hidden from a client that can itself speak for the time from `since`, whose date is `floor`.
    pub fn floor(&self, since: Duration, floor: Stamp) -> Stamp {
        if since > self.ends {
            return floor;
        }
        self.gaps.iter().rfind(|gap| gap.from < since).map_or(Stamp::ZERO, |gap| gap.floor.min(floor))
    }

    /// The end of the last gap that neither the client, which speaks for the time from `since`, nor the witnesses can close.
    pub fn unbroken_since(
        &self,
        since: Duration,
        remember: impl Fn(Duration, &[Member]) -> bool,
    ) -> Duration {
        let since = self.reach(since, remember);
        if since > self.ends {
            return since;
        }
        self.gaps.iter().rfind(|gap| gap.from < since).map_or(Duration::ZERO, |gap| gap.to.min(since))
    }

    /// How far back a client can speak, if it can for the time from `since`, and asks whether the witnesses `remember` each gap.
    pub fn reach(&self, mut since: Duration, remember: impl Fn(Duration, &[Member]) -> bool) -> Duration {
        let gaps = self.gaps.iter().map(|gap| (gap.from, &gap.silent)).chain([(self.ends, &self.silent)]);
        for (from, silent) in gaps.rev() {
            if from < since && !remember(from, silent) {
                break;
            }
            since = since.min(from);
        }
        since
    }
}
