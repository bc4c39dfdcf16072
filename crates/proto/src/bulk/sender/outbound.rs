//! One long message that we are sending: its bytes, and the grants that have not been served.

use std::collections::VecDeque;

use crate::MAX_BATCH_BYTES;
use crate::bulk::Identity;
use crate::bulk::memory::fetch_ahead;
use crate::bulk::plan::{Rank, Urgency};
use crate::bulk_address;
use crate::crypto::ReplayWindow;
use crate::parts::Parts;
use crate::units::{Chunk, GrantNumber, Time};
use crate::wire::bulk::{BARE_BYTES, Grant, Header, Packet};
use crate::wire::{Dropped, Transmit};

/// The most grants that one message holds. Enough for 400 Gbit/s at a round trip of 5 ms.
const MAX_GRANTS: usize = 8_192;

/// Answers to nudges do not wait for the pacer, so a send holds only so much of them.
const MAX_NUDGE_BATCH_BYTES: usize = 24_000;

/// A grant, and when it came.
pub(super) struct Held {
    pub grant: Grant,
    pub since: Time,
}

pub(super) struct Outbound {
    pub identity: Identity,
    pub data: Parts,
    pub urgency: Urgency,
    /// Not yet begun, oldest first.
    pub grants: VecDeque<Held>,
    /// We told the receiver that we are busy. Until we take that back, only its nudges are served.
    pub parked: bool,
    /// Since when others have been served while it had grants.
    pub passed_over_at: Option<Time>,
    /// When its receiver was last heard.
    pub granted_at: Option<Time>,
    /// What the sender's lists and total include of it.
    pub booked: Booked,
    /// The grants that have been accepted. Serving one twice would use its nonces twice (rule K4).
    seen: ReplayWindow,
    void_below: GrantNumber,
    /// One past the highest chunk sent.
    sent_to: Chunk,
}

/// What one message adds to the sender's two lists, and to its total.
#[derive(Clone, Copy, Default)]
pub(super) struct Booked {
    pub ready: Option<Rank>,
    pub parked: Option<Rank>,
    pub remaining_bytes: usize,
}

impl Outbound {
    pub fn new(identity: Identity, data: Parts) -> Self {
        Self {
            identity,
            data,
            urgency: Urgency::default(),
            grants: VecDeque::new(),
            parked: false,
            passed_over_at: None,
            granted_at: None,
            booked: Booked::default(),
            seen: ReplayWindow::default(),
            void_below: GrantNumber(0),
            sent_to: Chunk(0),
        }
    }

    pub fn remaining_bytes(&self) -> usize {
        self.data.len() - self.identity.layout.offset(self.sent_to)
    }

    pub fn rank(&self) -> Rank {
        self.urgency.rank(self.remaining_bytes(), self.identity.deadline)
    }

    pub fn booking(&self) -> Booked {
        Booked {
            ready: (!self.grants.is_empty()).then(|| self.rank()),
            parked: self.parked.then(|| self.rank()),
            remaining_bytes: self.remaining_bytes(),
        }
    }

    /// Opens a grant that is new and still stands, and drops those that it voids.
    pub fn accept(&mut self, now: Time, packet: &Packet<'_>) -> Result<Held, Dropped> {
        let number = packet.header.grant();
        if !self.seen.is_new(number.0.into()) || self.is_void(number) {
            return Err(Dropped::Replayed);
        }
        let grant = Grant::open(packet, &self.identity.grants, self.identity.layout)?;
        self.seen.record(number.0.into());
        self.granted_at = Some(now);
        self.void_below = self.void_below.max(grant.void_below);
        while self.grants.front().is_some_and(|held| self.is_void(held.grant.number)) {
            self.grants.pop_front();
        }
        if self.grants.len() < MAX_GRANTS { Ok(Held { grant, since: now }) } else { Err(Dropped::NoRoom) }
    }

    /// Whether the receiver has given a grant up (rule G2).
    pub fn is_void(&self, number: GrantNumber) -> bool {
        number < self.void_below
    }

    /// Whether a nudge is a knock for a chunk that has been sent before, so that `READY` answers it (rule G5).
    pub fn has_answered(&self, nudge: &Grant) -> bool {
        nudge.knock && nudge.chunks.end() <= self.sent_to
    }

    /// The highest grant seen.
    pub fn latest_grant(&self) -> GrantNumber {
        GrantNumber(self.seen.end().saturating_sub(1) as u32)
    }

    /// Whether the chunk that `nudge` asks for can be one more packet of `batch`.
    pub fn can_join(&self, batch: &Transmit, nudge: &Grant) -> bool {
        let segment_bytes = self.identity.layout.chunk_bytes + BARE_BYTES;
        (batch.from, batch.to, batch.priority, batch.segment_bytes)
            == (self.identity.local, bulk_address(self.identity.peer), nudge.priority, segment_bytes)
            && batch.bytes.is_multiple_of(segment_bytes)
            && batch.bytes + segment_bytes <= MAX_NUDGE_BATCH_BYTES
    }

    /// Writes the next chunks of a grant, at least one and about `limit_bytes` at most, and takes them out of it.
    pub fn write(
        &mut self,
        now: Time,
        held: &mut Held,
        busy: bool,
        limit_bytes: usize,
        buffer: &mut [u8],
    ) -> Transmit {
        let Identity { tag, layout, peer, local, data: cipher, .. } = &self.identity;
        let segment_bytes = layout.chunk_bytes + BARE_BYTES;
        // What is left goes in equal sends, rather than in full ones and a scrap.
        let most = (limit_bytes.min(MAX_BATCH_BYTES) / segment_bytes).max(1);
        let count = held.grant.chunks.len().div_ceil(held.grant.chunks.len().div_ceil(most));
        let mut bytes = 0;
        for _ in 0..count {
            let Some(chunk) = held.grant.chunks.pop_first() else { break };
            let header = Header::data(*tag, &held.grant, chunk, now - held.since, busy);
            let body = &self.data.get(layout.bytes(chunk));
            fetch_ahead(body);
            bytes += header.seal(cipher, body, &mut buffer[bytes..]);
            self.sent_to = self.sent_to.max(Chunk(chunk.0 + 1));
        }
        let (from, to, priority) = (*local, bulk_address(*peer), held.grant.priority);
        Transmit { to, from, priority, bytes, segment_bytes: segment_bytes.min(bytes), ecn_capable: true }
    }
}
