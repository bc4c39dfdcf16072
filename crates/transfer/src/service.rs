//! The serving end. A pull leaves nothing here. A push that the fence admits gets a ticket, and only the latest
//! ticket for a name can touch its draft, so neither a late call nor a rival push can spoil an object.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{Handler, Request};

use crate::error::Objection;
use crate::fence::{Claim, Fence};
use crate::message::{Header, Offer, Ticket, Verb, hash};
use crate::{Draft, Store};

/// Further pushes wait their turn. Each draft in a folder takes two file descriptors.
const MAX_OPEN_DRAFTS: usize = 256;
/// A push that has not been heard from for this long is forgotten. A draft on disk stays there.
const FORGET_AFTER: Duration = Duration::from_secs(30);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn handler(store: impl Store) -> Handler {
    let uploads = Uploads { by_name: HashMap::new(), swept_at: Instant::now() };
    let service = Service {
        store: Box::new(store),
        fence: Fence::new(),
        uploads: Mutex::new(uploads),
        places: Arc::new(()),
    };
    Handler::blocking(move |request| Ok(service.answer(&request)?))
}

struct Service {
    store: Box<dyn Store>,
    fence: Fence,
    uploads: Mutex<Uploads>,
    /// Each open draft holds a clone.
    places: Arc<()>,
}

struct Uploads {
    /// With when each was last asked for.
    by_name: HashMap<String, (Arc<Mutex<Upload>>, Instant)>,
    swept_at: Instant,
}

#[derive(Default)]
struct Upload {
    /// Of the latest push. After its commit, this may replace what the push wrote.
    claim: Option<Claim>,
    ticket: Ticket,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Closed,
    Open {
        draft: Box<dyn Draft>,
        length: u64,
        _place: Arc<()>,
    },
    /// Kept so that a commit whose response was lost can be asked for again.
    Committed(Result<(), Objection>),
}

impl Service {
    fn answer(&self, request: &Request) -> Result<Bytes, Objection> {
        let (header, data) = Header::parse(request.body()).ok_or_else(malformed)?;
        match header.verb {
            Verb::Find => {
                let source = self.store.source(header.name)?;
                Ok(Offer { ticket: source.version, bytes: source.length }.encode())
            }
            Verb::Read => self.read(&header),
            Verb::HashObject => Ok(hash(&self.read(&header)?)),
            Verb::Claim => Ok(self.fence.claim(self.store.version(header.name)?).encode().into()),
            Verb::Begin => self.begin(&header, Claim::parse(data).ok_or_else(malformed)?, request),
            Verb::Write => self.as_holder(&header, |upload| {
                upload.state.draft_for(&header)?.write_at(header.range.start, data)?;
                Ok(Bytes::new())
            }),
            Verb::HashDraft => {
                self.as_holder(&header, |upload| Ok(upload.state.draft_for(&header)?.hash(&header.range)?))
            }
            // A sync can take minutes. Its caller asks again meanwhile, and must not take a thread each time.
            Verb::Commit if self.is_in_use(header.name) => Err(Objection::Busy),
            Verb::Commit => self.as_holder(&header, |upload| self.commit(header.name, upload)),
        }
    }

    fn read(&self, header: &Header<'_>) -> Result<Bytes, Objection> {
        let source = self.store.source(header.name)?;
        if source.version != header.ticket {
            return Err(Objection::Stale);
        }
        if header.range.end > source.length {
            return Err(malformed());
        }
        Ok(source.read(&header.range)?)
    }

    fn begin(&self, header: &Header<'_>, claim: Claim, request: &Request) -> Result<Bytes, Objection> {
        let (upload, length) = (self.upload(header.name), header.range.end);
        let mut upload = lock(&upload);
        // After a long wait for the lock the caller has asked again, and may have finished.
        if request.is_cancelled() {
            return Err(Objection::Busy);
        }
        let current = self.store.version(header.name)?;
        let claim = self.fence.admit(claim, upload.claim.as_ref(), current).ok_or(Objection::Superseded)?;
        let held = match &upload.state {
            State::Open { draft, length: old_length, .. } if *old_length == length => draft.held(),
            _ => {
                upload.state = State::Closed;
                let place = self.places.clone();
                if Arc::strong_count(&place) > MAX_OPEN_DRAFTS + 1 {
                    return Err(Objection::Busy);
                }
                let draft = self.store.draft(header.name, length)?;
                let held = draft.held();
                upload.state = State::Open { draft, length, _place: place };
                held
            }
        };
        (upload.claim, upload.ticket) = (Some(claim), Ticket::random());
        Ok([&claim.encode()[..], &Offer { ticket: upload.ticket, bytes: held }.encode()].concat().into())
    }

    fn commit(&self, name: &str, upload: &mut Upload) -> Result<Bytes, Objection> {
        let result = match (std::mem::take(&mut upload.state), &mut upload.claim) {
            (State::Open { draft, .. }, Some(claim)) => self.compare_and_swap(name, draft, claim),
            (State::Committed(result), _) => result,
            _ => return Err(Objection::Stale),
        };
        upload.state = State::Committed(result.clone());
        result.map(|()| Bytes::new())
    }

    /// No rival can commit between the two, since it would need the draft.
    fn compare_and_swap(
        &self,
        name: &str,
        draft: Box<dyn Draft>,
        claim: &mut Claim,
    ) -> Result<(), Objection> {
        let failed = |error: std::io::Error| Objection::Other(error.to_string());
        if !claim.may_replace(self.store.version(name).map_err(failed)?) {
            return Err(Objection::Superseded);
        }
        draft.commit().map_err(failed)?;
        claim.replaces = self.store.version(name).ok().flatten();
        Ok(())
    }

    /// Runs `work` if the request's ticket is the latest for its name. If not, the push begins again, and the
    /// fence says whether it may.
    fn as_holder(
        &self,
        header: &Header<'_>,
        work: impl FnOnce(&mut Upload) -> Result<Bytes, Objection>,
    ) -> Result<Bytes, Objection> {
        let upload = self.upload(header.name);
        let mut upload = lock(&upload);
        if upload.ticket == header.ticket { work(&mut upload) } else { Err(Objection::Stale) }
    }

    fn is_in_use(&self, name: &str) -> bool {
        matches!(self.upload(name).try_lock(), Err(TryLockError::WouldBlock))
    }

    fn upload(&self, name: &str) -> Arc<Mutex<Upload>> {
        let (mut uploads, now) = (lock(&self.uploads), Instant::now());
        let forgotten = uploads.sweep(now);
        let (upload, asked_at) = uploads.by_name.entry(name.into()).or_insert_with(|| (Arc::default(), now));
        *asked_at = now;
        let upload = upload.clone();
        drop((uploads, forgotten));
        upload
    }
}

impl Uploads {
    /// Returns what it took out, since freeing a draft takes a while.
    fn sweep(&mut self, now: Instant) -> Vec<Arc<Mutex<Upload>>> {
        if now < self.swept_at + SWEEP_EVERY {
            return Vec::new();
        }
        self.swept_at = now;
        self.by_name
            .extract_if(|_, (upload, asked_at)| {
                now > *asked_at + FORGET_AFTER && Arc::strong_count(upload) == 1
            })
            .map(|(_, (upload, _))| upload)
            .collect()
    }
}

impl State {
    fn draft_for(&mut self, header: &Header<'_>) -> Result<&mut dyn Draft, Objection> {
        match self {
            Self::Open { draft, length, .. } if header.range.end <= *length => Ok(&mut **draft),
            Self::Open { .. } => Err(malformed()),
            _ => Err(Objection::Stale),
        }
    }
}

fn malformed() -> Objection {
    Objection::Other("the request is malformed; run the same version at both ends".into())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
