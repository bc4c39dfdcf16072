//! The keys that an endpoint holds now, and the peers to which it shows another than its first.
//!
//! Each change has a serial number. The partitions may get their copies out of order, and keep the highest.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanebreak_proto::{KeyId, Keys, RoleId};
use rustc_hash::FxHashMap;

use super::claims::{Claimant, Claims};
use super::freshness::Freshness;
use super::policy::{Access, Policy, Standing};
use crate::clock::Clock;

pub(crate) struct Keyring {
    held: Mutex<Held>,
    policy: Policy,
    pub freshness: Arc<Freshness>,
    /// Counts the changes of the keys themselves.
    edition: AtomicU64,
    /// Whether any guard has ever been made.
    has_claims: AtomicBool,
}

struct Held {
    keys: Keys,
    /// One for each of the keys that a caller has shown. Its callers' [`Access`] sees it go.
    standings: FxHashMap<KeyId, Arc<()>>,
    claims: Claims,
    serial: u64,
}

impl Keyring {
    pub fn new(keys: Keys, policy: Policy, clock: Clock) -> Self {
        let held = Held { keys, standings: FxHashMap::default(), claims: Claims::default(), serial: 0 };
        Self {
            held: held.into(),
            policy,
            freshness: Freshness::new(clock).into(),
            edition: 1.into(),
            has_claims: false.into(),
        }
    }

    pub fn keys(&self) -> Keys {
        self.held().keys.clone()
    }

    pub fn first_role(&self) -> RoleId {
        self.held().keys.first_role()
    }

    /// Returns what the partitions must be given.
    pub fn replace(&self, keys: Keys) -> Keys {
        let mut held = self.held();
        held.standings.retain(|&key, _| keys.role_of(key).is_some());
        held.keys = keys;
        self.edition.fetch_add(1, Release);
        held.next_version()
    }

    pub(super) fn new_claimant(&self, role: &str, is_service: bool) -> Claimant {
        self.has_claims.store(true, Release);
        self.held().claims.new_claimant(role, is_service)
    }

    pub(super) fn has_claims(&self) -> bool {
        self.has_claims.load(Acquire)
    }

    pub(super) fn read_claims<R>(&self, read: impl FnOnce(&Claims) -> R) -> R {
        read(&self.held().claims)
    }

    /// `change` says whether it has changed anything. Then `queue` runs under the lock, so whoever sees the change may make a
    /// call that relies on it.
    pub(super) fn change_claims(&self, change: impl FnOnce(&mut Claims) -> bool, queue: impl FnOnce(&Keys)) {
        let mut held = self.held();
        if change(&mut held.claims) {
            queue(&held.next_version());
        }
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Held {
    fn next_version(&mut self) -> Keys {
        self.serial += 1;
        self.keys.for_roles(self.serial, &self.claims.roles, self.claims.roles_by_peer())
    }
}

/// One partition's table of what each key may do. Partitions share no reference count through it.
#[derive(Default)]
pub(crate) struct AccessCache {
    edition: u64,
    by_key: FxHashMap<KeyId, Access>,
}

impl AccessCache {
    /// `None` if the key has just been removed.
    pub fn of(&mut self, key: KeyId, keyring: &Keyring) -> Option<Access> {
        let edition = keyring.edition.load(Acquire);
        if std::mem::replace(&mut self.edition, edition) != edition {
            self.by_key.clear();
        }
        self.by_key.get(&key).cloned().or_else(|| {
            let Held { keys, standings, .. } = &mut *keyring.held();
            let (role, key_held) = (keys.role_of(key)?, Arc::downgrade(standings.entry(key).or_default()));
            let access =
                keyring.policy.access_of(role, Standing { key_held, freshness: keyring.freshness.clone() });
            self.by_key.insert(key, access.clone());
            Some(access)
        })
    }
}
