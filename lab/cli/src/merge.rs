//! `lanebreak merge`: joins what `lanebreak host` recorded on each machine, checks the promises, and reports.

use std::path::PathBuf;
use std::process::ExitCode;

use lanebreak_workload::read_events;

use super::scenario::{ScaledScenario, conclude};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScaledScenario,
    /// The hosts' records, or folders that hold them
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Where to write the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When you cut which hosts off, in the form of events.csv. Hosts note their own kills and pauses
    #[arg(long, value_name = "FILE")]
    cuts: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let workload = self.scenario.load()?;
        let cuts = self.cuts.map(|path| read_events(&path, &workload)).transpose()?.unwrap_or_default();
        let history = lanebreak_runner::merge(&workload, self.scenario.seed, &self.records, &cuts)?;
        conclude(&self.out, &workload, &history)
    }
}
