//! `lanebreak bench`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use lanebreak::{Key, Keys};
use lanebreak_bench::{Measure, Remote, Stage, fleet};

#[derive(clap::Args)]
pub struct Arguments {
    /// Be the far end, at this address, until stopped
    #[arg(long, value_name = "IP:PORT", conflicts_with = "peer")]
    listen: Option<SocketAddr>,
    /// Measure against a far end on another machine, instead of starting one on this
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// Take only these measurements
    #[arg(long, value_delimiter = ',')]
    only: Vec<Group>,
    /// How long each measurement lasts
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    milliseconds: u64,
    /// The calls a second of `--only fleet`, in place of 5,625 and then 56,250
    #[arg(long, value_parser = clap::value_parser!(u32).range(1_000..))]
    fleet_rate: Option<u32>,
    /// Be the far end for the parent process: read a key, print an address, and end with standard input
    #[arg(long, hide = true)]
    child: bool,
    /// Likewise, be the server of `--only fleet`
    #[arg(long, hide = true)]
    serve_fleet: Option<SocketAddr>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Group {
    RoundTrip,
    CallRate,
    Bulk,
    Peers,
    HotHost,
    /// Only if it is named, since it takes 90 s
    Fleet,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if self.child {
            return serve_parent();
        }
        if let Some(address) = self.serve_fleet {
            return fleet::serve(address).map(|()| ExitCode::SUCCESS);
        }
        if self.only.contains(&Group::Fleet) {
            let program = std::env::current_exe()?;
            let launcher = |address: SocketAddr| {
                let mut command = Command::new(&program);
                command.args(["bench", "--serve-fleet", &address.to_string()]);
                command
            };
            let rates = self.fleet_rate.map_or(fleet::RATES.to_vec(), |rate| vec![rate.into()]);
            fleet::run(&launcher, &rates, &mut |line| println!("{line}"))?;
        }
        if let Some(address) = self.listen {
            let stage = Stage::start(address, lanebreak_cli::keys_from_environment()?)?;
            println!("listening on {}", stage.address());
            loop {
                std::thread::park();
            }
        }
        let (remote, child) = match &self.peer {
            Some(peer) => {
                let address =
                    std::net::ToSocketAddrs::to_socket_addrs(peer).ok().and_then(|mut found| found.next());
                (
                    Remote::connect(
                        address.with_context(|| format!("cannot resolve {peer}"))?,
                        lanebreak_cli::keys_from_environment()?,
                    )?,
                    None,
                )
            }
            None => start_child().map(|(remote, child)| (remote, Some(child)))?,
        };
        for (group, measure) in [
            (Group::RoundTrip, Measure::RoundTrip),
            (Group::CallRate, Measure::CallRate),
            (Group::Bulk, Measure::Bulk),
            (Group::Peers, Measure::Peers),
            (Group::HotHost, Measure::HotHost),
        ] {
            if self.only.is_empty() || self.only.contains(&group) {
                measure
                    .run(&remote, Duration::from_millis(self.milliseconds), &mut |line| println!("{line}"))?;
            }
        }
        drop(remote);
        child.map(|mut child| child.wait()).transpose()?;
        Ok(ExitCode::SUCCESS)
    }
}

fn start_child() -> anyhow::Result<(Remote, Child)> {
    let mut command = Command::new(std::env::current_exe()?);
    let mut child =
        command.args(["bench", "--child"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (key, mut address) = (Key::generate(), String::new());
    writeln!(child.stdin.as_ref().context("the far end has no input")?, "{}", key.to_hex())?;
    BufReader::new(child.stdout.take().context("the far end has no output")?).read_line(&mut address)?;
    Ok((Remote::connect(address.trim().parse().context("the far end did not start")?, key.into())?, child))
}

fn serve_parent() -> anyhow::Result<ExitCode> {
    let mut key = String::new();
    std::io::stdin().read_line(&mut key)?;
    let stage = Stage::start(([127, 0, 0, 1], 0).into(), key.parse::<Keys>()?)?;
    println!("{}", stage.address());
    std::io::stdin().read_to_end(&mut Vec::new())?;
    Ok(ExitCode::SUCCESS)
}
