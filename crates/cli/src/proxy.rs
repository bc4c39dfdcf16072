//! `lanebreak proxy in` and `lanebreak proxy out`: gRPC over Lanebreak for programs that know nothing of it.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use lanebreak::Service;
use lanebreak_grpc::proxy::{Inlet, Upstream};
use lanebreak_grpc::{Channel, METHOD, Server};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use crate::network::{facing, resolve};
use crate::service::ServiceArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Beside gRPC clients: take their calls over HTTP/2, and make them over Lanebreak
    In(In),
    /// In front of a gRPC server: take calls over Lanebreak, and make them over HTTP/2
    Out(Out),
}

#[derive(clap::Args)]
pub struct In {
    /// The TCP address that clients connect to, without TLS. Whoever reaches it calls with your key
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where `proxy out`, or a tonic server over Lanebreak, listens. Calls are spread over all the addresses of a name. It may also be a service: dns:HOST:PORT, srv:NAME, file:PATH, or servers with commas between them
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// The UDP address to call from. The next port is used too [default: the one that faces a peer given by its IP address, or else any, on free ports]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
    /// For how long to make a call again while its server is absent, full or draining. Only a call that was not executed is made again
    #[arg(long, value_name = "SECONDS", default_value_t = Inlet::WAIT.as_secs())]
    wait: u64,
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
    /// The server takes no streams of requests, or tells a cut one from a whole one. Without this, it is given calls only if it is in Go, Java or tonic, or has Lanebreak's Python interceptor
    #[arg(long)]
    server_checks_uploads: bool,
    #[command(flatten)]
    service: ServiceArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let runtime = Runtime::new()?;
        let _in_runtime = runtime.enter();
        match self {
            Self::In(arguments) => arguments.run(&runtime)?,
            Self::Out(arguments) => arguments.run(&runtime)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl In {
    fn run(self, runtime: &Runtime) -> anyhow::Result<()> {
        let (servers, local) = self.servers()?;
        let endpoint = self.service.builder()?.bind(local)?;
        let advice = || format!("cannot listen on TCP {}; give a free HOST:PORT of this host", self.listen);
        let listener = runtime.block_on(TcpListener::bind(&self.listen)).with_context(advice)?;
        let (address, (stop, stopped)) = (listener.local_addr()?, oneshot::channel::<()>());
        let inlet =
            Inlet::new(listener, Channel::new(&endpoint, servers.any())).wait(Duration::from_secs(self.wait));
        let serving = runtime.spawn(inlet.serve_with_shutdown(async { _ = stopped.await }));
        self.service.run_and_finish(&endpoint, address, || {
            drop(stop);
            runtime.block_on(serving).expect("accepting connections does not panic");
        })
    }

    /// Whom to call, and from which address.
    fn servers(&self) -> anyhow::Result<(Service, SocketAddr)> {
        if let Ok(peer) = self.peer.parse() {
            return Ok((Service::dns(&self.peer)?, self.bind.map_or_else(|| facing(peer), Ok)?));
        }
        // A name may come to have addresses behind any interface.
        let local = self.bind.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
        let is_one_name = !self.peer.contains(',')
            && self.peer.split_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_ok());
        if !is_one_name {
            return Ok((self.peer.parse()?, local));
        }
        resolve(&self.peer)?;
        Ok((Service::dns(&self.peer)?, local))
    }
}

impl Out {
    fn run(self, runtime: &Runtime) -> anyhow::Result<()> {
        resolve(&self.upstream)?;
        let server =
            Server::new(Upstream::new(&self.upstream)?.server_checks_uploads(self.server_checks_uploads));
        let endpoint = self.service.builder()?.handle(METHOD, server.handler()).bind(&self.listen)?;
        self.service.run_and_finish(&endpoint, endpoint.address(), || runtime.block_on(server.drain()))
    }
}
