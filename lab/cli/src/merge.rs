//! `lanebreak merge`: joins what `lanebreak host` recorded on each machine, checks the promises, and reports.

use std::path::PathBuf;
use std::process::ExitCode;

use lanebreak_workload::{MS, read_events, recovery};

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
    /// Say how soon service was back after a fault that ended so long after the trace's zero
    #[arg(long, value_name = "MILLISECONDS")]
    back_after: Option<u32>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let workload = self.scenario.load()?;
        let cuts = self.cuts.map(|path| read_events(&path, &workload)).transpose()?.unwrap_or_default();
        let history = lanebreak_runner::merge(&workload, self.scenario.seed, &self.records, &cuts)?;
        if let Some(over_ms) = self.back_after {
            match recovery::back_on_machines_ns(&workload, &history, u64::from(over_ms) * MS) {
                Some(ns) => println!("Service was back in {} ms", ns / MS),
                None => println!("Service was not back when the trace ended"),
            }
        }
        conclude(&self.out, &workload, &history)
    }
}
