//! `lanebreak survey`: runs the generated workloads of many seeds, each beside a yardstick, and reports on them all.

use std::ops::Range;
use std::process::ExitCode;

use indicatif::ProgressBar;
use lanebreak_runner::Machine;
use lanebreak_workload::{Finding, Survey, Yardstick, scenarios};
use rayon::prelude::*;

use super::interrupt;
use super::scenario::{HostsName, ScenarioArguments};
use super::swarm::parse_seeds;
use super::transport::TransportName;

#[derive(clap::Args)]
pub struct Arguments {
    /// From A up to but not including B, or one seed. Those in 1000000..10000000 are kept for reporting, and are not named
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..100")]
    seeds: Range<u64>,
    /// Run them one by one in the lab, beside TCP, in place of the simulator. Needs root, or `unshare -Ur`
    #[arg(long)]
    lab: bool,
    /// How the hosts are set up
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    hosts: HostsName,
    /// Make every port one FIFO
    #[arg(long)]
    no_priorities: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let bar = ProgressBar::new(self.seeds.end - self.seeds.start);
        let findings: anyhow::Result<_> = if self.lab {
            let machine = Machine::claim()?;
            machine.warning().iter().for_each(|warning| println!("{warning}"));
            self.seeds.clone().map(|seed| self.in_the_lab(seed, &machine)).inspect(|_| bar.inc(1)).collect()
        } else {
            self.seeds
                .clone()
                .into_par_iter()
                .map(|seed| self.simulated(seed))
                .inspect(|_| bar.inc(1))
                .collect()
        };
        bar.finish_and_clear();
        let survey = Survey(findings?);
        print!("{survey}");
        Ok(if survey.0.iter().any(Finding::has_failed) { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    fn simulated(&self, seed: u64) -> anyhow::Result<Finding> {
        let options = lanebreak_sim::Options {
            seed,
            hosts: self.hosts.into(),
            no_priorities: self.no_priorities,
            stand_ins: true,
            ..Default::default()
        };
        let run = |workload| lanebreak_sim::simulate(workload, options, |_| ());
        let whole = &scenarios::generate(seed);
        let short = &whole.without_bulk();
        Ok(Finding::new(seed, whole, &run(whole)?, Yardstick::WithoutBulk(short, &run(short)?)))
    }

    fn in_the_lab(&self, seed: u64, machine: &Machine) -> anyhow::Result<Finding> {
        let Self { hosts, no_priorities, .. } = *self;
        let scenario = ScenarioArguments { seed, hosts, no_priorities, ..Default::default() };
        let workload = &scenarios::generate(seed);
        let run = |transport| {
            let options = scenario.lab_options(transport, &workload.topology);
            interrupt::catching(|asked| lanebreak_runner::run(workload, machine, &options, asked))
        };
        let (ours, over_tcp) = (run(TransportName::Lanebreak)?, run(TransportName::TcpDscp)?);
        Ok(Finding::new(seed, workload, &ours, Yardstick::Tcp(&over_tcp)))
    }
}
