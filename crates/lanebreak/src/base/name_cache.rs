//! The client of a network file system remembers what a name leads to, or that it leads nowhere, for up to a minute. This module
//! has the names on a path looked up again, for the files that an endpoint follows and for transfers.

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

/// Linux follows no more symbolic links in one path.
const MAX_LINKS: usize = 40;

/// One name that the kernel looks up on its way along a path.
pub struct Lookup<'a> {
    /// The way so far. It has no link on it.
    pub folder: &'a Path,
    /// The name in that folder.
    pub name: &'a OsStr,
    /// What comes after the name.
    pub rest: &'a Path,
}

/// Calls `visit` for each name on `path`, and on the paths of its links, in order. `visit` returns the target of a name that is a link.
pub fn for_each_lookup(
    path: &Path,
    mut visit: impl FnMut(Lookup<'_>) -> io::Result<Option<PathBuf>>,
) -> io::Result<()> {
    let (mut behind, mut ahead, mut links) = (PathBuf::from("."), path.to_path_buf(), 0);
    while let Some(part) = ahead.components().next() {
        let mut rest = PathBuf::from_iter(ahead.components().skip(1));
        let target = match part {
            Component::Normal(name) => visit(Lookup { folder: &behind, name, rest: &rest })?,
            _ => None,
        };
        match target {
            Some(_) if links == MAX_LINKS => break,
            Some(target) => (rest, links) = (target.join(rest), links + 1),
            None => behind.push(part),
        }
        ahead = rest;
    }
    Ok(())
}

/// Fetches the attributes of `path` within `folder`, or of `folder` itself if the path is empty. An NFS client forgets a folder's
/// names when it so learns that the folder has changed.
pub fn ask_the_server(folder: impl AsFd, path: &Path) -> io::Result<()> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    Ok(statx(folder, path, flags, StatxFlags::BASIC_STATS).map(drop)?)
}

/// Makes the next use of `path` lead where other hosts have made it lead. It needs no descriptor. If it fails, that use tells why.
pub fn look_up_again(path: &Path) {
    _ = for_each_lookup(path, |lookup| {
        if !is_above_a_mount(&lookup) {
            _ = ask_the_server(CWD, lookup.folder);
        }
        Ok(lookup.folder.join(lookup.name).read_link().ok())
    });
}

/// Whether the path goes on, with no link, to another file system. The folder's server may then be down, and is not needed.
fn is_above_a_mount(lookup: &Lookup<'_>) -> bool {
    let device_of = |path: &Path| {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
        let facts = statx(CWD, path, flags, StatxFlags::TYPE).ok()?;
        let is_a_link = FileType::from_raw_mode(facts.stx_mode.into()) == FileType::Symlink;
        (!is_a_link).then_some((facts.stx_dev_major, facts.stx_dev_minor))
    };
    let (own_device, mut below) = (device_of(lookup.folder), lookup.folder.to_path_buf());
    let mut devices = std::iter::once(lookup.name).chain(lookup.rest).map_while(|name| {
        below.push(name);
        device_of(&below)
    });
    devices.any(|device| Some(device) != own_device)
}
