//! A caller's connections to one of a peer's ports: how each is made, and when it gets more than one.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::{Addresses, Credential, KeyId, Refusal};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::{Connection, End, Open};
use crate::handshake::{self, Offer};
use crate::liveness::{self, Demand};
use crate::{Carrier, Host, PAGES, Port, RENEWAL, SLOTS, Slot, Stream};

/// TCP would take a second to repeat a lost SYN, so the next attempt does. No farther peer can be reached.
pub const CONNECT_WITHIN: Duration = Duration::from_millis(500);
/// The least time from the start of one attempt to the next, for a port that TCP has carried before. It is twice this for any
/// other. A peer that returns must be served within a second (rule F2), and a SYN costs a dead one no more than a hello does.
pub const REST: Duration = Duration::from_millis(250);
/// The most SYNs that are out at once: for attempts that are likely to succeed, and for the others.
const MAX_CONNECTING: [usize; 2] = [64, 16];
/// A paused server's kernel accepts connections. It is left the one that it has.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(4);
/// While TLS agrees a key, it is looked for so often, and so many times.
const LOOK_FOR_PAIR_KEY: (Duration, u32) = (Duration::from_millis(5), 200);
/// The bulk lane's further slots have so many connections in all. A caller with more peers has enough flows without.
const MAX_FURTHER: usize = 2 * (SLOTS - 1);
/// One of those closes when it has been idle for so long.
const CLOSE_FURTHER_AFTER: Duration = Duration::from_secs(5);
/// The least and the most time for which a further slot does without a connection, after a failure.
const FURTHER_RESTS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));
/// A connection that ends sooner counts as refused, as by a server that is short of descriptors.
const PROVEN_AFTER: Duration = Duration::from_secs(1);

/// One of a peer's ports.
#[derive(Clone, Copy, Hash)]
pub struct Target {
    pub peer: SocketAddr,
    pub port: Port,
}

impl Target {
    pub fn address(self) -> SocketAddr {
        self.port.of(self.peer)
    }
}

/// What all of an endpoint's dialers share.
pub struct Turns {
    connecting: [Semaphore; 2],
    further: Semaphore,
}

impl Default for Turns {
    fn default() -> Self {
        Self { connecting: MAX_CONNECTING.map(Semaphore::new), further: Semaphore::new(MAX_FURTHER) }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    NoConnection(#[from] io::Error),
    #[error("{0}")]
    Handshake(#[from] handshake::Failure),
    #[error("{0}")]
    Refused(Refusal),
}

#[derive(Clone)]
pub struct Dialer {
    pub carrier: Arc<Carrier>,
    pub host: Arc<dyn Host>,
    pub local: SocketAddr,
    pub target: Target,
}

impl Dialer {
    /// One attempt, whose SYN must be answered `within` so long. With certificates, a first connection may only show that TLS must agree a key.
    pub async fn connect(&self, slot: Slot, is_likely: bool, within: Duration) -> Result<Open, Failure> {
        let (peer, keys) = (self.target.peer, self.host.keys().ok_or_else(closed)?);
        let offered = keys.for_carrier(peer);
        match self.offer(&offered, slot, is_likely, within).await {
            Err(Failure::Handshake(handshake::Failure::NoKey)) => {}
            result => return result,
        }
        for _ in 0..LOOK_FOR_PAIR_KEY.1 {
            match keys.after_carriers_offer(peer, &offered) {
                Ok(key) => return self.offer(&[key], slot, true, within).await,
                Err(Refusal::TlsUnfinished) => sleep(LOOK_FOR_PAIR_KEY.0).await,
                Err(refusal) => return Err(Failure::Refused(refusal)),
            }
        }
        Err(Failure::Refused(Refusal::TlsUnfinished))
    }

    async fn offer(
        &self,
        keys: &[Arc<Credential>],
        slot: Slot,
        is_likely: bool,
        within: Duration,
    ) -> Result<Open, Failure> {
        let port = self.target.port;
        let stream = self.prove(keys, (port, slot), is_likely, within).await?;
        let inlet = self.host.inlet(port, slot, false).ok_or_else(closed)?;
        let addresses = Addresses { from: self.target.address(), to: ([0; 4], 0).into() };
        Ok(Connection::open(&stream, (End::Caller, slot), addresses, inlet, &self.carrier.backlog_bytes)?)
    }

    async fn prove(
        &self,
        keys: &[Arc<Credential>],
        stands_for: (Port, Slot),
        is_likely: bool,
        within: Duration,
    ) -> Result<Stream, Failure> {
        let peer = self.target.peer;
        let turn = self.carrier.turns.connecting[usize::from(!is_likely)].acquire().await;
        let mut stream =
            timeout(within, crate::connect(self.local.ip(), peer, None)).await.map_err(io::Error::from)??;
        drop(turn);
        // It is the same for both ports and for each connection, so the server sees no change of address.
        let number = NonZeroU32::new(self.carrier.draw(peer) as u32).unwrap_or(NonZeroU32::MIN);
        let offer = Offer { stands_for, port: self.local.port(), number };
        timeout(HANDSHAKE_WITHIN, handshake::call(&mut *stream, offer, keys))
            .await
            .map_err(|late| handshake::Failure::BrokenOff(late.into()))??;
        Ok(stream)
    }

    /// Proves our keys anew whenever they have changed. The server would otherwise end the connections, with calls in them, when a
    /// rotation or a renewal takes the old key away. A proof that gets no answer is repeated while the port is in use.
    pub async fn keep_key_fresh(&self, demand: &Demand) -> Infallible {
        let offered = || self.host.keys().map_or_else(Vec::new, |keys| keys.for_carrier(self.target.peer));
        let ids = |keys: &[Arc<Credential>]| -> Vec<KeyId> { keys.iter().map(|key| key.id).collect() };
        let (mut proved, mut backoff) = (ids(&offered()), Backoff::default());
        loop {
            demand.look_at_keys.notified().await;
            let keys = offered();
            if ids(&keys) != proved {
                match self.prove(&keys, (Port::Express, RENEWAL), false, CONNECT_WITHIN).await {
                    Ok(_) | Err(Failure::Handshake(handshake::Failure::NoKey)) => {
                        (proved, backoff) = (ids(&keys), Backoff::default());
                    }
                    Err(_) => backoff.rest().await,
                }
            }
        }
    }

    /// For as long as the tasks are kept, each further slot of a bulk port gets a connection when that is wanted. That for pages
    /// gets one at once, since it is the server that first sends by it.
    pub fn open_further_slots(&self, demand: &Arc<Demand>) -> JoinSet<()> {
        match self.target.port {
            Port::Express => JoinSet::from_iter([self.clone().keep_pages()]),
            Port::Bulk => (1..SLOTS).map(|slot| self.clone().keep_slot(slot, demand.clone())).collect(),
        }
    }

    /// Returns a new first connection, once one of those in use is silent and the server has answered another. A server that is
    /// only paused answers none, and is left the connections that it has.
    pub async fn successor(&self, demand: &Demand, took: Duration) -> Open {
        loop {
            let mut silent = liveness::until_silent(self, demand, took).await;
            while !silent.is_empty() {
                let began = Instant::now();
                tokio::select! {
                    connected = self.connect(0, true, CONNECT_WITHIN) => if let Ok(open) = connected {
                        return open;
                    },
                    () = liveness::until_heard(&mut silent) => break,
                }
                sleep_until(began + REST).await;
                demand.next_send().await;
                silent.retain(|connection| connection.is_quiet());
            }
        }
    }

    async fn keep_pages(self) {
        let mut backoff = Backoff::default();
        loop {
            if let Ok(open) = self.connect(PAGES, true, CONNECT_WITHIN).await {
                let (_in_use, opened_at) = (self.carrier.take_up(&open, PAGES, None), Instant::now());
                open.keep().await;
                backoff.on_end(opened_at);
            }
            backoff.rest().await;
        }
    }

    async fn keep_slot(self, slot: Slot, demand: Arc<Demand>) {
        let mut backoff = Backoff::default();
        loop {
            demand.slots[slot].notified().await;
            let mut has_failed = true;
            if let Ok(_turn) = self.carrier.turns.further.try_acquire()
                && let Ok(open) = self.connect(slot, false, CONNECT_WITHIN).await
            {
                let (_in_use, mut kept) = (self.carrier.take_up(&open, slot, None), pin!(open.keep()));
                let opened_at = Instant::now();
                while open.take_use() {
                    has_failed = timeout(CLOSE_FURTHER_AFTER, &mut kept).await.is_ok();
                    if has_failed {
                        break;
                    }
                }
                backoff.on_end(opened_at);
            }
            if has_failed {
                backoff.rest().await;
            }
            // A want from before the connection or during the rest is stale.
            _ = timeout(Duration::ZERO, demand.slots[slot].notified()).await;
        }
    }
}

/// A further slot's last rest, which doubles with each failure in a row.
#[derive(Default)]
struct Backoff(Duration);

impl Backoff {
    fn on_end(&mut self, opened_at: Instant) {
        if opened_at.elapsed() >= PROVEN_AFTER {
            self.0 = Duration::ZERO;
        }
    }

    async fn rest(&mut self) {
        self.0 = (2 * self.0).clamp(FURTHER_RESTS.0, FURTHER_RESTS.1);
        sleep(self.0).await;
    }
}

fn closed() -> io::Error {
    io::ErrorKind::NotConnected.into()
}
