//! The keys that an endpoint holds now, and the peers to which it shows another than its first.
//!
//! Each change has a serial number. The partitions get their copies outside the lock, and keep the highest.

use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanebreak_proto::{KeyId, Keys};
use rustc_hash::FxHashMap;

use super::freshness::Freshness;
use super::policy::{Access, Policy, Standing};
use crate::clock::Clock;

pub(crate) struct Keyring {
    held: Mutex<Held>,
    policy: Policy,
    pub freshness: Arc<Freshness>,
    /// Counts the changes of the keys themselves.
    edition: AtomicU64,
}

struct Held {
    keys: Keys,
    /// One for each of the keys that a caller has shown. Its callers' [`Access`] sees it go.
    standings: FxHashMap<KeyId, Arc<()>>,
    /// One role for each guard that names the peer. The last counts.
    roles_by_peer: FxHashMap<SocketAddr, Vec<Arc<str>>>,
    serial: u64,
}

impl Keyring {
    pub fn new(keys: Keys, policy: Policy, clock: Clock) -> Self {
        let held =
            Held { keys, standings: FxHashMap::default(), roles_by_peer: FxHashMap::default(), serial: 0 };
        Self { held: held.into(), policy, freshness: Freshness::new(clock).into(), edition: 1.into() }
    }

    pub fn keys(&self) -> Keys {
        self.held().keys.clone()
    }

    /// This and the next two return what the partitions must be given.
    pub fn replace(&self, keys: Keys) -> Keys {
        self.change(|held| {
            held.standings.retain(|&key, _| keys.role_of(key).is_some());
            held.keys = keys;
            self.edition.fetch_add(1, Release);
        })
    }

    pub fn bind(&self, role: &Arc<str>, peers: &[SocketAddr]) -> Keys {
        self.change(|held| {
            for &peer in peers {
                held.roles_by_peer.entry(peer).or_default().push(role.clone());
            }
        })
    }

    /// Undoes the [`bind`](Self::bind) that was given this very `Arc`.
    pub fn unbind(&self, role: &Arc<str>) -> Keys {
        self.change(|held| {
            held.roles_by_peer.retain(|_, roles| {
                roles.retain(|bound| !Arc::ptr_eq(bound, role));
                !roles.is_empty()
            })
        })
    }

    fn change(&self, change: impl FnOnce(&mut Held)) -> Keys {
        let held = &mut *self.held();
        change(held);
        held.serial += 1;
        let roles = held.roles_by_peer.iter().filter_map(|(&peer, roles)| Some((peer, &**roles.last()?)));
        held.keys.for_peers(held.serial, roles)
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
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

/// While this is kept, its endpoint [calls some peers as a role](crate::Endpoint::call_as).
#[must_use = "the peers are called with the first key again once this is dropped"]
pub struct RoleGuard(Box<dyn Fn() + Send + Sync>);

impl RoleGuard {
    pub(crate) fn new(unbind: impl Fn() + Send + Sync + 'static) -> Self {
        Self(Box::new(unbind))
    }
}

impl Drop for RoleGuard {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl fmt::Debug for RoleGuard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("RoleGuard").finish_non_exhaustive()
    }
}
