//! `lanebreak figures`: runs experiments over several transports or builds in turn, and writes tables and charts.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use lanebreak_figures::{EXPERIMENTS, Entrant, Experiment, Results, Series, VERDICTS_HEADING};
use lanebreak_runner::Machine;

use super::scenario::{make_out_dir, parse_scale};
use super::transport::TransportName;

#[derive(clap::Args)]
#[command(after_help = list_experiments())]
pub struct Arguments {
    /// Experiments from the list below, or scenarios as `lab` takes them. `control` is all those with a star, and `pullers-*` all whose names begin so [default: those down to `relapse`]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// How many times to run each transport
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// What to run [default: lanebreak and the experiment's rivals; with --against, only the rival that it must be compared with]
    #[arg(long, value_name = "T,..", value_delimiter = ',')]
    transports: Vec<TransportName>,
    /// Another build of this program, whose Lanebreak also runs, as "old"
    #[arg(long, value_name = "PROGRAM")]
    against: Option<PathBuf>,
    /// The rack, in place of each experiment's own
    #[arg(long, value_parser = ["process", "kernel"])]
    rack: Option<String>,
    /// The seed of the first run. Each later run has the next
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Run only the first round of a scenario that has several, or two waves of five
    #[arg(long)]
    quick: bool,
    /// Multiplies the links and the load [default: what this machine's cores can carry]
    #[arg(long, value_name = "FACTOR", value_parser = parse_scale)]
    scale: Option<f64>,
    /// Put each host in an ordinary pod: stock socket buffers, an MTU of 1,410, 5 Gbit/s a flow and its own /dev/shm
    #[arg(long, conflicts_with = "simulated")]
    pod: bool,
    /// Run Lanebreak in the simulator, set up to be like the lab, to see whether the two agree
    #[arg(long, conflicts_with = "transports")]
    simulated: bool,
    /// Where to write the tables, the charts and each run's reports [default: a new folder under runs/]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Keep the runs that --out already holds, whichever build made them, and make only the rest
    #[arg(long, requires = "out")]
    resume: bool,
    /// Begin no run that might not end within this many seconds from now
    #[arg(long, value_name = "SECONDS")]
    within: Option<u64>,
    /// Put the tables into this Markdown file, between `<!-- figures NAME -->` and `<!-- end -->`, and the charts beside it
    #[arg(long, value_name = "FILE")]
    into: Option<PathBuf>,
    /// Start each run under this program, such as `lab/timeline/record` or `env`, and keep its CSV files
    #[arg(long, value_name = "PROGRAM")]
    under: Option<PathBuf>,
    /// More flags for `lab`, such as `--hosts tuned`
    #[arg(last = true, value_name = "FLAG")]
    flags: Vec<String>,
}

impl Arguments {
    /// What a run broke is under its table and does not set the exit code, since a rival promises nothing.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let series = Series {
            deadline: self.within.map(|seconds| Instant::now() + Duration::from_secs(seconds)),
            out: make_out_dir(self.out.as_deref(), "figures")?,
            runs: self.runs,
            seed: self.seed,
            scale: self
                .scale
                .or(self.simulated.then_some(1.0))
                .map_or_else(|| Machine::claim().map(|machine| machine.scale()), Ok)?,
            quick: self.quick,
            pod: self.pod,
            simulated: self.simulated,
            resume: self.resume,
            under: self.under.clone(),
            flags: self.flags.clone(),
        };
        let named = Vec::from_iter(self.names.iter().flat_map(|name| Experiment::matching(name)));
        let (mut tables, mut verdicts, mut is_complete) = (String::new(), String::new(), true);
        for mut experiment in if named.is_empty() { EXPERIMENTS.to_vec() } else { named } {
            experiment.rack = self.rack.as_deref().unwrap_or(experiment.rack);
            let results = series.run(experiment, &self.entrants(&experiment)?, |line| eprintln!("{line}"))?;
            is_complete &= results.rounds() == self.runs as usize;
            if results.rounds() > 0 {
                tables += &results.to_string();
                verdicts += &results.verdicts();
                write(&series.out.join("figures.md"), &together(&tables, &verdicts))?;
                self.publish(&experiment, &results, &series.out)?;
            }
        }
        let advice = if is_complete { "" } else { ". Time ran out: --resume makes the rest of the runs" };
        eprintln!("Wrote {}{advice}", series.out.display());
        print!("{}", together(&tables, &verdicts));
        Ok(ExitCode::SUCCESS)
    }

    fn entrants(&self, experiment: &Experiment) -> anyhow::Result<Vec<Entrant>> {
        let (program, lanebreak) = (std::env::current_exe()?, TransportName::Lanebreak.to_string());
        let mut transports = Vec::from_iter(self.transports.iter().map(ToString::to_string));
        if transports.is_empty() {
            transports.push(lanebreak.clone());
            let rivals =
                if self.against.is_some() { usize::from(experiment.has_musts()) } else { usize::MAX };
            transports.extend(
                experiment.rivals.iter().take(rivals).filter(|_| !self.simulated).map(ToString::to_string),
            );
        }
        let own =
            |transport: String| Entrant { name: transport.clone(), program: program.clone(), transport };
        let old = |program| Entrant { name: Results::OLD.into(), program, transport: lanebreak };
        Ok(transports.into_iter().map(own).chain(self.against.clone().map(old)).collect())
    }

    /// Writes the chart, and brings the document up to date if it has a place for this experiment.
    fn publish(&self, experiment: &Experiment, results: &Results, out: &Path) -> anyhow::Result<()> {
        let write_chart = |folder: &Path| {
            let file = folder.join(format!("{}.svg", experiment.file_name()));
            results.chart().map_or(Ok(()), |chart| write(&file, &chart))
        };
        write_chart(out)?;
        let Some(path) = &self.into else { return Ok(()) };
        let document = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        match results.put_into(&document) {
            Some(document) => write(path, &document).and_then(|()| write_chart(path.parent().unwrap_or(out))),
            None => {
                eprintln!("{} has no place for {}", path.display(), experiment.name);
                Ok(())
            }
        }
    }
}

fn together(tables: &str, verdicts: &str) -> String {
    [tables, if verdicts.is_empty() { "" } else { VERDICTS_HEADING }, verdicts].concat()
}

fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn list_experiments() -> String {
    let lines = Experiment::all()
        .map(|it| format!("\n  {:18} {} {}", it.name, if it.has_musts() { '*' } else { ' ' }, it.about));
    format!("Experiments, which need iproute2, and root or `unshare -Ur`:{}", String::from_iter(lines))
}
