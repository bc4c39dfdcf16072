//! The folders that a push makes above its draft. Until something has been committed in one, it is a *scaffold*: no pull
//! takes it for an empty folder, and a folder may be pushed to its name. An empty hidden file marks it.

use std::io;
use std::path::{Path, PathBuf};

use cap_std::fs::{Dir, OpenOptions};

use crate::common::descriptors::is_shortage;
use crate::disk::drafts::is_a_drafts_name;
use crate::disk::folder_drafts::discard;
use crate::disk::store::if_found;

/// It has a draft's name, so that no copy has it.
pub(crate) const MARK: &str = ".lanebreak-draft-00000000000000000000000000000000";

/// Makes the folders of `path` that are missing.
pub(crate) fn make(root: &Dir, path: &Path) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && root.open_dir(path).is_err();
    for folder in Vec::from_iter(path.ancestors().take_while(is_missing)).into_iter().rev() {
        match root.create_dir(folder) {
            Ok(()) => _ = root.open_with(folder.join(MARK), OpenOptions::new().write(true).create_new(true)),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                root.open_dir(folder).map_err(|cause| if is_shortage(&cause) { cause } else { error })?;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// For when something has been committed in the folder at `path`.
pub(crate) fn unmark(root: &Dir, path: &Path) {
    path.ancestors().for_each(|folder| _ = root.remove_file(folder.join(MARK)));
}

/// A marked folder with nothing in it but drafts and more of its kind.
#[derive(Default)]
pub(crate) struct Scaffold {
    /// Each comes before those in it.
    folders: Vec<PathBuf>,
    drafts: Vec<PathBuf>,
}

impl Scaffold {
    pub fn at(root: &Dir, path: &Path) -> Option<Self> {
        let (mut found, mut to_list) = (Self::default(), vec![path.to_owned()]);
        while let Some(folder) = to_list.pop() {
            root.symlink_metadata(&folder).ok().filter(|facts| facts.is_dir())?;
            root.symlink_metadata(folder.join(MARK)).ok()?;
            for entry in root.read_dir(&folder).ok()? {
                let name = entry.ok()?.file_name();
                if is_a_drafts_name(name.to_str()?) { &mut found.drafts } else { &mut to_list }
                    .push(folder.join(name));
            }
            found.folders.push(folder);
        }
        Some(found)
    }

    /// It fails if anything has been committed in it meanwhile, and leaves that.
    pub fn remove(self, root: &Dir) -> io::Result<()> {
        for draft in self.drafts.iter().filter(|draft| !draft.ends_with(MARK)) {
            if !discard(root, draft) {
                let _ = root.remove_dir_all(draft);
            }
        }
        self.folders.iter().rev().try_for_each(|folder| {
            let _ = root.remove_file(folder.join(MARK));
            if_found(root.remove_dir(folder)).map(drop)
        })
    }
}
