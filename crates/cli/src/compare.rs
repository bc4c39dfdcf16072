//! `lanebreak compare`: runs one scenario over several transports in turn, and draws one chart.
//!
//! Every transport gets the same trace, the same cores and the same kind of port.

use std::fs;
use std::process::ExitCode;

use anyhow::Context;
use lanebreak_lab::{Machine, Options};
use lanebreak_workload::{Comparison, conclude};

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
        default_value = "lanebreak,tcp,tcp-dscp,grpc,quic"
    )]
    transports: Vec<TransportName>,
    /// How many times to run each. The chart shows the median run, and the worst
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
}

impl Arguments {
    /// What a run broke is in its summary and does not set the exit code, since a peer promises nothing.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let machine = Machine::claim()?;
        let workload = self.scenario.load(machine.scale())?;
        let dir = self.scenario.make_out_dir()?;
        let tun = self.transports.iter().any(|transport| transport.needs_tun());
        let mut reports = vec![Vec::new(); self.transports.len()];
        interrupt::catching(|asked| {
            // Round by round, so that a bad minute on the machine does not fall on one transport.
            for round in 1..=self.runs {
                for (&transport, reports) in self.transports.iter().zip(&mut reports) {
                    let options = Options { tun, ..self.scenario.lab_options(transport) };
                    let history = lanebreak_lab::run(&workload, &machine, &options, asked)?;
                    let report = conclude(&dir.join(format!("{transport}-{round}")), &workload, &history)?;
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
