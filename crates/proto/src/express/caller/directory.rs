//! An endpoint's sessions as a caller, which all of its calling shards share.
//!
//! What must stay true: a shard opens its channel of a session at most once, since a second opening would repeat numbers and nonces.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use super::Recipient;
use super::expectations::Expectations;
use super::goodbyes::Goodbye;
use super::monitor::Monitor;
use super::network::Findings;
use super::server_clock::ServerClock;
use crate::crypto::{Credential, RoleId, Secret, expand};
use crate::express::Incarnation;
use crate::express::page::Intake;
use crate::own_addresses::OwnAddresses;
use crate::units::{SessionId, Time};
use crate::wire::Parameters;
use crate::wire::bundle::Echo;

/// After this much silence a session is checked before a call is trusted to it (rule S5).
const TRUSTED_FOR: Duration = Duration::from_millis(750);
/// Shards extend that trust in steps of at least this much, so that they do not contend for it.
const TRUST_STEP: Duration = Duration::from_millis(10);

/// Whom a call is for, and with which key. Each has sessions of its own (rule K8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Callee {
    pub address: SocketAddr,
    /// `None` calls with the first key.
    pub role: Option<RoleId>,
}

/// The latest session with each peer, for as long as any shard has a channel of it.
pub struct Directory {
    /// The secret from which our name at each server is made.
    pub(super) identity: [u8; 32],
    pub(super) own_addresses: Arc<OwnAddresses>,
    /// Which peers are silent.
    pub monitor: Arc<Monitor>,
    pub(crate) expectations: Expectations,
    pub(crate) intake: Arc<Intake>,
    entries: Mutex<BTreeMap<Callee, Entry>>,
}

#[derive(Default)]
struct Entry {
    session: Weak<Session>,
    /// The shard that has sent the latest hello, and until when its welcome is expected.
    hello: (u8, Time),
}

/// What a welcome has said, and what the shards have learned since.
pub struct Session {
    pub name: SessionId,
    pub credential: Arc<Credential>,
    pub incarnation: Incarnation,
    /// The server has had its address since this time or longer.
    pub opened_at: Time,
    /// For how long the server had had its address by then, by its own word.
    pub address_age_ms: u32,
    /// And for how long it had run, at least.
    pub age: Time,
    /// How long the session's first hello took, if that is the one which was answered.
    pub prompt_rtt: Option<Duration>,
    pub secret: Secret,
    pub theirs: Parameters,
    /// Its server keeps its watermarks for a successor (rule S8).
    pub has_watermark: bool,
    pub findings: Findings,
    pub clock: ServerClock,
    pub trust: Trust,
    /// A bit for each channel that has been opened.
    pub opened: AtomicU16,
    /// The directory has a later one.
    pub is_superseded: AtomicBool,
    pub goodbye: Goodbye,
}

/// Until when a server is likely to have a session still.
#[derive(Default)]
pub struct Trust(AtomicU64);

impl Trust {
    pub fn holds(&self, time: Time) -> bool {
        time < Time(self.0.load(Relaxed))
    }

    /// The server has shown that it had the session at `sent_at`.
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
    #[inline]
    pub fn recipient(&self) -> Recipient {
        let had_address_by = self.opened_at - Duration::from_millis(self.address_age_ms.into());
        Recipient { incarnation: self.incarnation, began_by: self.clock.began_by().min(had_address_by) }
    }

    /// Takes the `echo` of a frame that left at `asked_at`.
    #[inline]
    pub(super) fn take_echo(&self, now: Time, (asked_at, arrived_at): (Time, Time), echo: &Echo) {
        self.clock.on_reading((now, arrived_at), echo.clock);
        // The server still had the session when it let go of the echo.
        self.trust.prove((asked_at + echo.held).min(arrived_at));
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
        let (own_addresses, monitor, expectations, intake, entries) = Default::default();
        Arc::new(Self {
            identity: expand(&seed, &[b"identity"]),
            own_addresses,
            monitor,
            expectations,
            intake,
            entries,
        })
    }

    pub(super) fn find(&self, callee: Callee) -> Option<Arc<Session>> {
        self.entries().get(&callee)?.session.upgrade()
    }

    pub(super) fn insert(&self, callee: Callee, session: &Arc<Session>) {
        let entry = Entry { session: Arc::downgrade(session), ..Entry::default() };
        if let Some(earlier) = self.entries().insert(callee, entry).and_then(|it| it.session.upgrade()) {
            earlier.is_superseded.store(true, Relaxed);
        }
    }

    /// Notes that `shard` sends a hello, and expects its welcome `until` then. Returns `false`, and notes nothing, if another
    /// shard expects one now.
    pub(super) fn claim_hello(&self, now: Time, callee: Callee, (shard, until): (u8, Time)) -> bool {
        let mut entries = self.entries();
        let hello = &mut entries.entry(callee).or_default().hello;
        let is_free = hello.0 == shard || now >= hello.1;
        if is_free {
            *hello = (shard, until);
        }
        is_free
    }

    /// The first callee on the host of `address` whose port is higher, among those that have a session.
    pub(super) fn next_on_host(&self, address: SocketAddr) -> Option<Callee> {
        let (entries, last) = (self.entries(), Callee { address, role: Some(RoleId(u32::MAX)) });
        let mut later =
            entries.range((Excluded(last), Unbounded)).take_while(|(it, _)| it.address.ip() == address.ip());
        later.find(|(_, entry)| entry.session.strong_count() > 0).map(|(&callee, _)| callee)
    }

    /// Comes after a shard has forgotten `callee`.
    pub(super) fn tidy(&self, callee: Callee) {
        let mut entries = self.entries();
        if entries.get(&callee).is_some_and(|entry| entry.session.strong_count() == 0) {
            entries.remove(&callee);
        }
    }

    /// How many peers it has a session with, or is making one with.
    #[cfg(any(test, fuzzing))]
    pub fn peers(&self) -> usize {
        self.entries().len()
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<Callee, Entry>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
