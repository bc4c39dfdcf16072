//! The pair keys that this endpoint accepts.
//!
//! What must stay true: a key outlives the time that its caller was granted by long enough for the last call to end.
//! It goes at once if its certificate is no longer accepted.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant, SystemTime};

use lanebreak_proto::{Credential, Key};

use crate::exchange::Grant;
use crate::trust::{Distrust, Trust, Verified};
use crate::{read, write};

/// The period of forward secrecy: a process that is broken into holds no key that is older.
pub const MAX_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// A call's two seconds, and one for a caller that is late to retire its key.
const GRACE: Duration = Duration::from_secs(3);
/// The lanes look through all of their sessions whenever keys go. So one that is merely old waits this long for others.
const DROP_TOGETHER: Duration = Duration::from_secs(30);
/// A caller agrees a key for calls that wait, and no call waits for longer.
const USED_WITHIN: Duration = Duration::from_secs(2);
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
    from: IpAddr,
    added_at: Instant,
    ends_at: Instant,
    /// Whether any hello has named it.
    is_used: AtomicBool,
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
        let table = read(&self.table);
        let entry = table.by_id.get(&id)?;
        entry.is_used.store(true, Relaxed);
        Some(entry.credential.clone())
    }

    pub fn len(&self) -> usize {
        read(&self.table).by_id.len()
    }

    /// Accepts `key` from now on, under an id for which `is_taken` does not hold.
    ///
    /// A handshake may last for seconds, so the caller is judged again. `trust` is asked once the key is in the table, where any later
    /// review finds it.
    pub fn add(
        &self,
        key: Key,
        (caller, from): (Verified, IpAddr),
        is_taken: impl Fn(u32) -> bool,
        trust: impl FnOnce() -> Arc<Trust>,
    ) -> Result<Grant, Distrust> {
        if read(&self.table).bytes >= self.max_bytes {
            self.evict();
        }
        let lifetime =
            Some(lifetime_until(caller.expires_at)).filter(|it| !it.is_zero()).ok_or(Distrust::Expired)?;
        let (id, entry) = loop {
            // Were ids counted, each of a restarted server's would be one that some caller has from its predecessor.
            let id = getrandom::u32().expect("the operating system has randomness");
            if id == 0 || is_taken(id) {
                continue;
            }
            let credential = Credential::of_pair(id, key.clone(), caller.names.clone()).into();
            let (added_at, mut table) = (Instant::now(), write(&self.table));
            if !table.by_id.contains_key(&id) {
                let ends_at = added_at + lifetime;
                let entry =
                    Arc::new(Entry { credential, caller, from, added_at, ends_at, is_used: false.into() });
                table.bytes += entry.bytes();
                table.by_id.insert(id, entry.clone());
                break (id, entry);
            }
        };
        let verdict = trust().check_again(&entry.caller).inspect_err(|_| self.remove(&[entry]));
        verdict.map(|()| Grant { id, lifetime })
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

    /// Makes room, so that whoever floods the table pays for it. Keys that were never used go, if they are many. If not, the identity
    /// that holds the most loses a sixteenth of its keys, from those of its hosts that hold the most, and each host's oldest first.
    fn evict(&self) {
        let mut all = Vec::from_iter(read(&self.table).by_id.values().cloned());
        let now = Instant::now();
        let is_spare = |it: &&Arc<Entry>| !it.is_used.load(Relaxed) && now >= it.added_at + USED_WITHIN;
        let mut doomed = Vec::from_iter(all.iter().filter(is_spare).cloned());
        if doomed.len() <= all.len() / 64 {
            all.sort_by_key(|it| Reverse(it.added_at));
            let (mut by_identity, mut counts) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, usize>::new());
            for entry in &all {
                let newer_of_its_host =
                    counts.entry((entry.from, &entry.caller.chain[0].public_key)).or_default();
                by_identity.entry(&entry.caller.names[0]).or_default().push((*newer_of_its_host, entry));
                *newer_of_its_host += 1;
            }
            let bytes = |keys: &Vec<(_, &Arc<Entry>)>| keys.iter().map(|(_, it)| it.bytes()).sum::<usize>();
            let mut keys = by_identity.into_values().max_by_key(bytes).unwrap_or_default();
            keys.sort_by_key(|&(newer, it)| (Reverse(newer), it.added_at));
            doomed.extend(keys[..keys.len().div_ceil(16)].iter().map(|&(_, it)| it.clone()));
        }
        self.remove(&doomed);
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
