//! The permissions that travel with a file or a folder.
//!
//! A new file gets its source's mode within the receiver's umask, as with `cp`. Set-ID and sticky bits never travel. The owner may
//! always read and write what it has received, since it has to fill the draft. A replacement keeps [the old file's](crate::disk::rights).

use std::borrow::Borrow;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use crate::common::descriptors::if_any;
pub(crate) use crate::common::message::SourceMode;
use crate::disk::rights::posix_acl;

/// The owner's execute bit, and the bits of the group and of others.
const BITS: u8 = 0o177;

impl SourceMode {
    /// Bytes in memory have no mode, so only the receiver's umask limits their file.
    pub const OF_MEMORY: Self = Self(0o066);

    /// With an ACL, the group's bits are only a limit on the users that the ACL names. The ACL does not travel, so the group then
    /// gets no more than others. `open` is called only if that makes a difference to reading.
    pub fn of<F: Borrow<File>>(facts: &Metadata, open: impl FnOnce() -> io::Result<F>) -> io::Result<Self> {
        let mode = facts.mode() as u8 & BITS;
        let only_the_groups = mode & 0o070 & !(mode << 3);
        let is_overstated = only_the_groups & 0o050 != 0
            && !matches!(if_any(open().and_then(|file| posix_acl(file.borrow())))?, Some(None));
        Ok(Self(if is_overstated { mode & !only_the_groups } else { mode }))
    }

    /// Before the umask.
    pub fn for_a_file(self) -> u32 {
        0o600 | u32::from(self.0 & BITS)
    }

    pub fn for_a_folder(self) -> u32 {
        0o700 | self.for_a_file()
    }

    /// As the start of the range of a [`Begin`](crate::common::message::Verb::Begin).
    pub fn to_word(self) -> u64 {
        self.0.into()
    }

    pub fn from_word(word: u64) -> Self {
        Self(word as u8)
    }
}

impl Default for SourceMode {
    fn default() -> Self {
        Self::OF_MEMORY
    }
}
