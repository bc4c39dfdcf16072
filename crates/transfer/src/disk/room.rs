//! Room for a draft. On a full disk the drafts that nobody is working on make way, whatever objects they are for.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};

use crate::disk::baseline::RECORD;
use crate::disk::draft_id::{was_made_locally, writer_of};
use crate::disk::drafts::{ABANDONED_AFTER, DRAFT_PREFIX, is_a_drafts_name};
use crate::disk::folder::Folder;
use crate::disk::folder_drafts::discard_if_idle;
use crate::disk::locality::{has_only_local_locks, open_on_this_mount};
use crate::disk::locked::Locked;
use crate::disk::page_cache::fresh_metadata;
use crate::disk::push_note::is_a_note;
use crate::disk::scaffold::MARK;
use crate::disk::store::if_found;

/// The search for drafts ends after so many names, since a request waits for it.
const MAX_NAMES: usize = 100_000;

/// A write beyond the process's limit would kill it, by `SIGXFSZ`.
pub(crate) fn check_length(bytes: u64) -> io::Result<()> {
    let Some(limit) = getrlimit(Resource::Fsize).current.filter(|&limit| bytes > limit) else {
        return Ok(());
    };
    let reason =
        format!("a file has {bytes} bytes, and the receiver may write only {limit}; raise its `ulimit -f`");
    Err(io::Error::new(io::ErrorKind::FileTooLarge, reason))
}

impl Folder {
    /// Removes the drafts that no transfer is working on, here and in the readable subfolders on the same mount.
    /// It `report`s the path of each hidden folder of drafts, from this folder, and whether that has gone.
    ///
    /// On a network file system no lock shows that a draft is idle. There a folder's draft stays, and a file's
    /// goes a minute after its transfer last showed a sign of life.
    pub fn clean(&self, mut report: impl FnMut(PathBuf, bool)) -> io::Result<()> {
        let top = self.root.folder()?;
        // The search passes over what it cannot list, which must not be the folder itself.
        top.entries()?;
        for_each_hidden(top, true, usize::MAX, |parent, path, hidden| {
            remove_if_idle(parent, hidden, |name| name == RECORD || is_a_note(name));
            report(path.join(hidden), matches!(if_found(parent.symlink_metadata(hidden)), Ok(None)));
        });
        Ok(())
    }
}

/// Removes the idle drafts in `top`, and if `is_deep` in the folders of its mount below that. Returns whether there were any.
pub(crate) fn remove_idle_drafts(top: &Dir, is_deep: bool) -> bool {
    let mut has_removed = false;
    for_each_hidden(top, is_deep, MAX_NAMES, |parent, _, hidden| {
        // A push's note takes no room, and its loss would let that push undo a later one.
        has_removed |= remove_if_idle(parent, hidden, |name| name == RECORD)
    });
    has_removed
}

/// Gives `visit` the parent of each hidden folder of drafts, the parent's path, and the hidden folder's name.
fn for_each_hidden(top: &Dir, is_deep: bool, max_names: usize, mut visit: impl FnMut(&Dir, &Path, &str)) {
    let (mut folders, mut names) = (VecDeque::from([PathBuf::new()]), 0..max_names);
    while let Some(path) = folders.pop_front().filter(|_| !names.is_empty()) {
        let Ok(folder) = open_on_this_mount(top, path.join("."), OFlags::DIRECTORY).map(Dir::from_std_file)
        else {
            continue;
        };
        for (entry, _) in folder.entries().into_iter().flatten().flatten().zip(&mut names) {
            let name = entry.file_name();
            match name.to_str().filter(|name| is_a_drafts_name(name)) {
                Some(MARK) => {}
                Some(hidden) => visit(&folder, &path, hidden),
                None if is_deep && entry.file_type().is_ok_and(|it| it.is_dir()) => {
                    folders.push_back(path.join(name))
                }
                None => {}
            }
        }
    }
}

/// The names that `is_a_record` picks go too, if nothing else is left.
fn remove_if_idle(parent: &Dir, hidden: &str, is_a_record: fn(&str) -> bool) -> bool {
    let is_a_folders_draft = hidden[DRAFT_PREFIX.len()..].contains('-');
    if is_a_folders_draft {
        discard_if_idle(parent, hidden)
    } else {
        remove_idle_files(parent, hidden.as_ref(), is_a_record)
    }
}

/// It leaves all that belongs to a commit.
fn remove_idle_files(folder: &Dir, hidden: &Path, is_a_record: fn(&str) -> bool) -> bool {
    let remove = |id: &String| -> io::Result<bool> {
        let (own, draft) = (hidden.join(id), hidden.join(id).join(id));
        let file = Locked::shared(open_on_this_mount(folder, &draft, OFlags::NOFOLLOW)?)?;
        let beaten_at = fresh_metadata(&open_on_this_mount(folder, &own, OFlags::DIRECTORY)?)?.modified()?;
        let used_at = beaten_at.max(fresh_metadata(&file)?.modified()?);
        let is_abandoned = used_at.elapsed().is_ok_and(|age| age > ABANDONED_AFTER);
        // On a file server's own disk, the draft may be that of a client.
        let is_idle = has_only_local_locks(&*file) && was_made_locally(id) || is_abandoned;
        drop(file);
        if is_idle {
            folder.remove_file(draft)?;
            let _ = folder.remove_dir(own);
        }
        Ok(is_idle)
    };
    let names = || {
        let entries = folder.read_dir(hidden).into_iter().flatten();
        entries.filter_map(|it| it.ok()?.file_name().into_string().ok())
    };
    let has_removed =
        names().filter(|id| writer_of(id, id).is_some() && remove(id).unwrap_or(false)).count() > 0;
    let has_only_records = names().all(|name| is_a_record(&name))
        && names().filter(|name| is_a_record(name) && folder.remove_file(hidden.join(name)).is_ok()).count()
            > 0;
    if has_removed || has_only_records {
        let _ = folder.remove_dir(hidden);
    }
    has_removed
}
