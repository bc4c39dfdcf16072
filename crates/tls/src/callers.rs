//! The pair keys that this endpoint accepts.
//!
//! What must stay true: a key outlives the time that its caller was granted by long enough for the last call to end.
//! It goes at once if its certificate is no longer accepted.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant, SystemTime};

use lanebreak_proto::{Credential, Key};

use crate::exchange::Grant;
use crate::trust::{Trust, Verified};
use crate::{read, write};

/// The period of forward secrecy: a process that is broken into holds no key that is older.
pub const MAX_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// A call's two seconds, and one for a caller that is late to retire its key.
const GRACE: Duration = Duration::from_secs(3);
/// The lanes look through all of their sessions whenever keys go. So one that is merely old waits this long for others.
const DROP_TOGETHER: Duration = Duration::from_secs(30);
/// Over three times what 19,200 callers need while each has a key and its successor.
const MAX_KEYS: usize = 1 << 17;
/// What a key counts for beside its chain.
const KEY_BYTES: usize = 2 << 10;
/// Room for [`MAX_KEYS`] with chains of 2 KiB.
const MAX_BYTES: usize = MAX_KEYS * 2 * KEY_BYTES;

pub struct Callers {
    max_bytes: usize,
    table: RwLock<Table>,
    /// Keys have been evicted since the last review.
    has_evicted: AtomicBool,
}

#[derive(Default)]
struct Table {
    by_id: HashMap<u32, Arc<Entry>>,
    bytes: usize,
}

struct Entry {
    credential: Arc<Credential>,
    caller: Verified,
    ends_at: Instant,
}

impl Entry {
    fn bytes(&self) -> usize {
        KEY_BYTES + self.caller.chain.iter().map(|it| it.der.len()).sum::<usize>().max(KEY_BYTES)
    }
}

impl Default for Callers {
    fn default() -> Self {
        Self { max_bytes: MAX_BYTES, table: RwLock::default(), has_evicted: false.into() }
    }
}

impl Callers {
    pub fn find(&self, id: u32) -> Option<Arc<Credential>> {
        Some(read(&self.table).by_id.get(&id)?.credential.clone())
    }

    pub fn len(&self) -> usize {
        read(&self.table).by_id.len()
    }

    /// Accepts `key` from now on, under an id for which `is_taken` does not hold.
    pub fn add(&self, key: Key, caller: Verified, is_taken: impl Fn(u32) -> bool) -> Grant {
        if read(&self.table).bytes >= self.max_bytes {
            self.evict();
        }
        let lifetime = lifetime_until(caller.expires_at);
        loop {
            // Were ids counted, each of a restarted server's would be one that some caller has from its predecessor.
            let id = getrandom::u32().expect("the operating system has randomness");
            if id == 0 || is_taken(id) {
                continue;
            }
            let credential = Credential::of_pair(id, key.clone(), caller.names.clone()).into();
            let mut table = write(&self.table);
            if !table.by_id.contains_key(&id) {
                let entry = Entry { credential, caller, ends_at: Instant::now() + lifetime };
                table.bytes += entry.bytes();
                table.by_id.insert(id, entry.into());
                return Grant { id, lifetime };
            }
        }
    }

    /// Drops the keys that have ended, and those that `trust` does not accept. Returns whether any key has gone.
    pub fn review(&self, trust: &Trust) -> bool {
        let (now, date) = (Instant::now(), SystemTime::now());
        let has_ended = |it: &Entry| now >= it.ends_at + GRACE || date >= it.caller.expires_at + GRACE;
        let is_in_doubt = |it: &&Arc<Entry>| has_ended(it) || !trust.has_accepted(&it.caller);
        let mut gone = Vec::from_iter(read(&self.table).by_id.values().filter(is_in_doubt).cloned());
        gone.retain(|it| has_ended(it) || trust.check_again(&it.caller).is_err());
        let may_wait = |it: &Arc<Entry>| {
            now < it.ends_at + DROP_TOGETHER && date < it.caller.expires_at && trust.has_accepted(&it.caller)
        };
        if gone.iter().all(may_wait) {
            gone.clear();
        }
        self.remove(&gone);
        self.has_evicted.swap(false, Relaxed) || !gone.is_empty()
    }

    /// Drops the oldest sixteenth of the keys of the identity that holds the most, so that a member which floods pays for it.
    fn evict(&self) {
        let all = Vec::from_iter(read(&self.table).by_id.values().cloned());
        let mut by_identity = HashMap::<_, Vec<_>>::new();
        all.iter().for_each(|it| by_identity.entry(&it.caller.names[0]).or_default().push(it.clone()));
        let bytes = |keys: &Vec<Arc<Entry>>| keys.iter().map(|it| it.bytes()).sum::<usize>();
        let mut keys = by_identity.into_values().max_by_key(bytes).unwrap_or_default();
        keys.sort_by_key(|it| it.ends_at);
        self.remove(&keys[..keys.len().div_ceil(16)]);
        self.has_evicted.store(true, Relaxed);
    }

    /// The lanes wait for the lock, so it is taken for each key, and nothing is freed under it.
    fn remove(&self, entries: &[Arc<Entry>]) {
        for entry in entries {
            let (id, mut table) = (entry.credential.id.on_the_wire(), write(&self.table));
            if table.by_id.get(&id).is_some_and(|it| Arc::ptr_eq(it, entry)) {
                table.by_id.remove(&id);
                table.bytes -= entry.bytes();
            }
        }
    }
}

/// For how long a new key may be used, if a certificate of its pair `expires_at` that time.
pub fn lifetime_until(expires_at: SystemTime) -> Duration {
    expires_at.duration_since(SystemTime::now()).unwrap_or_default().min(MAX_LIFETIME)
}

#[cfg(test)]
#[path = "callers_tests.rs"]
mod tests;
