//! `lanebreak swarm`: lets each of many seeds invent a network, traffic and faults, and checks every promise.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::ProgressBar;
use lanebreak_sim::swarm;

const SEEDS_SHOWN: usize = 30;

#[derive(clap::Args)]
pub struct Arguments {
    /// From A up to but not including B, or one seed
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..10000")]
    seeds: Range<u64>,
    /// Write the files and the report of the first seed that fails here, or of the first seed if none does
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let count = self.seeds.end - self.seeds.start;
        let bar = ProgressBar::new(count);
        let tally = swarm::run(self.seeds.clone(), || bar.inc(1));
        bar.finish_and_clear();

        println!("Seeds in which each counter moved:");
        tally.reached.iter().for_each(|(counter, seeds)| println!("{seeds:>10}  {counter}"));
        let mut near_misses = Vec::from_iter(tally.near_misses.iter().map(|(seed, call)| (call, seed)));
        near_misses.sort_unstable();
        for ((ns, row), seed) in near_misses.iter().rev().take(SEEDS_SHOWN) {
            println!("Slow in seed {seed}: row {row} took {} ms", ns / 1_000_000);
        }
        println!("In {} seeds a call that had to succeed took over a second", near_misses.len());
        tally.failures.iter().take(SEEDS_SHOWN).for_each(|(seed, what)| println!("Seed {seed}: {what}"));
        println!("{} of {count} seeds failed", tally.failures.len());
        if let Some(dir) = self.out {
            let trial = swarm::try_seed(tally.failures.keys().copied().next().unwrap_or(self.seeds.start));
            lanebreak_workload::conclude(&dir, &trial.workload, &trial.history)?;
        }
        Ok(if tally.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse().ok().zip(to.parse().ok()).map(|(from, to)| from..to),
        None => text.parse().ok().map(|seed: u64| seed..seed.saturating_add(1)),
    };
    seeds.filter(|seeds| !seeds.is_empty()).ok_or("write a seed such as 7, or a range such as 0..1000")
}
