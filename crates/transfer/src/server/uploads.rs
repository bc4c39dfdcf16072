//! What a server remembers of the latest push to each name. The table is bounded.
//!
//! Forgetting is always safe: the push begins again, and the fence says whether it may.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use crate::common::error::ServerError;
use crate::common::fence::Version;
use crate::common::fence::{Admission, Claim};
use crate::common::message::{NameHash, Ticket};
use crate::common::quota::Permit;
use crate::common::sweeper::{FORGET_AFTER, SWEEP_EVERY, Swept};
use crate::disk::baseline::{Ctime, Sighting};
use crate::disk::commit::Decision;
use crate::disk::pusher::Pusher;
use crate::disk::store::Draft;
use crate::lock;
use crate::try_lock;

/// The most names whose pushes are remembered. Far fewer can have a draft or a request, so there is always one to forget.
const MAX_NAMES: usize = 2_048;

pub(crate) struct Uploads(Arc<Mutex<Table>>);

struct Table {
    /// By a name with no link among its folders, and with when each was last asked for.
    by_name: HashMap<String, (Arc<Entry>, Instant)>,
    swept_at: Instant,
    has_sweeper: bool,
}

#[derive(Default)]
pub(crate) struct Entry {
    pub upload: Mutex<Upload>,
    /// With the ticket that it is for. It is apart from the upload, which is locked throughout a commit.
    pub decision: Mutex<(Ticket, Arc<Decision>)>,
    committing: Mutex<()>,
    /// By which the holder of that ticket reaches the object, which links may give several.
    pub name: Mutex<NameHash>,
}

#[derive(Default)]
pub(crate) struct Upload {
    pub admission: Option<Admission>,
    pub ticket: Ticket,
    /// Who opened the draft.
    pub pusher: Pusher,
    /// Whether a folder keeps the draft, though the store may hide that folder.
    pub is_in_a_folder: bool,
    /// The file that the draft may replace, as its push first saw it. After a commit it is the new file.
    pub sighting: Option<Sighting>,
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
    /// The disk is full. The draft is closed, so that it can make way, and every piece on its way is told why.
    Full(ServerError),
    /// Kept so that a commit whose response was lost can be asked for again.
    Committed(Result<(), ServerError>),
}

impl Upload {
    /// The file that is there `now`, as it was when `claim` came to name it. The pusher has shown the claim with `ctime`.
    pub fn first_sighting(
        &self,
        claim: &Claim,
        ctime: Ctime,
        current: Option<Version>,
        now: Sighting,
    ) -> Sighting {
        let earlier = self.sighting.filter(|earlier| earlier.version == now.version);
        let made_here = earlier.filter(|_| self.admission.is_some_and(|it| it.has_written(current)));
        if claim.replaces != current {
            // The claim inherits the file from the earlier push.
            earlier.unwrap_or(now)
        } else if ctime == Ctime::UNKNOWN && !claim.has_been_admitted {
            now
        } else {
            // A claim that came just after a commit's rename has a ctime which that commit's last steps then moved.
            made_here.filter(|made| made.ctime > ctime).unwrap_or(Sighting { ctime, ..now })
        }
    }
}

impl Entry {
    pub fn decision_of(&self, ticket: Ticket) -> Option<Arc<Decision>> {
        let (holder, decision) = &*lock(&self.decision);
        (*holder == ticket).then(|| decision.clone())
    }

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

    /// That of the push which holds `ticket`, though its `name` lead through a link.
    pub fn held_by(&self, ticket: Ticket, name: &str, now: Instant) -> Option<Arc<Entry>> {
        let hash = NameHash::of(name);
        let is_held = |entry: &Arc<Entry>| entry.decision_of(ticket).is_some() && *lock(&entry.name) == hash;
        self.get(name, now).filter(is_held).or_else(|| {
            let mut table = lock(&self.0);
            let (entry, asked_at) = table.by_name.values_mut().find(|(entry, _)| is_held(entry))?;
            *asked_at = now;
            Some(entry.clone())
        })
    }

    /// Of the push that holds `ticket`. It waits for no upload.
    pub fn decision(&self, ticket: Ticket) -> Option<Arc<Decision>> {
        lock(&self.0).by_name.values().find_map(|(entry, _)| entry.decision_of(ticket))
    }

    /// Puts off the forgetting of `name`.
    pub fn keep(&self, name: NameHash, now: Instant) {
        let mut table = lock(&self.0);
        table
            .by_name
            .values_mut()
            .filter(|(entry, _)| *lock(&entry.name) == name)
            .for_each(|(_, asked_at)| *asked_at = now);
    }

    pub fn get_or_add(&self, name: &str, now: Instant) -> Arc<Entry> {
        let mut table = lock(&self.0);
        let forgotten = table.sweep(now);
        let entry = table.touch(name, now).unwrap_or_else(|| table.add(name, now));
        table.keep_swept(&self.0);
        drop((table, forgotten));
        entry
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
        let entry = Arc::new(Entry { name: NameHash::of(name).into(), ..Entry::default() });
        self.by_name.insert(name.into(), (entry.clone(), now));
        entry
    }
}

impl Swept for Table {
    type Push = Arc<Entry>;

    fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    fn has_sweeper(&mut self) -> &mut bool {
        &mut self.has_sweeper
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
