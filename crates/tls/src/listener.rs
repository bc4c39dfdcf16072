//! The TCP port of an endpoint that has a certificate. A connection's first byte says what it is for.

use std::sync::Arc;

use lanebreak_tcp::{Carrier, Seldom, Stream};
use lanebreak_udp::Unshared;
use tokio::net::TcpListener;

use crate::exchange::{self, Failure};
use crate::trust::End;
use crate::{Host, Tls};

/// TLS's own first byte, that of a handshake record.
const FOR_A_PAIR_KEY: u8 = 22;

pub async fn listen(
    listener: Unshared<TcpListener>,
    tls: Arc<Tls>,
    carrier: Option<Arc<Carrier>>,
    host: Arc<dyn Host>,
) {
    let logged = Seldom::new();
    let on_failure = |from, failure| {
        tls.count(End::Server, true);
        // A probe that only connects, as a load balancer's does, is no news.
        if let Some(failure @ (Failure::Theirs(_) | Failure::Ours(_))) = failure {
            logged.then(|| tracing::warn!(caller = %from, "TLS with a caller has failed: {failure}"));
        }
    };
    lanebreak_tcp::listen(
        listener,
        |stream| serve(stream, tls.clone(), carrier.clone(), host.clone()),
        on_failure,
    )
    .await;
}

async fn serve(
    stream: Stream,
    tls: Arc<Tls>,
    carrier: Option<Arc<Carrier>>,
    host: Arc<dyn Host>,
) -> Result<(), Failure> {
    let mut purpose = [0];
    stream.peek(&mut purpose).await.map_err(Failure::BrokenOff)?;
    match (purpose, carrier) {
        ([FOR_A_PAIR_KEY], _) => {
            let from = stream.peer_addr().map_err(Failure::BrokenOff)?.ip();
            let trust = || tls.files.in_use().trust.clone();
            let keep =
                |key, caller| tls.callers.add(key, (caller, from), |id| host.has_shared_key(id), trust);
            exchange::serve(&tls.files.in_use(), stream, keep)
                .await
                .inspect(|()| tls.count(End::Server, false))
        }
        (_, Some(carrier)) => carrier.accept(stream).await.map_err(Failure::BrokenOff),
        (_, None) => Err(Failure::Foreign("its first byte has no meaning".into())),
    }
}
