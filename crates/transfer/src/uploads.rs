//! What a server remembers of the latest push to each name. The table is bounded.
//!
//! Forgetting is always safe: the push begins again, and the fence says whether it may.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::commit::Decision;
use crate::error::ServerError;
use crate::fence::Admission;
use crate::message::{NameHash, Ticket};
use crate::quota::Permit;
use crate::{Draft, lock, try_lock};

/// The most names whose pushes are remembered. Far fewer can have a draft or a request, so there is always one to forget.
const MAX_NAMES: usize = 2_048;
/// A push that has not been heard from for this long is forgotten. A draft on disk stays there.
const FORGET_AFTER: Duration = Duration::from_secs(30);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Uploads(Arc<Mutex<Table>>);

struct Table {
    /// With when each was last asked for.
    by_name: HashMap<String, (Arc<Entry>, Instant)>,
    swept_at: Instant,
    /// Whether a thread sweeps it. An idle server gets no request that could.
    has_sweeper: bool,
}

#[derive(Default)]
pub(crate) struct Entry {
    pub upload: Mutex<Upload>,
    /// With the ticket that it is for. It is apart from the upload, which is locked throughout a commit.
    pub decision: Mutex<(Ticket, Arc<Decision>)>,
    committing: Mutex<()>,
    name: NameHash,
}

#[derive(Default)]
pub(crate) struct Upload {
    pub admission: Option<Admission>,
    pub ticket: Ticket,
    pub state: State,
}

#[derive(Default)]
pub(crate) enum State {
    #[default]
    Closed,
    Open {
        draft: Box<dyn Draft>,
        length: u64,
        _permit: Permit,
    },
    /// Kept so that a commit whose response was lost can be asked for again.
    Committed(Result<(), ServerError>),
}

impl Entry {
    /// A commit can take minutes. Callers ask again meanwhile, and must not each take a thread to wait for it.
    pub fn exclude_commits(&self) -> Result<MutexGuard<'_, ()>, ServerError> {
        try_lock(&self.committing).ok_or(ServerError::Busy)
    }
}

impl Uploads {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(Table { by_name: HashMap::new(), swept_at: now, has_sweeper: false })))
    }

    pub fn get(&self, name: &str, now: Instant) -> Option<Arc<Entry>> {
        lock(&self.0).touch(name, now)
    }

    /// Of the push that holds `ticket`. It waits for no upload.
    pub fn decision(&self, ticket: Ticket) -> Option<Arc<Decision>> {
        lock(&self.0).by_name.values().find_map(|(entry, _)| {
            let (holder, decision) = &*lock(&entry.decision);
            (*holder == ticket).then(|| decision.clone())
        })
    }

    /// Puts off the forgetting of `name`.
    pub fn keep(&self, name: NameHash, now: Instant) {
        let mut table = lock(&self.0);
        table
            .by_name
            .values_mut()
            .filter(|(entry, _)| entry.name == name)
            .for_each(|(_, asked_at)| *asked_at = now);
    }

    pub fn get_or_add(&self, name: &str, now: Instant) -> Arc<Entry> {
        let mut table = lock(&self.0);
        let forgotten = table.sweep(now);
        let entry = table.touch(name, now).unwrap_or_else(|| table.add(name, now));
        if !table.has_sweeper {
            let swept = Arc::downgrade(&self.0);
            let sweeper = thread::Builder::new().name("lb-drafts".into());
            table.has_sweeper = sweeper.spawn(move || sweep_until_empty(&swept)).is_ok();
        }
        // Freeing a draft takes a while.
        drop((table, forgotten));
        entry
    }
}

/// Or until the table has gone.
fn sweep_until_empty(table: &Weak<Mutex<Table>>) {
    loop {
        thread::sleep(SWEEP_EVERY);
        let Some(table) = table.upgrade() else { return };
        let mut locked = lock(&table);
        let forgotten = locked.sweep(Instant::now());
        let is_empty = locked.by_name.is_empty();
        locked.has_sweeper = !is_empty;
        drop(locked);
        drop(table);
        // A store's draft may panic as it is dropped.
        let _ = catch_unwind(AssertUnwindSafe(|| drop(forgotten)));
        if is_empty {
            return;
        }
    }
}

impl Table {
    fn touch(&mut self, name: &str, now: Instant) -> Option<Arc<Entry>> {
        let (entry, asked_at) = self.by_name.get_mut(name)?;
        *asked_at = now;
        Some(entry.clone())
    }

    fn add(&mut self, name: &str, now: Instant) -> Arc<Entry> {
        if self.by_name.len() >= MAX_NAMES {
            let idle = self.by_name.iter().filter(|(_, (entry, _))| {
                Arc::strong_count(entry) == 1 && !matches!(lock(&entry.upload).state, State::Open { .. })
            });
            if let Some(oldest) =
                idle.min_by_key(|(_, (_, asked_at))| *asked_at).map(|(name, _)| name.clone())
            {
                self.by_name.remove(&oldest);
            }
        }
        let entry = Arc::new(Entry { name: NameHash::of(name), ..Entry::default() });
        self.by_name.insert(name.into(), (entry.clone(), now));
        entry
    }

    fn sweep(&mut self, now: Instant) -> Vec<Arc<Entry>> {
        if now < self.swept_at + SWEEP_EVERY {
            return Vec::new();
        }
        self.swept_at = now;
        self.by_name
            .extract_if(|_, (entry, asked_at)| {
                now > *asked_at + FORGET_AFTER && Arc::strong_count(entry) == 1
            })
            .map(|(_, (entry, _))| entry)
            .collect()
    }
}

#[cfg(test)]
#[path = "uploads_tests.rs"]
mod tests;
