//! What a copy of a folder takes, and what it refuses.

use std::io;
use std::os::unix::fs::FileExt;

use super::exclusions::Exclusions;
use super::manifest::Manifest;
use super::tree::Tree;
use crate::checkpoint::{self, Listing};
use crate::common::error::TransferError;
use crate::common::folder_id::FolderId;
use crate::disk::parallel::Stop;

/// For a folder's push, its pull, or [its ID](FolderId::of).
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct FolderOptions {
    as_is: bool,
    version: Option<FolderId>,
    pub(super) exclusions: Exclusions,
}

impl FolderOptions {
    /// Takes even a checkpoint that is [incomplete](TransferError::Incomplete), such as one host's shards.
    pub fn as_is(self, as_is: bool) -> Self {
        Self { as_is, ..self }
    }

    /// Takes exactly this version, whatever the folder's writer does, or fails.
    pub fn version(self, id: impl Into<Option<FolderId>>) -> Self {
        Self { version: id.into(), ..self }
    }

    /// Also leaves out what `patterns` match. Each is like a line of a `.gitignore` at the top of the folder.
    ///
    /// # Errors
    ///
    /// If a pattern is malformed, or all of them have more than 4 KiB.
    pub fn exclude(self, patterns: impl IntoIterator<Item = impl Into<String>>) -> io::Result<Self> {
        let all = self.exclusions.patterns().iter().cloned().chain(patterns.into_iter().map(Into::into));
        Ok(Self { exclusions: Exclusions::new(all.collect())?, ..self })
    }

    /// If so, the blocks' hashes prove the copy right, and it needs no further look at its source.
    pub(super) fn name_a_version(&self) -> bool {
        self.version.is_some()
    }

    /// Refuses what the manifest alone shows to be unwanted.
    pub(super) fn check_manifest(&self, manifest: &Manifest) -> Result<(), TransferError> {
        let found = FolderId(manifest.id);
        match self.version {
            Some(wanted) if wanted != found => Err(TransferError::OtherVersion { wanted, found }),
            _ if self.as_is => Ok(()),
            _ => checkpoint::check_names(&listing(manifest)),
        }
    }

    /// Refuses an incomplete checkpoint in `tree`, which holds what `manifest` lists.
    pub(super) fn check_contents(
        &self,
        tree: &Tree,
        manifest: &Manifest,
        stop: Stop<'_>,
    ) -> Result<(), TransferError> {
        if self.as_is {
            return Ok(());
        }
        let result = checkpoint::check_folder(&listing(manifest), |path| {
            let file = tree.open(path)?;
            Ok(move |offset, into: &mut [u8]| match stop() {
                // Not `Interrupted`, after which a parser would read again.
                true => Err(io::Error::other("it was stopped")),
                false => file.read_exact_at(into, offset),
            })
        });
        result.map_err(|error| match error {
            TransferError::Local(error) if has_changed(&error) => TransferError::Changed,
            error => error,
        })
    }
}

fn has_changed(error: &io::Error) -> bool {
    use io::ErrorKind::{NotFound, StaleNetworkFileHandle, UnexpectedEof};
    matches!(error.kind(), NotFound | StaleNetworkFileHandle | UnexpectedEof)
}

fn listing(manifest: &Manifest) -> Listing<'_> {
    manifest.entries.iter().map(|entry| (&*entry.path, entry.bytes)).collect()
}
