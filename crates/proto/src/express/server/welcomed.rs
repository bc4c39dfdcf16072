//! The handshakes that a shard has welcomed while hellos wait in its socket (rule S4).
//!
//! A caller repeats its hello after 2 ms, and then at twice the gap. So behind a queue of 50 ms each handshake has about six hellos,
//! and answering them all would keep that queue standing. A hello that arrived before its handshake's welcome left needs no other.
//!
//! What must stay true: only a handshake's first welcome is noted. So a hello that arrives later is answered, whatever is replayed.

use std::collections::BTreeMap;
use std::time::Duration;

use zerocopy::FromBytes;

use crate::express::caller::rto::MIN_RTO;
use crate::units::Time;
use crate::wire::handshake::Preamble;

/// Several times what a socket holds.
const MAX_HANDSHAKES: usize = 32_768;

/// When each was first welcomed, by its nonce.
#[derive(Default)]
pub struct Welcomed(BTreeMap<[u8; 16], Time>);

impl Welcomed {
    /// Whether the handshake of a `hello` has been welcomed since that `arrived`.
    pub fn covers(&self, hello: &[u8], arrived: Time) -> bool {
        nonce_of(hello).and_then(|nonce| self.0.get(&nonce)).is_some_and(|&at| arrived < at)
    }

    /// Takes an authentic `hello` that is welcomed `now`, and had `waited` in the socket.
    pub fn insert(&mut self, now: Time, hello: &[u8], waited: Duration) {
        let is_behind = waited > MIN_RTO;
        if !is_behind || self.0.len() == MAX_HANDSHAKES {
            self.0.clear();
        }
        if let Some(nonce) = nonce_of(hello).filter(|_| is_behind) {
            self.0.entry(nonce).or_insert(now);
        }
    }
}

fn nonce_of(hello: &[u8]) -> Option<[u8; 16]> {
    Some(Preamble::ref_from_prefix(hello).ok()?.0.nonce)
}
