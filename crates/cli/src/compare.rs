//! `lanebreak compare`: runs one scenario over several transports in turn, and draws one chart.
//!
//! Every transport gets the same trace, the same cores and the same kind of port.

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use lanebreak_runner::{Machine, Options};
use lanebreak_workload::{Comparison, Report, Workload, check, conclude};

use crate::interrupt;
use crate::scenario::ScenarioArguments;
use crate::transport::TransportName;

const CHART_FILE: &str = "compare.svg";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// What to compare. Any over TCP puts all on TUN ports, which need root, or `unshare -Ur`
    #[arg(
        long,
        value_name = "T,..",
        value_delimiter = ',',
        default_value = "lanebreak,tcp,tcp-dscp,tcp-careful,grpc,quic"
    )]
    transports: Vec<TransportName>,
    /// How many times to run each. The chart shows the median run, and the worst
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Keep the runs of this scenario that --out already holds, and make only the rest
    #[arg(long, requires = "out")]
    resume: bool,
}

impl Arguments {
    /// What a run broke is in its summary and does not set the exit code, since a peer promises nothing.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let machine = Machine::claim()?;
        let workload = self.scenario.load(machine.scale())?;
        let dir = self.scenario.make_out_dir()?;
        let any = |needs: fn(Options) -> bool| {
            self.transports.iter().any(|&it| needs(self.scenario.lab_options(it)))
        };
        let (tun, small_batches) = (any(|options| options.tun), any(|options| options.small_batches));
        let mut reports = vec![Vec::new(); self.transports.len()];
        interrupt::catching(|asked| {
            // Round by round, so that a bad minute on the machine does not fall on one transport.
            for round in 1..=self.runs {
                for (&transport, reports) in self.transports.iter().zip(&mut reports) {
                    let options = Options { tun, small_batches, ..self.scenario.lab_options(transport) };
                    let run_dir = dir.join(format!("{transport}-{round}"));
                    let report =
                        match self.resume.then(|| finished_run(&run_dir, &workload, &options)).flatten() {
                            Some(report) => report,
                            None => conclude(
                                &run_dir,
                                &workload,
                                &lanebreak_runner::run(&workload, &machine, &options, asked)?,
                            )?,
                        };
                    println!("{report}");
                    reports.push(report);
                }
            }
            Ok(())
        })?;
        let (comparison, chart) = (Comparison::new(&workload, &reports), dir.join(CHART_FILE));
        fs::write(&chart, comparison.chart()).with_context(|| format!("cannot write {}", chart.display()))?;
        println!("{comparison}\nChart: {}", chart.display());
        Ok(ExitCode::SUCCESS)
    }
}

/// The report of the run in `dir`, if that is whole and was asked the same.
fn finished_run(dir: &Path, workload: &Workload, options: &Options) -> Option<Report> {
    let (report, earlier) = (check(dir).ok()?, Workload::read(dir).ok()?);
    let setup = &report.facts.setup;
    let same_flags = (setup.seed, setup.warm, setup.no_priorities)
        == (options.seed, options.warm, options.no_priorities)
        && setup.hosts == options.hosts.name();
    (same_flags && earlier.topology == workload.topology && earlier.trace == workload.trace).then_some(report)
}
