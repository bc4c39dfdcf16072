//! Finds and removes the hidden folders that hold the drafts of whole folders.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use cap_std::fs::Dir;
use rustix::fs::OFlags;

use crate::common::message::MAX_ENTRIES;
use crate::disk::drafts::Drafts;
use crate::disk::locality::{has_only_local_locks, open_on_this_mount};
use crate::disk::locked::Locked;
use crate::disk::place::Place;

/// An empty file in a hidden folder that has been used through a network file system. Even the file server sees no lock of that use.
pub const SHARED: &str = "shared";

/// How the name of each draft of `place` begins.
pub fn prefix(parent: &Dir, place: &Place) -> String {
    Drafts { folder: parent, place }.path("") + "-"
}

/// There are none in a folder that lets us make names, and not list them.
pub fn list(parent: &Dir, place: &Place) -> BTreeSet<String> {
    let prefix = prefix(parent, place);
    let names =
        parent.entries().into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    names
        .filter(|name| name.starts_with(&prefix) && parent.symlink_metadata(name).is_ok_and(|it| it.is_dir()))
        .collect()
}

/// Shared locks on the drafts of `place`, which show them to be in use.
pub fn lock_all(place: &Place) -> Vec<Locked> {
    let Some(parent) = place.folder().ok().filter(|parent| has_only_local_locks(parent)) else {
        return Vec::new();
    };
    let lock =
        |hidden| Locked::shared(open_on_this_mount(&parent, hidden, OFlags::DIRECTORY | OFlags::NOFOLLOW)?);
    list(&parent, place).into_iter().flat_map(lock).collect()
}

/// Returns whether its lock showed that nobody uses it, and it has gone.
pub fn discard_if_idle(parent: &Dir, hidden: &str) -> bool {
    let folder = open_on_this_mount(parent, hidden, OFlags::DIRECTORY | OFlags::NOFOLLOW);
    // The lock is kept, so that no copy resumes from the draft while it goes.
    let lock = folder.ok().filter(|folder| has_only_local_locks(folder)).map(Locked::new);
    let is_shared = || parent.symlink_metadata(Path::new(hidden).join(SHARED)).is_ok();
    matches!(lock, Some(Ok(_))) && !is_shared() && discard(parent, hidden)
}

/// What cannot be removed stays, and does no harm. Returns whether all has gone, whoever has removed it.
pub fn discard(parent: &Dir, hidden: impl AsRef<Path>) -> bool {
    let (hidden, discarded) = (hidden.as_ref(), hidden.as_ref().join("discarded"));
    let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
    for path in ["discarded", "folder", "new"].map(|name| hidden.join(name)) {
        let path = match parent.rename(&path, parent, &discarded) {
            Ok(()) => &discarded,
            // It is in an overlay's lower layer, so no commit can rename it either.
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => &path,
            Err(_) => continue,
        };
        // It stops at a file that a twin has just removed.
        let has_more = |_: &usize| {
            parent.remove_dir_all(path).is_err_and(is_gone) && parent.symlink_metadata(path).is_ok()
        };
        (0..=MAX_ENTRIES).take_while(has_more).for_each(drop);
    }
    let _ = parent.remove_file(hidden.join(SHARED));
    parent.remove_dir(hidden).err().is_none_or(is_gone)
}
