//! A folder that is arriving, and its commit.
//!
//! It lies in a private hidden folder beside its place, `.lanebreak-draft-NAME-VERSION-RANDOM/folder`, and one rename
//! commits it. As with a file's [turn](crate::turn), the file system refuses that rename if a folder with anything in it has
//! the name. Writers need not exclude each other, because:
//!
//! - Only checked blocks of one version are ever written to a draft, so two writers do no harm.
//! - Its files are all made before it gets its name, and never again. So a block that was written cannot become a hole.
//! - It is renamed before it is removed, so nobody can commit a part of it.
//!
//! Another version's draft may be a running copy's. It is removed if its lock shows that it is not, if it is the older and the
//! disk is full, and once the name has been taken. So of two rivals at least one succeeds.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use cap_std::fs::{Dir, DirBuilder, DirBuilderExt, MetadataExt, OpenOptions};

use super::holder::Holder;
use super::manifest::{Manifest, Part};
use super::parallel::{self, Stop};
use super::reuse;
use super::survey::Tree;
use crate::commit::{Decision, start_again};
use crate::descriptors::patiently;
use crate::drafts::{Drafts, is_full};
use crate::file_draft::sync;
use crate::locality::is_a_local_folder;
use crate::message::Ticket;
use crate::place::Place;
use crate::{TransferError, Version};

/// A file system's journal takes many syncs in one write.
const SYNCING_THREADS: usize = 32;

pub struct Draft {
    pub holder: Arc<Holder>,
    place: Place,
    parent: Dir,
    /// `None` if this very version was in place already.
    hidden: Option<String>,
    _in_use: Option<File>,
    older: Arc<Older>,
}

/// The drafts for the same name that were there first.
#[derive(Default)]
struct Older {
    names: Vec<String>,
    has_made_room: OnceLock<bool>,
}

impl Older {
    fn again_if_room_is_made(&self, parent: &Dir, error: io::Error) -> io::Error {
        let make_room = || self.names.iter().filter(|name| discard(parent, name)).count() > 0;
        if is_full(&error) && *self.has_made_room.get_or_init(make_room) { start_again() } else { error }
    }
}

impl Draft {
    /// Makes a draft with all that an earlier attempt left and, if `may_reuse`, that the folders beside it have.
    pub fn open(place: Place, manifest: Arc<Manifest>, may_reuse: bool, stop: Stop<'_>) -> io::Result<Self> {
        let parent = place.fresh_folder()?;
        if place.occupant(&parent)?.is_some() {
            let holder = in_place(&parent, &place, manifest, stop)?;
            return Ok(Self { holder, place, parent, hidden: None, _in_use: None, older: Arc::default() });
        }
        Self::make(place.clone(), parent.try_clone()?, manifest, may_reuse, stop).map_err(|error| {
            if place.occupant(&parent).is_ok_and(|occupant| occupant.is_some()) {
                start_again()
            } else {
                error
            }
        })
    }

    fn make(
        place: Place,
        parent: Dir,
        manifest: Arc<Manifest>,
        may_reuse: bool,
        stop: Stop<'_>,
    ) -> io::Result<Self> {
        let of_version =
            format!("{}{}-", prefix(&parent, &place), &blake3::Hash::from(manifest.id.0).to_hex()[..32]);
        let own = format!("{of_version}{:016x}", Ticket::random().0);
        let (twins, names): (Vec<_>, _) =
            drafts(&parent, &place).into_iter().partition(|it| it.starts_with(&of_version));
        let older = Arc::new(Older { names, ..Older::default() });
        let failed = |error| {
            discard(&parent, &own);
            older.again_if_room_is_made(&parent, error)
        };
        parent.create_dir_with(&own, DirBuilder::new().mode(0o700)).map_err(failed)?;
        // Another user's draft could be changed after it had been checked.
        let owner = parent.symlink_metadata(&own)?.uid();
        let is_ours = |name: &&String| parent.symlink_metadata(name).is_ok_and(|facts| facts.uid() == owner);
        let tree_in = |hidden: &str| parent.open_dir(format!("{hidden}/folder")).map(Tree::of);
        let left_over = twins
            .iter()
            .filter(is_ours)
            .find(|it| tree_in(it).is_ok_and(|tree| tree.has_shape_of(&manifest)));
        let hidden = left_over.unwrap_or(&own).clone();
        let _in_use =
            Some(parent.open(&hidden)?.into_std()).filter(|folder| folder.try_lock_shared().is_ok());
        match left_over {
            Some(_) => parent.remove_dir(&own)?,
            None => make_files(&parent, &own, &manifest, stop).map_err(failed)?,
        }
        let holder = Arc::new(Holder::of_nothing(manifest, tree_in(&hidden)?));
        if left_over.is_some() {
            reuse::find_what_is_there(&holder, stop)?;
        }
        let others = Vec::from_iter(older.names.iter().filter(is_ours));
        let mut earlier = Vec::from_iter(others.iter().filter_map(|other| tree_in(other).ok()));
        if may_reuse {
            earlier.extend(reuse::earlier_versions(&parent, &holder.manifest));
        }
        let draft = Self { holder, place, parent, hidden: Some(hidden), _in_use, older: older.clone() };
        for tree in earlier {
            reuse::copy_from(&tree, &draft.holder, stop, |part, data| draft.write(part, data))?;
        }
        for other in others {
            let folder = draft.parent.open(other).map(cap_std::fs::File::into_std);
            if folder.is_ok_and(|folder| is_a_local_folder(&folder) && folder.try_lock().is_ok()) {
                discard(&draft.parent, other);
            }
        }
        Ok(draft)
    }

    /// Writes `data`, which has been [checked](Manifest::is_part). It goes by the draft's path, and so never reaches a folder
    /// that a twin has committed.
    pub fn write(&self, part: Part, data: &[u8]) -> io::Result<()> {
        let (Some(hidden), manifest) = (&self.hidden, &self.holder.manifest) else { return Ok(()) };
        for (block, place) in manifest.layout(part) {
            let path = format!("{hidden}/folder/{}", manifest.path_of(block));
            patiently(|| self.parent.open_with(&path, OpenOptions::new().write(true)))
                .and_then(|file| file.into_std().write_all_at(&data[place], manifest.blocks[block].offset))
                .map_err(|error| self.explain(error))?;
        }
        self.holder.add(part);
        Ok(())
    }

    /// Puts a complete draft on the disk. One whose sync fails is removed, since its cached pages would still look right.
    pub fn sync(&self, stop: Stop<'_>) -> io::Result<()> {
        let Holder { manifest, tree, .. } = &*self.holder;
        let synced = parallel::for_each(manifest.entries.len() + 1, SYNCING_THREADS, stop, |entry| {
            sync(&tree.open(manifest.entries.get(entry).map_or(".", |entry| &entry.path))?)
        });
        if let (Err(error), Some(hidden)) = (&synced, &self.hidden)
            && error.kind() != io::ErrorKind::Interrupted
        {
            discard(&self.parent, hidden);
        }
        synced.map_err(|error| self.explain(error))
    }

    /// Gives a synced draft its name, wherever its path leads now.
    pub fn commit(&self, decision: &Decision) -> Result<(), TransferError> {
        let parent = self.place.fresh_folder()?;
        self.holder.checks_reads.store(true, SeqCst);
        if let Some(hidden) = &self.hidden {
            // A sync can take minutes, and does not notice the removal of a file that it has passed.
            if !self.holder.tree.has_shape_of(&self.holder.manifest) {
                return Err(self.explain(io::ErrorKind::NotFound.into()).into());
            }
            let rename = || {
                if self.place.occupant(&parent)?.is_some() {
                    return Err(io::ErrorKind::AlreadyExists.into());
                }
                parent.rename(format!("{hidden}/folder"), &parent, &self.place.name).map(|()| Version(0))
            };
            decision.publish(|| rename().map_err(|error| self.explain(error)))?;
            drafts(&parent, &self.place).iter().chain([hidden]).for_each(|each| _ = discard(&parent, each));
        }
        let synced = parent
            .open(".")
            .and_then(|parent| sync(&parent.into_std()))
            .and_then(|()| self.place.sync_folders_above(sync));
        synced.map_err(|error| TransferError::Unsynced { reason: error.to_string() })
    }

    /// If something has taken the name meanwhile, a new attempt finds out whether that is this version.
    fn explain(&self, error: io::Error) -> io::Error {
        if self.place.occupant(&self.parent).is_ok_and(|occupant| occupant.is_some()) {
            start_again()
        } else if error.kind() == io::ErrorKind::NotFound {
            io::Error::other(
                "its draft has been moved or removed, as by a copy of something else to the same path",
            )
        } else {
            self.older.again_if_room_is_made(&self.parent, error)
        }
    }
}

/// A copy that is run again after its commit succeeds, if nothing has changed.
fn in_place(parent: &Dir, place: &Place, manifest: Arc<Manifest>, stop: Stop<'_>) -> io::Result<Arc<Holder>> {
    if let Some(tree) =
        parent.open_dir(&place.name).ok().map(Tree::of).filter(|tree| tree.has_shape_of(&manifest))
    {
        let holder = Holder::of_nothing(manifest, tree);
        holder.checks_reads.store(true, SeqCst);
        reuse::find_what_is_there(&holder, stop)?;
        if holder.is_complete() {
            return Ok(holder.into());
        }
    }
    let reason = format!(
        "{:?} exists with other contents, and a folder never replaces anything; give a new name",
        place.name
    );
    Err(io::Error::new(io::ErrorKind::AlreadyExists, reason))
}

fn prefix(parent: &Dir, place: &Place) -> String {
    Drafts { folder: parent, place }.path("") + "-"
}

/// In order. There are none in a folder that lets us make names, and not list them.
fn drafts(parent: &Dir, place: &Place) -> BTreeSet<String> {
    let prefix = prefix(parent, place);
    let names =
        parent.entries().into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    names
        .filter(|name| name.starts_with(&prefix) && parent.symlink_metadata(name).is_ok_and(|it| it.is_dir()))
        .collect()
}

fn make_files(parent: &Dir, hidden: &str, manifest: &Manifest, stop: Stop<'_>) -> io::Result<()> {
    let hidden = parent.open_dir(hidden)?;
    hidden.create_dir("new")?;
    let new = hidden.open_dir("new")?;
    parallel::for_each(manifest.entries.len(), 1, stop, |entry| {
        let entry = &manifest.entries[entry];
        let Some(bytes) = entry.bytes else { return new.create_dir(&entry.path) };
        // Where the file system takes two names for one, the second fails here.
        patiently(|| new.open_with(&entry.path, OpenOptions::new().write(true).create_new(true)))?
            .set_len(bytes)
    })?;
    hidden.rename("new", &hidden, "folder")
}

/// What cannot be removed stays, and does no harm. Returns whether all has gone.
fn discard(parent: &Dir, hidden: &str) -> bool {
    for name in ["new", "folder"] {
        let _ = parent.rename(format!("{hidden}/{name}"), parent, format!("{hidden}/discarded"));
    }
    let _ = parent.remove_dir_all(format!("{hidden}/discarded"));
    parent.remove_dir(hidden).is_ok()
}

#[cfg(test)]
#[path = "draft_tests.rs"]
mod tests;
