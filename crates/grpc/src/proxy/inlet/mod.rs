//! The sidecar beside a client: an HTTP/2 server that passes each request to a [`Channel`].
//!
//! Every failure reaches the client as a gRPC status. A reset stream would leave its library to guess one, and of each
//! call on a connection that ends it says `UNAVAILABLE`, which invites a retry.
//!
//! h2 defends itself by ending the whole connection, and honest clients can set off each of its defences. So they are
//! off, and the [`gate`] between the socket and h2 bounds the same things by waiting, or by refusing one call. If h2 ends
//! a connection all the same, for a breach of the protocol, each call that has started still gets a status.

mod call;
mod closing;
mod connection;
mod gate;
mod hpack;
mod ledger;
mod retry;
mod screen;
mod succession;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use self::retry::Retrying;
use self::succession::Succession;
use super::whole_messages;
use crate::Channel;
use crate::budget::Budget;

/// `accept` fails when the process is out of files. That passes, but not at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// Any further connection is closed at once, before it can carry a call.
const MAX_CONNECTIONS: usize = 4_096;
/// The most calls on all connections. It is twice a server's default, since a call stays longer in the proxy.
const MAX_CALLS: usize = 32_768;

/// Takes gRPC calls over plain HTTP/2, and makes them over Lanebreak.
#[derive(Debug)]
pub struct Inlet {
    listener: TcpListener,
    channel: Retrying,
}

/// What the calls of all connections share.
#[derive(Clone)]
struct Limits {
    calls: Arc<Semaphore>,
    metadata: Budget,
    long_messages: Budget,
    succession: Arc<Succession>,
}

impl Default for Limits {
    fn default() -> Self {
        let calls = Arc::new(Semaphore::new(MAX_CALLS));
        Self {
            calls,
            metadata: Budget::for_metadata(),
            long_messages: whole_messages::budget(),
            succession: Arc::default(),
        }
    }
}

impl Inlet {
    /// The default of [`wait`](Self::wait).
    pub const WAIT: Duration = lanebreak::MAX_TIMEOUT;

    /// Clients connect to `listener`, and their calls go through `channel`.
    pub fn new(listener: TcpListener, channel: Channel) -> Self {
        Self { listener, channel: Retrying::new(channel, Self::WAIT) }
    }

    /// For how long a call is made again while its server is absent, full or draining, unless its deadline comes first.
    #[must_use]
    pub fn wait(mut self, wait: Duration) -> Self {
        self.channel.wait = wait;
        self
    }

    /// Serves until `signal`. Then it tells its clients to go away, and returns when their calls have ended.
    pub async fn serve_with_shutdown(self, signal: impl Future<Output = ()>) {
        let succession = self.listener.local_addr().and_then(Succession::begin).inspect_err(|error| {
            tracing::warn!(
                "if this proxy is killed, clients' retry policies may repeat calls: /dev/shm: {error}"
            );
        });
        let limits = Limits { succession: succession.unwrap_or_default().into(), ..Limits::default() };
        let (stop, mut signal, succession) =
            (watch::Sender::new(false), pin!(signal), limits.succession.clone());
        let mut watching = JoinSet::new();
        watching.spawn(async move { succession.watch().await });
        loop {
            tokio::select! {
                () = &mut signal => break,
                accepted = self.listener.accept() => match accepted {
                    // Each connection has one receiver.
                    Ok(_) if stop.receiver_count() >= MAX_CONNECTIONS => {}
                    Ok((socket, _)) => {
                        tokio::spawn(connection::serve(socket, self.channel.clone(), limits.clone(), stop.subscribe()));
                    }
                    Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
                },
            }
        }
        drop(self.listener);
        stop.send_replace(true);
        stop.closed().await;
        limits.succession.end();
    }
}
