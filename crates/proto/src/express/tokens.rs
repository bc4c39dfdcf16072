//! The tokens that a caller has been given for its addresses in one session (rule V2).

use std::sync::Arc;

use crate::own_addresses::OwnAddresses;
use crate::path::Path;
use crate::units::Time;
use crate::wire::challenge::Token;

/// Numbers come round, so only so many before a token count as older than it.
const STALE_WITHIN: u32 = 1 << 20;

pub(super) struct Tokens {
    pub own_addresses: Arc<OwnAddresses>,
    pub by_path: [Token; Path::COUNT],
    /// For each, the low bits of the number of the first packet that left after it came.
    pub since: [u32; Path::COUNT],
    /// The server has seen us at the very address that we have.
    pub keeps_ports: bool,
    /// When the session was opened or, once it has a token, when it last brought a packet.
    pub heard_at: Time,
    /// The number of the first packet that left after the server's latest came.
    pub unanswered_from: u64,
}

impl Tokens {
    pub fn new(now: Time, own_addresses: Arc<OwnAddresses>) -> Self {
        Self {
            own_addresses,
            by_path: Default::default(),
            since: Default::default(),
            keeps_ports: false,
            heard_at: now,
            unanswered_from: 0,
        }
    }

    /// The token for `path`, or else any: the server may have had no other yet.
    pub fn to_show(&self, path: Path) -> Token {
        [self.by_path[path.index()]]
            .into_iter()
            .chain(self.by_path)
            .find(|&token| token != Token::NONE)
            .unwrap_or_default()
    }

    /// Whether a challenge to the packet with this `number` is older than the token that `path` has.
    pub fn is_stale(&self, path: Path, number: u64) -> bool {
        self.since[path.index()].wrapping_sub(number as u32).wrapping_sub(1) < STALE_WITHIN
    }

    /// Takes a sealed packet. One that comes without a token shows nothing, since a little is sent to any address.
    pub fn on_packet(&mut self, now: Time, next_number: u64) {
        self.unanswered_from = next_number;
        if !self.is_empty() {
            self.heard_at = now;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_path == [Token::NONE; Path::COUNT]
    }
}
