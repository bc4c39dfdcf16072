//! `lanebreak check`: judges a finished run again, from its files alone.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder that `lab` or `sim` wrote
    dir: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let report = lanebreak_workload::check(&self.dir)?;
        print!("{report}");
        Ok(report.exit_code().into())
    }
}
