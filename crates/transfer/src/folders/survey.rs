//! Makes the manifest of a folder that is here.
//!
//! After it has been hashed, the folder must still have the same files in the same [versions](Source::ticket), or else the same
//! hashes once more. Then at one moment it held exactly what the manifest says.

use std::fs::{File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};

use super::manifest::{Entry, Hash, MAX_ENTRIES, Manifest, Part, blocks_of, too_large, total_bytes};
use super::parallel::{self, Stop};
use super::remains::are_remains;
use crate::descriptors::{has_many_to_spare, is_shortage, patiently};
use crate::drafts::{DRAFT_PREFIX, is_a_drafts_name};
use crate::file_times::unwritten_for;
use crate::lease::Keeper;
use crate::message::Ticket;
use crate::page_cache::fresh_metadata;
use crate::root::Root;
use crate::scaffold::{MARK, Scaffold};
use crate::store::if_found;
use crate::{Source, lock};

/// A folder that changes during so many surveys in a row is still being written.
pub const TRIES: usize = 3;
/// A folder that has changed more lately than this may be between two steps of a save, or of `rm -r`.
const AT_REST_AFTER: Duration = Duration::from_secs(1);
/// One thread hashes so many blocks of a file for each opening of it.
const BLOCKS_A_TASK: usize = 32;

/// A folder, within another that its symbolic links cannot lead out of.
pub struct Tree {
    pub root: Dir,
    pub path: PathBuf,
    /// If there are any, links may lead only into these parts of the root.
    pub bounds: Vec<PathBuf>,
    /// If the root is served, it may be used only while its path leads to it.
    pub served: Option<Arc<Root>>,
    pub leases: Arc<Keeper>,
}

pub struct Survey {
    pub manifest: Arc<Manifest>,
    /// When the last of its files will have [settled](Source::settles_at).
    pub settles_at: Option<Instant>,
    /// Of the file at each opening.
    versions: Vec<Ticket>,
}

pub enum SurveyError {
    /// Only [remains](are_remains) are left of the folder.
    Shrinking,
    /// It has changed in another way.
    Changed,
    Unreadable(io::Error),
}

impl From<io::Error> for SurveyError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Shrinking,
            io::ErrorKind::StaleNetworkFileHandle => Self::Changed,
            _ => Self::Unreadable(error),
        }
    }
}

struct Walk {
    entries: Vec<Entry>,
    /// For each entry that is a file.
    written_at: Vec<Option<SystemTime>>,
    at_rest_at: Instant,
}

impl Tree {
    pub fn of(folder: Dir) -> Self {
        Self { root: folder, path: ".".into(), bounds: Vec::new(), served: None, leases: Arc::default() }
    }

    pub fn open(&self, path: &str) -> io::Result<File> {
        // Opening a named pipe would otherwise wait for a writer.
        self.open_as(path, libc::O_NONBLOCK)
    }

    fn open_as(&self, path: &str, flags: i32) -> io::Result<File> {
        let mut options = OpenOptions::new();
        options.read(true).custom_flags(flags);
        patiently(|| self.root.open_with(self.admitted(path)?, &options)).map(cap_std::fs::File::into_std)
    }

    /// The way from the root to `path`, unless that leads out of bounds.
    fn admitted(&self, path: &str) -> io::Result<PathBuf> {
        self.served.as_deref().map(Root::folder).transpose()?;
        if self.bounds.is_empty() {
            return Ok(self.path.join(path));
        }
        let real_path = self.root.canonicalize(self.path.join(path))?;
        let is_within = self.bounds.iter().any(|bound| real_path.starts_with(bound));
        if is_within { Ok(real_path) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }

    /// Reads `part`, and does not check it.
    pub fn read(&self, manifest: &Manifest, part: Part, into: &mut [u8]) -> io::Result<()> {
        manifest.layout(part).try_for_each(|(block, place)| {
            let file = self.open(manifest.path_of(block))?;
            std::os::unix::fs::FileExt::read_exact_at(&file, &mut into[place], manifest.blocks[block].offset)
        })
    }

    /// A file whose times move, as when a backup links to it, is hashed again.
    pub fn survey(&self, stop: Stop<'_>) -> Result<Survey, SurveyError> {
        self.survey_telling(drop, stop)
    }

    /// The same, and it tells the folder's size before it hashes.
    pub fn survey_telling(&self, tell_size: impl FnOnce(u64), stop: Stop<'_>) -> Result<Survey, SurveyError> {
        let (walk, mut last) = (self.dated_walk()?, None);
        tell_size(total_bytes(&walk.entries));
        for _ in 0..TRIES {
            let hashes = Mutex::new(vec![Hash::default(); blocks_of(&walk.entries)?.len()]);
            let scanned = self.scan(&walk.entries, Some(&hashes), stop);
            while Instant::now() < walk.at_rest_at && !stop() {
                std::thread::sleep(AT_REST_AFTER / 100);
            }
            match self.dated_walk()? {
                now if are_remains((&now.entries, &now.written_at), (&walk.entries, &walk.written_at)) => {
                    return Err(SurveyError::Shrinking);
                }
                now if now.entries != walk.entries || now.written_at != walk.written_at => {
                    return Err(SurveyError::Changed);
                }
                _ => {}
            }
            let (versions, settles_at) = match scanned {
                Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => continue,
                scanned => scanned?,
            };
            let manifest = Manifest::new(&walk.entries, &lock(&hashes))?.into();
            let survey = Survey { manifest, settles_at, versions };
            if last.replace(survey.manifest.id) == last || self.is_still(&survey, stop) {
                return Ok(survey);
            }
        }
        Err(SurveyError::Changed)
    }

    pub fn is_still(&self, Survey { manifest, versions, .. }: &Survey, stop: Stop<'_>) -> bool {
        self.has_shape_of(manifest)
            && self.scan(&manifest.entries, None, stop).is_ok_and(|(now, _)| now == *versions)
    }

    /// Fails unless the folder still holds what `survey` found. That takes hashing only if a file's times have moved.
    pub fn confirm(&self, survey: &Survey, stop: Stop<'_>) -> Result<(), SurveyError> {
        let is_same = self.is_still(survey, stop)
            || self.walk()? == survey.manifest.entries
                && self.survey(stop)?.manifest.id == survey.manifest.id;
        if is_same { Ok(()) } else { Err(SurveyError::Changed) }
    }

    /// Whether it has the names and lengths of `manifest`, and no others.
    pub fn has_shape_of(&self, manifest: &Manifest) -> bool {
        self.walk().is_ok_and(|walk| walk == manifest.entries)
    }

    pub fn walk(&self) -> io::Result<Vec<Entry>> {
        self.dated_walk().map(|walk| walk.entries)
    }

    /// What goes meanwhile is left out. It fails as `NotFound` only if the whole folder has gone.
    fn dated_walk(&self) -> io::Result<Walk> {
        let (mut found, mut folders) = (Vec::new(), vec![String::new()]);
        let mut unchanged_for = AT_REST_AFTER;
        while let Some(folder) = folders.pop() {
            let items = match patiently(|| self.root.read_dir(self.admitted(&folder)?)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && folder.is_empty() => {
                    return Err(error);
                }
                items => if_found(items).map_err(naming(&folder))?,
            };
            for item in items.into_iter().flatten() {
                let name = item?
                    .file_name()
                    .into_string()
                    .map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8; rename it")))?;
                if name == MARK && Scaffold::at(&self.root, &self.admitted(&folder)?).is_some() {
                    let path = folder.strip_suffix('/').ok_or(io::ErrorKind::NotFound)?;
                    found.retain(|(entry, _): &(Entry, _)| entry.path != path);
                }
                if let Some(rest) = name.strip_prefix(DRAFT_PREFIX) {
                    // What 0.1.0 left has fewer digits.
                    if is_a_drafts_name(&name) || rest.bytes().take_while(u8::is_ascii_hexdigit).count() == 16
                    {
                        continue;
                    }
                    return Err(io::Error::other(format!(
                        "the name {:?} is reserved for drafts; rename it",
                        folder + &name
                    )));
                }
                let Some((entry, facts)) = self.look_at(folder.clone() + &name)? else { continue };
                let written_at = facts.modified().ok().filter(|_| facts.is_file());
                unchanged_for = unchanged_for.min(unwritten_for(&facts));
                folders.extend(entry.bytes.is_none().then(|| format!("{}/", entry.path)));
                found.push((entry, written_at));
                if found.len() > MAX_ENTRIES {
                    return Err(too_large());
                }
            }
            let facts = self.open_as(&folder, libc::O_PATH).and_then(|folder| folder.metadata());
            unchanged_for = facts.map_or(Duration::ZERO, |facts| unwritten_for(&facts).min(unchanged_for));
        }
        found.sort_by(|(one, _), (other, _)| one.path.cmp(&other.path));
        let (entries, written_at) = found.into_iter().unzip();
        Ok(Walk { entries, written_at, at_rest_at: Instant::now() + (AT_REST_AFTER - unchanged_for) })
    }

    /// A circle of links ends at the kernel's limit on links in one path.
    fn look_at(&self, path: String) -> io::Result<Option<(Entry, Metadata)>> {
        let facts = self.open_as(&path, libc::O_PATH).and_then(|file| fresh_metadata(&file));
        let facts = if_found(facts.map_err(|error| self.explain(error, &self.path.join(&path))));
        let Some(facts) = facts.map_err(naming(&path))? else { return Ok(None) };
        if !facts.is_file() && !facts.is_dir() {
            return Err(io::Error::other(format!("{path:?} is neither a file nor a folder; move it away")));
        }
        Ok(Some((Entry { path, bytes: facts.is_file().then_some(facts.len()) }, facts)))
    }

    fn explain(&self, error: io::Error, path: &Path) -> io::Error {
        if !is_shortage(&error) && self.root.symlink_metadata(path).is_ok_and(|facts| facts.is_symlink()) {
            io::Error::other(format!(
                "this link cannot be followed ({error}); it must be relative, and stay within the folder that is served or pushed"
            ))
        } else {
            error
        }
    }

    /// Opens every file, and fills any `hashes`. It gives the version at each opening, and when all will have settled.
    fn scan(
        &self,
        entries: &[Entry],
        hashes: Option<&Mutex<Vec<Hash>>>,
        stop: Stop<'_>,
    ) -> io::Result<(Vec<Ticket>, Option<Instant>)> {
        let blocks = Vec::from_iter(blocks_of(entries)?.into_iter().enumerate());
        let files = blocks.chunk_by(|(_, one), (_, next)| one.entry == next.entry);
        let tasks = files
            .flat_map(|file| file.chunks(BLOCKS_A_TASK))
            .map(|task| (&entries[task[0].1.entry as usize], task));
        // An empty file is opened too, since it may have a writer that has only just begun.
        let tasks = Vec::from_iter(
            tasks.chain(entries.iter().filter(|it| it.bytes == Some(0)).map(|it| (it, &[][..]))),
        );
        let versions = Mutex::new(vec![Ticket::default(); tasks.len()]);
        let (settles_at, keeps_leases) = (Mutex::new(None), AtomicBool::new(true));
        parallel::for_each(tasks.len(), parallel::hashing_threads(), stop, |task| {
            let (Entry { path, .. }, blocks) = tasks[task];
            let source = self.open(path).and_then(Source::of).map_err(naming(path))?;
            // A lease that is kept only saves hashing again, and takes a descriptor.
            if source.lease().is_some_and(|lease| lease.ticket.is_some()) && keeps_leases.load(Relaxed) {
                match has_many_to_spare(&self.root) {
                    true => self.leases.keep(source.lease()),
                    false => keeps_leases.store(false, Relaxed),
                }
            }
            if let Some(at) = source.settles_at() {
                let mut latest = lock(&settles_at);
                *latest = latest.max(Some(at));
            }
            lock(&versions)[task] = source.ticket();
            let Some(hashes) = hashes else { return Ok(()) };
            for &(number, block) in blocks {
                let hash = source
                    .hash(&(block.offset..block.offset + u64::from(block.length)))
                    .map_err(naming(path))?;
                lock(hashes)[number].copy_from_slice(&hash);
            }
            Ok(())
        })?;
        Ok((std::mem::take(&mut lock(&versions)), *lock(&settles_at)))
    }
}

/// An error that may pass is left as it is. Any other loses its kind, since a missing file within a folder must not read as a
/// missing folder.
fn naming(path: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        if is_shortage(&error) || error.kind() == io::ErrorKind::StaleNetworkFileHandle {
            return error;
        }
        io::Error::other(format!("cannot read {:?}: {error}", if path.is_empty() { "." } else { path }))
    }
}
