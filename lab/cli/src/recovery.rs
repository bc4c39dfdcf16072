//! `lanebreak recovery`: how short calls come back from outages and overloads, a line for each case and seed.

use std::ops::Range;
use std::process::ExitCode;

use anyhow::ensure;
use lanebreak_runner::Machine;
use lanebreak_workload::recovery::{self, Case, Judgement};
use rayon::prelude::*;

use super::interrupt;
use super::scenario::{HostsName, ScenarioArguments, parse_scale};
use super::swarm::parse_seeds;
use super::transport::TransportName;

/// One machine has no cores for the plain hosts of larger cases.
const MOST_LAB_HOSTS: u32 = 120;

#[derive(clap::Args)]
pub struct Arguments {
    /// Run the cases whose names begin so, such as `deep-` or `overload` [default: all]
    prefixes: Vec<String>,
    /// From A up to but not including B, or one seed
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "1")]
    seeds: Range<u64>,
    /// Run them one by one in the lab, in place of the simulator, but for those of 2,400 hosts
    #[arg(long)]
    lab: bool,
    /// What carries the calls in the lab
    #[arg(long, value_name = "T", value_enum, default_value_t, requires = "lab")]
    transport: TransportName,
    /// Multiplies the links' rates, their buffers and the load
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = parse_scale)]
    scale: f64,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!(self.scale <= 1.0, "--scale can only shrink a case");
        let mut names = recovery::names();
        names.retain(|name| self.prefixes.is_empty() || self.prefixes.iter().any(|it| name.starts_with(it)));
        ensure!(!names.is_empty(), "the cases are {}", recovery::names().join(", "));
        let runs = Vec::from_iter(names.iter().flat_map(|name| self.seeds.clone().map(move |it| (name, it))));
        let build = |name, seed| recovery::build(name, seed, self.scale);
        let mut exit_code = ExitCode::SUCCESS;
        let mut print = |name, seed, Judgement { line, breaks_a_rule }| {
            println!("{name:<20}{seed:>4} {line}");
            if breaks_a_rule {
                exit_code = ExitCode::FAILURE;
            }
        };
        if self.lab {
            let machine = Machine::claim()?;
            machine.warning().iter().for_each(|warning| println!("{warning}"));
            for (name, seed) in runs {
                print(name, seed, self.in_the_lab(&build(name, seed), seed, &machine)?);
            }
        } else {
            let lines = runs.par_iter().map(|&(name, seed)| simulated(&build(name, seed), seed));
            for (line, (name, seed)) in Vec::from_par_iter(lines).into_iter().zip(&runs) {
                print(name, *seed, line?);
            }
        }
        Ok(exit_code)
    }

    fn in_the_lab(&self, case: &Case, seed: u64, machine: &Machine) -> anyhow::Result<Judgement> {
        if case.workload.topology.hosts() > MOST_LAB_HOSTS {
            return Ok(Judgement { line: "is only for the simulator".into(), breaks_a_rule: false });
        }
        let scenario = ScenarioArguments { seed, hosts: hosts(case), warm: case.warm, ..Default::default() };
        let options = scenario.lab_options(self.transport, &case.workload.topology);
        recovery::judge(case, |workload| {
            interrupt::catching(|asked| lanebreak_runner::run(workload, machine, &options, asked))
        })
    }
}

fn simulated(case: &Case, seed: u64) -> anyhow::Result<Judgement> {
    let (hosts, warm) = (hosts(case).into(), case.warm);
    let options = lanebreak_sim::Options { seed, hosts, warm, stand_ins: true, ..Default::default() };
    Ok(recovery::judge(case, |workload| lanebreak_sim::simulate(workload, options, |_| ()))?)
}

fn hosts(case: &Case) -> HostsName {
    if case.tuned { HostsName::Tuned } else { HostsName::Plain }
}
