//! Words of memory that pass from a process to the next one that asks for the same name, even after a crash.
//!
//! They are a mapped file on tmpfs, which one process at a time has locked. A reboot leaves no file, so nobody ever reads an
//! outdated one. Files that nobody takes over are removed by later processes.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize, compiler_fence};
use std::time::{Duration, SystemTime};

use memmap2::{MmapOptions, MmapRaw};
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};

use crate::Process;

const WORD_BYTES: usize = size_of::<u64>();
const GROWTH_BYTES: usize = 4_096;
const MAX_BYTES: usize = 16 << 20;
/// A file that was last written so long ago, and has no owner, gets the mode `ABANDONED`. After as long again it is removed.
const KEPT_FOR: Duration = Duration::from_secs(60);
const IN_USE: u32 = 0o600;
const ABANDONED: u32 = 0o700;

/// A locked and mapped file. If it holds only zeros when it is dropped, it is removed.
#[derive(Debug)]
pub struct LastingFile {
    map: MmapRaw,
    words: AtomicUsize,
    file: File,
    path: PathBuf,
    owner: Process,
}

impl LastingFile {
    /// Takes over the file `name` in `folder`, or makes an empty one if there is none or a live process has it.
    /// The folder must be on tmpfs, and closed to other users.
    pub fn take(folder: &Path, name: &str) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let facts = fs::symlink_metadata(folder)?;
        if facts.uid() != nix::unistd::geteuid().as_raw() || facts.mode() & 0o077 != 0 {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "other users have access to it"));
        }
        if statfs(folder)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::new(ErrorKind::Unsupported, "it is not on tmpfs"));
        }
        let path = folder.join(name);
        let file = open_locked(&path).or_else(|_| {
            _ = fs::remove_file(&path);
            open_locked(&path)
        })?;
        file.set_permissions(Permissions::from_mode(IN_USE))?;
        for entry in fs::read_dir(folder)?.flatten() {
            // Another process may be removing it too.
            _ = remove_if_abandoned(&entry.path());
        }
        // The kernel may free a dead process's mappings well after its sockets, so the mapping must not hold the lock.
        let again = File::options()
            .read(true)
            .write(true)
            .open(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))?;
        let map = MmapOptions::new().len(MAX_BYTES).map_raw(&again)?;
        let words = (MAX_BYTES.min(file.metadata()?.len() as usize) / WORD_BYTES).into();
        Ok(Self { map, words, file, path, owner: Process::current() })
    }

    /// The file's contents.
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned to a page, lives as long as `self`, and is backed by the file for so many words.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.words.load(Acquire)) }
    }

    /// Writes a word. If the process dies after anything that follows, its successor sees the word.
    pub fn store(&self, word: usize, value: u64) {
        self.words()[word].store(value, Release);
        compiler_fence(SeqCst);
    }

    /// Appends a page of zeros. Only one thread at a time may do this.
    pub fn grow(&self) -> io::Result<()> {
        let start = size_of_val(self.words());
        let end = start + GROWTH_BYTES;
        // A write beyond the process's limit would raise `SIGXFSZ`.
        if end > MAX_BYTES || end as u64 > getrlimit(Resource::RLIMIT_FSIZE)?.0 {
            return Err(ErrorKind::FileTooLarge.into());
        }
        // On a full file system this fails, where a store to a hole would raise `SIGBUS`.
        self.file.write_all_at(&[0; GROWTH_BYTES], start as u64)?;
        self.words.store(end / WORD_BYTES, Release);
        Ok(())
    }
}

impl Drop for LastingFile {
    fn drop(&mut self) {
        // A child of `fork` shares the lock. It must neither give that up nor prolong it.
        if self.owner != Process::current() {
            return;
        }
        let has_name = self.file.metadata().is_ok_and(|facts| facts.nlink() > 0);
        if has_name && self.words().iter().all(|word| word.load(Acquire) == 0) {
            _ = fs::remove_file(&self.path);
        }
        _ = fcntl(&self.file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_UNLCK)));
    }
}

fn whole_file(kind: libc::c_int) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
}

fn open_locked(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    fcntl(&file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_WRLCK)))?;
    Ok(file)
}

/// Nothing tells when a file's owner died, so the first process to find it dead only starts the wait for a successor.
fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let facts = fs::symlink_metadata(path)?;
    if !facts.is_file() || facts.modified()?.elapsed().unwrap_or_default() < KEPT_FOR {
        return Ok(());
    }
    let (file, mut lock) = (File::open(path)?, whole_file(libc::F_WRLCK));
    fcntl(&file, FcntlArg::F_OFD_GETLK(&mut lock))?;
    match (i32::from(lock.l_type), facts.mode() & 0o777) {
        (libc::F_UNLCK, ABANDONED) => fs::remove_file(path),
        (libc::F_UNLCK, _) => {
            file.set_modified(SystemTime::now())?;
            file.set_permissions(Permissions::from_mode(ABANDONED))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
#[path = "lasting_file_tests.rs"]
mod tests;
