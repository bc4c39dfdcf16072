//! The client of a network file system remembers what a name leads to, or that it leads nowhere, for up to a minute.
//! Whoever decides by a name what to replace or to write to must first have that looked up again.

use std::io;
use std::os::fd::AsFd;
use std::path::{Component, Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{AtFlags, StatxFlags, linkat, statx};

use crate::descriptors::is_shortage;
use crate::locality::is_on_a_local_disk;
use crate::page_cache::was_made;
use crate::store::if_found;

/// As many as the kernel follows.
const MAX_LINKS: usize = 40;

/// Makes the next look at `name` show all that other hosts have done to it until now.
pub(crate) fn refresh_name(folder: &Dir, name: impl AsRef<Path>) -> io::Result<()> {
    if is_on_a_local_disk(folder) {
        return Ok(());
    }
    let ask_the_server = |path: &Path| {
        let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
        let answer = statx(folder, path, flags, StatxFlags::BASIC_STATS);
        if_found(was_made(answer.map(drop).map_err(Into::into))).map(drop)
    };
    // NFS forgets a folder's names when it learns that the folder has changed.
    ask_the_server(Path::new(""))?;
    // FUSE looks a name up again only if it is to be made. This makes nothing, since no folder can be linked to.
    let _ = linkat(folder, ".", folder, name.as_ref(), AtFlags::empty());
    ask_the_server(name.as_ref())
}

/// The same for each name on a path, and on those of its links. `open` gives the folder at a path. Where that fails, so will the caller's lookup.
pub(crate) fn refresh_path(path: &Path, open: impl Fn(&Path) -> io::Result<Dir>) -> io::Result<()> {
    let (mut behind, mut ahead, mut links) = (PathBuf::from("."), path.to_path_buf(), 0);
    while let Some(part) = ahead.components().next() {
        let (mut rest, mut target) = (PathBuf::from_iter(ahead.components().skip(1)), None);
        if let Component::Normal(name) = part {
            let folder = match open(&behind) {
                Err(error) if !is_shortage(&error) => break,
                folder => folder?,
            };
            refresh_name(&folder, name)?;
            target = folder.read_link_contents(name).ok().filter(|_| links < MAX_LINKS);
        }
        match target {
            Some(target) => (rest, links) = (target.join(rest), links + 1),
            None => behind.push(part),
        }
        ahead = rest;
    }
    Ok(())
}

/// Runs `open`. Unless that leads to this host's own disk, it runs it again after `refresh`.
pub(crate) fn open_afresh<T: AsFd>(
    open: impl Fn() -> io::Result<T>,
    refresh: impl FnOnce() -> io::Result<()>,
) -> io::Result<T> {
    if let Some(opened) = open().ok().filter(|opened| is_on_a_local_disk(opened)) {
        return Ok(opened);
    }
    refresh()?;
    open()
}
