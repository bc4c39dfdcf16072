//! The folder that a server serves. It is opened once, so that nobody can send the server elsewhere by switching a link.
//! It is used only while its path leads to it, since under another name it may be an archive.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{Stat, fstat, stat};

#[derive(Debug)]
pub(crate) struct Root {
    folder: Dir,
    /// Absolute, but with its links as they were given.
    opened_as: PathBuf,
}

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
        Ok(Self { folder, opened_as: absolute(path).unwrap_or_else(|_| path.into()) })
    }

    pub fn folder(&self) -> io::Result<&Dir> {
        let identity = |facts: Stat| (facts.st_dev, facts.st_ino);
        let has_gone = match stat(&self.opened_as) {
            Ok(there) => identity(there) != identity(fstat(&self.folder)?),
            // A server that has given up its rights may not be allowed to look.
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
        };
        if has_gone {
            let reason =
                "the folder that it serves has been removed, renamed or replaced; restart the server";
            return Err(io::Error::other(reason));
        }
        Ok(&self.folder)
    }

    /// The rest of an absolute path, if that begins with the path which this was opened by, or with its real one.
    pub fn strip_from<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let real = || std::fs::read_link(format!("/proc/self/fd/{}", self.folder.as_raw_fd())).ok();
        path.strip_prefix(&self.opened_as).ok().or_else(|| path.strip_prefix(real()?).ok())
    }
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
