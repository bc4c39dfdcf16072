//! `lanebreak scoreboard`: simulates many seeded loads, and prints what they come to beside another build's result.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanebreak_sim::scoreboard::{Card, FAMILIES, Lane, Name, Selection, Table};
use rayon::prelude::*;

use super::scenario::{conclude, make_out_dir};

#[derive(clap::Args)]
#[command(after_help = list_families())]
pub struct Arguments {
    /// Run the loads whose names begin so, such as `crowds` or `recovery/deep-` [default: all]
    prefixes: Vec<String>,
    /// Run only the families that press on this lane
    #[arg(long, value_parser = ["express", "bulk"])]
    lane: Option<String>,
    /// Run a third of each family's loads, and a few of the named ones
    #[arg(long)]
    quick: bool,
    /// Use the seeds that are kept for deciding. Their loads are not named, so that nothing gets tuned to them
    #[arg(long)]
    held_out: bool,
    /// Run this many times as many seeds
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    times: u64,
    /// Write the result here, for a later --baseline
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Compare with a saved result
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    /// Compare with another build of this program, which runs the same loads first
    #[arg(long, value_name = "PROGRAM", conflicts_with = "baseline")]
    against: Option<PathBuf>,
    /// Also print a line for every load
    #[arg(long, conflicts_with = "held_out")]
    each: bool,
    /// Run one load, such as `crowds:17`, and print its conditions and its report
    #[arg(long, value_name = "LOAD", conflicts_with_all = ["prefixes", "lane", "quick", "held_out", "times", "save", "baseline", "against"])]
    replay: Option<Name>,
    /// Where --replay writes the load's files and its report [default: a new folder under runs/]
    #[arg(long, value_name = "DIR", requires = "replay")]
    out: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if let Some(name) = &self.replay {
            return replay(name, self.out.as_deref());
        }
        let lane = self.lane.as_deref().map(|lane| if lane == "bulk" { Lane::Bulk } else { Lane::Express });
        let Self { quick, held_out, times, .. } = self;
        let names = Selection { prefixes: self.prefixes.clone(), lane, quick, held_out, times }.names();
        ensure!(!names.is_empty(), "no load has such a name. --help lists the families");
        let saved = self.baseline.as_deref().map(read);
        let old = saved.or_else(|| self.against.as_deref().map(|program| self.ask(program))).transpose()?;

        let bar = ProgressBar::new(names.len() as u64);
        let cards =
            Vec::from_par_iter(names.par_iter().with_max_len(1).map(Card::play).inspect(|_| bar.inc(1)));
        bar.finish_and_clear();
        cards.iter().filter(|_| self.each).for_each(|card| println!("{:32}{card}", card.name));
        print!("{}", Table::new(&cards, old.as_deref()));
        if let Some(path) = &self.save {
            fs::write(path, serde_json::to_string(&cards)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(if cards.iter().any(|card| card.is_broken) { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    /// Has another build run the same loads.
    fn ask(&self, program: &Path) -> anyhow::Result<Vec<Card>> {
        let file = tempfile::NamedTempFile::new()?;
        let mut command = Command::new(program);
        command.args(["scoreboard", "--times", &self.times.to_string(), "--save"]).arg(file.path());
        command.args(self.lane.iter().flat_map(|lane| ["--lane", lane]));
        command.args(self.quick.then_some("--quick")).args(self.held_out.then_some("--held-out"));
        command.arg("--").args(&self.prefixes).stdout(Stdio::null());
        command.status().with_context(|| format!("cannot run {}", program.display()))?;
        read(file.path()).with_context(|| format!("{} gave no result", program.display()))
    }
}

fn read(path: &Path) -> anyhow::Result<Vec<Card>> {
    let cards = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    cards().with_context(|| format!("cannot read a saved result from {}", path.display()))
}

fn replay(name: &Name, out: Option<&Path>) -> anyhow::Result<ExitCode> {
    let (load, dir) = (name.load(), make_out_dir(out, "replay")?);
    println!("{}\n{:?}", serde_json::to_string(&load.workload.topology)?, load.options);
    let mut faults = load.workload.faults.clone();
    faults.sort_by_key(|fault| fault.action.name());
    for alike in faults.chunk_by(|a, b| a.action == b.action) {
        println!("{} like {:?}", alike.len(), alike[0]);
    }
    let history = load.play()?;
    let exit_code = conclude(&dir, &load.workload, &history)?;
    println!("{name}: {}", Card::new(name, &load, &history));
    Ok(exit_code)
}

fn list_families() -> String {
    let lines = FAMILIES.iter().map(|family| format!("\n  {:17} {}", family.name, family.about));
    format!("Families:{}", String::from_iter(lines))
}
