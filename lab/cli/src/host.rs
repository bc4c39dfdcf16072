//! `lanebreak host`: is one host of a scenario, on a real network.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, SystemTime};
use std::{env, fs};

use anyhow::Context;
use lanebreak::{KEY_FILE_VARIABLE, Key};
use lanebreak_runner::{Solo, Transport, read_addresses};
use lanebreak_workload::Workload;

use super::scenario::{HostsName, ScaledScenario};
use super::transport::{TransportName, WithTransport};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScaledScenario,
    /// Which host of the scenario this is
    #[arg(long, value_name = "I")]
    index: u32,
    /// A file with one `name:port` on each line, host 0's first. Each host uses the next port too
    #[arg(long, value_name = "FILE")]
    peers: PathBuf,
    /// The trace's zero, in seconds since 1970: the same for all hosts, and at least 5 seconds away
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start_at: SystemTime,
    /// Where to keep the records. The same command again goes on with them, after a kill
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// What carries the calls
    #[arg(long, value_name = "T", value_enum, default_value_t)]
    transport: TransportName,
    /// How the host is set up. A tuned one has an issuing thread and inline handlers in place of Tokio
    #[arg(long, value_name = "KIND", value_enum, default_value_t)]
    hosts: HostsName,
    /// Open the sessions before time zero
    #[arg(long)]
    warm: bool,
    /// Make every call one that ends at once if its peer is suspect
    #[arg(long)]
    fail_fast: bool,
}

fn parse_time(text: &str) -> anyhow::Result<SystemTime> {
    SystemTime::UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse()?)?).context("it is too late")
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.transport.check_fail_fast(self.fail_fast)?;
        let wanted = self.transport.environment();
        if wanted.iter().any(|(name, _)| env::var_os(name).is_none()) {
            // The C library reads these once, as a program starts.
            let mut again = Command::new(env::current_exe()?);
            return Err(again.args(env::args_os().skip(1)).envs(wanted.iter().copied()).exec().into());
        }
        let solo = Solo {
            host: self.index,
            addresses: read_addresses(&self.peers)?,
            start_at: self.start_at,
            out: self.out,
            transport: self.transport.to_string(),
            hosts: self.hosts.into(),
            seed: self.scenario.seed,
            warm: self.warm,
            fail_fast: self.fail_fast,
            secret: first_key()?.into(),
        };
        self.transport.dispatch((solo, self.scenario.load()?))?;
        Ok(ExitCode::SUCCESS)
    }
}

impl WithTransport for (Solo, Workload) {
    type Output = anyhow::Result<()>;

    fn run<T: Transport>(self) -> Self::Output {
        self.0.run::<T>(self.1)
    }
}

fn first_key() -> anyhow::Result<Key> {
    let read = || {
        let text = fs::read_to_string(env::var(KEY_FILE_VARIABLE)?)?;
        anyhow::Ok(text.lines().next().unwrap_or_default().parse()?)
    };
    read().with_context(|| format!("{KEY_FILE_VARIABLE} must name a file that `lanebreak keygen` wrote"))
}
