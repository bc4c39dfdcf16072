//! Which version of which folder a pull is after.
//!
//! A pull keeps to the folder where its name first led, though a link be switched. If that folder changes, the pull takes the new
//! version once that has been left alone for a while. But one that has only lost files is being removed, or is not mounted, and
//! its remains are no version. The pull then goes wherever its name leads now, and fails if that is the same folder.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::manifest::{MAX_ENCODED_BYTES, Manifest, ManifestId};
use super::remains::{are_remains, has_lost_most};
use super::wire::{self, Details, List, Listing};
use crate::TransferError;
use crate::error::AttemptError;
use crate::link::Link;
use crate::source::SETTLING_TIME;

/// As in a [`Listing`].
type Name = Option<String>;

#[derive(Default)]
pub struct Origin {
    /// Where the name led, from the first answer on.
    resolved: Name,
    /// The run of the server that is known to be the one which was asked for.
    server: Option<u64>,
    /// A folder and its size, from before its manifest was ready.
    glimpsed: Option<(Name, u64)>,
    chosen: Option<Chosen>,
    /// The last folder that was seen to lose files.
    going: Option<Name>,
    /// A version of which the source itself has sent a wrong block.
    pub doubted: Option<ManifestId>,
}

#[derive(Clone)]
pub struct Chosen {
    folder: Name,
    pub manifest: Arc<Manifest>,
    /// If it may still have a writer, when to look at it again.
    pub settles_at: Option<Instant>,
}

impl Origin {
    /// The version of the last [`look`](Self::look).
    pub fn last(&self) -> Option<Chosen> {
        self.chosen.clone()
    }

    /// Asks the source what it has now.
    pub fn look(&mut self, link: &mut Link<'_>) -> Result<Chosen, AttemptError> {
        let (listing, settles_in) = match self.list(link) {
            Err(AttemptError::Failed(TransferError::NotFound { .. })) if self.resolved.take().is_some() => {
                return Err(AttemptError::Stale);
            }
            listed => listed?,
        };
        if self.going.take_if(|going| *going == self.resolved).is_some() {
            return Err(TransferError::Changed.into());
        }
        let Listing::Ready { id, manifest_bytes, .. } = listing else { return Err(self.leave()) };
        let mut settles_at = settles_in.map(|time| Instant::now() + time.min(SETTLING_TIME));
        if let Some(same) = self.chosen.as_mut().filter(|chosen| chosen.manifest.id == id) {
            same.folder = self.resolved.clone();
            return Ok(same.clone());
        }
        let manifest = fetch_manifest(link, id, manifest_bytes)?;
        if let Some(earlier) = self.chosen.as_ref().filter(|chosen| chosen.folder == self.resolved) {
            let [now, earlier] = [&manifest, &earlier.manifest].map(|it| (&it.entries, it.hashes_by_entry()));
            if are_remains((now.0, &now.1), (earlier.0, &earlier.1)) {
                return Err(self.leave());
            }
            settles_at = Some(Instant::now() + SETTLING_TIME);
        } else if self.glimpsed.take().is_some_and(|(folder, bytes)| {
            folder == self.resolved && has_lost_most(manifest.total_bytes(), bytes)
        }) {
            return Err(self.leave());
        }
        Ok(self.chosen.insert(Chosen { folder: self.resolved.clone(), manifest, settles_at }).clone())
    }

    fn leave(&mut self) -> AttemptError {
        self.going = Some(self.resolved.take());
        AttemptError::Stale
    }

    /// Gives any listing but a pending one.
    fn list(&mut self, link: &mut Link<'_>) -> Result<(Listing, Option<Duration>), AttemptError> {
        let mut survey = None;
        loop {
            let name = self.resolved.as_deref().unwrap_or(link.name.trim_end_matches('/'));
            let request = wire::encode(&List { name, survey, doubted: self.doubted.take() });
            let answer = link.ask_of(wire::LIST, &request).or_else(|error| link.vouch_for(Err(error)))?;
            let (listing, rest) = wire::decode(&answer).map_err(|_| link.garbled())?;
            let details = wire::decode::<Details>(rest).unwrap_or_default().0;
            if self.server != Some(details.server) {
                self.server = Some(link.vouch_for(Ok(details.server))?);
            }
            self.resolved =
                if let Listing::Ready { name, .. } = &listing { name.clone() } else { details.name };
            let Listing::Pending(number) = listing else { return Ok((listing, details.settles_in)) };
            survey = Some(number);
            self.glimpsed.take_if(|(folder, bytes)| *folder != self.resolved || *bytes < details.total_bytes);
            self.glimpsed.get_or_insert((self.resolved.clone(), details.total_bytes));
        }
    }
}

fn fetch_manifest(link: &mut Link<'_>, id: ManifestId, bytes: usize) -> Result<Arc<Manifest>, AttemptError> {
    let mut encoded = Vec::new();
    for offset in (0..bytes.min(MAX_ENCODED_BYTES)).step_by(wire::MANIFEST_PART_BYTES) {
        let part = link.ask_of(wire::MANIFEST, &wire::encode(&(id, offset)))?;
        encoded.extend_from_slice(&part[..part.len().min(wire::MANIFEST_PART_BYTES)]);
    }
    match Manifest::decode(encoded.into()) {
        Ok(manifest) if manifest.id == id => Ok(manifest.into()),
        Ok(_) => Err(link.refused("its manifest is not the one that it named".into())),
        Err(error) => Err(link.refused(error.to_string())),
    }
}
