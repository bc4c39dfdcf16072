//! The folder that a server serves. It is opened once, so that nobody can send the server elsewhere by switching a link.
//! It is used only while its path leads to it, since under another name it may be an archive.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{Stat, fstat, stat};
use rustix::io::Errno;

use crate::common::descriptors::if_any;
use crate::common::message::Ticket;
use crate::disk::locality::is_on_a_local_disk;
use crate::disk::name_cache::refresh_path;

#[derive(Debug)]
pub(crate) struct Root {
    folder: Dir,
    /// Absolute, but with its links as they were given.
    opened_as: PathBuf,
    /// Tells this opening from every other.
    pub run: u64,
}

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
        let root =
            Self { folder, opened_as: lanebreak::layers::lasting_path(path)?, run: Ticket::random().0 };
        root.folder()?;
        Ok(root)
    }

    pub fn folder(&self) -> io::Result<&Dir> {
        let identity = |facts: Stat| (facts.st_dev, facts.st_ino);
        Err(io::Error::other(match stat(&self.opened_as).map(identity) {
            Ok(there) if there == identity(fstat(&self.folder)?) => return Ok(&self.folder),
            Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => {
                "the folder that it serves has been removed, renamed or replaced; restart the server, \
                 and have it call any chroot before it opens the folder"
                    .into()
            }
            Err(error) => format!(
                "it cannot look up the path of the folder that it serves ({error}); let it enter each folder on that path"
            ),
        }))
    }

    /// Has the folder's own path looked up again, and then a path within it.
    pub fn refresh(&self, path: &Path) -> io::Result<()> {
        if !is_on_a_local_disk(&self.folder) {
            refresh_path(&self.opened_as, |path| Dir::open_ambient_dir(path, cap_std::ambient_authority()))?;
        }
        let folder = self.folder()?;
        refresh_path(path, |path| folder.open_dir(path))
    }

    /// The same place within the folder, with no link on the way. An absolute link is followed if it leads into the folder.
    pub fn resolve(&self, path: &Path) -> io::Result<PathBuf> {
        self.folder()?.canonicalize(path).or_else(|error| {
            let real = self.opened_as.join(path).canonicalize().ok();
            real.and_then(|real| self.folder.canonicalize(self.strip_from(&real)?).ok()).ok_or(error)
        })
    }

    /// One spelling for all the names by which a push reaches the same file. Its folders need not exist.
    pub fn resolve_folders_of(&self, name: &Path) -> io::Result<PathBuf> {
        for folder in name.ancestors().skip(1).filter(|folder| !folder.as_os_str().is_empty()) {
            if let Some(real) = if_any(self.folder()?.canonicalize(folder))? {
                let rest = name.strip_prefix(folder).expect("it is an ancestor");
                return Ok(real.strip_prefix(".").unwrap_or(&real).join(rest));
            }
        }
        Ok(name.into())
    }

    /// The rest of an absolute path, if that begins with the path which this was opened by, or with its real one.
    pub fn strip_from<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        path.strip_prefix(&self.opened_as)
            .ok()
            .or_else(|| path.strip_prefix(real_path(&self.folder).ok()?).ok())
    }
}

pub(crate) fn real_path(folder: &Dir) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/thread-self/fd/{}", folder.as_raw_fd()))
}

#[cfg(test)]
#[path = "root_tests.rs"]
mod tests;
