//! What a served folder remembers of a push that a later run of its command may take up.
//!
//! A note is an empty file in the object's [hidden folder](crate::disk::drafts). Its name has the pusher's ID for the file that
//! it sends, and the push's [`Claim`]. So a note needs no block, and reaches the disk no later than any later commit does.
//! Unlike a draft, it outlasts other pushes' commits. It goes once its pusher has learned how the push ended.

use std::io;

use cap_std::fs::{Dir, OpenOptions};

use crate::common::fence::Claim;
use crate::common::message::Ticket;
use crate::disk::drafts::Drafts;
use crate::disk::folder::{Folder, checked};
use crate::disk::place::Place;
use crate::disk::store::if_found;

const PREFIX: &str = "push-";

/// The notes of the pushes of one file to one name.
pub(crate) struct PushNotes {
    folder: Dir,
    place: Place,
    prefix: String,
}

pub(crate) fn is_a_note(name: &str) -> bool {
    name.starts_with(PREFIX) && !name.contains('.')
}

impl PushNotes {
    /// `None` if the object's folder does not exist.
    pub fn of(store: &Folder, name: &str, file: Ticket) -> io::Result<Option<Self>> {
        let (place, prefix) =
            (Place::served(store.root.clone(), checked(name)?)?, format!("{PREFIX}{:x}-", file.0));
        Ok(if_found(place.fresh_folder())?.map(|folder| Self { folder, place, prefix }))
    }

    /// The claim of the push whose end its pusher has not learned.
    pub fn unfinished(&self) -> io::Result<Option<Claim>> {
        self.drafts().refresh(&self.drafts().path(""))?;
        Ok(self.list()?.pop().map(|(_, claim)| claim))
    }

    /// For a push that has a draft. Its note replaces any other.
    pub fn note(&self, claim: &Claim) -> io::Result<()> {
        let digits = String::from_iter(claim.encode().iter().map(|byte| format!("{byte:02x}")));
        let (name, earlier) = (format!("{}{digits}", self.prefix), self.list()?);
        if earlier.iter().all(|(other, _)| *other != name) {
            self.folder
                .open_with(self.drafts().path(&name), OpenOptions::new().write(true).create_new(true))?;
        }
        earlier.iter().filter(|(other, _)| *other != name).try_for_each(|(other, _)| self.remove(other))
    }

    /// It leaves the note of any push that has taken this one's place.
    pub fn forget(&self, claim: &Claim) -> io::Result<()> {
        for (name, _) in self.list()?.iter().filter(|(_, noted)| noted.is_the_push_of(claim)) {
            self.remove(name)?;
        }
        let folder = self.folder.open(".")?.into_std();
        let changed_at = folder.metadata()?.modified()?;
        if self.folder.remove_dir(self.drafts().path("")).is_ok() {
            // A pull of the folder would otherwise take this for the first step of its removal.
            let _ = folder.set_modified(changed_at);
        }
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<(String, Claim)>> {
        let claim_in = |name: &str| {
            let digits = name.strip_prefix(&self.prefix)?;
            let byte = |nth: usize| u8::from_str_radix(digits.get(2 * nth..2 * nth + 2)?, 16).ok();
            Claim::parse(&(0..Claim::BYTES).map(byte).collect::<Option<Vec<_>>>()?)
        };
        let names = self.drafts().list("")?.into_iter();
        Ok(names.filter_map(|name| claim_in(&name).map(|claim| (name, claim))).collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.folder.remove_file(self.drafts().path(name))).map(drop)
    }

    fn drafts(&self) -> Drafts<'_> {
        Drafts { folder: &self.folder, place: &self.place }
    }
}
