//! One long message on its way to us.

use std::time::Duration;

use super::books::Booked;
use super::knocks::Knocks;
use super::ledger::Ledger;
use super::storage::Storage;
use crate::bulk::plan::{LAST_LOOK, Rank, Urgency};
use crate::bulk::{Identity, Shared};
use crate::units::{GrantNumber, Priority, Time};
use crate::wire::bulk::Grant;

/// A message that has had no new byte for nearly this long is nudged. The promise's aim is 100 ms.
pub(super) const NUDGE_AFTER: Duration = Duration::from_millis(56);
/// Scheduled data rides the top scheduled level, one lower for each of these that its message is longer than.
/// The level goes by length, not by rank, so that it never changes under packets that are already queued. Nor do
/// loss or urgency raise it: a receiver that rose above a shared queue would stop feeling its delay, and would
/// starve the neighbours whose packets wait in it.
const CUTOFFS_BYTES: [usize; 3] = [200_000, 1_000_000, 5_000_000];
/// A message of this length or more is a shard. It hardly matters which of several similar shards is first.
pub(super) const SHARD_BYTES: usize = 2_000_000;

pub(super) struct Inbound {
    pub identity: Identity,
    pub ledger: Ledger,
    pub storage: Storage,
    pub urgency: Urgency,
    /// It came while others were short of time, and [`Leeway`](super::leeway::Leeway) let it pass them.
    pub let_past: bool,
    /// How often its grants have been given up for silence since data last came at a scheduled level. While it has
    /// any strikes, it gets only nudges.
    pub strikes: u32,
    /// The same count, but since data last came at any level.
    pub misses: u32,
    pub knocks: Knocks,
    /// Its sender has answered at the top level, and its next nudge is to try a scheduled one.
    pub tries_scheduled: bool,
    /// Its sender has better things to send, and will say when that changes. Meanwhile it gets only nudges.
    pub parked: bool,
    /// The sender has said that it is ready since it had the grants below this. A `BUSY` for one of them is stale.
    pub ready_below: GrantNumber,
    /// It gets no credit until some memory has been freed.
    pub short_of_memory: bool,
    /// When it last got a new byte.
    pub progress_at: Time,
    /// When to nudge it, if it has no open grant by then. `NEVER` while it is queued for one.
    pub nudge_at: Time,
    /// When its timer is set for.
    pub due: Time,
    /// What the receiver's totals and lists include of it.
    pub booked: Booked,
}

impl Inbound {
    pub fn new(now: Time, identity: Identity, storage: Storage, nudge_at: Time) -> Self {
        Self {
            ledger: Ledger::new(identity.layout.end()),
            identity,
            storage,
            urgency: Urgency::default(),
            let_past: false,
            strikes: 0,
            misses: 0,
            knocks: Knocks::default(),
            tries_scheduled: false,
            parked: false,
            ready_below: GrantNumber(0),
            short_of_memory: false,
            progress_at: now,
            nudge_at,
            due: Time::NEVER,
            booked: Booked::default(),
        }
    }

    pub fn remaining_bytes(&self) -> usize {
        self.ledger.missing() * self.identity.layout.chunk_bytes
    }

    /// Whether a quarter of it has arrived, which a refusal would waste, and its last look is not yet over (rule A3).
    pub fn is_left_to_last_look(&self, now: Time) -> bool {
        let Identity { layout, began, deadline, .. } = self.identity;
        self.remaining_bytes() < layout.length / 4 * 3
            && now < began + (deadline - began).mul_f64(LAST_LOOK.end)
    }

    pub fn rank(&self) -> Rank {
        match self.let_past {
            true => Rank::first(self.identity.began),
            false => self.urgency.rank(self.remaining_bytes(), self.identity.deadline),
        }
    }

    /// The size by which it is compared with another lane's first message (rule B4). A shard counts at its full
    /// length however little is left. Otherwise lanes with similar shards would take the link in turns, and one
    /// thread at a time would have to fill it.
    pub fn bytes_among_lanes(&self) -> usize {
        let length = self.identity.layout.length;
        if length >= SHARD_BYTES && self.urgency == Urgency::Relaxed { length } else { self.rank().bytes() }
    }

    /// Whether its sender is neither silent nor busy.
    pub fn is_answering(&self) -> bool {
        self.strikes == 0 && !self.parked
    }

    /// What the receiver's totals and lists should include of it now.
    pub fn booking(&self) -> Booked {
        let wants_credit = self.ledger.ungranted() > 0 && self.is_answering() && !self.short_of_memory;
        Booked {
            credit_bytes: self.ledger.credit() * self.identity.layout.chunk_bytes,
            held_bytes: self.storage.held_bytes(),
            buffers: self.storage.is_reserved().into(),
            remaining_bytes: self.remaining_bytes(),
            rank: wants_credit.then(|| self.rank()),
        }
    }

    /// The level that its length earns it.
    pub fn priority(&self) -> Priority {
        Priority::TOP_SCHEDULED
            .lowered(CUTOFFS_BYTES.iter().filter(|&&cutoff| self.identity.layout.length > cutoff).count())
    }

    /// Sends a grant for up to `ask.count` more chunks. Returns how many bytes it asks for.
    pub fn grant(&mut self, now: Time, ask: Ask, shared: &mut Shared) -> usize {
        let Ask { count, priority, nudge, patience } = ask;
        let open = self.ledger.grant(now, count, priority, nudge);
        self.storage.extend_to(self.identity.layout.offset(open.chunks.end()));
        let void_below = self.ledger.oldest().map_or(open.number, |oldest| oldest.number);
        let knock = nudge && self.knocks.on_nudge(open.number);
        shared.counters.knocks_sent += u64::from(knock);
        let grant =
            Grant { number: open.number, chunks: open.chunks, priority, nudge, knock, void_below, patience };
        shared.send_grant(&self.identity, &grant);
        open.chunks.len() * self.identity.layout.chunk_bytes
    }

    /// Takes note that the sender was busy when it had grant `number`.
    pub fn park(&mut self, number: GrantNumber) {
        self.parked |= number >= self.ready_below;
    }

    /// Takes note that the sender was ready when it had grant `number`.
    pub fn unpark(&mut self, number: GrantNumber) {
        if number >= self.ready_below {
            self.ready_below = GrantNumber(number.0.saturating_add(1));
            self.parked = false;
        }
    }
}

/// The terms of a grant, without its chunks.
#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub count: usize,
    pub priority: Priority,
    pub nudge: bool,
    pub patience: Duration,
}
