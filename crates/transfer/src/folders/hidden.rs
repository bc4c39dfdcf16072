//! The hidden folders that hold the drafts of one name, each as `.lanebreak-draft-NAME-VERSION-SUFFIX/folder`.
//!
//! - One user's copies of one version share a draft. Each makes its files under a random suffix, and the first to finish
//!   gives its draft the suffix that all of them know.
//! - A draft's files are all made before it gets its name.
//! - A draft is renamed before it is removed, so nobody can commit a part of it.
//!
//! Another draft may be a running copy's. It is removed if its lock shows that it is not, if it is the older and its room would
//! let the newer fit on a full disk, and once the name has been taken. So of two rivals at least one succeeds.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt as _};
use std::sync::OnceLock;

use cap_std::fs::{Dir, DirBuilder, DirBuilderExt, MetadataExt, OpenOptions};
use lanebreak::fork::Unshared;

use super::holder::Holder;
use super::manifest::Manifest;
use super::reuse::read_if_written;
use super::tree::Tree;
use crate::common::buffers::Buffers;
use crate::common::descriptors::{is_shortage, patiently};
use crate::common::message::Ticket;
use crate::disk::commit::start_again;
use crate::disk::drafts::{Drafts, is_full};
use crate::disk::folder_drafts::{SHARED, discard, discard_if_idle, list, prefix};
use crate::disk::locality::has_only_local_locks;
use crate::disk::locked::Locked;
use crate::disk::on_disk::is_ours_alone;
use crate::disk::parallel::{self, Stop};
use crate::disk::place::Place;
use crate::disk::store::again_if_gone;

/// Ends the name of a draft that is only to be copied from.
const SPOILT: &str = ".spoilt";

/// The hidden folder of one draft.
pub struct Hidden {
    name: String,
    of_version: String,
    owner: u32,
    _in_use: Option<Locked>,
    pub older: Older,
}

/// The other drafts for the same name that were there first.
#[derive(Default)]
pub struct Older {
    names: BTreeSet<String>,
    /// Those of the new draft.
    wanted_bytes: u64,
    has_made_room: OnceLock<bool>,
}

impl Older {
    pub fn again_if_room_is_made(&self, parent: &Dir, place: &Place, error: io::Error) -> io::Error {
        let discard_all = || self.names.iter().filter(|name| discard(parent, name)).count() > 0;
        let make_room =
            || place.make_room() || most_room(parent, place) >= self.wanted_bytes && discard_all();
        if is_full(&error) && *self.has_made_room.get_or_init(make_room) { start_again() } else { error }
    }
}

impl Hidden {
    /// Adopts a draft of this version, or else makes one. Returns whether it is new.
    pub fn open(
        parent: &Dir,
        place: &Place,
        manifest: &Manifest,
        stop: Stop<'_>,
    ) -> io::Result<(Self, bool)> {
        let of_version =
            format!("{}{}-", prefix(parent, place), &blake3::Hash::from(manifest.id.0).to_hex()[..32]);
        let own = format!("{of_version}{:016x}", Ticket::random().0);
        let older =
            Older { names: list(parent, place), wanted_bytes: manifest.total_bytes(), ..Older::default() };
        let mut hidden = Self { name: own.clone(), of_version, owner: 0, _in_use: None, older };
        let is_new = parent
            .create_dir_with(&own, DirBuilder::new().mode(0o700))
            // A rival may remove it in the moment before it is locked.
            .and_then(|()| {
                again_if_gone(hidden.adopt_or_fill(Drafts { folder: parent, place }, manifest, stop))
            });
        if !matches!(is_new, Ok(true)) {
            discard(parent, &own);
        }
        let is_new = is_new.map_err(|error| hidden.older.again_if_room_is_made(parent, place, error))?;
        hidden.older.names.remove(&hidden.name);
        Ok((hidden, is_new))
    }

    fn adopt_or_fill(&mut self, drafts: Drafts<'_>, manifest: &Manifest, stop: Stop<'_>) -> io::Result<bool> {
        let parent = drafts.folder;
        self.lock(parent)?;
        self.owner = parent.symlink_metadata(&self.name)?.uid();
        if self.adopt(drafts, self.older.names.clone(), manifest)? {
            return Ok(false);
        }
        make_files(parent, &self.name, manifest, stop)?;
        let shared = format!("{}{:016x}", self.of_version, self.owner);
        if parent.rename(&self.name, parent, &shared).is_err() {
            return Ok(!self.adopt(drafts, [shared].into(), manifest)?);
        }
        self.name = shared;
        Ok(true)
    }

    fn adopt(
        &mut self,
        drafts: Drafts<'_>,
        names: BTreeSet<String>,
        manifest: &Manifest,
    ) -> io::Result<bool> {
        for name in names {
            match self.may_adopt(drafts, &name, manifest) {
                Err(error) if is_shortage(&error) => return Err(error),
                Err(_) | Ok(false) => {}
                Ok(true) => {
                    self.name = name;
                    return self.lock(drafts.folder).map(|()| true);
                }
            }
        }
        Ok(false)
    }

    fn may_adopt(&self, drafts: Drafts<'_>, name: &str, manifest: &Manifest) -> io::Result<bool> {
        if !name.starts_with(&self.of_version) || name.ends_with(SPOILT) || !self.owns(drafts.folder, name) {
            return Ok(false);
        }
        for entry in manifest.entries.iter().filter(|entry| entry.bytes.is_some()) {
            let file = patiently(|| drafts.open_plain(format!("{name}/folder/{}", entry.path), false))?;
            // Only we can have linked it here. It is replaced before it is written to.
            if !file.metadata().map(|facts| is_ours_alone(&facts, self.owner, facts.nlink()))? {
                return Ok(false);
            }
        }
        Ok(tree_in(drafts.folder, name)?.walk()? == manifest.entries)
    }

    /// Another user's draft could be changed after it had been checked.
    fn owns(&self, parent: &Dir, name: &str) -> bool {
        parent.symlink_metadata(name).is_ok_and(|facts| facts.uid() == self.owner)
    }

    /// Fails as `NotFound` if the draft is being [discarded](discard_if_idle), or just has been.
    fn lock(&mut self, parent: &Dir) -> io::Result<()> {
        if !has_only_local_locks(parent) {
            parent.create(format!("{}/{SHARED}", self.name))?;
        }
        self._in_use = match Locked::shared(parent.open(&self.name)?.into_std()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(io::ErrorKind::NotFound.into());
            }
            locked => locked.ok(),
        };
        parent.symlink_metadata(&self.name).map(drop)
    }

    /// From the parent to the draft.
    pub fn path(&self) -> String {
        format!("{}/folder", self.name)
    }

    /// Puts a copy in the place of each unfinished file that has a second name, as in a backup. The copy gets only
    /// checked blocks, so that none of its bytes ever has two values.
    pub fn replace_linked_files(&self, parent: &Dir, holder: &Holder, stop: Stop<'_>) -> io::Result<()> {
        let (manifest, buffers, hidden) =
            (&holder.manifest, Buffers::default(), parent.open_dir(&self.name)?);
        let blocks = Vec::from_iter(manifest.blocks.iter().enumerate());
        for blocks in blocks.chunk_by(|(_, one), (_, next)| one.entry == next.entry) {
            let path = format!("folder/{}", manifest.path_of(blocks[0].0));
            let is_unfinished =
                blocks.iter().any(|&(block, _)| holder.missing_of(manifest.part_of(block)).is_some());
            if !is_unfinished || hidden.symlink_metadata(&path)?.nlink() <= 1 {
                continue;
            }
            let (linked, name) = (hidden.open(&path)?.into_std(), format!("new/{:016x}", Ticket::random().0));
            let copy =
                Unshared::new(hidden.create_dir_all("new").and_then(|()| hidden.create(&name))?.into_std());
            copy.set_len(linked.metadata()?.len())
                .and_then(|()| {
                    parallel::for_each(blocks.len(), 1, stop, |nth| {
                        let (number, block) = blocks[nth];
                        let data = read_if_written(&linked, *block, &buffers)
                            .filter(|data| manifest.matches(number, data));
                        data.map_or(Ok(()), |data| copy.write_all_at(&data, block.offset))
                    })
                })
                .and_then(|()| hidden.rename(&name, &hidden, &path))
                .inspect_err(|_| _ = hidden.remove_file(&name))?;
        }
        Ok(())
    }

    /// The older drafts that blocks may be taken from.
    pub fn older_trees(&self, parent: &Dir, of_any_version: bool) -> Vec<Tree> {
        let names =
            self.older.names.iter().filter(|name| of_any_version || name.starts_with(&self.of_version));
        names.filter(|name| self.owns(parent, name)).filter_map(|name| tree_in(parent, name).ok()).collect()
    }

    pub fn discard_idle_older(&self, parent: &Dir) {
        for name in self.older.names.iter().filter(|name| self.owns(parent, name)) {
            discard_if_idle(parent, name);
        }
    }

    pub fn follows_a_spoilt_one(&self) -> bool {
        self.older.names.iter().any(|name| name.ends_with(SPOILT))
    }

    /// Has the next attempt make new files, and take from these the blocks that are right.
    pub fn set_aside(&self, parent: &Dir) {
        let aside = format!("{}{:016x}{SPOILT}", self.of_version, Ticket::random().0);
        let moved = parent.rename(&self.name, parent, &aside).or_else(|error| match error.kind() {
            // An overlay renames no folder of a lower layer. A stray file also keeps the draft from being adopted.
            io::ErrorKind::CrossesDevices => {
                parent.create(format!("{}/{:016x}", self.path(), Ticket::random().0)).map(drop)
            }
            _ => Err(error),
        });
        if moved.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            self.discard(parent);
        }
    }

    /// The error for a draft that is not at its path. A twin may only have renamed it.
    pub fn gone(&self, parent: &Dir, place: &Place) -> io::Error {
        if list(parent, place).iter().any(|name| *name != self.name && name.starts_with(&self.of_version)) {
            return start_again();
        }
        io::Error::other(
            "its draft has been moved or removed, as by a copy of something else to the same path",
        )
    }

    pub fn discard(&self, parent: &Dir) {
        discard(parent, &self.name);
    }

    pub fn discard_all(&self, parent: &Dir, place: &Place) {
        list(parent, place).iter().chain([&self.name]).for_each(|name| _ = discard(parent, name));
    }
}

/// The bytes that one draft could have at most, if it were the only one for its name.
fn most_room(parent: &Dir, place: &Place) -> u64 {
    let bytes_in = |tree: Tree| -> u64 {
        let entries = tree.walk().unwrap_or_default();
        entries
            .iter()
            .flat_map(|entry| tree.root.symlink_metadata(&entry.path))
            .map(|it| it.blocks() * 512)
            .sum()
    };
    let held: u64 = list(parent, place).iter().flat_map(|name| tree_in(parent, name)).map(bytes_in).sum();
    rustix::fs::fstatvfs(parent)
        .map_or(u64::MAX, |disk| disk.f_bfree.saturating_mul(disk.f_frsize).saturating_add(held))
}

fn tree_in(parent: &Dir, hidden: &str) -> io::Result<Tree> {
    parent.open_dir(format!("{hidden}/folder")).map(Tree::of)
}

fn make_files(parent: &Dir, hidden: &str, manifest: &Manifest, stop: Stop<'_>) -> io::Result<()> {
    let hidden = parent.open_dir(hidden)?;
    hidden.create_dir("new")?;
    let new = hidden.open_dir("new")?;
    parallel::for_each(manifest.entries.len(), 1, stop, |entry| {
        let entry = &manifest.entries[entry];
        let Some(bytes) = entry.bytes else { return new.create_dir(&entry.path) };
        // Where the file system takes two names for one, the second fails here.
        let file = patiently(|| new.open_with(&entry.path, OpenOptions::new().write(true).create_new(true)))?;
        Unshared::new(file.into_std()).set_len(bytes)
    })?;
    hidden.rename("new", &hidden, "folder")
}
