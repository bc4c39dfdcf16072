//! `lanebreak id`: prints the ID of a folder's contents, for `cp -r --version`.

use std::path::PathBuf;
use std::process::ExitCode;

use lanebreak_transfer::{FolderId, FolderOptions};

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder here, whose save has finished
    folder: PathBuf,
    #[command(flatten)]
    selection: Selection,
}

/// The flags that `id` and `cp` share. An ID holds for a copy with the same ones.
#[derive(clap::Args)]
pub struct Selection {
    /// Take even a checkpoint that is incomplete, such as one host's shards
    #[arg(long)]
    pub as_is: bool,
    /// Leave out what this matches in the folder, as a line of .gitignore would. It may be repeated
    #[arg(long, value_name = "PATTERN")]
    pub exclude: Vec<String>,
}

impl Selection {
    pub fn options(&self) -> std::io::Result<FolderOptions> {
        FolderOptions::default().as_is(self.as_is).exclude(&self.exclude)
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        println!("{}", FolderId::of(self.folder, self.selection.options()?)?);
        Ok(ExitCode::SUCCESS)
    }
}
