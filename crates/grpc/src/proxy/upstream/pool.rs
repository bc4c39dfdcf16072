//! Which connection a call gets: an idle one, else a new one, else a share of a busy one.
//!
//! Calls on one connection share the server's window, its limit on streams and its patience with resets, so any of
//! them can stall or end the others. Sharing is therefore only for a call that would otherwise be refused.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use http::uri::Authority;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use super::connection::{Connection, Turns};
use crate::proxy::lock;

/// Long enough to ride out a pause of the server's, and short enough to refuse a call within two seconds.
const CONNECT_WITHIN: Duration = Duration::from_millis(1_500);
/// The most connections being opened at once. A listener's backlog may be only 128, and one that overflows it waits for a
/// second.
const MAX_HANDSHAKES: usize = 64;
const MAX_IDLE_CONNECTIONS: usize = 256;
/// Linux has 28,232 ports to connect from, by default.
const MAX_CONNECTIONS: u64 = 20_000;
/// The descriptors that are left to the rest of the process: its endpoint, its key file and its metrics.
const SPARED_DESCRIPTORS: u64 = 128;
/// While the server is full, it is offered a connection this often. No call waits for that.
const OFFER_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Pool {
    pub address: Authority,
    descriptors: Arc<Semaphore>,
    handshakes: Arc<Semaphore>,
    handshake_timed_out: Notify,
    connections: Mutex<Connections>,
    turns: Arc<Turns>,
}

#[derive(Debug, Default)]
struct Connections {
    idle: Vec<Arc<Connection>>,
    /// In the order in which they are shared. Each call holds one strong reference.
    all: VecDeque<Weak<Connection>>,
    /// Set while the server is full: it answers on its connections, and takes no new one.
    next_offer: Option<Instant>,
}

impl Connections {
    fn reuse(&mut self, must_share: bool) -> Option<Arc<Connection>> {
        let may_share = must_share || self.next_offer.is_some();
        let idle = std::iter::from_fn(|| self.idle.pop()).find(|idle| idle.has_room_beside(0));
        idle.inspect(|idle| idle.set_idle(false)).or_else(|| may_share.then(|| self.share())?)
    }

    fn share(&mut self) -> Option<Arc<Connection>> {
        let has_room = |busy: &Arc<Connection>| busy.has_room_beside(Arc::strong_count(busy) - 1);
        let mut stalled = None;
        for _ in 0..self.all.len() {
            match self.next_in_turn().filter(has_room) {
                Some(next) if !next.may_be_stalled() => return Some(next),
                next => stalled = stalled.or(next),
            }
        }
        // So that these take turns too.
        drop(self.next_in_turn());
        stalled
    }

    /// The next connection to share. One that has closed is forgotten instead.
    fn next_in_turn(&mut self) -> Option<Arc<Connection>> {
        self.all.pop_front()?.upgrade().inspect(|next| self.all.push_back(Arc::downgrade(next)))
    }

    fn is_offer_due(&mut self) -> bool {
        let due = self.next_offer.as_mut().filter(|at| **at <= Instant::now());
        due.map(|at| *at = Instant::now() + OFFER_INTERVAL).is_some()
    }

    fn add(&mut self, connection: Connection) -> Arc<Connection> {
        self.next_offer = None;
        // Checking two connections for each that is added keeps closed ones from piling up.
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
            handshakes: Arc::new(Semaphore::new(MAX_HANDSHAKES)),
            handshake_timed_out: Notify::new(),
            connections: Mutex::default(),
            turns: Arc::default(),
        }
    }

    pub async fn lend(self: &Arc<Self>) -> io::Result<Lease> {
        if lock(&self.connections).is_offer_due() {
            tokio::spawn(self.clone().open());
        }
        if let Some(lease) = self.reuse(false) {
            return Ok(lease);
        }
        match self.connect().await {
            Err(error) if error.kind() != ErrorKind::ConnectionRefused => self.reuse(true).ok_or(error),
            result => result,
        }
    }

    fn reuse(self: &Arc<Self>, must_share: bool) -> Option<Lease> {
        let connection = lock(&self.connections).reuse(must_share)?;
        Some(Lease { pool: self.clone(), connection, is_reusable: false })
    }

    /// A call waits for its turn as long as the handshakes before it succeed.
    async fn connect(self: &Arc<Self>) -> io::Result<Lease> {
        let turn = tokio::select! {
            biased;
            () = self.handshake_timed_out.notified() => return Err(timed_out()),
            turn = self.handshakes.clone().acquire_owned() => turn,
        };
        if let Some(freed_meanwhile) = self.reuse(false) {
            return Ok(freed_meanwhile);
        }
        // It outlasts a call that gives up, since later calls need to know how it ended.
        let mut lease = tokio::spawn(self.clone().open().inspect(|_| drop(turn))).await??;
        lease.is_reusable = false;
        Ok(lease)
    }

    /// If nobody takes the lease, the connection becomes idle.
    async fn open(self: Arc<Self>) -> io::Result<Lease> {
        let no_descriptor = |_| io::Error::other("the proxy has too many connections; raise its `ulimit -n`");
        let descriptor = self.descriptors.clone().try_acquire_owned().map_err(no_descriptor)?;
        let opened =
            timeout(CONNECT_WITHIN, Connection::open(self.address.as_str(), descriptor, self.turns.clone()))
                .await;
        let mut connections = lock(&self.connections);
        let Ok(opened) = opened else {
            // If the busy ones are silent too, the server is paused, and not full.
            connections.next_offer = connections.share().map(|_| Instant::now() + OFFER_INTERVAL);
            self.handshake_timed_out.notify_waiters();
            return Err(timed_out());
        };
        Ok(Lease { connection: connections.add(opened?), pool: self.clone(), is_reusable: true })
    }
}

fn timed_out() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it does not answer a new connection")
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
