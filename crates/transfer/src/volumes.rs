//! A server may come back before a volume does. A push that went on then would be confirmed under the bare mount point, and the
//! mount would hide it. So a push fails if fewer mounts lead to its name than did when it began.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, fstat, openat};

use crate::descriptors::succeeds;
use crate::error::AttemptError;
use crate::fence::Claim;
use crate::link::Link;
use crate::locality::{Mount, mount_of};
use crate::message::{Header, IN_FULL, Ticket, Verb, decode};
use crate::root::Root;

/// The most mounts that a push has been told of.
#[derive(Default)]
pub(crate) struct Volumes(usize);

impl Volumes {
    /// For each attempt to call once it has a ticket, which a later restart would make stale.
    pub fn check(&mut self, link: &mut Link<'_>) -> Result<(), AttemptError> {
        let name = link.name.trim_end_matches('/');
        let answer = link
            .ask(&Header { verb: Verb::Claim, ticket: Ticket::default(), range: IN_FULL, name }.encode())?;
        let Ok((mounts, _)) = decode(answer.get(Claim::BYTES..).unwrap_or_default()) else { return Ok(()) };
        self.0 = self.0.max(mounts);
        // A store that is no folder has none.
        if (1..self.0).contains(&mounts) {
            return Err(
                link.refused("a volume on its path is no longer mounted; mount it, and push again".into())
            );
        }
        Ok(())
    }
}

/// From `/` to the last folder above `name` that exists.
pub(crate) fn mounts_above(root: &Root, name: &Path) -> io::Result<BTreeSet<Mount>> {
    let (root, mut mounts) = (root.folder()?, BTreeSet::new());
    for path in name.ancestors().skip(1) {
        succeeds(root.open_dir(Path::new(".").join(path)).map(|folder| mounts.insert(mount_of(folder))))?;
    }
    let (mut path, mut last) = (PathBuf::from("."), None);
    loop {
        let folder = match openat(root, &path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
            Ok(folder) => folder,
            Err(error) => return succeeds::<()>(Err(error.into())).map(|_| mounts),
        };
        mounts.insert(mount_of(&folder));
        if last.replace((mount_of(&folder), fstat(&folder)?.st_ino)) == last {
            return Ok(mounts);
        }
        path.push("..");
    }
}
