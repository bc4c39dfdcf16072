//! `lanebreak fits`: runs the loads of finished runs over kernel TCP, to learn whether they fit.

use std::path::PathBuf;
use std::process::ExitCode;

use lanebreak_runner::Machine;
use lanebreak_workload::{Fit, Topology, Workload, check};

use super::interrupt;
use super::scenario::ScenarioArguments;
use super::transport::TransportName;

#[derive(clap::Args)]
pub struct Arguments {
    /// The results of `sim`, `lab` or `scoreboard --replay`, or those that a test left in $FAILED_LOADS
    #[arg(value_name = "DIR", required = true)]
    dirs: Vec<PathBuf>,
}

impl Arguments {
    /// Exits 1 if some load does not fit.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (machine, mut exit_code) = (Machine::claim()?, ExitCode::SUCCESS);
        machine.warning().iter().for_each(|warning| println!("{warning}"));
        for dir in &self.dirs {
            let (setup, workload) = (check(dir)?.facts.setup, Workload::read(dir)?);
            let (seed, warm, no_priorities) = (setup.seed, setup.warm, setup.no_priorities);
            let scenario = ScenarioArguments { seed, warm, no_priorities, ..Default::default() };
            let options = scenario.lab_options(TransportName::TcpDscp, &workload.topology);
            let history =
                interrupt::catching(|asked| lanebreak_runner::run(&workload, &machine, &options, asked))?;
            let fit = Fit::of(&workload, &history);
            println!("{}: {fit}", dir.display());
            let of_this_run =
                history.setup.warnings.iter().filter(|&it| Some(it) != machine.warning().as_ref());
            of_this_run.for_each(|warning| println!("    {warning}"));
            if has_slow_hosts(&workload.topology) {
                println!("    Only the simulator has hosts as slow as this load's, so TCP had it easier.");
            }
            if !fit.holds() {
                exit_code = ExitCode::FAILURE;
            }
        }
        Ok(exit_code)
    }
}

fn has_slow_hosts(topology: &Topology) -> bool {
    let usual = Topology::new(1, 1, 1.0, 1.0);
    topology.crowded_cores
        || topology.host_cores < usual.host_cores
        || topology.packet_cost_ns > usual.packet_cost_ns
}
