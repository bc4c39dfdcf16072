//! A folder that is arriving, and its commit.
//!
//! It lies in a private [hidden folder](super::hidden) beside its place, and one rename commits it. As with a file's
//! [turn](crate::disk::turn), the file system refuses that rename if a folder with anything in it has the name.
//!
//! Writers need not exclude each other. Only checked blocks of one version are written to a draft, and none that it has
//! already. Whatever else has happened to the draft shows when it is [read back](super::read_back).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};
use lanebreak::fork::Unshared;

use super::hidden::Hidden;
use super::holder::Holder;
use super::manifest::{Manifest, Part};
use super::modes::Modes;
use super::read_back::{Check, Flaw, Stamps};
use super::reuse;
use super::tree::Tree;
use crate::common::buffers::Buffers;
use crate::common::descriptors::{is_shortage, patiently};
use crate::common::error::TransferError;
use crate::common::fence::Version;
use crate::disk::commit::{Decision, start_again};
use crate::disk::locality::is_on_an_overlay;
use crate::disk::on_disk::{not_as_written, sync};
use crate::disk::parallel::Stop;
use crate::disk::place::{Place, is_same_folder};
use crate::disk::room::check_length;
use crate::disk::scaffold::Scaffold;
use crate::disk::store::{again_if_gone, if_found};
use crate::lock;

pub struct Draft {
    pub holder: Arc<Holder>,
    place: Place,
    parent: Dir,
    /// `None` if this very version was in place already.
    hidden: Option<Hidden>,
    /// Set once it has been read back.
    stamps: Mutex<Option<Stamps>>,
    is_spoilt: AtomicBool,
    buffers: Buffers,
}

impl Draft {
    /// Makes a draft with all that an earlier attempt left and, if `may_reuse`, that the drafts and folders beside it have.
    pub fn open(place: Place, manifest: Arc<Manifest>, may_reuse: bool, stop: Stop<'_>) -> io::Result<Self> {
        let parent = place.folder_for_a_draft()?;
        if is_taken(&place, &parent)? {
            return Self::in_place(place, parent, manifest, may_reuse, stop);
        }
        check_length(manifest.entries.iter().filter_map(|entry| entry.bytes).max().unwrap_or(0))?;
        Self::make(place.clone(), parent.try_clone()?, manifest, may_reuse, stop)
            .map_err(|error| if is_taken(&place, &parent).unwrap_or(false) { start_again() } else { error })
    }

    fn new(
        holder: Holder,
        place: Place,
        parent: Dir,
        hidden: Option<Hidden>,
        stamps: Option<Stamps>,
    ) -> Self {
        let (holder, stamps) = (holder.into(), stamps.into());
        Self { holder, place, parent, hidden, stamps, is_spoilt: false.into(), buffers: Buffers::default() }
    }

    fn make(
        place: Place,
        parent: Dir,
        manifest: Arc<Manifest>,
        may_reuse: bool,
        stop: Stop<'_>,
    ) -> io::Result<Self> {
        let (hidden, is_new) = Hidden::open(&parent, &place, &manifest, stop)?;
        let holder = Holder::of_nothing(manifest, Tree::of(again_if_gone(parent.open_dir(hidden.path()))?));
        if !is_new {
            reuse::find_what_is_there(&holder, stop)?;
            again_if_gone(hidden.replace_linked_files(&parent, &holder, stop))
                .map_err(|error| hidden.older.again_if_room_is_made(&parent, &place, error))?;
        }
        let mut earlier = hidden.older_trees(&parent, may_reuse);
        if may_reuse {
            earlier.extend(reuse::earlier_versions(&parent, &holder.manifest));
        }
        let draft = Self::new(holder, place, parent, Some(hidden), None);
        for tree in earlier {
            reuse::copy_from(&tree, &draft.holder, stop, |part, data| draft.write(part, data))?;
        }
        draft.hidden.iter().for_each(|hidden| hidden.discard_idle_older(&draft.parent));
        Ok(draft)
    }

    /// A copy that is run again after its commit succeeds, if nothing has changed. Only one who `may_read` learns of its files.
    fn in_place(
        place: Place,
        parent: Dir,
        manifest: Arc<Manifest>,
        may_read: bool,
        stop: Stop<'_>,
    ) -> io::Result<Self> {
        let name = &place.name;
        let exists = |how: &str| {
            let reason =
                format!("{name:?} exists {how}, and a folder never replaces anything; give a new name");
            io::Error::new(io::ErrorKind::AlreadyExists, reason)
        };
        let unchecked = |error: io::Error| match error.kind() {
            kind if is_shortage(&error) || kind == io::ErrorKind::Interrupted => error,
            _ if may_read => exists(&format!("but cannot be compared ({error})")),
            _ => exists("but cannot be compared"),
        };
        let tree = Tree::of(parent.open_dir(name).map_err(unchecked)?);
        if tree.walk().map_err(unchecked)? != manifest.entries {
            return Err(exists("with other contents"));
        }
        let stamps =
            Check { tree: &tree, manifest: &manifest }.run(false, stop).map_err(|flaw| match flaw {
                Flaw::Differs => exists("with other contents"),
                Flaw::Unchecked(error) => unchecked(error),
                Flaw::Unsynced(error) => io::Error::other(format!(
                    "{name:?} exists, but may not be on disk ({error}); check the disk, and copy it again"
                )),
            })?;
        let holder = Holder::of_nothing(manifest.clone(), tree);
        holder.checks_reads.store(true, SeqCst);
        (0..manifest.pieces.len()).for_each(|piece| holder.add(manifest.whole(piece)));
        Ok(Self::new(holder, place, parent, None, Some(stamps)))
    }

    /// Until the commit, the hidden folder keeps other users out whatever the modes are.
    pub fn set_modes(&self, modes: &Modes, stop: Stop<'_>) -> io::Result<()> {
        let Some(hidden) = &self.hidden else { return Ok(()) };
        again_if_gone(modes.give_to(&self.parent, hidden.path().as_ref(), &self.holder.manifest, stop))
            .map_err(|error| self.explain(error))
    }

    /// Writes `data`, which has been [checked](Manifest::is_part). It goes by the draft's path, and so never reaches a folder
    /// that a twin has committed.
    pub fn write(&self, part: Part, data: &[u8]) -> io::Result<()> {
        let Some(hidden) = &self.hidden else { return Ok(()) };
        for (block, place) in self.holder.manifest.layout(part) {
            self.write_block(hidden, block, &data[place]).map_err(|error| self.explain(error))?;
        }
        self.holder.add(part);
        Ok(())
    }

    fn write_block(&self, hidden: &Hidden, number: usize, data: &[u8]) -> io::Result<()> {
        let manifest = &self.holder.manifest;
        let (path, block) =
            (format!("{}/{}", hidden.path(), manifest.path_of(number)), manifest.blocks[number]);
        let open = |options: &mut OpenOptions| -> io::Result<File> {
            options.custom_flags(libc::O_NOFOLLOW);
            Ok(patiently(|| self.parent.open_with(&path, options))?.into_std())
        };
        // A twin may be reading the draft back, and would have to begin again after any write.
        let found = reuse::read_if_written(&open(OpenOptions::new().read(true))?, block, &self.buffers);
        if found.is_some_and(|found| found == data) {
            return Ok(());
        }
        let file = Unshared::new(open(OpenOptions::new().write(true))?);
        if file.metadata()?.nlink() > 1 {
            return Err(start_again());
        }
        file.write_all_at(data, block.offset)
    }

    /// Puts a complete draft on the disk, and reads it back from there.
    pub fn sync(&self, stop: Stop<'_>) -> io::Result<()> {
        let Some(hidden) = &self.hidden else { return Ok(()) };
        let stamps = self.check().run(true, stop).map_err(|flaw| match flaw {
            Flaw::Differs => self.spoil(hidden),
            Flaw::Unchecked(error) if is_shortage(&error) || error.kind() == io::ErrorKind::Interrupted => {
                error
            }
            // What a failed write-back has left may be unreadable. Only a disk that loses a second draft is to blame.
            Flaw::Unchecked(error)
                if error.kind() != io::ErrorKind::NotFound && !hidden.follows_a_spoilt_one() =>
            {
                self.spoil(hidden)
            }
            Flaw::Unchecked(error) => {
                let error = self.explain(error);
                self.if_still_ours(hidden, Hidden::set_aside);
                error
            }
            Flaw::Unsynced(error) => {
                self.if_still_ours(hidden, Hidden::discard);
                self.explain(error)
            }
        })?;
        *lock(&self.stamps) = Some(stamps);
        Ok(())
    }

    /// Gives a synced draft its name, if it is still as it was read back, and where its path leads now.
    pub fn commit(&self, decision: &Decision) -> Result<(), TransferError> {
        let stamps = lock(&self.stamps).take().ok_or_else(start_again)?;
        self.holder.checks_reads.store(true, SeqCst);
        let folder_to_sync = patiently(|| self.parent.open("."))?.into_std();
        #[cfg(test)]
        crate::disk::file_draft::tests::before_a_folders_commit(&folder_to_sync)?;
        let path =
            self.hidden.as_ref().map_or_else(|| self.place.name.clone(), |hidden| hidden.path().into());
        let is_ready =
            || Ok(self.check().is_still(&stamps)? && self.is_parent_at_its_path()? && self.is_at(&path)?);
        if !is_ready().map_err(|error| self.explain(error))? {
            return Err(start_again().into());
        }
        if self.hidden.is_some() {
            let rename = || {
                Scaffold::at(&self.parent, self.place.name.as_ref())
                    .map_or(Ok(()), |it| it.remove(&self.parent))?;
                if self.place.occupant(&self.parent)?.is_some() {
                    return Err(io::ErrorKind::AlreadyExists.into());
                }
                #[cfg(test)]
                crate::disk::file_draft::tests::before_rename();
                self.parent.rename(&path, &self.parent, &self.place.name).map(|()| Version(0))
            };
            decision.publish(|| rename().map_err(|error| self.explain(error)))?;
        }
        // At once, since from now on the folder is its user's to change.
        let in_place = self.is_in_place(&stamps);
        if let Some(hidden) = &self.hidden {
            hidden.discard_all(&self.parent, &self.place);
            self.place.on_commit();
        }
        let synced =
            sync(&folder_to_sync).and_then(|()| patiently(|| self.place.sync_folders_above(&folder_to_sync)));
        in_place?;
        synced.map_err(|error| TransferError::Unsynced { reason: error.to_string() })
    }

    fn is_in_place(&self, stamps: &Stamps) -> Result<(), TransferError> {
        // A program that was removing the draft goes on under its new name.
        if let Some(path) = self.check().missing(stamps) {
            return Err(TransferError::Displaced {
                reason: format!("{path:?} was removed from it just then"),
            });
        }
        if self.is_parent_at_its_path().is_ok_and(|is_there| !is_there) {
            let reason = "the folder above it was renamed just then, and has the copy".into();
            return Err(TransferError::Displaced { reason });
        }
        Ok(())
    }

    fn check(&self) -> Check<'_> {
        Check { tree: &self.holder.tree, manifest: &self.holder.manifest }
    }

    fn is_parent_at_its_path(&self) -> io::Result<bool> {
        let now = if_found(patiently(|| self.place.fresh_folder()))?;
        now.map_or(Ok(false), |now| is_same_folder(&now, &self.parent))
    }

    /// Whether `path` leads from the parent to the very folder that is read back, and not to a copy of it.
    fn is_at(&self, path: impl AsRef<Path>) -> io::Result<bool> {
        is_same_folder(&patiently(|| self.parent.open_dir(&path))?, &self.holder.tree.root)
    }

    /// A twin may have made a new draft under the same name.
    fn if_still_ours(&self, hidden: &Hidden, give_up: fn(&Hidden, &Dir)) {
        if self.is_at(hidden.path()).unwrap_or(false) {
            give_up(hidden, &self.parent);
        }
    }

    /// Whoever has changed its files may still have them open or linked, so none of them is used again.
    fn spoil(&self, hidden: &Hidden) -> io::Error {
        if self.is_spoilt.swap(true, SeqCst) {
            return start_again();
        }
        self.if_still_ours(hidden, Hidden::set_aside);
        not_as_written()
    }

    /// If something has taken the name meanwhile, a new attempt finds out whether that is this version.
    fn explain(&self, error: io::Error) -> io::Error {
        match &self.hidden {
            _ if is_taken(&self.place, &self.parent).unwrap_or(false) || self.is_spoilt.load(SeqCst) => {
                start_again()
            }
            None => start_again(),
            Some(hidden) if error.kind() == io::ErrorKind::NotFound => hidden.gone(&self.parent, &self.place),
            Some(hidden)
                if error.kind() == io::ErrorKind::CrossesDevices && is_on_an_overlay(&self.parent) =>
            {
                self.if_still_ours(hidden, Hidden::set_aside);
                start_again()
            }
            Some(hidden) => hidden.older.again_if_room_is_made(&self.parent, &self.place, error),
        }
    }
}

fn is_taken(place: &Place, parent: &Dir) -> io::Result<bool> {
    Ok(place.occupant(parent)?.is_some() && Scaffold::at(parent, place.name.as_ref()).is_none())
}

#[cfg(test)]
#[path = "draft_tests.rs"]
mod tests;
