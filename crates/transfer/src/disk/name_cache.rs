//! The client of a network file system remembers what a name leads to, or that it leads nowhere, for up to a minute.
//! Whoever decides by a name what to replace or to write to must first have that looked up again.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use cap_std::fs::Dir;
use lanebreak::layers::{ask_the_server, for_each_lookup};
use rustix::fs::{AtFlags, StatxFlags, linkat, statx};

use crate::common::descriptors::if_any;
use crate::disk::commit::{is_withdrawn, start_again};
use crate::disk::locality::{is_on_a_local_disk, is_on_fuse};
use crate::disk::page_cache::was_made;
use crate::disk::place::Place;
use crate::disk::store::if_found;

/// Makes the next look at `name` show all that other hosts have done to it until now.
pub(crate) fn refresh_name(folder: &Dir, name: impl AsRef<Path>) -> io::Result<()> {
    if is_on_a_local_disk(folder) {
        return Ok(());
    }
    let ask = |path: &Path| if_found(was_made(ask_the_server(folder, path))).map(drop);
    ask(Path::new(""))?;
    // FUSE looks a name up again only if it is to be made. This makes nothing, since no folder can be linked to.
    let _ = linkat(folder, ".", folder, name.as_ref(), AtFlags::empty());
    ask(name.as_ref())
}

/// The same for each name on a path, and on those of its links. `open` gives the folder at a path. Where that fails, so will the caller's lookup.
pub(crate) fn refresh_path(path: &Path, open: impl Fn(&Path) -> io::Result<Dir>) -> io::Result<()> {
    for_each_lookup(path, |lookup| {
        let Some(folder) = if_any(open(lookup.folder))? else { return Ok(None) };
        refresh_name(&folder, lookup.name)?;
        Ok(folder.read_link_contents(lookup.name).ok())
    })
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

/// A FUSE daemon may have a cache of its own, which no lookup gets past. A listing does, for a name that seems to be empty.
pub(crate) fn check_absent(folder: &Dir, place: &Place) -> io::Result<()> {
    if !is_on_fuse(folder) {
        return Ok(());
    }
    for entry in folder.entries()? {
        if is_withdrawn() {
            return Err(start_again());
        } else if entry?.file_name() == place.name {
            return Err(if place.occupant(folder)?.is_some() { start_again() } else { hidden_by_a_daemon() });
        }
    }
    Ok(())
}

/// The same for a name that has a file. A daemon that works by paths makes a new `link` to the file that is truly there.
pub(crate) fn check_linked(folder: &Dir, place: &Place, link: &str) -> io::Result<()> {
    let stamp = |path: &Path| {
        let facts = statx(folder, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BASIC_STATS).ok()?;
        Some((facts.stx_size, facts.stx_mtime.tv_sec, facts.stx_mtime.tv_nsec))
    };
    let differ =
        || stamp(link.as_ref()).zip(stamp(place.name.as_ref())).is_some_and(|(one, other)| one != other);
    if is_on_fuse(folder) && differ() { Err(hidden_by_a_daemon()) } else { Ok(()) }
}

fn hidden_by_a_daemon() -> io::Error {
    io::Error::other(
        "another host has changed it, and this server's FUSE daemon does not show that yet; turn off its cache",
    )
}
