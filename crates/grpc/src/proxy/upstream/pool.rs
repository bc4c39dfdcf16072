//! Which connection a call gets: an idle one, else a new one, else a share of a busy one.
//!
//! Calls on one connection share the server's window, its limit on streams and its patience with resets, so any of
//! them can stall or end the others. Sharing is therefore only for a call that would otherwise be refused.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use http::uri::Authority;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use super::connection::Connection;
use crate::proxy::lock;

/// Long enough to ride out a pause of the server's, and short enough to refuse a call within two seconds.
const CONNECT_WITHIN: Duration = Duration::from_millis(1_500);
/// Fewer than the shortest usual backlog of a listener, 128. A connection that overflows it waits for a second.
const MAX_HANDSHAKES: usize = 64;
const MAX_IDLE_CONNECTIONS: usize = 256;
/// Linux has 28,232 ports to connect from, by default.
const MAX_CONNECTIONS: u64 = 20_000;
/// For the rest of the process: its endpoint, its key file and its metrics.
const SPARED_DESCRIPTORS: u64 = 128;
/// After the server has not taken a connection, calls that can share one do not wait for it again for this long.
const SHARE_FOR: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Pool {
    pub address: Authority,
    descriptors: Arc<Semaphore>,
    handshakes: Semaphore,
    handshake_timed_out: Notify,
    connections: Mutex<Connections>,
}

#[derive(Debug, Default)]
struct Connections {
    idle: Vec<Arc<Connection>>,
    /// In the order in which they are shared. Each call holds one strong reference.
    all: VecDeque<Weak<Connection>>,
    shares_until: Option<Instant>,
}

impl Connections {
    fn reuse(&mut self, must_share: bool) -> Option<Arc<Connection>> {
        let may_share = must_share || self.shares_until.is_some_and(|until| Instant::now() < until);
        let idle = std::iter::from_fn(|| self.idle.pop()).find(|idle| idle.has_room_beside(0));
        idle.inspect(|idle| idle.set_idle(false)).or_else(|| may_share.then(|| self.share())?)
    }

    fn share(&mut self) -> Option<Arc<Connection>> {
        let has_room = |busy: &Arc<Connection>| busy.has_room_beside(Arc::strong_count(busy) - 1);
        (0..self.all.len()).find_map(|_| self.next_in_turn().filter(has_room))
    }

    /// Forgets it if it has closed.
    fn next_in_turn(&mut self) -> Option<Arc<Connection>> {
        self.all.pop_front()?.upgrade().inspect(|next| self.all.push_back(Arc::downgrade(next)))
    }

    fn add(&mut self, connection: Connection) -> Arc<Connection> {
        // Looking at two for each that is added keeps the closed ones from piling up.
        drop((self.next_in_turn(), self.next_in_turn()));
        let connection = Arc::new(connection);
        self.all.push_back(Arc::downgrade(&connection));
        connection
    }
}

impl Pool {
    pub fn new(address: Authority) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let descriptors = limit.saturating_sub(SPARED_DESCRIPTORS).clamp(1, MAX_CONNECTIONS);
        Self {
            address,
            descriptors: Arc::new(Semaphore::new(descriptors as usize)),
            handshakes: Semaphore::new(MAX_HANDSHAKES),
            handshake_timed_out: Notify::new(),
            connections: Mutex::default(),
        }
    }

    pub async fn lend(self: &Arc<Self>) -> io::Result<Lease> {
        let connection = match self.reuse(false) {
            Some(connection) => connection,
            None => match self.connect().await {
                Ok(connection) => connection,
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Err(error),
                Err(error) => self.reuse(true).ok_or(error)?,
            },
        };
        Ok(Lease { pool: self.clone(), connection, is_reusable: false })
    }

    fn reuse(&self, must_share: bool) -> Option<Arc<Connection>> {
        lock(&self.connections).reuse(must_share)
    }

    /// A call waits for its turn as long as the handshakes before it succeed.
    async fn connect(&self) -> io::Result<Arc<Connection>> {
        let timed_out = || io::Error::new(ErrorKind::TimedOut, "it does not answer a new connection");
        let _turn = tokio::select! {
            biased;
            () = self.handshake_timed_out.notified() => return Err(timed_out()),
            turn = self.handshakes.acquire() => turn,
        };
        if let Some(freed_meanwhile) = self.reuse(false) {
            return Ok(freed_meanwhile);
        }
        let no_descriptor = |_| io::Error::other("the proxy has too many connections; raise its `ulimit -n`");
        let descriptor = self.descriptors.clone().try_acquire_owned().map_err(no_descriptor)?;
        let Ok(opened) = timeout(CONNECT_WITHIN, Connection::open(self.address.as_str(), descriptor)).await
        else {
            let mut connections = lock(&self.connections);
            // If the busy ones are silent too, the server is paused, and not full.
            connections.shares_until = connections.share().map(|_| Instant::now() + SHARE_FOR);
            self.handshake_timed_out.notify_waiters();
            return Err(timed_out());
        };
        opened.map(|connection| lock(&self.connections).add(connection))
    }
}

/// A call's hold on its connection.
pub struct Lease {
    pool: Arc<Pool>,
    connection: Arc<Connection>,
    /// Whether the connection is kept for another call when this is dropped.
    pub is_reusable: bool,
}

impl Lease {
    pub fn connection(&self) -> &Connection {
        &self.connection
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let idle = &mut lock(&self.pool.connections).idle;
        if self.is_reusable && Arc::strong_count(&self.connection) == 1 && idle.len() < MAX_IDLE_CONNECTIONS {
            self.connection.set_idle(true);
            idle.push(self.connection.clone());
        }
    }
}
