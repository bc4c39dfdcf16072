//! Finds which file of a folder has changed, so that an error can name it.

use std::time::SystemTime;

use super::manifest::{Entry, Manifest};
use super::remains::Contents;
use super::tree::{Tree, Walk};

/// What a walk has found, kept to compare with later.
pub struct Sighting(Vec<Entry>, Vec<Option<SystemTime>>);

impl Sighting {
    pub fn of(walk: &Walk) -> Self {
        Self(walk.entries.clone(), walk.written_at.clone())
    }

    pub fn changed_file(&self, tree: &Tree) -> Option<String> {
        let now = tree.dated_walk().ok()?;
        first_difference((&self.0, &self.1), (&now.entries, &now.written_at))
    }
}

pub fn between(one: &Manifest, other: &Manifest) -> Option<String> {
    first_difference((&one.entries, &one.hashes_by_entry()), (&other.entries, &other.hashes_by_entry()))
}

/// Both are in order of their paths. So where they first differ, the lesser path is the one that was written, added or removed.
fn first_difference<T: Eq>(one: Contents<'_, T>, other: Contents<'_, T>) -> Option<String> {
    let [ones, others] = [one, other].map(|(entries, stamps)| entries.iter().zip(stamps));
    let same = ones.zip(others).take_while(|(one, other)| one == other).count();
    [one, other].iter().filter_map(|(entries, _)| Some(&entries.get(same)?.path)).min().cloned()
}

pub fn keeps_changing(file: Option<String>) -> String {
    match file {
        Some(file) => format!(
            "{file:?} keeps changing; try again once it is complete, or leave it out with --exclude (in a program, exclude)"
        ),
        None => "the folder keeps changing; try again once it is complete".into(),
    }
}
