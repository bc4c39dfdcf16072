//! The keys that an endpoint holds now, and the peers to which it shows another than its first.
//!
//! Each change has a serial number. The partitions may get their copies out of order, and keep the highest.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use lanebreak_proto::{KeyId, Keys, PairKeys, RoleId, SharedKeys};
use rustc_hash::FxHashMap;

use super::claims::{Claimant, Claims};
use super::freshness::Freshness;
use super::policy::{Access, Caller, Policy, Standing};
use crate::base::clock::Clock;

pub(crate) struct Keyring {
    held: Mutex<Held>,
    policy: Policy,
    pairs: Option<(Arc<dyn PairKeys>, SharedKeys)>,
    #[cfg(feature = "tls")]
    pub certified: OnceLock<super::certified::Certified>,
    pub freshness: Arc<Freshness>,
    /// The same for the CA file and the CRL file.
    pub trust_freshness: Arc<Freshness>,
    /// Counts the changes of the keys themselves.
    edition: AtomicU64,
    /// Whether any guard has ever been made.
    has_claims: AtomicBool,
    on_keys_gone: OnceLock<Listener>,
}

type Listener = Box<dyn Fn(&Keys) + Send + Sync>;

struct Held {
    keys: Keys,
    /// One for each of the keys that a caller has shown. Its callers' [`Access`] sees it go.
    standings: FxHashMap<KeyId, Arc<()>>,
    claims: Claims,
    serial: u64,
}

impl Keyring {
    pub fn new(keys: Keys, policy: Policy, clock: Clock) -> Self {
        let pairs = keys.pairs();
        let held = Held { keys, standings: FxHashMap::default(), claims: Claims::default(), serial: 0 };
        Self {
            held: held.into(),
            policy,
            pairs,
            #[cfg(feature = "tls")]
            certified: Default::default(),
            freshness: Freshness::new(clock).into(),
            trust_freshness: Freshness::new(clock).into(),
            edition: 1.into(),
            has_claims: false.into(),
            on_keys_gone: OnceLock::new(),
        }
    }

    pub fn keys(&self) -> Keys {
        self.held().keys.clone()
    }

    /// The same, with the role in which each peer is called.
    pub fn calling_keys(&self) -> Keys {
        self.held().version()
    }

    pub fn first_role(&self) -> RoleId {
        self.held().keys.first_role()
    }

    /// Returns what the partitions must be given.
    pub fn replace(&self, keys: Keys) -> Keys {
        let mut held = self.held();
        held.keys = keys.with_pairs(self.pairs.clone());
        self.on_change(&mut held)
    }

    /// The same, once some callers' pair keys have gone.
    #[cfg(feature = "tls")]
    pub fn forget_lost_pairs(&self) -> Keys {
        self.on_change(&mut self.held())
    }

    /// Has `tell` given the keys that are left, whenever some may have gone. It runs under the keyring's lock.
    #[cfg(feature = "tcp")]
    pub fn report_keys_gone(&self, tell: impl Fn(&Keys) + Send + Sync + 'static) {
        self.on_keys_gone.get_or_init(|| Box::new(tell));
    }

    fn on_change(&self, held: &mut Held) -> Keys {
        let Held { keys, standings, .. } = held;
        standings.retain(|&key, _| keys.holds(key));
        self.on_keys_gone.get().inspect(|tell| tell(keys));
        self.edition.fetch_add(1, Release);
        held.next_version()
    }

    #[cfg(feature = "tls")]
    pub fn has_shared_key(&self, on_the_wire: u32) -> bool {
        self.held().keys.role_of(KeyId::of_hello(on_the_wire)).is_some()
    }

    /// The role that checks the server's certificate for the host in `HOST:PORT`, if calls by that name do.
    #[inline]
    pub fn role_for_name<'a>(&self, name: impl FnOnce() -> Option<&'a str>) -> Option<RoleId> {
        let (pairs, _) = self.pairs.as_ref().filter(|_| self.calls_by_certificate())?;
        pairs.role_for_host(name()?.rsplit_once(':')?.0)
    }

    /// The role that demands this identity of a server, or any certificate. `None` if the endpoint has none of its own.
    pub fn role_for_identity(&self, identity: Option<&str>) -> Option<RoleId> {
        Some(self.pairs.as_ref()?.0.role_for_identity(identity))
    }

    pub fn has_certificate(&self) -> bool {
        self.pairs.is_some()
    }

    pub fn calls_by_certificate(&self) -> bool {
        self.pairs.as_ref().is_some_and(|(_, shared_keys)| *shared_keys != SharedKeys::Call)
    }

    #[cfg(feature = "admin")]
    pub fn readiness(&self) -> Result<(), crate::lanes::health::Unready> {
        #[cfg(feature = "tls")]
        self.certified.get().map(|it| it.readiness()).transpose()?;
        Ok(())
    }

    /// Returns once any TCP port is free.
    pub fn close(&self) {
        #[cfg(feature = "tls")]
        self.certified.get().into_iter().for_each(|it| it.threads.stop());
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
        self.version()
    }

    fn version(&self) -> Keys {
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
            // A shared key may have another role now.
            self.by_key.retain(|key, access| key.is_of_a_pair() && !access.has_lost_key());
        }
        self.by_key.get(&key).cloned().or_else(|| {
            let Held { keys, standings, .. } = &mut *keyring.held();
            let caller = match key.is_of_a_pair() {
                true => Caller::Certificate(keys.names_of(key)?),
                false => Caller::Key(keys.role_of(key)?.map(Box::from)),
            };
            let freshness = if key.is_of_a_pair() { &keyring.trust_freshness } else { &keyring.freshness };
            let key_held = Arc::downgrade(standings.entry(key).or_default());
            let access =
                keyring.policy.access_of(caller, Standing { key_held, freshness: freshness.clone() });
            self.by_key.insert(key, access.clone());
            Some(access)
        })
    }
}
