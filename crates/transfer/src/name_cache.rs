//! The client of a network file system remembers what a name leads to, or that it leads nowhere, for up to a minute.
//! Whoever decides by a name what to replace or to write to must first have that looked up again.

use std::io;
use std::path::Path;

use cap_std::fs::Dir;
use rustix::fs::{AtFlags, StatxFlags, linkat, statx};

use crate::file_systems::FileSystem;
use crate::page_cache::was_made;
use crate::store::if_found;

/// Makes the next look at `name` show all that other hosts have done to it until now.
pub(crate) fn refresh_name(folder: &Dir, name: impl AsRef<Path>) -> io::Result<()> {
    if FileSystem::of(folder) != FileSystem::Other {
        return Ok(());
    }
    let ask_the_server = |path: &Path| {
        let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
        let answer = statx(folder, path, flags, StatxFlags::BASIC_STATS);
        if_found(was_made(answer.map(drop).map_err(Into::into))).map(drop)
    };
    // NFS forgets a folder's names when it learns that the folder has changed.
    ask_the_server(Path::new(""))?;
    // FUSE looks a name up again only if it is to be made. This makes nothing, since no folder can be linked to.
    let _ = linkat(folder, ".", folder, name.as_ref(), AtFlags::empty());
    ask_the_server(name.as_ref())
}
