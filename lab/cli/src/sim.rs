//! `lanebreak sim`: runs a scenario in virtual time, checks the promises, and reports.

use std::path::Path;
use std::process::ExitCode;

use indicatif::ProgressBar;
use lanebreak_sim::{Hosts, Options};
use lanebreak_workload::FileError;

use super::scenario::{HostsName, ScenarioArguments, conclude};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// What carries the calls
    #[arg(long, value_name = "T", value_enum, default_value = "lanebreak")]
    transport: Transport,
    /// Use checksums in place of keys, and compare long messages by length alone, as large runs always do
    #[arg(long)]
    stand_ins: bool,
    /// Do not tell tuned hosts their link's rate
    #[arg(long)]
    no_link_rate: bool,
    /// Have no port mark packets, so that only delay and loss tell of congestion
    #[arg(long)]
    no_ecn: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Transport {
    Lanebreak,
    /// An imitation: this engine with Homa's default settings
    Classic,
}

impl From<HostsName> for Hosts {
    fn from(name: HostsName) -> Self {
        match name {
            HostsName::Plain => Self::Plain,
            HostsName::Tuned => Self::Tuned,
        }
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let workload = self.scenario.load(1.0)?;
        if workload.topology.flow_gbps.is_some() {
            return Err(workload.refuse_key("flow_gbps", "`lab --rack kernel`").into());
        }
        let dir = self.scenario.make_out_dir()?;
        let options = Options {
            seed: self.scenario.seed,
            hosts: self.scenario.hosts.into(),
            warm: self.scenario.warm,
            fail_fast: self.scenario.fail_fast,
            no_priorities: self.scenario.no_priorities,
            no_link_rate: self.no_link_rate,
            no_ecn: self.no_ecn,
            no_watermarks: false,
            classic: self.transport == Transport::Classic,
            stand_ins: self.stand_ins,
        };
        let bar = ProgressBar::new(workload.trace.len() as u64);
        let history = lanebreak_sim::simulate(&workload, options, |ended| bar.set_position(ended as u64));
        bar.finish_and_clear();
        let history = history.map_err(|error| FileError {
            path: Path::new(&self.scenario.scenario).join("topology.json"),
            line: None,
            problem: error.to_string(),
        })?;
        conclude(&dir, &workload, &history)
    }
}
