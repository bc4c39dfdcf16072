//! `lanebreak generate`: writes the input files of a random workload that fits.

use std::path::PathBuf;
use std::process::ExitCode;

use lanebreak_workload::scenarios;

#[derive(clap::Args)]
pub struct Arguments {
    /// Decides everything. Seeds 1000000..10000000 are kept for reporting: do not debug with them. Higher ones are harder
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Where to write topology.json, trace.csv and faults.csv
    dir: PathBuf,
    /// Leave out all but the short calls
    #[arg(long)]
    without_bulk: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let whole = scenarios::generate(self.seed);
        let workload = if self.without_bulk { whole.without_bulk() } else { whole };
        workload.write(&self.dir)?;
        let (topology, trace) = (&workload.topology, &workload.trace);
        let bytes: u64 = trace.iter().map(|row| u64::from(row.request_bytes + row.response_bytes)).sum();
        println!(
            "{} hosts at {} Gbit/s: {} calls, {} of them long, {} MB in all, and {} faults",
            topology.hosts(),
            topology.link_gbps,
            trace.len(),
            trace.iter().filter(|row| !row.is_short()).count(),
            bytes / 1_000_000,
            workload.faults.len(),
        );
        Ok(ExitCode::SUCCESS)
    }
}
