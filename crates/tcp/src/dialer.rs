//! A caller's connections to one of a peer's ports: how each is made, and when it gets more than one.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::{Addresses, Credential, Refusal};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::{Connection, End, Open};
use crate::handshake::{self, Offer};
use crate::{Carrier, Host, PAGES, Port, SLOTS, Slot, Wants};

/// TCP would take a second to repeat a lost SYN, so the next attempt does. No farther peer can be reached.
const CONNECT_WITHIN: Duration = Duration::from_millis(500);
/// The most SYNs that are out at once: for attempts that are likely to succeed, and for the others.
const MAX_CONNECTING: [usize; 2] = [64, 16];
/// A paused server's kernel accepts connections. It is left the one that it has.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(4);
/// While TLS agrees a key, it is looked for so often, and so many times.
const LOOK_FOR_PAIR_KEY: (Duration, u32) = (Duration::from_millis(5), 200);
/// The bulk lane's further slots have so many connections in all. A caller with more peers has enough flows without.
const MAX_FURTHER: usize = 2 * (SLOTS - 1);
/// One of those closes when it has been idle for so long. After a failure, its slot does without for as long.
const FURTHER_RESTS: Duration = Duration::from_secs(5);
/// A server that has refused the connection for pages is short of descriptors, and is asked again only after so long.
const PAGES_REST: Duration = Duration::from_secs(30);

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
    /// One attempt. With certificates, a first connection may only show that TLS must agree a key.
    pub async fn connect(&self, slot: Slot, is_likely: bool) -> Result<Open, Failure> {
        let (peer, keys) = (self.target.peer, self.host.keys().ok_or_else(closed)?);
        let offered = keys.for_carrier(peer);
        match self.offer(&offered, slot, is_likely).await {
            Err(Failure::Handshake(handshake::Failure::NoKey)) => {}
            result => return result,
        }
        for _ in 0..LOOK_FOR_PAIR_KEY.1 {
            match keys.after_carriers_offer(peer, &offered) {
                Ok(key) => return self.offer(&[key], slot, true).await,
                Err(Refusal::TlsUnfinished) => sleep(LOOK_FOR_PAIR_KEY.0).await,
                Err(refusal) => return Err(Failure::Refused(refusal)),
            }
        }
        Err(Failure::Refused(Refusal::TlsUnfinished))
    }

    async fn offer(&self, keys: &[Arc<Credential>], slot: Slot, is_likely: bool) -> Result<Open, Failure> {
        let Target { peer, port } = self.target;
        let turn = self.carrier.turns.connecting[usize::from(!is_likely)].acquire().await;
        let mut stream = timeout(CONNECT_WITHIN, crate::connect(self.local.ip(), peer, None))
            .await
            .map_err(io::Error::from)??;
        drop(turn);
        // It is the same for both ports and for each connection, so the server sees no change of address.
        let number = NonZeroU32::new(self.carrier.draw(peer) as u32).unwrap_or(NonZeroU32::MIN);
        let offer = Offer { stands_for: (port, slot), port: self.local.port(), number };
        timeout(HANDSHAKE_WITHIN, handshake::call(&mut stream, offer, keys))
            .await
            .map_err(|late| handshake::Failure::BrokenOff(late.into()))??;
        let inlet = self.host.inlet(port, slot, false).ok_or_else(closed)?;
        let addresses = Addresses { from: self.target.address(), to: ([0; 4], 0).into() };
        Ok(Connection::open(stream, End::Caller, addresses, inlet, &self.carrier.backlog_bytes)?)
    }

    /// For as long as the tasks are kept, each further slot of a bulk port gets a connection when that is wanted. That for pages
    /// gets one at once, since it is the server that first sends by it.
    pub fn open_further_slots(&self) -> (Wants, JoinSet<()>) {
        if self.target.port == Port::Express {
            return (None, JoinSet::from_iter([self.clone().keep_pages()]));
        }
        if std::env::var("XONE").is_ok() {
            return (None, JoinSet::new());
        }
        let wants = Arc::<[Notify; SLOTS]>::default();
        (Some(wants.clone()), (1..SLOTS).map(|slot| self.clone().keep_slot(slot, wants.clone())).collect())
    }

    async fn keep_pages(self) {
        loop {
            let began = Instant::now();
            if let Ok(open) = self.connect(PAGES, true).await {
                let _in_use = self.carrier.take_up(&open, PAGES, None);
                open.keep().await;
            }
            sleep_until(began + PAGES_REST).await;
        }
    }

    async fn keep_slot(self, slot: Slot, wants: Arc<[Notify; SLOTS]>) {
        loop {
            wants[slot].notified().await;
            let mut has_failed = true;
            if let Ok(_turn) = self.carrier.turns.further.try_acquire()
                && let Ok(open) = self.connect(slot, false).await
            {
                let (_in_use, mut kept) = (self.carrier.take_up(&open, slot, None), pin!(open.keep()));
                while open.take_use() {
                    has_failed = timeout(FURTHER_RESTS, &mut kept).await.is_ok();
                    if has_failed {
                        break;
                    }
                }
            }
            if has_failed {
                sleep(FURTHER_RESTS).await;
            }
            // A want from before the connection or during the rest is stale.
            _ = timeout(Duration::ZERO, wants[slot].notified()).await;
        }
    }
}

fn closed() -> io::Error {
    io::ErrorKind::NotConnected.into()
}
