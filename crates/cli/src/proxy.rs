//! `lanebreak proxy in` and `lanebreak proxy out`: gRPC over Lanebreak for programs that know nothing of it.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::sync::Arc;

use anyhow::Context;
use lanebreak_grpc::proxy::{Inlet, Upstream, stand_by};
use lanebreak_grpc::{Channel, METHOD, Server};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::network::{facing, resolve};
use crate::service::ServiceArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Beside gRPC clients: take their calls over HTTP/2, and make them over Lanebreak
    In(In),
    /// In front of a gRPC server: take calls over Lanebreak, and make them over HTTP/2
    Out(Out),
    /// What `proxy out` starts, to cut its uploads if it dies
    #[command(hide = true)]
    Standby,
}

#[derive(clap::Args)]
pub struct In {
    /// The TCP address that clients connect to, without TLS. Whoever reaches it calls with your key
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where `proxy out`, or a tonic server over Lanebreak, listens
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// The UDP address to call from. The next port is used too [default: the one that faces the peer, on free ports]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
    #[command(flatten)]
    service: ServiceArguments,
}

#[derive(clap::Args)]
pub struct Out {
    /// The UDP address to serve on. The next port is used too
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The TCP address of the gRPC server, without TLS
    #[arg(long, value_name = "HOST:PORT")]
    upstream: String,
    /// Start no second process, as where a sandbox forbids it. If the proxy then dies, grpcio can take a cut upload for a whole one
    #[arg(long)]
    no_standby: bool,
    #[command(flatten)]
    service: ServiceArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        allow_all_descriptors();
        let runtime = match self {
            Self::Standby => Builder::new_current_thread().enable_all().build()?,
            _ => Runtime::new()?,
        };
        let _in_runtime = runtime.enter();
        match self {
            Self::In(arguments) => arguments.run(&runtime)?,
            Self::Out(arguments) => arguments.run(&runtime)?,
            Self::Standby => {
                // Those for the proxy may go to all of its service, as may one to what is left when it has died.
                for signal in [SIGHUP, SIGINT, SIGTERM] {
                    signal_hook::flag::register(signal, Arc::default())?;
                }
                runtime.block_on(stand_by())?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Each call at `proxy out` has a connection, and each client at `proxy in`. The usual soft limit of 1,024 is only there
/// for programs that use `select`. If it cannot be raised, the proxies make do with it.
fn allow_all_descriptors() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// This program again, even if its file has been replaced. Before `proxy out` its line may have Python and a script.
fn standby_command() -> Option<Command> {
    let (line, arguments) = (std::fs::read("/proc/self/cmdline"), Vec::from_iter(std::env::args_os()));
    let words = match &line {
        Ok(line) => Vec::from_iter(line.split(|&byte| byte == 0).map(OsStr::from_bytes)),
        Err(_) => Vec::from_iter(arguments.iter().map(OsStr::new)),
    };
    let (name, start) = words[..words.windows(2).position(|pair| pair == ["proxy", "out"])?].split_first()?;
    let mut command = Command::new(if line.is_ok() { "/proc/self/exe".as_ref() } else { *name });
    command.arg0(name).args(start).args(["proxy", "standby"]);
    Some(command)
}

impl In {
    fn run(self, runtime: &Runtime) -> anyhow::Result<()> {
        let peer = resolve(&self.peer)?;
        let endpoint = self.service.builder()?.bind(self.bind.map_or_else(|| facing(peer), Ok)?)?;
        let advice = || format!("cannot listen on TCP {}; give a free HOST:PORT of this host", self.listen);
        let listener = runtime.block_on(TcpListener::bind(&self.listen)).with_context(advice)?;
        let (address, (stop, stopped)) = (listener.local_addr()?, oneshot::channel::<()>());
        let inlet = Inlet::new(listener, Channel::new(&endpoint, &self.peer));
        let serving = runtime.spawn(inlet.serve_with_shutdown(async { _ = stopped.await }));
        self.service.run_and_finish(&endpoint, address, || {
            drop(stop);
            runtime.block_on(serving).expect("accepting connections does not panic");
        })
    }
}

impl Out {
    fn run(self, runtime: &Runtime) -> anyhow::Result<()> {
        resolve(&self.upstream)?;
        let mut upstream = Upstream::new(&self.upstream)?;
        if !self.no_standby {
            let advice = "cannot tell how this program was run, to start its standby; give --no-standby";
            upstream = upstream.with_standby(standby_command().context(advice)?);
        }
        let server = Server::new(upstream.clone());
        let endpoint = self.service.builder()?.handle(METHOD, server.handler()).bind(&self.listen)?;
        self.service.run_and_finish(&endpoint, endpoint.address(), || {
            runtime.block_on(server.drain());
            runtime.block_on(upstream.drain());
        })
    }
}
