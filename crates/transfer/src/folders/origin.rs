//! Which version of which folder a pull is after.
//!
//! A pull keeps to the folder where its name first led, though a link be switched. If that folder changes, the pull takes the new
//! version once that has been left alone for a while. But one that has only lost files is being removed, and its remains are no
//! version. The pull then goes wherever its name leads now, and fails if that is the same folder.

use std::sync::Arc;
use std::time::Instant;

use super::manifest::{MAX_ENCODED_BYTES, Manifest, ManifestId};
use super::survey::are_remains;
use super::wire::{self, Found, List, Listing, Location};
use crate::TransferError;
use crate::error::AttemptError;
use crate::link::Link;
use crate::source::SETTLING_TIME;

#[derive(Default)]
pub struct Origin {
    chosen: Option<Chosen>,
    /// The last folder that was seen to lose files.
    going: Option<Location>,
    /// A version of which the source itself has sent a wrong block.
    pub doubted: Option<ManifestId>,
}

#[derive(Clone)]
pub struct Chosen {
    location: Location,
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
        let listed = self.list(link);
        let (location, found) = match link.vouch_for(listed) {
            Err(AttemptError::Failed(TransferError::NotFound { .. })) if self.chosen.is_some() => {
                self.chosen = None;
                return Err(AttemptError::Stale);
            }
            listed => listed?,
        };
        if self.going.take_if(|going| *going == location).is_some() {
            return Err(TransferError::Changed.into());
        }
        let Some(Found { id, manifest_bytes, settles_in }) = found else { return Err(self.leave(location)) };
        let mut settles_at = settles_in.map(|time| Instant::now() + time.min(SETTLING_TIME));
        if let Some(same) = self.chosen.as_mut().filter(|chosen| chosen.manifest.id == id) {
            same.location = location;
            return Ok(same.clone());
        }
        let manifest = fetch_manifest(link, id, manifest_bytes)?;
        if let Some(earlier) = self.chosen.as_ref().filter(|chosen| chosen.location == location) {
            if are_remains(&manifest.entries, &earlier.manifest.entries) {
                return Err(self.leave(location));
            }
            settles_at = Some(Instant::now() + SETTLING_TIME);
        }
        Ok(self.chosen.insert(Chosen { location, manifest, settles_at }).clone())
    }

    fn leave(&mut self, going: Location) -> AttemptError {
        (self.chosen, self.going) = (None, Some(going));
        AttemptError::Stale
    }

    fn list(&mut self, link: &mut Link<'_>) -> Result<(Location, Option<Found>), AttemptError> {
        let resolved = self.chosen.as_ref().and_then(|chosen| chosen.location.name.as_deref());
        let name = resolved.unwrap_or(link.name.trim_end_matches('/'));
        let mut request = List { name, survey: None, doubted: self.doubted.take() };
        loop {
            match wire::ask(link, wire::LIST, &wire::encode(&request))? {
                Listing::Pending(survey) => (request.survey, request.doubted) = (Some(survey), None),
                Listing::Ready(location, found) => return Ok((location, found)),
            }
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
