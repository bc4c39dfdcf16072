//! The [modes](crate::disk::rights::mode) of a folder and its entries. They travel beside the manifest, so that a version keeps its name, and
//! its drafts stay usable, whatever its permissions are.

use std::io;
use std::iter::{once, repeat_n};
use std::path::Path;

use cap_std::fs::{Dir, MetadataExt, Permissions, PermissionsExt};
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use crate::common::descriptors::patiently;
use crate::common::message::{Ticket, decode};
use crate::disk::page_cache::was_made;
use crate::disk::parallel::{self, Stop};
use crate::disk::rights::mode::SourceMode;

/// The folder's own mode and then each entry's, as runs of equal modes. It is empty if the peer has sent none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Modes(Vec<(SourceMode, u32)>);

impl Modes {
    pub fn new(of_the_folder: SourceMode, of_entries: impl IntoIterator<Item = SourceMode>) -> Self {
        let modes = Vec::from_iter(once(of_the_folder).chain(of_entries));
        Self(modes.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)).collect())
    }

    /// From the optional end of a message.
    pub fn decode(end: &[u8]) -> Self {
        decode(end).unwrap_or_default().0
    }

    /// Gives these modes to the draft at `path` in `parent`, within the umask. An earlier attempt may have given it others.
    /// A subfolder keeps the set-group-ID bit that it has inherited here, and a file system that has no modes keeps its own.
    pub fn give_to(&self, parent: &Dir, path: &Path, manifest: &Manifest, stop: Stop<'_>) -> io::Result<()> {
        let allowed = patiently(|| allowed_bits(parent, path))?;
        let entries = once(".").chain(manifest.entries.iter().map(|entry| entry.path.as_str()));
        let entries =
            Vec::from_iter(entries.zip(self.0.iter().flat_map(|&(mode, run)| repeat_n(mode, run as usize))));
        parallel::for_each(entries.len(), 1, stop, |nth| {
            let (path, mode) = (path.join(entries[nth].0), entries[nth].1);
            let facts = patiently(|| parent.symlink_metadata(&path))?;
            let wanted = match facts.is_dir() {
                true => mode.for_a_folder() & allowed | facts.mode() & libc::S_ISGID,
                false => mode.for_a_file() & allowed,
            };
            if facts.mode() & 0o7777 != wanted {
                was_made(patiently(|| parent.set_permissions(&path, Permissions::from_mode(wanted))))?;
            }
            Ok(())
        })
    }
}

/// The permissions that the umask, or a default ACL, allows in the `draft` now. A new folder shows them. That is made in the
/// [hidden folder](super::hidden)'s place for unfinished work, and so is removed with it.
fn allowed_bits(parent: &Dir, draft: &Path) -> io::Result<u32> {
    let unfinished = draft.with_file_name("new");
    let probe = unfinished.join(format!("{:016x}", Ticket::random().0));
    match parent.create_dir(&unfinished) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => parent.create_dir(&probe)?,
    }
    Ok(parent.symlink_metadata(&probe)?.mode() & 0o777 | 0o700)
}
