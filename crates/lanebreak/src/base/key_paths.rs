//! Where this process's key files are, and which keys it has held, so that a file server neither serves nor replaces one.
//!
//! A key file is known by its inode, so hard links, symbolic links and other spellings make no difference. A version that a rename
//! has replaced may still hold keys that are in use, so it counts as a key file until it is written to.
//!
//! Any other file [holds keys](holds_keys) by its contents, as a backup does, or a new key file before its rename.
//!
//! Each reading of a key file notes where it is. A question about the key file's own file system looks again. A question about any
//! other uses the last note, so a key file on a mount that hangs stops no transfer elsewhere.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use lanebreak_proto::Keys;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::base::error::KEY_FILE_VARIABLE;
use crate::base::name_cache::for_each_lookup;
use crate::base::paths::from_utf16;
use crate::fork::PerProcess;

/// The most versions of one key file that are remembered.
const MAX_VERSIONS: usize = 256;
/// A longer file is not searched for keys. This has room for some 3,000.
const MAX_SEARCHED_BYTES: u64 = 256 << 10;
/// So much of a file is read first.
const START_BYTES: u64 = 2 << 10;
/// A role and its key fit in this several times.
const MAX_LINE_BYTES: usize = 512;
/// A key is remembered by its voucher for this, which tells nothing of the key.
const CLAIM: &[u8] = b"a key of this process";

static HELD_KEYS: PerProcess<Mutex<FxHashSet<[u8; 16]>>> = PerProcess::new();
static KEY_FILES: PerProcess<Mutex<FxHashMap<PathBuf, Location>>> = PerProcess::new();

#[derive(Default)]
struct Location {
    /// Each directory entry that the path passes through, as a folder and a name. The last may be missing.
    entries: Vec<(Inode, OsString)>,
    /// Oldest first.
    versions: VecDeque<Version>,
}

#[derive(Clone, Copy, PartialEq)]
struct Inode {
    device: u64,
    number: u64,
}

impl From<&Metadata> for Inode {
    fn from(file: &Metadata) -> Self {
        Self { device: file.dev(), number: file.ino() }
    }
}

/// The length and the time tell a former key file from a new file that has been given its inode number.
#[derive(PartialEq)]
struct Version {
    inode: Inode,
    length: u64,
    modified: (i64, i64),
}

impl From<&Metadata> for Version {
    fn from(file: &Metadata) -> Self {
        Self { inode: file.into(), length: file.len(), modified: (file.mtime(), file.mtime_nsec()) }
    }
}

impl Location {
    fn is_on(&self, device: u64) -> bool {
        self.entries.last().is_some_and(|(folder, _)| folder.device == device)
            || self.versions.back().is_some_and(|version| version.inode.device == device)
    }

    fn add(&mut self, file: &Metadata) {
        if file.is_file() && !self.versions.contains(&file.into()) {
            self.versions.push_back(file.into());
            self.versions.drain(..self.versions.len().saturating_sub(MAX_VERSIONS));
        }
    }
}

/// Notes that the absolute `path` is that of a key file, and where it leads now.
pub(crate) fn note(path: &Path) {
    let (entries, file) = (entries_of(path), path.metadata());
    let mut key_files = key_files();
    let location = key_files.entry(path.into()).or_default();
    location.entries = entries;
    file.iter().for_each(|file| location.add(file));
}

/// Notes that an endpoint holds `keys`. Other hosts may accept them for longer than it does, so they are never forgotten.
pub(crate) fn note_keys(keys: &Keys) {
    held_keys().extend(keys.vouchers(CLAIM));
}

/// Notes the key file that the environment names. An endpoint with only a certificate does not read that, but other hosts may.
pub fn note_key_file_of_environment() {
    let path = std::env::var_os(KEY_FILE_VARIABLE).map(PathBuf::from);
    // A pipe can be read only once.
    let Some(path) = path.filter(|path| path.is_file()) else { return };
    if let Ok(keys) = crate::read_keys(path) {
        note_keys(&keys);
    }
}

/// Whether a file begins as a key file does, and has a key that this process has held. It is opened only if it is short enough.
pub fn holds_keys<F: Borrow<File>>(
    facts: &Metadata,
    open: impl FnOnce() -> io::Result<F>,
) -> io::Result<bool> {
    if !facts.is_file() || !(1..=MAX_SEARCHED_BYTES).contains(&facts.len()) {
        return Ok(false);
    }
    let file = open()?;
    let lines_in = |limit: u64| {
        let mut bytes = vec![0; facts.len().min(limit) as usize];
        let length = file.borrow().read_at(&mut bytes, 0)?;
        bytes.truncate(length);
        io::Result::Ok(lines_that_count(&from_utf16(bytes)))
    };
    // A source asks this of every small file at each look at its folder, and nearly all are ruled out by their start.
    let begins_otherwise = match &lines_in(START_BYTES)?[..] {
        [] => false,
        [perhaps_cut] if perhaps_cut.len() < MAX_LINE_BYTES => false,
        [first, ..] => first.parse::<Keys>().is_err(),
    };
    if begins_otherwise {
        return Ok(false);
    }
    let keys = lines_in(MAX_SEARCHED_BYTES)?.into_iter().map_while(|line| line.parse::<Keys>().ok());
    Ok(keys.flat_map(|keys| keys.vouchers(CLAIM)).any(|voucher| held_keys().contains(&voucher)))
}

/// Those that are neither blank nor comments.
fn lines_that_count(bytes: &[u8]) -> Vec<String> {
    let counts = |line: &&str| {
        let mut letters = line.chars().filter(|&letter| !letter.is_whitespace() && letter != '\u{feff}');
        letters.next().is_some_and(|first| first != '#')
    };
    String::from_utf8_lossy(bytes).split(['\n', '\r']).filter(counts).map(String::from).collect()
}

/// Whether `file` is one from which this process has read keys, or has since taken the place of one.
pub fn is_key_file(file: &Metadata) -> bool {
    let is_current = |path: &PathBuf| {
        let Ok(current) = path.metadata() else { return false };
        key_files().entry(path.clone()).or_default().add(&current);
        Inode::from(&current) == file.into()
    };
    file.is_file()
        && (paths_on(file.dev()).iter().any(is_current)
            || key_files().values().any(|location| location.versions.contains(&file.into())))
}

/// Whether the path of a key file passes through `name` in `folder`. Whoever could put something there would choose the keys.
pub fn leads_to_key_file(folder: &Metadata, name: &OsStr) -> bool {
    paths_on(folder.dev()).iter().for_each(|path| note(path));
    let entry = (folder.into(), name.into());
    key_files().values().any(|location| location.entries.contains(&entry))
}

fn paths_on(device: u64) -> Vec<PathBuf> {
    key_files().iter().filter(|(_, location)| location.is_on(device)).map(|(path, _)| path.clone()).collect()
}

/// Resolves `path` as the kernel does, up to the first name that is missing.
fn entries_of(path: &Path) -> Vec<(Inode, OsString)> {
    let mut entries = Vec::new();
    _ = for_each_lookup(path, |lookup| {
        entries.push((Inode::from(&lookup.folder.metadata()?), lookup.name.into()));
        Ok(lookup.folder.join(lookup.name).read_link().ok())
    });
    entries
}

fn held_keys() -> MutexGuard<'static, FxHashSet<[u8; 16]>> {
    HELD_KEYS.get().lock().unwrap_or_else(PoisonError::into_inner)
}

fn key_files() -> MutexGuard<'static, FxHashMap<PathBuf, Location>> {
    KEY_FILES.get().lock().unwrap_or_else(PoisonError::into_inner)
}
