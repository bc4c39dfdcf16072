//! What others do about a [commit](crate::disk::turn) that has stopped half way: free its turn, and put back a file that its
//! rename has removed. Each step is safe even if that commit goes on.
//!
//! A user may have emptied the name instead. So others put a file back only on the commit's own word, and otherwise refuse to read it.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};

use crate::common::descriptors::is_shortage;
use crate::common::fence::Version;
use crate::disk::draft_id::{Writer, writer_of};
use crate::disk::drafts::Drafts;
use crate::disk::file_version::version_of;
use crate::disk::rights::Rights;
use crate::disk::store::if_found;
use crate::disk::turn::{
    EMPTIED, MOVED, NEW, TRY_EVERY, TURN, may_remove_the_object, old_file_at_risk, unless_links_are_forbidden,
};

/// How long a reader waits for a rename to fill an empty name. Its call must not run out of time.
const LONGEST_RENAME: Duration = Duration::from_secs(1);

impl Drafts<'_> {
    /// Takes the turn from a process of this host that has died. It fails with `WouldBlock` if that process is known to live.
    pub fn free_a_dead_turn(self, own_id: &str) -> io::Result<()> {
        for id in self.list(TURN)? {
            let is_this_hosts = writer_of(&id, own_id).is_some_and(|writer| writer != Writer::OtherHost);
            if is_this_hosts {
                self.look_at_idle(&self.path(&format!("{TURN}/{id}")))?;
                self.repair()?;
                self.give_back_the_turn(&id)?;
            }
        }
        Ok(())
    }

    /// Makes `turn/ID` a plain draft again. The turn's folder is never renamed, since by now it may be another's.
    pub fn give_back_the_turn(self, id: &str) -> io::Result<()> {
        if self.list(TURN)?.iter().any(|holder| holder == id) {
            let in_turn = self.path(&format!("{TURN}/{id}"));
            let moved =
                self.make_folder(id).and_then(|()| self.folder.rename(&in_turn, self.folder, self.draft(id)));
            if_found(moved.or_else(|error| {
                if is_shortage(&error) { Err(error) } else { self.folder.remove_file(&in_turn) }
            }))?;
        }
        Ok(())
    }

    /// Puts the object back, once, if the holder of the turn has recorded that it emptied the name. Anybody may, at any time.
    pub fn repair(self) -> io::Result<()> {
        if self.place.occupant(self.folder)?.is_some() || self.spare()?.is_none() {
            return Ok(());
        }
        let (holders, mut records) = (self.list(TURN)?, self.list("")?);
        records
            .retain(|name| holders.iter().any(|id| matches!(name.strip_prefix(id), Some(EMPTIED | MOVED))));
        for record in records {
            self.put_back()?;
            if_found(self.folder.remove_file(self.path(&record)))?;
        }
        Ok(())
    }

    /// For a reader that has found no object. It waits for a commit that may have emptied the name, and fails if that has stopped.
    pub fn wait_for_a_rename(self) -> io::Result<()> {
        let began = Instant::now();
        while self.has_hidden_folder()?
            && let Some(old) = old_file_at_risk(&self.list("")?)
            && self.place.occupant(self.folder)?.is_none()
        {
            if began.elapsed() > LONGEST_RENAME {
                let hidden = self.place.path_of_folder().join(self.path(""));
                return Err(io::Error::other(format!(
                    "a commit of it has stopped half way; push it again, or copy {hidden}/{old} to its name, \
                     or if it was deleted on purpose remove the folder {hidden}",
                    hidden = hidden.display()
                )));
            }
            std::thread::sleep(TRY_EVERY);
        }
        Ok(())
    }

    /// Those of the object, or else of the file that stands for it.
    pub fn rights(self) -> io::Result<Option<Rights>> {
        let mut place = self.place.clone();
        if place.occupant(self.folder)?.is_none()
            && let Some((spare, _)) = self.spare()?
        {
            place.name = spare.into();
        }
        Rights::of(self.folder, &place)
    }

    /// Gives the object its name again, after a rename has taken that.
    pub fn put_back(self) -> io::Result<()> {
        let mut tried = None;
        while self.place.occupant(self.folder)?.is_none()
            && let Some((spare, _)) = self.spare()?
        {
            if tried.replace(spare.clone()).as_ref() == Some(&spare) {
                return Err(io::Error::other("its name is empty, and cannot be used just now; try again"));
            }
            self.link_back(&spare)?;
        }
        Ok(())
    }

    /// A link replaces nothing. Where there are none, a rename has to do.
    pub fn link_back(self, path: &str) -> io::Result<()> {
        let name = &self.place.name;
        if self.place.occupant(self.folder)?.is_some() {
            return Ok(());
        }
        match unless_links_are_forbidden(self.folder.hard_link(path, self.folder, name)) {
            Ok(false) => if_found(self.folder.rename(path, self.folder, name)).map(drop),
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                if_found(Err::<(), _>(error)).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// A second name that stands for the object while no file has the first. No later file has been renamed into place,
    /// since its commit would first have removed this name.
    pub fn spare(self) -> io::Result<Option<(String, Version)>> {
        let mut tried = Vec::new();
        loop {
            if !self.has_hidden_folder()? {
                return Ok(None);
            }
            let names = self.list("")?;
            let name = names.iter().find(|name| name.ends_with(NEW) && !tried.contains(*name));
            let Some(name) = name.filter(|_| may_remove_the_object(&names)) else { return Ok(None) };
            let path = self.path(name);
            self.refresh(&path)?;
            let options = OpenOptions::new().read(true).custom_flags(libc::O_PATH | libc::O_NOFOLLOW).clone();
            if let Some(file) = if_found(self.folder.open_with(&path, &options))? {
                let file = file.into_std();
                return Ok(Some((path, version_of(&file)?)));
            }
            tried.push(name.clone());
        }
    }

    fn has_hidden_folder(self) -> io::Result<bool> {
        self.refresh(&self.path(""))?;
        Ok(if_found(self.folder.symlink_metadata(self.path("")))?.is_some_and(|facts| facts.is_dir()))
    }

    /// Whether the commit of the draft `id` has given it a second name.
    pub fn has_spare(self, id: &str) -> bool {
        self.folder.symlink_metadata(self.path(&format!("{id}{NEW}"))).is_ok()
    }

    /// The object's version, or an error if it is nothing that a transfer may replace.
    pub fn replaceable_version(self) -> io::Result<Option<Version>> {
        let named =
            || self.place.replaceable_occupant(self.folder)?.map(|file| version_of(&file)).transpose();
        if let Some(version) = named()? {
            return Ok(Some(version));
        }
        // The file may have been put back, and its second name removed, between the two looks.
        let kept = self.spare()?.map(|(_, version)| version);
        Ok(named()?.or(kept))
    }
}

/// Whether a commit in the folder `hidden` may have left its object's name empty.
pub(crate) fn may_have_taken_its_object(root: &Dir, hidden: &Path) -> bool {
    let entries = root.read_dir(hidden).into_iter().flatten().flatten();
    old_file_at_risk(&Vec::from_iter(entries.flat_map(|entry| entry.file_name().into_string()))).is_some()
}

#[cfg(test)]
#[path = "recovery_tests.rs"]
mod tests;
