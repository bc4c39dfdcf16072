//! The tokens by which a server validates addresses (rule V2).

use std::net::SocketAddr;
use std::sync::Arc;

use zerocopy::IntoBytes;

use super::expand;
use crate::units::{Token, WireAddress};

/// A key that never leaves its server, so that not even a member can work out the token for an address.
#[derive(Clone, derive_more::Debug)]
#[debug("TokenKey(..)")]
pub(crate) struct TokenKey(Arc<[u8; 32]>);

impl TokenKey {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Arc::new(expand(seed, &[b"tokens"])))
    }

    /// The token for `address`, within a `scope` such as a session. It is never [`Token::NONE`].
    pub fn token(&self, scope: u64, address: SocketAddr) -> Token {
        let hash = expand(&self.0, &[&scope.to_be_bytes(), WireAddress::from(address).as_bytes()]);
        Token(u32::from_be_bytes(hash).max(1).into())
    }
}
