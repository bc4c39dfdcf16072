//! Which version of which folder a pull is after.
//!
//! A pull keeps to the folder where its name first led, though a link be switched. If that folder changes, the pull takes the new
//! version once that has been left alone for a while. One that has [only lost files](are_remains) may be being removed, or not
//! mounted. The pull then goes wherever its name leads now. If that is the same folder, it takes it once it has lasted for
//! longer than [a removal would pause](longest_pause). It takes no version whose [`Ground`] lacks a volume, and no smaller one
//! that may be an old disk's.

use std::sync::Arc;
use std::time::Instant;

use super::manifest::{MAX_ENCODED_BYTES, Manifest, ManifestId};
use super::remains::{are_remains, has_an_emptied_folder, longest_pause};
use super::wire::{self, Details, List, Listing};
use crate::TransferError;
use crate::error::AttemptError;
use crate::ground::Ground;
use crate::headway::Headway;
use crate::link::{Link, MAX_PART_BYTES};
use crate::pace::Pace;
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
    /// Of the chosen version, or else of the first glimpse.
    ground: Option<Ground>,
    chosen: Option<Chosen>,
    /// The last folder that was seen to lose files.
    going: Option<Name>,
    /// What was left of that, a long pause ago.
    lasting: Option<ManifestId>,
    /// The source has said since the last look that its folder may no longer be the chosen version.
    pub is_outdated: bool,
    /// A version of which the source itself has sent a wrong block.
    pub doubted: Option<ManifestId>,
}

#[derive(Clone)]
pub struct Chosen {
    folder: Name,
    pub manifest: Arc<Manifest>,
    /// If it may still have a writer, when to look at it again.
    pub settles_at: Option<Instant>,
    relisted_at: (i64, i64),
}

impl Origin {
    /// The version of the last [`look`](Self::look).
    pub fn last(&self) -> Option<Chosen> {
        self.chosen.clone()
    }

    /// Asks the source what it has now.
    pub fn look(&mut self, link: &mut Link<'_>) -> Result<Chosen, AttemptError> {
        let (listing, details) = match self.list(link) {
            Err(AttemptError::Failed(TransferError::NotFound { .. })) if self.resolved.take().is_some() => {
                return Err(AttemptError::Stale);
            }
            listed => listed?,
        };
        let lasting = self.lasting.take();
        let is_chosen = |id| self.chosen.as_ref().is_some_and(|chosen| chosen.manifest.id == id);
        self.is_outdated = !matches!(listing, Listing::Ready { id, .. } if is_chosen(id));
        let Listing::Ready { id, manifest_bytes, .. } = listing else { return Err(self.leave()) };
        let (folder, ground, relisted_at) = (self.resolved.clone(), details.ground, details.relisted_at);
        if let Some(same) = self.chosen.as_mut().filter(|_| !self.is_outdated) {
            (same.folder, same.relisted_at, self.ground, self.going) = (folder, relisted_at, ground, None);
            return Ok(same.clone());
        }
        let settles_at = details.settles_in.map(|time| Instant::now() + time.min(SETTLING_TIME));
        let manifest = fetch_manifest(link, id, manifest_bytes)?;
        let mut now = Chosen { folder, manifest, settles_at, relisted_at };
        let (has_shrunk, earlier_bytes) = self.compare(&now);
        if ground.zip(self.ground).is_some_and(|(now, earlier)| now.is_bare_after(&earlier)) {
            link.pass_over();
            return Err(TransferError::Changed.into());
        } else if self.going.as_ref() == Some(&now.folder) {
            let bytes = now.manifest.total_bytes();
            let is_smaller = bytes < earlier_bytes || earlier_bytes == 0;
            if is_smaller && !self.was_pruned(&now, ground) || bytes == 0 {
                self.going = None;
                return Err(TransferError::Changed.into());
            } else if lasting != Some(id) {
                link.let_settle(Instant::now() + longest_pause(earlier_bytes.saturating_sub(bytes)))?;
                self.lasting = Some(id);
                return Err(self.leave());
            }
        } else if has_shrunk {
            return Err(self.leave());
        } else if self.chosen.as_ref().is_some_and(|it| it.folder == now.folder) {
            now.settles_at = Some(Instant::now() + SETTLING_TIME);
        }
        (self.going, self.glimpsed, self.ground, self.is_outdated) = (None, None, ground, false);
        Ok(self.chosen.insert(now).clone())
    }

    /// Whether `now` may be only the remains of what its folder was, and the size of that.
    fn compare(&self, now: &Chosen) -> (bool, u64) {
        if let Some(earlier) = self.chosen.as_ref().filter(|chosen| chosen.folder == now.folder) {
            let [new, old] = [now, earlier].map(|it| (&it.manifest.entries, it.manifest.hashes_by_entry()));
            return (are_remains((new.0, &new.1), (old.0, &old.1)), earlier.manifest.total_bytes());
        }
        let glimpsed = self.glimpsed.as_ref().filter(|(folder, _)| *folder == now.folder);
        glimpsed.map_or((false, 0), |&(_, bytes)| (now.manifest.total_bytes() < bytes, bytes))
    }

    /// Whether what `now` lacks was removed. After a restart it must be the very same folder, in a later state.
    fn was_pruned(&self, now: &Chosen, ground: Option<Ground>) -> bool {
        let is_later = |earlier: &Chosen| {
            now.relisted_at > earlier.relisted_at
                && !has_an_emptied_folder(&now.manifest.entries, &earlier.manifest.entries)
        };
        ground.zip(self.ground).is_some_and(|(ground, earlier)| {
            ground.has_stood_since(&earlier)
                || ground.is_the_folder_of(&earlier) && self.chosen.as_ref().is_some_and(is_later)
        })
    }

    fn leave(&mut self) -> AttemptError {
        self.going = Some(self.resolved.take());
        AttemptError::Stale
    }

    /// Gives any listing but a pending one.
    fn list(&mut self, link: &mut Link<'_>) -> Result<(Listing, Details), AttemptError> {
        let (mut survey, mut headway) = (None, Headway::default());
        loop {
            let name = self.resolved.as_deref().unwrap_or(link.name.trim_end_matches('/'));
            let request = wire::encode(&List { name, survey, doubted: self.doubted.take() });
            let answer = link.ask_of(wire::LIST, &request).or_else(|error| link.vouch_for(Err(error)))?;
            let (listing, rest) = wire::decode(&answer).map_err(|_| link.garbled())?;
            let details = wire::decode::<Details>(rest).unwrap_or_default().0;
            if self.server != Some(details.server) {
                self.server = Some(link.vouch_for(Ok(details.server))?);
                if survey.is_some() {
                    return Err(AttemptError::Stale);
                }
            }
            self.resolved =
                if let Listing::Ready { name, .. } = &listing { name.clone() } else { details.name.clone() };
            let Listing::Pending(number) = listing else { return Ok((listing, details)) };
            survey = Some(number);
            headway.on_wait(link.caller())?;
            self.glimpsed
                .take_if(|(folder, bytes)| *folder != self.resolved || *bytes <= details.total_bytes);
            self.glimpsed.get_or_insert((self.resolved.clone(), details.total_bytes));
            self.ground = self.ground.or(details.ground);
        }
    }
}

fn fetch_manifest(link: &mut Link<'_>, id: ManifestId, bytes: usize) -> Result<Arc<Manifest>, AttemptError> {
    let (mut encoded, mut pace) = (Vec::new(), Pace::new());
    while encoded.len() < bytes.min(MAX_ENCODED_BYTES) {
        let part = link.ask_at_pace(&mut pace, wire::MANIFEST, |bytes| {
            wire::encode(&(id, encoded.len(), bytes)).into()
        })?;
        if part.is_empty() {
            break;
        }
        encoded.extend_from_slice(&part[..part.len().min(MAX_PART_BYTES)]);
    }
    match Manifest::decode(encoded.into()) {
        Ok(manifest) if manifest.id == id => Ok(manifest.into()),
        Ok(_) => Err(link.refused("its manifest is not the one that it named".into())),
        Err(error) => Err(link.refused(error.to_string())),
    }
}
