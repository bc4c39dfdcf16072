//! Lanebreak's TCP port, and the **carrier** that takes sealed packets over TCP where UDP is blocked (section C of the protocol).
//!
//! The carrier lies below the lanes. To them a connection is one more socket, which may lose packets as any other does. So a
//! change of carrier can repeat no call. Each lane of each peer has its own connections, which only the caller opens.
//!
//! | Module | Owns |
//! |---|---|
//! | `listener`, `strangers` | The TCP port, which TLS shares, and what failed handshakes may cost |
//! | `echo`, `spare_port`, `unanswered` | Whether UDP reaches a port by any flow, and which bulk ports to ask |
//! | `fallback` | When a caller connects, and when it returns to UDP |
//! | `dialer` | A caller's connections to one port |
//! | `liveness` | Whether those still reach the server |
//! | `acceptor` | Which callers' connections a server keeps |
//! | `handshake` | The proof that both ends of a connection hold a key |
//! | `connection`, `frames` | Packets in a stream of bytes |
//! | `inlet` | Which of a lane's readers reads a connection |
//! | `thread` | The one thread, which starts when it is first needed and touches a packet only if a connection is full |

mod acceptor;
mod connection;
mod dialer;
mod echo;
mod fallback;
mod frames;
mod handshake;
mod inlet;
mod listener;
mod liveness;
mod spare_port;
mod strangers;
mod thread;
mod unanswered;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use lanebreak_proto::carrier::{ECHO, is_carried, reject_of};
use lanebreak_proto::{Keys, Priority, Time, Transmit, bulk_address, partition_of};
use lanebreak_udp::{Batch, Socket};
use rustc_hash::FxHashMap;

use self::connection::Connection;
use self::dialer::{Target, Turns};
pub use self::echo::send_echo;
use self::fallback::Fallbacks;
pub use self::frames::{Frame, Frames};
pub use self::inlet::Inlet;
pub use self::listener::{Listener, Stream, connect, listen};
use self::liveness::Demand;
use self::spare_port::SparePort;
use self::thread::Thread;
use self::unanswered::Unanswered;

/// A bulk packet has one of so many slots, by the byte that picks its thread. Each slot may have its own connection, so that a large
/// message has several threads and flows, as by UDP. A slot that has none uses the first's.
const SLOTS: usize = 8;
type Slot = usize;
/// The express lane has one further slot, so that no short call waits in a socket behind a page.
const PAGES: Slot = 1;
/// A connection in this slot of the express lane carries nothing. It only proves a newer key for its caller's others (rule C5).
const RENEWAL: Slot = 2;

/// One of an endpoint's two UDP ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Port {
    /// The express lane's.
    Express,
    /// The next.
    Bulk,
}

impl Port {
    /// This port of the endpoint at `address`.
    fn of(self, address: SocketAddr) -> SocketAddr {
        if self == Self::Bulk { bulk_address(address) } else { address }
    }

    fn other(self) -> Self {
        if self == Self::Bulk { Self::Express } else { Self::Bulk }
    }
}

/// The endpoint, as the carrier sees it. No method may block, or run the application's code but for `on_thread_start`.
pub trait Host: Send + Sync {
    /// Runs first on the carrier's thread.
    fn on_thread_start(&self);

    /// The keys that it holds now. `None` here and below means that it has closed.
    fn keys(&self) -> Option<Keys>;

    /// The first reader of a connection that stands in for `port`. A bulk one has the packets of the thread for its `slot`.
    fn inlet(&self, port: Port, slot: usize, serves: bool) -> Option<Arc<Inlet>>;

    /// Sends one datagram from `port`.
    fn send_by_udp(&self, port: Port, to: SocketAddr, packet: &[u8]);

    /// Gives the express lane a packet as if it had come `from` a server.
    fn post(&self, from: SocketAddr, packet: &[u8]);

    /// Hellos to `peer` would arrive now, so they need not wait for their timers.
    fn on_reached(&self, peer: SocketAddr);
}

/// One endpoint's connections.
#[derive(Default)]
pub struct Carrier {
    /// How many `connections` there are, and peers that have refused one. It is all that a send by UDP reads.
    count: AtomicUsize,
    /// By the address to which a lane sends.
    connections: RwLock<Connections>,
    /// The endpoint and its address.
    host: OnceLock<(Arc<dyn Host>, SocketAddr)>,
    falls_back: AtomicBool,
    fallbacks: Fallbacks,
    spare_port: SparePort,
    turns: Turns,
    unanswered: Unanswered,
    /// What waits for room in all connections together.
    backlog_bytes: Arc<AtomicUsize>,
    secret: RandomState,
    thread: Thread,
}

type Connections = FxHashMap<(SocketAddr, Slot), Sending>;
/// A connection. A caller's first has the demand for all of that port's.
type Sending = (Arc<Connection>, Option<Arc<Demand>>);

impl Carrier {
    /// Lets it work for the endpoint at the address `local`. Unless it `falls_back`, it opens no connection.
    pub fn start(&self, host: Arc<dyn Host>, local: SocketAddr, falls_back: bool) {
        self.host.get_or_init(|| (host, local));
        self.falls_back.store(falls_back, Relaxed);
    }

    /// Serves a `listener` that nothing else shares.
    pub fn serve(self: &Arc<Self>, listener: Listener) -> io::Result<()> {
        let carrier = self.clone();
        self.spawn(async move {
            let accept = move |stream| carrier.clone().accept(stream);
            match listener.register() {
                Ok(listener) => listen(listener, accept, |_, _| ()).await,
                Err(error) => tracing::error!(%error, "the TCP port cannot be served"),
            }
        })
    }

    /// Sends a batch, and returns `true`, if its peer is reached by TCP. The express lane names the `reader` of the
    /// answers, which then reads the connection.
    #[inline]
    pub fn send(&self, transmit: &Transmit, bytes: &[u8], reader: Option<&Arc<Inlet>>) -> bool {
        self.count.load(Relaxed) > 0 && self.send_if_connected(transmit, bytes, reader)
            || is_carried(transmit.to)
    }

    #[inline(never)]
    fn send_if_connected(&self, transmit: &Transmit, bytes: &[u8], reader: Option<&Arc<Inlet>>) -> bool {
        // An answer goes back by the carrier of its question, even to a peer that we ourselves call by the other.
        if transmit.from.is_some() && !is_carried(transmit.to) {
            return false;
        }
        let Some((first, demand)) = self.connection_to(transmit.to, 0) else {
            if let Some(reject) = reject_of(bytes).filter(|_| self.fallbacks.is_refused_by(transmit.to)) {
                self.host.get().inspect(|(host, _)| host.post(transmit.to, &reject));
            }
            return false;
        };
        first.note_use();
        demand.iter().for_each(|demand| demand.on_send());
        if let Some(reader) = reader {
            let pages = self.connection_to(transmit.to, PAGES).map(|(pages, _)| pages);
            pages.iter().chain([&first]).for_each(|connection| connection.follow(reader));
            let own = pages.filter(|_| transmit.priority == Priority::SCHEDULED);
            own.unwrap_or(first).send(transmit.segment_bytes, bytes);
            return true;
        }
        let (segment_bytes, mut left) = (transmit.segment_bytes, bytes);
        let slot_of = |packet| partition_of(packet, SLOTS);
        while !left.is_empty() {
            let slot = slot_of(left);
            let run = left
                .chunks(segment_bytes)
                .take_while(|packet| slot_of(packet) == slot)
                .map(<[u8]>::len)
                .sum();
            let own = (slot > 0).then(|| self.connection_to(transmit.to, slot)).flatten();
            if let Some(demand) = demand.as_ref().filter(|_| slot > 0 && own.is_none()) {
                demand.slots[slot].notify_one();
            }
            own.as_ref().map_or(&first, |(own, _)| own).send(segment_bytes, &left[..run]);
            left = &left[run..];
        }
        true
    }

    fn connections(&self) -> RwLockReadGuard<'_, Connections> {
        self.connections.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn connection_to(&self, address: SocketAddr, slot: Slot) -> Option<Sending> {
        self.connections().get(&(address, slot)).cloned()
    }

    /// Learns that `peer` has answered no call or hello for a while, though it has been tried lately.
    pub fn on_silence(self: &Arc<Self>, peer: SocketAddr) {
        self.doubt(Target { peer, port: Port::Express });
    }

    /// Learns of a batch that the bulk lane has sent to a server, by either carrier.
    #[inline]
    pub fn on_bulk_sent(self: &Arc<Self>, now: Time, mut to: SocketAddr) {
        let is_silent = self.unanswered.on_sent(now, to);
        if is_silent || self.count.load(Relaxed) > 0 {
            let has_connection = self.connection_to(to, 0).is_some();
            to.set_port(to.port().wrapping_sub(1));
            // Where the first port is blocked the second seldom is not, so it is asked at once.
            if is_silent || !has_connection && self.connection_to(to, 0).is_some() {
                self.doubt(Target { peer: to, port: Port::Bulk });
            }
        }
    }

    /// Learns of a batch that has reached the bulk lane, by either carrier.
    #[inline]
    pub fn on_bulk_heard(&self, from: SocketAddr) {
        self.unanswered.on_heard(from);
    }

    /// Takes a batch that has come to `socket`, and returns `true`, if that is an echo.
    #[inline]
    pub fn takes(&self, socket: &Socket, batch: &Batch<'_>) -> bool {
        batch.bytes.first() == Some(&ECHO) && (self.on_echoes(socket, batch), true).1
    }

    #[cold]
    fn on_echoes(&self, socket: &Socket, batch: &Batch<'_>) {
        let on_reply = |nonce| self.fallbacks.on_echo(batch.from, nonce);
        for reply in
            batch.bytes.chunks(batch.segment_bytes).filter_map(|packet| echo::handle(packet, on_reply))
        {
            send_echo(socket, (batch.to, batch.from), &reply);
        }
    }

    /// How many peers' lanes go by TCP: as a caller, and as a server.
    pub fn fallbacks(&self) -> [usize; 2] {
        let all = self.connections();
        [false, true]
            .map(|serves| all.keys().filter(|&&(peer, slot)| slot == 0 && is_carried(peer) == serves).count())
    }

    /// Whether what we send to this port of `peer` goes by TCP.
    pub fn carries(&self, peer: SocketAddr, port: Port) -> bool {
        self.connection_to(port.of(peer), 0).is_some()
    }

    /// Returns once the connections have ended, and the port that [`Self::serve`] was given is free.
    pub fn close(&self) {
        self.thread.stop();
    }

    fn doubt(self: &Arc<Self>, target: Target) {
        if let Some(task) = self.falls_back.load(Relaxed).then(|| fallback::doubt(self, target)).flatten() {
            // Without the thread there is no fallback. The next doubt tries again.
            _ = self.spawn(task);
        }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
        self.thread.spawn(&self.host.get().ok_or(io::ErrorKind::NotConnected)?.0, Box::pin(task))
    }

    /// A number that only this endpoint can tell from `of`.
    fn draw(&self, of: impl std::hash::Hash) -> u64 {
        self.secret.hash_one(of)
    }

    /// Has the lanes send by `connection`, for as long as the result is kept. The earlier one of its slot ends. A first connection
    /// replaces those of all slots, since its caller may have found any of them silent.
    fn take_up(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        slot: Slot,
        demand: Option<Arc<Demand>>,
    ) -> InUse {
        let mut all = self.connections.write().unwrap_or_else(PoisonError::into_inner);
        let (address, replaced) =
            (connection.addresses.from, if slot == 0 { 0..SLOTS } else { slot..slot + 1 });
        replaced.filter_map(|slot| all.remove(&(address, slot))).for_each(|(earlier, _)| earlier.end());
        all.insert((address, slot), (connection.clone(), demand));
        self.count.fetch_add(1, Relaxed);
        InUse(self.clone(), connection.clone(), slot)
    }
}

struct InUse(Arc<Carrier>, Arc<Connection>, Slot);

impl Drop for InUse {
    fn drop(&mut self) {
        let Self(carrier, connection, slot) = self;
        let (mut all, key) = (
            carrier.connections.write().unwrap_or_else(PoisonError::into_inner),
            (connection.addresses.from, *slot),
        );
        if all.get(&key).is_some_and(|(latest, _)| Arc::ptr_eq(latest, connection)) {
            all.remove(&key);
        }
        carrier.count.fetch_sub(1, Relaxed);
    }
}

/// Lets one kind of line into the log once a second at most.
#[derive(Default)]
pub struct Seldom(Mutex<Option<Instant>>);

impl Seldom {
    /// None has been logged.
    pub const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Runs `log`, unless that has been done in the past second.
    pub fn then(&self, log: impl FnOnce()) {
        let mut logged_at = lock(&self.0);
        if logged_at.is_none_or(|at| at.elapsed() >= Duration::from_secs(1)) {
            *logged_at = Some(Instant::now());
            drop(logged_at);
            log();
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Takes `bytes` as a connection's frames, as either end's part of a handshake, and as an echo.
#[cfg(fuzzing)]
pub fn parse_anything(bytes: &[u8]) {
    frames::check_any_cut(bytes);
    handshake::check_any_peer(bytes);
    echo::handle(bytes, |_| ()).inspect(|reply| assert_eq!(reply.len(), bytes.len()));
}
