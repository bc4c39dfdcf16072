//! The packets by which a server finds out that a caller is at the address that it seems to be (section V).
//!
//! They are signed with the session's secret, and not sealed. So they take no packet number, and an outsider who provokes them
//! uses nothing up.

use zerocopy::network_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::bulk::GRANT_BYTES;
use super::handshake::HELLO_BYTES;
use super::kind;
use crate::crypto::TRAILER_BYTES;
use crate::path::Path;
pub(crate) use crate::units::Token;
use crate::units::{Stripe, Tag, WireAddress};

pub(crate) const CHALLENGE_BYTES: usize = size_of::<Challenge>() + TRAILER_BYTES;
pub(crate) const BULK_CHALLENGE_BYTES: usize = size_of::<BulkChallenge>() + TRAILER_BYTES;

/// Where a server saw a packet come from, and the token for that address.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Sighting {
    pub address: WireAddress,
    pub token: Token,
}

/// Answers an express packet that lacked the token for its source.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct Challenge {
    pub kind: u8,
    pub session: U64,
    /// The number of the packet that it answers, with that packet's path.
    pub number: U64,
    pub sighting: Sighting,
}

/// Answers a bulk packet from a new address. The caller sends it back as a `BULK_ECHO`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct BulkChallenge {
    pub kind: u8,
    pub path: u8,
    pub tag: U64,
    pub sighting: Sighting,
}

const _: () = assert!(CHALLENGE_BYTES <= HELLO_BYTES && BULK_CHALLENGE_BYTES <= GRANT_BYTES);

impl BulkChallenge {
    const STRIPE_SHIFT: u32 = 3;

    /// It names a stripe as other bulk packets do, so its echo comes back to the partition that has that.
    pub fn new((tag, stripe): (Tag, Stripe), path: Path, sighting: Sighting) -> Self {
        let path = (stripe.index() << Self::STRIPE_SHIFT | path.index()) as u8;
        Self { kind: kind::BULK_CHALLENGE, path, tag: stripe.add_to(tag).into(), sighting }
    }

    pub fn message(&self) -> (Tag, Stripe) {
        let stripe = Stripe::from_low_bits(self.path >> Self::STRIPE_SHIFT);
        (stripe.take_from(self.tag.get()), stripe)
    }
}
