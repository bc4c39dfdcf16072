//! `lanebreak doctor`: examines the path to a running endpoint, and says in plain words what to change.
//!
//! Each check opens an endpoint of its own with one setting changed, and sees what gets through.

mod certificates;
mod ecn;
mod hosts;
mod path;
mod priorities;

use std::fmt;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use lanebreak::diagnosis::{Inspection, inspect};
use lanebreak::{Builder, CallError, Endpoint};

use crate::network::{ClientArguments, resolve};

/// A path on which a long ping takes less than this can also carry one ten times as long, which shows batches better.
const FAST_PING: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Any running endpoint
    #[arg(value_name = "HOST:PORT")]
    peer: String,
    /// Skip the check of priorities, which fills the link to the peer for a second
    #[arg(long)]
    gentle: bool,
    #[command(flatten)]
    client: ClientArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut patient = Patient {
            name: &self.peer,
            peer: resolve(&self.peer)?,
            client: &self.client,
            mtu: None,
            ping_time: Duration::ZERO,
            broken: false,
        };
        patient.examine(self.gentle)?;
        Ok(if patient.broken { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }
}

struct Patient<'a> {
    name: &'a str,
    peer: SocketAddr,
    client: &'a ClientArguments,
    /// The largest packet known to get through.
    mtu: Option<usize>,
    /// What a long ping has taken.
    ping_time: Duration,
    broken: bool,
}

impl Patient<'_> {
    fn examine(&mut self, gentle: bool) -> anyhow::Result<()> {
        let endpoint = self.endpoint(|builder| builder)?;
        let settings = inspect(&endpoint, self.peer, || endpoint.ping(self.peer, "").wait().map(drop));
        certificates::ours(&endpoint).into_iter().for_each(|finding| self.say("identity", finding));
        match certificates::theirs(&endpoint, self.peer, &settings) {
            Some(finding) => self.say("TLS", finding),
            None => self.say("key", path::key(&settings, self.client.network.has_keys())),
        }
        endpoint.close();
        if self.broken {
            return Ok(());
        }
        let finding = path::ports(self)?;
        // All further checks are of UDP.
        let has_udp = matches!(finding, Finding::Good(_));
        self.say("ports", finding);
        if !has_udp {
            return Ok(());
        }
        let Ok(settings) = settings else {
            self.say("paths", path::source_ports(self)?);
            return Ok(());
        };
        let (finding, mtu) = path::mtu(self)?;
        self.say("MTU", finding);
        self.mtu = Some(mtu);
        self.say("paths", path::source_ports(self)?);

        let longer =
            (self.ping_time < FAST_PING).then(|| self.inspect(|builder| builder, 10 * path::LONG_BYTES));
        // A shaper lets a burst through, so a path may be far slower than its first ping was.
        let seen = match longer.transpose()? {
            Some(Ok(seen)) => seen,
            _ => self.inspect(|builder| builder, path::LONG_BYTES)??,
        };
        self.say("DSCP out", priorities::marks_out(self, settings.ours.dscp)?);
        self.say("DSCP back", priorities::marks_back(&seen));
        self.say("ECN out", ecn::judge(&seen.theirs));
        self.say("ECN back", ecn::judge(&seen.ours));
        if !gentle {
            self.say("priority", priorities::effect(self, settings.ours.dscp)?);
        }
        for (host, view) in [("this host", &seen.ours), ("the peer", &seen.theirs)] {
            self.say("offloads", hosts::offloads(host, view));
            self.say("buffers", hosts::buffers(host, view));
            self.say("link", hosts::link(host, view));
        }
        Ok(())
    }

    fn say(&mut self, subject: &str, finding: Finding) {
        self.broken |= matches!(finding, Finding::Broken(_));
        println!("{subject:10}{finding}");
    }

    fn endpoint(&self, change: impl FnOnce(Builder) -> Builder) -> anyhow::Result<Endpoint> {
        let builder = self.mtu.into_iter().fold(self.client.network.builder()?, Builder::mtu);
        self.client.bind(change(builder), self.name, self.peer)
    }

    /// What both ends see of a ping of this length.
    fn inspect(
        &self,
        change: impl FnOnce(Builder) -> Builder,
        bytes: usize,
    ) -> anyhow::Result<Result<Inspection, CallError>> {
        let endpoint = self.endpoint(change)?;
        Ok(inspect(&endpoint, self.peer, || endpoint.ping(self.peer, vec![0; bytes]).wait().map(drop)))
    }
}

enum Finding {
    Good(String),
    /// It could not be told.
    Unclear(String),
    /// Calls work, but slower than they could.
    Poor(String),
    /// Some calls fail.
    Broken(String),
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (word, text) = match self {
            Self::Good(text) => ("ok", text),
            Self::Unclear(text) => ("unclear", text),
            Self::Poor(text) => ("poor", text),
            Self::Broken(text) => ("BROKEN", text),
        };
        write!(f, "{word:9}{text}")
    }
}
