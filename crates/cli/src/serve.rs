//! `lanebreak serve`: the other end of `lanebreak cp`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use bytesize::ByteSize;
use lanebreak_transfer::{BuilderExt, Folder};

use crate::service::ServiceArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder. Peers can reach nothing outside it
    folder: PathBuf,
    /// The UDP address to serve on. The next port is used too
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7400")]
    listen: String,
    /// Refuse copies into the folder
    #[arg(long)]
    read_only: bool,
    /// The memory for pieces in flight. The process may take four times as much, plus 112 MiB and folders' manifests
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory: ByteSize,
    #[command(flatten)]
    service: ServiceArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let folder =
            Folder::open(&self.folder).with_context(|| format!("cannot serve {}", self.folder.display()))?;
        let folder = if self.read_only { folder.read_only() } else { folder };
        let builder = self.service.builder()?.memory_bytes(self.memory.as_u64().try_into()?);
        self.service.run(&builder.serve(folder).bind(&self.listen)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
