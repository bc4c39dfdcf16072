//! Makes the manifest of a folder that is here.
//!
//! After it has been hashed, the folder must still have the same files in the same [versions](Source::ticket), or else the same
//! hashes once more. Then at one moment it held exactly what the manifest says.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};

use super::manifest::{Entry, Hash, MAX_ENTRIES, Manifest, Part, blocks_of, too_large};
use super::parallel::{self, Stop};
use crate::descriptors::patiently;
use crate::drafts::DRAFT_PREFIX;
use crate::lease::Keeper;
use crate::message::Ticket;
use crate::{Source, lock};

/// A folder that changes during so many surveys in a row is still being written.
const TRIES: usize = 3;
/// One thread hashes so many blocks of a file for each opening of it.
const BLOCKS_A_TASK: usize = 32;

/// A folder, within another that its symbolic links cannot lead out of.
pub struct Tree {
    pub root: Dir,
    pub path: PathBuf,
    pub leases: Arc<Keeper>,
}

pub struct Survey {
    pub manifest: Arc<Manifest>,
    /// Of the file at each opening.
    versions: Vec<Ticket>,
}

impl Tree {
    pub fn of(folder: Dir) -> Self {
        Self { root: folder, path: ".".into(), leases: Arc::default() }
    }

    pub fn open(&self, path: &str) -> io::Result<File> {
        // Opening a named pipe would otherwise wait for a writer.
        let mut options = OpenOptions::new();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        patiently(|| self.root.open_with(self.path.join(path), &options)).map(cap_std::fs::File::into_std)
    }

    /// Reads `part`, and does not check it.
    pub fn read(&self, manifest: &Manifest, part: Part, into: &mut [u8]) -> io::Result<()> {
        manifest.layout(part).try_for_each(|(block, place)| {
            let file = self.open(manifest.path_of(block))?;
            std::os::unix::fs::FileExt::read_exact_at(&file, &mut into[place], manifest.blocks[block].offset)
        })
    }

    pub fn survey(&self, stop: Stop<'_>) -> io::Result<Survey> {
        let mut last = None;
        for _ in 0..TRIES {
            let entries = self.walk()?;
            let hashes = Mutex::new(vec![Hash::default(); blocks_of(&entries)?.len()]);
            let versions = self.scan(&entries, Some(&hashes), stop);
            if self.walk()? == entries {
                let survey =
                    Survey { versions: versions?, manifest: Manifest::new(&entries, &lock(&hashes))?.into() };
                if last.replace(survey.manifest.id) == last || self.is_still(&survey, stop) {
                    return Ok(survey);
                }
            }
        }
        Err(io::Error::new(
            io::ErrorKind::ResourceBusy,
            "the folder keeps changing; copy it once it is complete",
        ))
    }

    pub fn is_still(&self, Survey { manifest, versions }: &Survey, stop: Stop<'_>) -> bool {
        self.has_shape_of(manifest)
            && self.scan(&manifest.entries, None, stop).is_ok_and(|now| now == *versions)
    }

    /// Whether it has the names and lengths of `manifest`, and no others.
    pub fn has_shape_of(&self, manifest: &Manifest) -> bool {
        self.walk().is_ok_and(|walk| walk == manifest.entries)
    }

    pub fn walk(&self) -> io::Result<Vec<Entry>> {
        let (mut found, mut folders) = (Vec::new(), vec![String::new()]);
        while let Some(folder) = folders.pop() {
            for item in patiently(|| self.root.read_dir(self.path.join(&folder))).map_err(naming(&folder))? {
                let name = item?
                    .file_name()
                    .into_string()
                    .map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8; rename it")))?;
                if name.starts_with(DRAFT_PREFIX) {
                    continue;
                }
                let entry = self.look_at(folder.clone() + &name)?;
                folders.extend(entry.bytes.is_none().then(|| format!("{}/", entry.path)));
                found.push(entry);
                if found.len() > MAX_ENTRIES {
                    return Err(too_large());
                }
            }
        }
        found.sort_by(|one, other| one.path.cmp(&other.path));
        Ok(found)
    }

    /// A circle of links ends at the kernel's limit on links in one path.
    fn look_at(&self, path: String) -> io::Result<Entry> {
        let whole_path = self.path.join(&path);
        let facts =
            patiently(|| self.root.metadata(&whole_path)).map_err(|error| self.explain(error, &whole_path));
        let facts = facts.map_err(naming(&path))?;
        if !facts.is_file() && !facts.is_dir() {
            return Err(io::Error::other(format!("{path:?} is neither a file nor a folder; move it away")));
        }
        Ok(Entry { path, bytes: facts.is_file().then(|| facts.len()) })
    }

    fn explain(&self, error: io::Error, path: &Path) -> io::Error {
        if self.root.symlink_metadata(path).is_ok_and(|facts| facts.is_symlink()) {
            io::Error::other(format!(
                "this link cannot be followed ({error}); it must be relative, and stay within the folder that is served or pushed"
            ))
        } else {
            error
        }
    }

    /// Opens every file, gives its version at each opening, and fills any `hashes`.
    fn scan(
        &self,
        entries: &[Entry],
        hashes: Option<&Mutex<Vec<Hash>>>,
        stop: Stop<'_>,
    ) -> io::Result<Vec<Ticket>> {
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
        parallel::for_each(tasks.len(), parallel::hashing_threads(), stop, |task| {
            let (Entry { path, .. }, blocks) = tasks[task];
            let source = self.open(path).and_then(Source::of).map_err(naming(path))?;
            self.leases.keep(source.lease());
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
        Ok(std::mem::take(&mut lock(&versions)))
    }
}

/// The error's kind is dropped, since a missing file within a folder must not read as a missing folder.
fn naming(path: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        io::Error::other(format!("cannot read {:?}: {error}", if path.is_empty() { "." } else { path }))
    }
}
