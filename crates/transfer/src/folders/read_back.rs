//! Shows that a folder is [on disk](crate::disk::on_disk) as its manifest says, and later that it is still as it was then.

use std::io;
use std::sync::Mutex;

use super::manifest::Manifest;
use super::tree::Tree;
use crate::common::buffers::Buffers;
use crate::common::descriptors::is_shortage;
use crate::disk::on_disk::{Stamp, has_a_writer, read_back, sync};
use crate::disk::parallel::{self, Stop};
use crate::lock;

/// A file system's journal takes many syncs in one write.
const SYNCING_THREADS: usize = 32;

/// Why a folder is not known to be on disk.
pub enum Flaw {
    /// The disk has reported a failure.
    Unsynced(io::Error),
    /// A file has other contents, or a writer.
    Differs,
    /// It could not be checked.
    Unchecked(io::Error),
}

/// Of each entry in the manifest's order, and last of the folder itself.
pub struct Stamps(Vec<Stamp>);

#[derive(Clone, Copy)]
pub struct Check<'a> {
    pub tree: &'a Tree,
    pub manifest: &'a Manifest,
}

impl<'a> Check<'a> {
    /// Syncs the folder and reads it back. A draft must also have no writer.
    pub fn run(self, is_a_draft: bool, stop: Stop<'_>) -> Result<Stamps, Flaw> {
        let (Self { tree, manifest }, buffers) = (self, Buffers::default());
        let stamps = Mutex::new(vec![Stamp::default(); manifest.entries.len() + 1]);
        for_each(manifest.entries.len() + 1, SYNCING_THREADS, stop, |entry| {
            let (path, bytes) = self.entry(entry);
            let file = tree.open(path).map_err(unreadable(path))?;
            sync(&file).map_err(Flaw::Unsynced)?;
            let stamp = Stamp::settled(&file).map_err(unreadable(path))?;
            lock(&stamps)[entry] = stamp;
            let differs =
                bytes.is_some_and(|bytes| bytes != stamp.length || is_a_draft && has_a_writer(file));
            if differs { Err(Flaw::Differs) } else { Ok(()) }
        })?;
        for_each(manifest.blocks.len(), parallel::hashing_threads(), stop, |number| {
            let (path, block) = (manifest.path_of(number), manifest.blocks[number]);
            let read = tree
                .open(path)
                .and_then(|file| read_back(&file, block.offset, block.length as usize, &buffers));
            let is_right = manifest.matches(number, &read.map_err(unreadable(path))?);
            if is_right { Ok(()) } else { Err(Flaw::Differs) }
        })?;
        Ok(Stamps(std::mem::take(&mut lock(&stamps))))
    }

    /// Whether nothing has been added, removed or written to. Its folders come last, since they show any removal until then.
    pub fn is_still(self, stamps: &Stamps) -> io::Result<bool> {
        Ok(self.tree.walk()? == self.manifest.entries
            && self.have(stamps, true)?
            && self.have(stamps, false)?)
    }

    /// An entry that has been removed. This is quick if no folder has changed.
    pub fn missing(self, stamps: &Stamps) -> Option<&'a str> {
        if self.have(stamps, false).unwrap_or(false) {
            return None;
        }
        let is_gone =
            |path: &&str| self.tree.open(path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        self.manifest.entries.iter().map(|entry| &*entry.path).find(is_gone)
    }

    /// Whether all files, or else all folders, have their stamps.
    fn have(self, stamps: &Stamps, files: bool) -> io::Result<bool> {
        for (entry, stamp) in stamps.0.iter().enumerate() {
            let (path, bytes) = self.entry(entry);
            if bytes.is_some() == files && Stamp::of(&self.tree.open(path)?)? != *stamp {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn entry(self, number: usize) -> (&'a str, Option<u64>) {
        self.manifest.entries.get(number).map_or((".", None), |entry| (&entry.path, entry.bytes))
    }
}

/// If the threads take the last descriptors from each other, one does it all again.
fn for_each(
    count: usize,
    threads: usize,
    stop: Stop<'_>,
    work: impl Fn(usize) -> Result<(), Flaw> + Sync,
) -> Result<(), Flaw> {
    // It is kept apart, since of several threads' errors only one is returned.
    let found = Mutex::new(None);
    let run = |threads| {
        parallel::for_each(count, threads, stop, |number| match work(number) {
            Ok(()) => Ok(()),
            Err(Flaw::Unchecked(error)) => Err(error),
            Err(flaw) => {
                lock(&found).get_or_insert(flaw);
                Err(io::ErrorKind::InvalidData.into())
            }
        })
    };
    let result = run(threads).or_else(|error| if is_shortage(&error) { run(1) } else { Err(error) });
    lock(&found).take().map_or(result.map_err(Flaw::Unchecked), Err)
}

fn unreadable(path: &str) -> impl Fn(io::Error) -> Flaw {
    move |error| match error.kind() {
        _ if is_shortage(&error) => Flaw::Unchecked(error),
        io::ErrorKind::UnexpectedEof => Flaw::Differs,
        kind => Flaw::Unchecked(io::Error::new(kind, format!("cannot read {path:?}: {error}"))),
    }
}
