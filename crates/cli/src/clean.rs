//! `lanebreak clean`: frees the space of copies that were given up.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use lanebreak_transfer::Folder;

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder that is served or copied into. Its subfolders on the same mount are searched too
    folder: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let report = |draft: PathBuf, has_gone| match (self.folder.join(draft), has_gone) {
            (draft, true) => println!("removed {draft:?}"),
            (draft, false) => println!("kept {draft:?}: it may be in use, or this user may not remove it"),
        };
        Folder::open(&self.folder)
            .and_then(|folder| folder.clean(report))
            .with_context(|| format!("cannot clean {}", self.folder.display()))?;
        Ok(ExitCode::SUCCESS)
    }
}
