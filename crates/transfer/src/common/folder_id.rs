//! The name of one version of a folder: the hash of its manifest.

use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// Names a folder's contents: each path in it, and each file's bytes. Times, permissions and the folder's own name do not count.
/// As text it is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FolderId(pub(crate) ManifestId);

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

/// The hash of an encoded manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestId(pub [u8; 32]);
