//! Seals and opens packets: AES-128-GCM with a key, CRC32C without. The layout is the same for both.

use std::fmt;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use crc_fast::crc32_iscsi as crc32c;

use super::expand;
use crate::handoff::{Leg, MessageId};
use crate::units::Tag;

pub(crate) const TRAILER_BYTES: usize = 16;

/// The last bytes of a packet, which vouch for the rest.
pub(crate) type Trailer = [u8; TRAILER_BYTES];

/// What a derived key protects (rule K3).
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    /// Express packets from the caller, in this epoch.
    FromCaller(u64),
    /// Express packets from the server, in this epoch.
    FromServer(u64),
    /// Bulk packets from this message's sender.
    Data(MessageId),
    /// Bulk packets from this message's receiver.
    Grants(MessageId),
}

/// What the two ends of a session share, and nobody else.
#[derive(Clone)]
pub(crate) struct Secret {
    bytes: [u8; 32],
    encrypt: bool,
}

impl Secret {
    pub(super) fn new(bytes: [u8; 32], encrypt: bool) -> Self {
        Self { bytes, encrypt }
    }

    pub fn cipher(&self, purpose: Purpose) -> Cipher {
        let material: [u8; 28] = match purpose {
            Purpose::FromCaller(epoch) => self.derive(b"caller", epoch),
            Purpose::FromServer(epoch) => self.derive(b"server", epoch),
            Purpose::Data(message) => self.derive(b"data", number(message)),
            Purpose::Grants(message) => self.derive(b"grants", number(message)),
        };
        let key = || UnboundKey::new(&AES_128_GCM, &material[..16]).expect("AES-128 takes 16 bytes");
        let iv = *material.last_chunk().expect("28 bytes hold 12");
        Cipher { key: self.encrypt.then(|| LessSafeKey::new(key())), iv }
    }

    pub fn tag(&self, message: MessageId) -> Tag {
        Tag(u64::from_be_bytes(self.derive(b"tag", number(message))))
    }

    fn derive<const N: usize>(&self, label: &[u8], number: u64) -> [u8; N] {
        expand(&self.bytes, &[label, &number.to_be_bytes()])
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Tells a session's messages apart.
fn number(message: MessageId) -> u64 {
    message.seq.0 << 1 | u64::from(message.leg == Leg::Response)
}

/// Protects one direction. Whoever seals must never use a number twice for different bytes.
#[derive(Debug)]
pub(crate) struct Cipher {
    key: Option<LessSafeKey>,
    iv: [u8; 12],
}

impl Cipher {
    /// Seals `packet`: `header_bytes` that stay readable, the body, and room for the trailer.
    pub fn seal(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        let (header, rest) = packet.split_at_mut(header_bytes);
        let (body, trailer) = rest.split_at_mut(rest.len() - TRAILER_BYTES);
        match &self.key {
            Some(key) => {
                let tag = key.seal_in_place_separate_tag(self.nonce(number), Aad::from(&*header), body);
                trailer.copy_from_slice(tag.expect("a packet is short enough for GCM").as_ref());
            }
            None => trailer.copy_from_slice(&checksum(self.iv, header, body)),
        }
    }

    /// Like [`Self::seal`], but takes the body from elsewhere: sealing is the sender's one copy.
    pub fn seal_from(&self, number: u64, body: &[u8], packet: &mut [u8], header_bytes: usize) {
        let (header, rest) = packet.split_at_mut(header_bytes);
        let (sealed, trailer) = rest.split_at_mut(body.len());
        let Some(key) = &self.key else {
            sealed.copy_from_slice(body);
            return self.seal(number, packet, header_bytes);
        };
        key.seal_out_of_place_scatter(self.nonce(number), Aad::from(&*header), body, sealed, &[], trailer)
            .expect("a packet is short enough for GCM");
    }

    /// Opens `sealed` into `body`, of the same length: the receiver's one copy. On failure `body` is junk.
    #[must_use]
    pub fn open(
        &self,
        number: u64,
        header: &[u8],
        sealed: &[u8],
        trailer: &Trailer,
        body: &mut [u8],
    ) -> bool {
        let Some(key) = &self.key else {
            body.copy_from_slice(sealed);
            return checksum(self.iv, header, body) == *trailer;
        };
        key.open_separate_gather(self.nonce(number), Aad::from(header), sealed, trailer, body).is_ok()
    }

    fn nonce(&self, number: u64) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(number.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The trailer without a key (rule K5). The salt ties a packet to its session as a key would.
pub(super) fn checksum(salt: [u8; 12], header: &[u8], body: &[u8]) -> Trailer {
    let mut trailer = [0; TRAILER_BYTES];
    trailer[..4].copy_from_slice(&crc32c(header).to_be_bytes());
    trailer[4..8].copy_from_slice(&crc32c(body).to_be_bytes());
    trailer[8..].copy_from_slice(&salt[..8]);
    trailer
}
