//! Pulls a folder: asks the source for its version, fills a draft of that, and commits it. If the source's folder changes
//! meanwhile, it goes on with the new version.

use std::path::PathBuf;
use std::sync::Arc;

use super::draft::Draft;
use super::fetch::Fetch;
use super::manifest::{MAX_ENCODED_BYTES, Manifest, ManifestId};
use super::share::{Share, Sharing};
use super::wire::{self, List, Listing};
use crate::error::{AttemptError, at_path};
use crate::link::Link;
use crate::place::Place;
use crate::{Progress, TransferError};

pub(crate) struct Pull {
    path: PathBuf,
    /// Kept from one attempt to the next, so that a restart of the source costs no second look at what has come.
    draft: Option<(Draft, Sharing)>,
    doubted: Option<ManifestId>,
    /// Where the name first led. The pull keeps to that folder for as long as it exists, though a link be switched.
    resolved: Option<String>,
}

impl Pull {
    pub fn new(path: PathBuf) -> Self {
        // Without a `/` at its end, and wherever the process goes later.
        let path = std::path::absolute(&path).unwrap_or(path).components().collect();
        Self { path, draft: None, doubted: None, resolved: None }
    }

    pub fn run(&mut self, link: &mut Link<'_>) -> Result<Share, TransferError> {
        let result = link.persist(TransferError::Changed, |link| self.attempt(link));
        let draft = self.draft.take_if(|_| !matches!(result, Err(TransferError::Silent { .. })));
        match result {
            Ok(has_company) => Ok(draft.expect("it was committed").1.linger(link, has_company)),
            Err(TransferError::Local(_)) if link.controls.is_cancelled() => Err(TransferError::Cancelled),
            Err(TransferError::Local(error)) => Err(at_path(&self.path, &error).into()),
            Err(error) => Err(error),
        }
    }

    /// Returns whether other hosts may want pieces.
    fn attempt(&mut self, link: &mut Link<'_>) -> Result<bool, AttemptError> {
        let (controls, (id, manifest_bytes)) = (link.controls, self.list(link)?);
        let is_cancelled = || controls.is_cancelled();
        self.draft.take_if(|(draft, _)| draft.holder.manifest.id != id);
        if self.draft.is_none() {
            let manifest = fetch_manifest(link, id, manifest_bytes)?;
            *controls.progress() =
                Progress { total_bytes: Some(manifest.total_bytes()), ..Progress::default() };
            let draft = Draft::open(Place::local(&self.path)?, manifest, true, &is_cancelled)
                .map_err(AttemptError::of_draft)?;
            controls.progress().resumed_bytes = draft.holder.held_bytes();
            let sharing = Sharing::begin(&link.endpoint, &draft.holder);
            self.draft = Some((draft, sharing));
        }
        let (draft, _) = self.draft.as_ref().expect("it has just been opened");
        let mut fetch = Fetch::new(link, draft);
        let fetched = fetch.run();
        self.doubted = fetch.source_is_wrong.then_some(id);
        let has_company = fetch.crowd.others > 0;
        let written = { fetch }.failed_write.map_or(Ok(()), Err);
        if written.is_ok() {
            fetched?;
        }
        let synced = written.and_then(|()| draft.sync(&is_cancelled));
        match synced.map_err(TransferError::Local).and_then(|()| draft.commit(&controls.decision())) {
            Ok(()) => Ok(has_company),
            Err(error) => {
                self.draft = None;
                Err(if let TransferError::Local(error) = error {
                    AttemptError::of_draft(error)
                } else {
                    error.into()
                })
            }
        }
    }

    fn list(&mut self, link: &mut Link<'_>) -> Result<(ManifestId, usize), AttemptError> {
        let name = self.resolved.as_deref().unwrap_or(link.name.trim_end_matches('/'));
        let mut request = List { name, survey: None, doubted: self.doubted.take() };
        loop {
            match wire::ask(link, wire::LIST, &wire::encode(&request)) {
                Ok(Listing::Pending(survey)) => (request.survey, request.doubted) = (Some(survey), None),
                Ok(Listing::Ready { id, manifest_bytes, name }) => {
                    self.resolved = name;
                    return Ok((id, manifest_bytes));
                }
                Err(AttemptError::Failed(TransferError::NotFound { .. })) if self.resolved.is_some() => {
                    self.resolved = None;
                    return Err(AttemptError::Stale);
                }
                Err(error) => return Err(error),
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
