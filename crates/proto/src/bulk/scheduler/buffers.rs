//! The limit on the memory of arriving messages (rule A5).

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use crate::bulk::feedback::Allowance;
use crate::bulk::identity::Identity;

/// Messages that wait may have staged this much by fairness grants even while buffers fill the limit, and one peer's as much as
/// is left of it. So some is always left for a peer that has staged little.
const STAGING_BYTES: usize = 8 << 20;
/// Fairness grants that could wait may use only one part in so many of that, or of half the limit. The rest has to last until deadlines.
const EAGER_PARTS: usize = 8;

#[derive(Debug)]
pub(super) struct Buffers {
    limit_bytes: usize,
    total: Held,
    /// Only peers that hold something.
    by_peer: FxHashMap<SocketAddr, Held>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Held {
    bytes: usize,
    /// How many messages have their whole buffer.
    buffers: usize,
    /// What the others have been allowed beyond their heads.
    staged_bytes: usize,
}

impl Buffers {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, total: Held::default(), by_peer: FxHashMap::default() }
    }

    pub fn held_bytes(&self) -> usize {
        self.total.bytes
    }

    /// Whether the endpoint has room for all of a message. The first buffer always fits, so that what other messages
    /// have staged cannot keep a message out for good.
    pub fn has_room(&self, message: &Identity, allowance: &Allowance) -> bool {
        self.total.has_room(message.layout.length - allowance.bytes(), self.limit_bytes)
    }

    /// Whether its sender would then hold no more than half.
    pub fn has_room_for_peer(&self, message: &Identity, allowance: &Allowance) -> bool {
        let of_peer = self.by_peer.get(&message.peer).copied().unwrap_or_default();
        of_peer.has_room(message.layout.length - allowance.bytes(), self.limit_bytes / 2)
    }

    /// Whether a message would leave half of both limits to others.
    pub fn can_spare(&self, message: &Identity, allowance: &Allowance) -> bool {
        let more_bytes = message.layout.length - allowance.bytes();
        let of_peer = self.by_peer.get(&message.peer).copied().unwrap_or_default();
        self.total.bytes + more_bytes <= self.limit_bytes / 2
            && of_peer.bytes + more_bytes <= self.limit_bytes / 4
    }

    /// Allows all of a message, if there is room of both kinds.
    pub fn reserve(&mut self, message: &Identity, allowance: &Allowance) -> bool {
        let fits = self.has_room(message, allowance) && self.has_room_for_peer(message, allowance);
        if fits {
            self.set(message, allowance, message.layout.length);
        }
        fits
    }

    /// Allows a message's first `bytes`, for a fairness grant, if there is room. There is less for one that `can_wait`.
    pub fn stage(&mut self, message: &Identity, allowance: &Allowance, bytes: usize, can_wait: bool) -> bool {
        let more_bytes = bytes.saturating_sub(allowance.bytes());
        let of_peer = self.by_peer.get(&message.peer).copied().unwrap_or_default();
        let staged_bytes = self.total.staged_bytes + more_bytes;
        let is_within_limit = self.total.bytes + more_bytes <= self.limit_bytes
            && of_peer.bytes + more_bytes <= self.limit_bytes / 2;
        let has_room = match can_wait {
            true if is_within_limit => staged_bytes <= STAGING_BYTES.max(self.limit_bytes / 2) / EAGER_PARTS,
            true => staged_bytes <= STAGING_BYTES / EAGER_PARTS,
            false => is_within_limit || of_peer.staged_bytes + staged_bytes <= STAGING_BYTES,
        };
        let fits = more_bytes == 0 || has_room;
        if fits {
            self.set(message, allowance, allowance.bytes() + more_bytes);
        }
        fits
    }

    /// Allows so many `bytes` of a message, whatever the limit.
    pub fn set(&mut self, message: &Identity, allowance: &Allowance, bytes: usize) {
        let (before, length) = (allowance.bytes(), message.layout.length);
        let staged =
            |bytes: usize| if bytes < length { bytes.saturating_sub(message.layout.head_bytes) } else { 0 };
        let of_peer = self.by_peer.entry(message.peer).or_default();
        for held in [&mut self.total, &mut *of_peer] {
            held.bytes = held.bytes + bytes - before;
            held.buffers = held.buffers + usize::from(bytes == length) - usize::from(before == length);
            held.staged_bytes = held.staged_bytes + staged(bytes) - staged(before);
        }
        if *of_peer == Held::default() {
            self.by_peer.remove(&message.peer);
        }
        allowance.set(bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.total == Held::default() && self.by_peer.is_empty()
    }
}

impl Held {
    fn has_room(self, more_bytes: usize, limit_bytes: usize) -> bool {
        self.buffers == 0 || self.bytes + more_bytes <= limit_bytes
    }
}
