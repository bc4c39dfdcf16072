//! Reading a file again and again, and keeping what its last settled text says.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::time::Instant;

use crate::{read, write};

/// Room for a CRL of a million certificates.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// A longer file is not read again while its stamp stays the same.
const LONG_FILE_BYTES: usize = 1 << 20;
/// A file system's times may be two seconds apart. So a stamp first has to stay the same for this many readings of the same text.
const READINGS_TO_TRUST_A_STAMP: u32 = 12;

/// How to reach a file as it is now, past any cache of a network file system.
#[derive(Clone, Copy, Debug)]
pub struct FileSystem {
    /// Reads it whole.
    pub read: fn(&Path) -> io::Result<Vec<u8>>,
    /// Follows symbolic links.
    pub metadata: fn(&Path) -> io::Result<Metadata>,
}

#[cfg(test)]
impl FileSystem {
    pub(crate) const LOCAL: Self = Self { read: |path| std::fs::read(path), metadata: Path::metadata };
}

/// A file that cannot be used. It never quotes the file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use the {what} file {}: {reason}", path.display())]
pub struct FileError {
    /// Which of the four it is.
    pub what: &'static str,
    /// Where it is.
    pub path: PathBuf,
    /// What is wrong.
    pub reason: String,
}

/// Lets another thread tell a file system that hangs from a long file that is being parsed.
pub struct Reader {
    system: FileSystem,
    asked_at: RwLock<Option<Instant>>,
}

/// A file's inode, its length, and when that inode last changed.
type Stamp = (u64, u64, [i64; 4]);

impl Reader {
    pub fn new(system: FileSystem) -> Self {
        Self { system, asked_at: RwLock::default() }
    }

    /// Since when it has been waiting for the file system, if it is.
    pub fn waits_since(&self) -> Option<Instant> {
        *read(&self.asked_at)
    }

    pub fn read(&self, what: &'static str, path: &Path) -> File {
        let bytes = self.ask(|| match path.metadata() {
            Ok(facts) if !facts.is_file() => Err("it is not a regular file".into()),
            Ok(facts) if facts.len() > MAX_FILE_BYTES => Err(format!("it is over {MAX_FILE_BYTES} bytes")),
            _ => (self.system.read)(path).map_err(|error| error.to_string()),
        });
        File { what, path: path.into(), bytes }
    }

    fn stamp(&self, path: &Path) -> Option<Stamp> {
        let it = self.ask(|| (self.system.metadata)(path)).ok()?;
        Some((it.ino(), it.len(), [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()]))
    }

    fn ask<T>(&self, question: impl FnOnce() -> T) -> T {
        *write(&self.asked_at) = Some(Instant::now());
        let answer = question();
        *write(&self.asked_at) = None;
        answer
    }
}

/// A file as it was at one time.
#[derive(Clone, PartialEq)]
pub struct File {
    what: &'static str,
    pub path: PathBuf,
    pub bytes: Result<Vec<u8>, String>,
}

impl File {
    pub fn parse<T>(&self, parse: impl FnOnce(&[u8]) -> Result<T, String>) -> Result<T, FileError> {
        let parsed = self.bytes.as_deref().map_err(String::clone).and_then(parse);
        parsed.map_err(|reason| FileError { what: self.what, path: self.path.clone(), reason })
    }
}

/// One file, or two that only make sense together.
pub struct Source<T> {
    pub files: Vec<File>,
    parse: fn(&[File]) -> Result<T, FileError>,
    pub parsed: Result<T, FileError>,
    /// That of a long file, and how many readings in a row have found the settled text under it.
    stamp: Option<(Stamp, u32)>,
}

impl<T> Source<T> {
    pub fn new(files: Vec<File>, parse: fn(&[File]) -> Result<T, FileError>) -> Self {
        Self { parsed: parse(&files), files, parse, stamp: None }
    }

    /// A new reading, if it differs from the last that has settled.
    pub fn change(&mut self, reader: &Reader) -> Option<Vec<File>> {
        let stamp = match &self.files[..] {
            [File { path, bytes: Ok(bytes), .. }] if bytes.len() > LONG_FILE_BYTES => reader.stamp(path),
            _ => None,
        };
        let readings =
            self.stamp.filter(|&(earlier, _)| Some(earlier) == stamp).map_or(0, |(_, count)| count);
        if readings == READINGS_TO_TRUST_A_STAMP {
            return None;
        }
        let change = Some(self.read(reader)).filter(|files| *files != self.files);
        self.stamp = stamp.filter(|_| change.is_none()).map(|stamp| (stamp, readings + 1));
        change
    }

    /// Takes up a `change` if the files are still so. Returns whether it did.
    pub fn settle(&mut self, change: Option<Vec<File>>, reader: &Reader) -> bool {
        let Some(files) = change.filter(|files| *files == self.read(reader)) else { return false };
        *self = Self::new(files, self.parse);
        true
    }

    fn read(&self, reader: &Reader) -> Vec<File> {
        self.files.iter().map(|it| reader.read(it.what, &it.path)).collect()
    }
}
