//! The name of one version of a folder: the hash of its [manifest](super::manifest).

use std::path::Path;
use std::str::FromStr;
use std::{fmt, io};

use super::manifest::ManifestId;
use super::options::FolderOptions;
use super::outgoing::Outgoing;
use crate::TransferError;

/// Names a folder's contents: each path in it, and each file's bytes. Times, permissions and the folder's own name do not count.
/// As text it is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FolderId(pub(super) ManifestId);

impl FolderId {
    /// Hashes the folder at `path`, as a push with these `options` would. It blocks until it has read every file.
    pub fn of(path: impl AsRef<Path>, options: FolderOptions) -> Result<Self, TransferError> {
        Self::of_unless(path, options, || false)
    }

    /// The same, but it ends as [`Cancelled`](TransferError::Cancelled) soon after `stop` says so.
    pub fn of_unless(
        path: impl AsRef<Path>,
        options: FolderOptions,
        stop: impl Fn() -> bool + Sync,
    ) -> Result<Self, TransferError> {
        let mut folder = Outgoing::new(path.as_ref().into(), options);
        match folder.survey(&stop) {
            Err(_) if stop() => Err(TransferError::Cancelled),
            Err(TransferError::Changed) => {
                Err(io::Error::other(super::changes::keeps_changing(folder.changed_file())).into())
            }
            result => result,
        }
    }
}

impl FromStr for FolderId {
    type Err = io::Error;

    fn from_str(text: &str) -> io::Result<Self> {
        let reason = "a version is the 64 hexadecimal digits that `lanebreak id` prints";
        let hash = blake3::Hash::from_hex(text.trim());
        Ok(Self(ManifestId(hash.map_err(|_| io::Error::new(io::ErrorKind::InvalidInput, reason))?.into())))
    }
}

impl fmt::Display for FolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0.0).fmt(f)
    }
}

impl fmt::Debug for FolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "FolderId({self})")
    }
}
