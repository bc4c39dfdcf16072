//! The folder that a server serves. It is opened once, so that nobody can send the server elsewhere by switching a link.
//! It is used only while its path leads to it, since under another name it may be an archive.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Component, Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{CWD, Mode, OFlags, Stat, fstat, stat};
use rustix::io::Errno;

#[derive(Debug)]
pub(crate) struct Root {
    folder: Dir,
    /// Absolute, but with its links as they were given.
    opened_as: PathBuf,
    /// Those that the path leads through. One that is switched is another file.
    links: Vec<OwnedFd>,
    /// Where the folder and each of those were.
    real_paths: Vec<Option<PathBuf>>,
    /// What `/` was.
    top: Option<Identity>,
}

impl Root {
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
        let links = links_on(path)?;
        let real_paths = real_paths(&folder, &links);
        let opened_as = absolute(path).unwrap_or_else(|_| path.into());
        Ok(Self { folder, opened_as, links, real_paths, top: top() })
    }

    pub fn folder(&self) -> io::Result<&Dir> {
        let has_gone = match stat(&self.opened_as) {
            Ok(there) => identity(there) != identity(fstat(&self.folder)?),
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => true,
            // A server that has given up its rights may not be allowed to look.
            Err(_) => self.has_moved(),
        };
        // After `chroot` the path says nothing.
        if has_gone && top().is_none_or(|top| Some(top) == self.top) {
            let reason =
                "the folder that it serves has been removed, renamed or replaced; restart the server";
            return Err(io::Error::other(reason));
        }
        Ok(&self.folder)
    }

    /// Paths to the folder, each with where it starts. The later ones are for a server that may not take the first.
    pub fn routes(&self) -> impl Iterator<Item = (BorrowedFd<'_>, PathBuf)> {
        let name = self.real_paths[0].as_deref().and_then(Path::file_name);
        let by_its_name = name.map(|name| Path::new("..").join(name));
        let from_itself = by_its_name.into_iter().chain([".".into()]).map(|path| (self.folder.as_fd(), path));
        [(CWD, self.opened_as.clone())].into_iter().chain(from_itself)
    }

    fn has_moved(&self) -> bool {
        let now = real_paths(&self.folder, &self.links);
        now.iter().zip(&self.real_paths).any(|pair| matches!(pair, (Some(now), Some(then)) if now != then))
    }

    /// The rest of an absolute path, if that begins with the path which this was opened by, or with its real one.
    pub fn strip_from<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        path.strip_prefix(&self.opened_as).ok().or_else(|| path.strip_prefix(real_path(&self.folder)?).ok())
    }
}

type Identity = (u64, u64);

fn identity(facts: Stat) -> Identity {
    (facts.st_dev, facts.st_ino)
}

fn top() -> Option<Identity> {
    stat("/").ok().map(identity)
}

fn links_on(path: &Path) -> io::Result<Vec<OwnedFd>> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let (mut links, mut seen, mut paths) = (Vec::new(), HashSet::new(), vec![path.to_owned()]);
    while let Some(path) = paths.pop() {
        // With a `/` at its end, a link would be followed all the same.
        for step in PathBuf::from_iter(path.components()).ancestors() {
            let Ok(target) = step.read_link() else { continue };
            let link = rustix::fs::open(step, flags, Mode::empty())?;
            if seen.insert(identity(fstat(&link)?)) {
                links.push(link);
                paths.push(step.with_file_name(target));
            }
        }
    }
    Ok(links)
}

fn real_paths(folder: &Dir, links: &[OwnedFd]) -> Vec<Option<PathBuf>> {
    [real_path(folder)].into_iter().chain(links.iter().map(real_path)).collect()
}

/// The kernel tells it even to one who may not follow it. It changes when the file is renamed or removed.
fn real_path(file: &impl AsRawFd) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()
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
