//! Where a server sends a session's express packets (rules V1 and V2).
//!
//! An outsider can copy a packet with a forged source, so answers move only to an address whose token the caller has shown.
//! Until it has shown one, no frame is obeyed, and none is sent.

use std::net::SocketAddr;
use std::time::Duration;

use crate::crypto::TokenKey;
use crate::path::Path;
use crate::units::{SessionId, Time};
use crate::wire::challenge::Token;

/// A server whose packets wait in its socket for longer than this is behind.
const BEHIND_AFTER: Duration = Duration::from_millis(1);

pub(super) struct ReturnAddress {
    key: TokenKey,
    pub address: SocketAddr,
    proof: Proof,
    /// A bit for each path whose source has been validated.
    proven_paths: u8,
    challenged_at: Time,
}

#[derive(Clone, Copy)]
enum Proof {
    None,
    /// `newest` is the highest packet that has come with its source's token.
    Shown {
        token: Token,
        newest: u64,
    },
}

impl ReturnAddress {
    pub fn new(key: TokenKey, address: SocketAddr, path: Path) -> Self {
        Self { key, address, proof: Proof::None, proven_paths: 1 << path.index(), challenged_at: Time(0) }
    }

    pub fn key(&self) -> &TokenKey {
        &self.key
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.proof, Proof::Shown { .. })
    }

    /// Whether the session has a validated address, or gets one by a packet that has `shown` this token.
    pub fn admits(&self, id: SessionId, from: SocketAddr, shown: Token) -> bool {
        self.is_validated()
            || [from, self.address].iter().any(|&it| shown == self.key.token(id.without_route().0, it))
    }

    /// Takes an authentic packet, which may be a copy of an earlier one. Returns the token for its source, if that is to be
    /// challenged.
    pub fn on_packet(
        &mut self,
        id: SessionId,
        from: SocketAddr,
        (path, number, shown): (Path, u64, Token),
    ) -> Option<Token> {
        let token = match self.proof {
            Proof::Shown { token, .. } if from == self.address => token,
            _ => self.key.token(id.without_route().0, from),
        };
        match self.proof {
            Proof::Shown { newest, .. } if number <= newest => {}
            _ if shown == token => {
                (self.address, self.proof) = (from, Proof::Shown { token, newest: number })
            }
            Proof::Shown { .. } => {}
            // The first packet has been lost, and this one has taken another path.
            Proof::None if shown == self.key.token(id.without_route().0, self.address) => {
                self.proof = Proof::Shown { token: shown, newest: number };
            }
            Proof::None => {}
        }
        let bit = 1 << path.index();
        if shown == token {
            self.proven_paths |= bit;
        }
        // On a new path, another path's token says that the caller is content with the return address for now.
        let is_borrowed = self.is_validated() && shown != Token::NONE && self.proven_paths & bit == 0;
        (shown != token && !is_borrowed).then_some(token)
    }

    /// Whether to challenge a packet that has `waited` in the socket. If so, that is noted.
    ///
    /// A caller tries path after path while its server is behind. To challenge each would put the server further behind.
    pub fn try_challenge(&mut self, now: Time, waited: Duration) -> bool {
        let is_backlog = self.is_validated() && waited > BEHIND_AFTER && now - waited < self.challenged_at;
        if !is_backlog {
            self.challenged_at = now;
        }
        !is_backlog
    }
}
