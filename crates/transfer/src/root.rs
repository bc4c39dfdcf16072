//! The folder that a server serves. It is opened once, so that nobody can send the server elsewhere by switching a link.
//! It is used only while its path leads to it, since under another name it may be an archive.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Component, Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{CWD, Stat, fstat, stat};
use rustix::io::Errno;

use crate::clues::{Clues, real_path};
use crate::descriptors::is_shortage;
use crate::file_systems::may_be_shared;
use crate::name_cache::refresh_path;

#[derive(Debug)]
pub(crate) struct Root {
    folder: Dir,
    /// Absolute, but with its links as they were given.
    opened_as: PathBuf,
    /// For when that path cannot be looked at.
    clues: Option<Clues>,
    /// What `/` was.
    top: Option<Identity>,
}

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
        let clues = match Clues::gather(&folder, path) {
            Err(error) if is_shortage(&error) => return Err(error),
            clues => clues.ok(),
        };
        let opened_as = absolute(path).unwrap_or_else(|_| path.into());
        Ok(Self { folder, opened_as, clues, top: top() })
    }

    pub fn folder(&self) -> io::Result<&Dir> {
        let there = stat(&self.opened_as).map(identity);
        if there == Ok(identity(fstat(&self.folder)?)) {
            return Ok(&self.folder);
        }
        // After `chroot` the path says nothing. A server that has given up its rights may not be allowed to look.
        let is_shut_in = top().is_some_and(|top| Some(top) != self.top);
        let has_gone = match there {
            Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) if !is_shut_in => Some(true),
            _ => self.clues.as_ref().and_then(|clues| clues.show_a_change(&self.folder, is_shut_in).ok()),
        };
        Err(io::Error::other(match has_gone {
            Some(false) => return Ok(&self.folder),
            Some(true) => {
                "the folder that it serves has been removed, renamed or replaced; restart the server"
            }
            None => {
                "it cannot tell whether the folder that it serves is still in its place; let it look at that path, \
                 or start it with /proc mounted, and call chroot before the folder is opened"
            }
        }))
    }

    /// Has the folder's own path looked up again, and then a path within it.
    pub fn refresh(&self, path: &Path) -> io::Result<()> {
        if may_be_shared(&self.folder) {
            refresh_path(&self.opened_as, |path| Dir::open_ambient_dir(path, cap_std::ambient_authority()))?;
        }
        let folder = self.folder()?;
        refresh_path(path, |path| folder.open_dir(path))
    }

    /// Paths to the folder, each with where it starts. The later ones are for a server that may not take the first.
    pub fn routes(&self) -> impl Iterator<Item = (BorrowedFd<'_>, PathBuf)> {
        let name = self.clues.as_ref().and_then(|clues| clues.real_path.file_name());
        let by_its_name = name.map(|name| Path::new("..").join(name));
        let from_itself = by_its_name.into_iter().chain([".".into()]).map(|path| (self.folder.as_fd(), path));
        [(CWD, self.opened_as.clone())].into_iter().chain(from_itself)
    }

    /// The rest of an absolute path, if that begins with the path which this was opened by, or with its real one.
    pub fn strip_from<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        path.strip_prefix(&self.opened_as)
            .ok()
            .or_else(|| path.strip_prefix(real_path(&self.folder).ok()?).ok())
    }
}

type Identity = (u64, u64);

fn identity(facts: Stat) -> Identity {
    (facts.st_dev, facts.st_ino)
}

fn top() -> Option<Identity> {
    stat("/").ok().map(identity)
}

/// For `../data` it does not lead through the working directory, which may go while that stays.
fn absolute(path: &Path) -> io::Result<PathBuf> {
    let mut whole = if path.is_relative() { std::env::current_dir()? } else { PathBuf::new() };
    let mut parts = path.components().filter(|part| *part != Component::CurDir).peekable();
    while parts.next_if_eq(&Component::ParentDir).is_some() {
        whole.pop();
    }
    whole.extend(parts);
    Ok(whole)
}

#[cfg(test)]
#[path = "root_tests.rs"]
mod tests;
