//! What every long-running command does: offer metrics, print warnings, reload its keys at once on SIGHUP, and drain on SIGTERM.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::anyhow;
use lanebreak::{Builder, Endpoint};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tiny_http::{Header, Response, Server};
use tracing::Level;

use crate::keys;
use crate::network::NetworkArguments;

#[derive(clap::Args)]
pub struct ServiceArguments {
    /// Serve Prometheus metrics over HTTP, at /metrics on this address
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Also answer to this address, at which callers come through a relay or a forwarded port. May be repeated
    #[arg(long, value_name = "IP:PORT")]
    alias: Vec<SocketAddr>,
    #[command(flatten)]
    network: NetworkArguments,
    #[arg(skip)]
    own_metrics: Option<Page>,
}

/// Writes lines for Prometheus.
type Page = Arc<dyn Fn() -> String + Send + Sync>;

impl ServiceArguments {
    /// Adds the service's own lines to the endpoint's metrics.
    pub fn with_metrics(self, page: impl Fn() -> String + Send + Sync + 'static) -> Self {
        Self { own_metrics: Some(Arc::new(page)), ..self }
    }

    pub fn builder(&self) -> anyhow::Result<Builder> {
        Ok(self.alias.iter().copied().fold(self.network.builder()?, Builder::alias))
    }

    /// Says that `endpoint` is ready, and keeps it running until SIGTERM or Ctrl-C. Returns once it has drained.
    /// A second such signal ends the process at once.
    pub fn run(&self, endpoint: &Endpoint) -> anyhow::Result<()> {
        self.run_and_finish(endpoint, endpoint.address(), || ())
    }

    /// The same for a service at `address` whose work spans calls: `finish` ends that before the endpoint drains.
    pub fn run_and_finish(
        &self,
        endpoint: &Endpoint,
        address: SocketAddr,
        finish: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let stopping = Arc::<AtomicBool>::default();
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_conditional_default(signal, stopping.clone())?;
            signal_hook::flag::register(signal, stopping.clone())?;
        }
        let mut signals = Signals::new([SIGHUP, SIGTERM, SIGINT])?;
        if let Some(address) = self.metrics {
            let (own, metrics) = (self.own_metrics.clone(), endpoint.metrics());
            let page = move || format!("{}{metrics}", own.as_ref().map_or_else(String::new, |page| page()));
            eprintln!("metrics at http://{}/metrics", serve_metrics(address, Arc::new(page))?);
        }
        eprintln!("listening on {address}");
        print_warnings(endpoint);
        for _ in signals.forever().take_while(|&signal| signal == SIGHUP) {
            self.reload_keys(endpoint);
        }
        eprintln!("draining");
        finish();
        endpoint.drain().wait().into_iter().try_for_each(|drained| Ok(drained?))
    }

    fn reload_keys(&self, endpoint: &Endpoint) {
        match self.network.has_keys().then(keys::from_environment) {
            Some(Ok(keys)) => {
                endpoint.set_keys(keys);
                eprintln!("keys reloaded");
            }
            Some(Err(error)) => eprintln!("keeping the old keys: {error}"),
            None => eprintln!("no keys to reload"),
        }
    }
}

/// From now on, so that whoever started the command reads its address first. `LANEBREAK_LOG` has its own printer.
fn print_warnings(endpoint: &Endpoint) {
    let printer =
        tracing_subscriber::fmt().with_ansi(false).with_max_level(Level::WARN).with_writer(std::io::stderr);
    if printer.log_internal_errors(false).try_init().is_ok() {
        endpoint
            .fallbacks()
            .iter()
            .for_each(|fallback| tracing::warn!(target: "lanebreak", "falling back to {fallback}"));
    }
}

fn serve_metrics(address: SocketAddr, page: Page) -> anyhow::Result<tiny_http::ListenAddr> {
    let server =
        Server::http(address).map_err(|error| anyhow!("cannot serve metrics on {address}: {error}"))?;
    let address = server.server_addr();
    let format: Header =
        "Content-Type: text/plain; version=0.0.4; charset=utf-8".parse().expect("it is a header");
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        for request in server.incoming_requests() {
            let response = match request.url().split('?').next() {
                Some("/metrics") => Response::from_string(page()).with_header(format.clone()),
                _ => Response::from_string("see /metrics\n").with_status_code(404),
            };
            // A scraper that has gone away will be back.
            let _ = request.respond(response);
        }
    })?;
    Ok(address)
}
