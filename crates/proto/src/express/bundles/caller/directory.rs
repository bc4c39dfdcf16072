//! An endpoint's sessions as a caller, which all of its calling shards share.
//!
//! What must stay true: a shard opens its channel of a session at most once, since a second opening would repeat numbers and nonces.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Recipient;
use super::server_clock::ServerClock;
use crate::crypto::{KeyId, Secret, expand};
use crate::express::Incarnation;
use crate::own_addresses::OwnAddresses;
use crate::units::{SessionId, Time, Token};
use crate::wire::Parameters;

/// After this much silence a session is checked before a call is trusted to it (rule S5).
const TRUSTED_FOR: Duration = Duration::from_millis(750);
/// Shards extend that trust in steps of at least this much, so that they do not contend for it.
const TRUST_STEP: Duration = Duration::from_millis(10);

/// The latest session with each peer, for as long as any shard has a channel of it.
pub struct Directory {
    /// The secret from which our name at each server is made.
    pub(super) identity: [u8; 32],
    pub(super) own_addresses: Arc<OwnAddresses>,
    sessions: Mutex<FxHashMap<SocketAddr, Weak<Session>>>,
}

/// What a welcome has said, and what the shards have learned since.
pub struct Session {
    pub name: SessionId,
    pub incarnation: Incarnation,
    pub key: KeyId,
    pub secret: Secret,
    pub theirs: Parameters,
    pub token: Token,
    pub clock: ServerClock,
    pub trust: Trust,
    /// A bit for each channel that has been opened.
    pub opened: AtomicU16,
    /// The directory has a later one.
    pub is_superseded: AtomicBool,
}

/// Until when a server is likely to have a session still.
#[derive(Default)]
pub struct Trust(AtomicU64);

impl Trust {
    pub fn holds(&self, time: Time) -> bool {
        time < Time(self.0.load(Relaxed))
    }

    /// The server has answered a packet that left at `sent_at`.
    pub fn prove(&self, sent_at: Time) {
        if !self.holds(sent_at + (TRUSTED_FOR - TRUST_STEP)) {
            self.0.fetch_max((sent_at + TRUSTED_FOR).0, Relaxed);
        }
    }

    pub fn proven_at(&self) -> Time {
        Time(self.0.load(Relaxed)) - TRUSTED_FOR
    }

    pub fn withdraw(&self) {
        self.0.store(0, Relaxed);
    }
}

impl Session {
    /// A server's clock begins with the server.
    #[inline]
    pub fn recipient(&self, now: Time) -> Recipient {
        Recipient { incarnation: self.incarnation, began_by: now - (self.clock.at(now) - Time(0)) }
    }

    /// Returns whether the channel was unused.
    pub fn take_channel(&self, index: u8) -> bool {
        self.opened.fetch_or(1 << index, Relaxed) & 1 << index == 0
    }

    pub fn is_unused_by(&self, index: u8) -> bool {
        self.opened.load(Relaxed) & 1 << index == 0
    }
}

impl Directory {
    /// `seed` must be random and secret.
    pub fn new(seed: [u8; 32]) -> Arc<Self> {
        let (own_addresses, sessions) = Default::default();
        Arc::new(Self { identity: expand(&seed, &[b"identity"]), own_addresses, sessions })
    }

    pub(super) fn find(&self, peer: SocketAddr) -> Option<Arc<Session>> {
        self.sessions().get(&peer)?.upgrade()
    }

    pub(super) fn insert(&self, peer: SocketAddr, session: &Arc<Session>) {
        if let Some(earlier) =
            self.sessions().insert(peer, Arc::downgrade(session)).and_then(|it| it.upgrade())
        {
            earlier.is_superseded.store(true, Relaxed);
        }
    }

    /// Comes after a shard has let go of its session with `peer`.
    pub(super) fn tidy(&self, peer: SocketAddr) {
        let mut sessions = self.sessions();
        if sessions.get(&peer).is_some_and(|session| session.strong_count() == 0) {
            sessions.remove(&peer);
        }
    }

    /// How many peers it has a session with.
    pub fn peers(&self) -> usize {
        self.sessions().len()
    }

    fn sessions(&self) -> MutexGuard<'_, FxHashMap<SocketAddr, Weak<Session>>> {
        self.sessions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
