//! The versions that a server offers of the folders that it serves.
//!
//! A puller is given the result of a survey that began after it first asked, so it never gets an outdated version. Pullers
//! that come together share one survey, and a folder that has not changed is not hashed again.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::holder::Holder;
use super::manifest::ManifestId;
use super::members::Members;
use super::survey::{Survey, Tree};
use super::wire::{Introductions, List, Listing};
use crate::error::ServerError;
use crate::folder::checked;
use crate::lease::Keeper;
use crate::lock;
use crate::root::Root;

const MAX_FOLDERS: usize = 16;
/// A folder that nobody has asked about for so long makes way for another, and its survey stops.
const IDLE_AFTER: Duration = Duration::from_secs(5);
/// How long a request waits for a survey before it is told to ask again.
const HOLD: Duration = Duration::from_millis(500);

pub struct Catalog {
    root: Arc<Root>,
    leases: Arc<Keeper>,
    shelf: Mutex<Shelf>,
    surveyed: Condvar,
}

#[derive(Default)]
struct Shelf {
    folders: Vec<Listed>,
    surveys_begun: u64,
}

struct Listed {
    /// With no link in it, so that switching a link such as `latest` disturbs no pull that has begun.
    path: PathBuf,
    used_at: Instant,
    is_being_surveyed: bool,
    /// The number and the result of its last survey.
    last: Option<(u64, Result<Arc<Offered>, ServerError>)>,
}

pub struct Offered {
    pub holder: Arc<Holder>,
    survey: Mutex<Survey>,
    members: Mutex<Members>,
}

impl Offered {
    pub fn join(&self, host: SocketAddr, is_pulling: bool) -> Introductions {
        self.holder.make_offers();
        let (mut members, now) = (lock(&self.members), Instant::now());
        if !members.sweep(now) {
            self.holder.forget_what_was_given();
        }
        members.join(host, is_pulling, now)
    }
}

impl Listed {
    fn offered(&self) -> Option<&Arc<Offered>> {
        self.last.as_ref()?.1.as_ref().ok().filter(|offered| !offered.holder.is_spoilt.load(SeqCst))
    }

    fn offers(&self, id: ManifestId) -> bool {
        self.offered().is_some_and(|offered| offered.holder.manifest.id == id)
    }
}

impl Catalog {
    pub fn new(root: Arc<Root>) -> Self {
        Self { root, leases: Arc::default(), shelf: Mutex::default(), surveyed: Condvar::new() }
    }

    pub fn find(&self, id: ManifestId) -> Option<Arc<Offered>> {
        let mut shelf = lock(&self.shelf);
        let listed = shelf.folders.iter_mut().find(|listed| listed.offers(id))?;
        listed.used_at = Instant::now();
        listed.offered().cloned()
    }

    pub fn list(self: &Arc<Self>, request: &List<'_>) -> Result<Listing, ServerError> {
        let name = if request.name.is_empty() { ".".as_ref() } else { checked(request.name)? };
        self.root.refresh(name)?;
        let path = self.root.resolve(name)?;
        if !self.root.folder()?.is_dir(&path) {
            return Err(ServerError::Other("it is not a folder; copy it as a file".into()));
        }
        let mut shelf = lock(&self.shelf);
        let next = shelf.surveys_begun + 1;
        let wanted = request.survey.map_or(next, |survey| survey.min(next));
        for listed in
            shelf.folders.iter().filter(|listed| request.doubted.is_some_and(|id| listed.offers(id)))
        {
            listed.offered().inspect(|offered| offered.holder.is_spoilt.store(true, SeqCst));
        }
        let until = Instant::now() + HOLD;
        while let Some(left) = until.checked_duration_since(Instant::now()) {
            let number = shelf.surveys_begun + 1;
            let listed = shelf.place_of(&path)?;
            if let Some((_, result)) = listed.last.as_ref().filter(|(survey, _)| *survey >= wanted) {
                let manifest = &result.clone()?.holder.manifest;
                let name = path.to_str().filter(|name| checked(name).is_ok()).map(String::from);
                return Ok(Listing::Ready { id: manifest.id, manifest_bytes: manifest.encoded.len(), name });
            }
            if !listed.is_being_surveyed {
                let (catalog, path, earlier) = (self.clone(), path.clone(), listed.offered().cloned());
                std::thread::Builder::new()
                    .name("lb-survey".into())
                    .spawn(move || catalog.run(number, path, earlier))?;
                listed.is_being_surveyed = true;
                shelf.surveys_begun = number;
            }
            shelf = self.surveyed.wait_timeout(shelf, left).unwrap_or_else(PoisonError::into_inner).0;
        }
        Ok(Listing::Pending(wanted))
    }

    fn run(&self, number: u64, path: PathBuf, earlier: Option<Arc<Offered>>) {
        let with_listed = |act: &mut dyn FnMut(&mut Listed) -> bool| {
            lock(&self.shelf).folders.iter_mut().find(|listed| listed.path == path).is_some_and(act)
        };
        let was_abandoned = std::sync::OnceLock::new();
        let is_abandoned = || {
            with_listed(&mut |listed| listed.used_at.elapsed() > IDLE_AFTER)
                && *was_abandoned.get_or_init(|| true)
        };
        let result = self
            .survey(path.clone(), earlier, &is_abandoned)
            .map_err(|error| ServerError::Other(error.to_string()));
        with_listed(&mut |listed| {
            listed.last = was_abandoned.get().is_none().then(|| (number, result.clone()));
            std::mem::take(&mut listed.is_being_surveyed)
        });
        self.surveyed.notify_all();
    }

    fn survey(
        &self,
        path: PathBuf,
        earlier: Option<Arc<Offered>>,
        stop: super::parallel::Stop<'_>,
    ) -> io::Result<Arc<Offered>> {
        let tree = Tree { root: self.root.folder()?.try_clone()?, path, leases: self.leases.clone() };
        if let Some(earlier) = earlier.clone().filter(|it| tree.is_still(&lock(&it.survey), stop)) {
            return Ok(earlier);
        }
        let survey = tree.survey(stop)?;
        if let Some(earlier) = earlier.filter(|it| it.holder.manifest.id == survey.manifest.id) {
            *lock(&earlier.survey) = survey;
            return Ok(earlier);
        }
        let holder = Arc::new(Holder::of_all(survey.manifest.clone(), tree));
        Ok(Arc::new(Offered { holder, survey: survey.into(), members: Members::new(Instant::now()).into() }))
    }
}

impl Shelf {
    fn place_of(&mut self, path: &PathBuf) -> Result<&mut Listed, ServerError> {
        let now = Instant::now();
        if let Some(place) = self.folders.iter().position(|listed| listed.path == *path) {
            self.folders[place].used_at = now;
            return Ok(&mut self.folders[place]);
        }
        if self.folders.len() == MAX_FOLDERS {
            // A puller joins several times a second, so a folder that has had no call for a second has none.
            let is_free = |listed: &Listed| !listed.is_being_surveyed && now - listed.used_at > 2 * HOLD;
            let free = self.folders.iter().enumerate().filter(|(_, listed)| is_free(listed));
            let (oldest, _) = free.min_by_key(|(_, listed)| listed.used_at).ok_or(ServerError::Busy)?;
            self.folders.remove(oldest);
        }
        self.folders.push(Listed { path: path.clone(), used_at: now, is_being_surveyed: false, last: None });
        Ok(self.folders.last_mut().expect("one has just been added"))
    }
}
