//! The HTTP port for a scraper and an orchestrator: `/metrics`, `/healthz` and `/readyz`.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use crate::base::http::Server;
use crate::base::http::{NOT_FOUND, OK, UNAVAILABLE};
use crate::lanes::express::Lanes;
use crate::{BindError, Metrics, Role};

/// Writes lines for Prometheus.
pub(crate) type Page = Box<dyn Fn() -> String + Send + Sync>;

/// Takes the port, so that an endpoint which cannot have it never starts.
pub(crate) fn listen(address: SocketAddr) -> Result<TcpListener, BindError> {
    TcpListener::bind(address).map_err(|reason| BindError::Admin { address, reason })
}

/// Serves until the endpoint closes.
pub(crate) fn serve(listener: TcpListener, lanes: &Arc<Lanes>, pages: Vec<Page>) -> Result<(), BindError> {
    let (metrics, endpoint) = (Metrics::start(lanes.clone()), lanes.clone());
    let site = move |path: &str| match path {
        "/metrics" => (OK, pages.iter().map(|page| page()).chain([metrics.to_string()]).collect()),
        "/healthz" | "/readyz" if endpoint.is_closed() => (UNAVAILABLE, "closed\n".into()),
        "/healthz" => (OK, "ok\n".into()),
        "/readyz" => match endpoint.health.readiness().and(endpoint.keyring.readiness()) {
            Ok(()) => (OK, "ok\n".into()),
            Err(reason) => (UNAVAILABLE, format!("{reason}\n")),
        },
        _ => (NOT_FOUND, "see /metrics, /healthz and /readyz\n".into()),
    };
    let hook = lanes.settings.on_thread_start.clone();
    let server =
        Server::start(listener, Arc::new(site), move || hook(Role::Worker)).map_err(BindError::Threads)?;
    lanes.admin.get_or_init(|| server);
    Ok(())
}
