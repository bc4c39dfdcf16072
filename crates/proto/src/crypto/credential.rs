//! One key, ready for handshakes, and the way to the keys that TLS has agreed.
//!
//! What must stay true: a [`KeyId`] never names two keys in one process, so that no session can pass to another's rights.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use lanebreak_cipher::Width;
use zerocopy::IntoBytes;
use zerocopy::network_endian::U32;

use super::cipher::{self, Secret, Trailer};
use super::{Key, RoleId, expand};
use crate::failure::Refusal;
use crate::units::WireAddress;

/// While TLS is under way, a rejected hello is repeated only after this long, since the driver says when TLS ends. At the usual pace,
/// the 19,200 callers of a restarted server would send it 780,000 hellos a second.
pub(crate) const WAIT_FOR_TLS: Duration = Duration::from_millis(500);

/// A key's fingerprint, which names it in a hello without revealing it. Zero stands for no key.
// A pair key's is chosen by its server instead. It also has a serial number, which does not travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyId(pub(crate) u32, Option<NonZeroU32>);

impl KeyId {
    /// What a hello carries.
    #[doc(hidden)]
    pub fn on_the_wire(self) -> u32 {
        self.0
    }

    /// The reverse, which never equals a pair key's.
    #[doc(hidden)]
    pub fn of_hello(on_the_wire: u32) -> Self {
        Self(on_the_wire, None)
    }

    /// Whether TLS has agreed the key.
    #[doc(hidden)]
    pub fn is_of_a_pair(self) -> bool {
        self.1.is_some()
    }
}

impl From<U32> for KeyId {
    fn from(on_the_wire: U32) -> Self {
        Self::of_hello(on_the_wire.get())
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// The *pair keys*, each of which TLS has agreed between one caller and one server. No method blocks or does I/O.
pub trait PairKeys: fmt::Debug + Send + Sync {
    /// The key of one of our callers, by what its hello carries.
    fn of_caller(&self, on_the_wire: u32) -> Option<Arc<Credential>>;

    /// The key for the server at `peer`, if its certificate is one that `role` accepts.
    fn of_server(&self, role: Option<RoleId>, peer: SocketAddr) -> Option<Arc<Credential>>;

    /// Learns that `peer` has rejected a hello under `key`, and sees to a new one. Returns what to tell the calls that wait.
    fn on_reject(&self, role: Option<RoleId>, peer: SocketAddr, key: KeyId) -> Refusal;

    /// The role of a call by this DNS name, if the name is to be checked.
    fn role_for_host(&self, host: &str) -> Option<RoleId>;

    /// The role of a call that demands this identity of its server, or with `None` any certificate that is trusted.
    fn role_for_identity(&self, identity: Option<&str>) -> RoleId;
}

/// What an endpoint that has a certificate does with shared keys. A fleet moves from keys by taking these in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SharedKeys {
    /// It accepts both, and calls with its key.
    Call,
    /// It accepts both, and calls with its certificate.
    Accept,
    /// It has only its certificate.
    #[default]
    Refuse,
}

impl std::str::FromStr for SharedKeys {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "call" => Ok(Self::Call),
            "accept" => Ok(Self::Accept),
            "refuse" => Ok(Self::Refuse),
            _ => Err("`shared_keys` is `call`, `accept` or `refuse`"),
        }
    }
}

/// One key, or the lack of one, ready for handshakes.
#[derive(Debug)]
pub struct Credential {
    /// Its name.
    pub id: KeyId,
    pub(super) key: Key,
    pub(super) role: Option<Box<str>>,
    /// Its place among the endpoint's shared keys.
    pub(super) position: usize,
    pub(super) signer: Option<hmac::Key>,
    /// For a pair key, what the peer's certificate names.
    pub(super) names: Arc<[Box<str>]>,
    /// For a caller's pair key.
    is_used: AtomicBool,
    is_retired: AtomicBool,
}

impl Credential {
    pub(super) fn none() -> Self {
        Self { id: KeyId(0, None), signer: None, ..Self::new(None, Key::from([0; 32])) }
    }

    pub(super) fn new(role: Option<&str>, key: Key) -> Self {
        let id = u32::from_be_bytes(expand(&key.0, &[b"lanebreak key id"]));
        let signer = hmac::Key::new(hmac::HMAC_SHA256, &expand::<32>(&key.0, &[b"lanebreak handshake"]));
        let (id, role, (names, is_used, is_retired)) =
            (KeyId(id.max(1), None), role.map(Box::from), Default::default());
        Self { id, key, role, position: 0, signer: Some(signer), names, is_used, is_retired }
    }

    pub(super) fn at(self, position: usize) -> Self {
        Self { position, ..self }
    }

    /// A pair key, with a peer whose certificate has these `names`.
    pub fn of_pair(on_the_wire: u32, key: Key, names: Arc<[Box<str>]>) -> Self {
        static SERIALS: AtomicU32 = AtomicU32::new(0);
        let serial = NonZeroU32::new(SERIALS.fetch_add(1, Relaxed)).unwrap_or(NonZeroU32::MAX);
        Self { id: KeyId(on_the_wire, Some(serial)), names, ..Self::new(None, key) }
    }

    /// Keeps new calls out of the sessions of this pair key.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    /// Whether a call has wanted this pair key since this was last asked.
    pub fn take_use(&self) -> bool {
        self.is_used.swap(false, Relaxed)
    }

    /// Notes that a call wants this pair key, and returns whether it may have it.
    #[inline]
    pub(super) fn try_use(&self) -> bool {
        // Cores share the flag's cache line for as long as they only read it.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        !self.is_retired.load(Relaxed)
    }

    /// The trailer of a handshake packet.
    pub fn sign(&self, packet: &[u8]) -> Trailer {
        match &self.signer {
            Some(signer) => *hmac::sign(signer, packet).as_ref().first_chunk().expect("SHA-256 has 32 bytes"),
            None => cipher::checksum([0; 16], packet, &[]),
        }
    }

    /// Whether the trailer of a handshake packet authenticates all before it, extensions included.
    pub fn verify(&self, packet: &[u8]) -> bool {
        packet.split_last_chunk().is_some_and(|(signed, trailer): (_, &Trailer)| {
            constant_time::verify_slices_are_equal(&self.sign(signed), trailer).is_ok()
        })
    }

    /// The secret of the session that these four values name (rule K2).
    pub(crate) fn secret(
        &self,
        server: WireAddress,
        nonce: &[u8; 16],
        incarnation: &[u8; 8],
        session: u64,
    ) -> Secret {
        let info = [b"lanebreak session", server.as_bytes(), nonce, incarnation, &session.to_be_bytes()];
        Secret {
            bytes: expand(&self.key.0, &info),
            encrypt: self.signer.is_some(),
            data_width: Width::Narrow,
        }
    }
}
