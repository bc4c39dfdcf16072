//! Roles: who called, what it may call, and which key this endpoint shows to each peer.
//!
//! A role is the name that the server's own keys give to the key of a session. No name travels, so a caller cannot
//! claim one.

#[cfg(feature = "tls")]
pub(crate) mod certified;
mod claims;
mod freshness;
mod guard;
mod keyring;
mod policy;

pub(crate) use self::claims::{AMBIGUOUS_ROLE, Addressee, Way};
pub(crate) use self::freshness::Freshness;
pub use self::guard::RoleGuard;
pub(crate) use self::keyring::{AccessCache, Keyring};
pub(crate) use self::policy::Policy;
pub use self::policy::{Access, Permission};
