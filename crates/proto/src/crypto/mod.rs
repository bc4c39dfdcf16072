//! Keys, and the protection of packets with them.
//!
//! A cluster key and a handshake yield a session's [`Secret`]. From it come a [`Cipher`] for each direction of
//! the express lane, and one for each direction of every long message. No key sees a nonce twice.

mod cipher;
mod credential;
mod keys;
mod replay;
mod tokens;
mod unguessable;

pub(crate) use cipher::{Cipher, Purpose, Salt, Secret, TRAILER_BYTES, Trailer};
pub(crate) use credential::WAIT_FOR_TLS;
pub use credential::{Credential, KeyId, PairKeys, SharedKeys};
pub use keys::{Damage, Key, Keys, ParseKeyError, RoleId};
pub(crate) use replay::ReplayWindow;
pub(crate) use tokens::TokenKey;
pub(crate) use unguessable::Unguessable;

use aws_lc_rs::hkdf;

/// HKDF-Expand with SHA-256. Every input key here is already uniformly random.
pub(crate) fn expand<const N: usize>(key: &[u8; 32], info: &[&[u8]]) -> [u8; N] {
    struct Length(usize);
    impl hkdf::KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let mut output = [0; N];
    hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, key)
        .expand(info, Length(N))
        .and_then(|material| material.fill(&mut output))
        .expect("HKDF gives up to 8,160 bytes");
    output
}
