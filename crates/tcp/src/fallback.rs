//! When a caller takes one of a peer's ports to TCP, and when it returns (rules C1 and C4).
//!
//! A **doubt** says that the port has been tried in vain. It starts one task for that port, which asks by echoes, connects if none
//! returns, and asks again. So a peer that is only slow draws no connection, and one that was paused is not left on TCP.
//!
//! What must stay true: a port has one connection at most, and no attempt is repeated without a new doubt. Doubts follow the
//! lanes' own tries, so their retry budget bounds the attempts too, however many peers are dead.

use std::collections::hash_map::Entry;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanebreak_proto::Refusal;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, End, Open};
use crate::handshake::{self, Offer};
use crate::{Carrier, Host, Port, Seldom, echo, lock};

/// So many echoes are lost before the connection, and as many after. With 5% of packets lost, all are once in 100 million times.
const ECHOES: u32 = 4;
const FIRST_ECHOES_APART: Duration = Duration::from_millis(30);
/// The later ones are as far apart as the connection took to make, which is over two round trips, within these bounds.
const LATER_ECHOES_APART: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
/// The least time between two attempts. It doubles with each that fails, unless TCP has carried the port's packets before.
const RESTS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// TCP would take a second to repeat a lost SYN. Every fourth attempt waits longer, for a peer that is far.
const CONNECT_WITHIN: (Duration, Duration) = (Duration::from_millis(300), Duration::from_millis(1_500));
/// The most SYNs that are out at once: for attempts that are likely to succeed, and for the others.
const MAX_CONNECTING: [usize; 2] = [64, 16];
/// A paused server's kernel accepts connections. It is left the one that it has.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(4);
/// How often a connection that is in use asks whether UDP is back, and how often one that is idle does.
const ECHO_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(600);
/// With a rest and a new doubt after it, a peer that has been given our key is still reached within a second.
const REFUSAL_LASTS: Duration = Duration::from_millis(600);
/// A task ends once it has waited so long for a doubt.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// While TLS agrees a key, the task looks for that key so often, and so many times.
const LOOK_FOR_PAIR_KEY: (Duration, u32) = (Duration::from_millis(5), 200);

/// One of a peer's ports.
#[derive(Clone, Copy, Hash)]
pub struct Target {
    pub peer: SocketAddr,
    pub port: Port,
}

impl Target {
    fn address(self) -> SocketAddr {
        self.port.of(self.peer)
    }
}

/// The ports that have a task, by address.
pub struct Fallbacks {
    tasks: Mutex<FxHashMap<SocketAddr, Arc<Signals>>>,
    connecting: [Semaphore; 2],
}

impl Default for Fallbacks {
    fn default() -> Self {
        Self { tasks: Mutex::default(), connecting: MAX_CONNECTING.map(Semaphore::new) }
    }
}

struct Signals {
    nonce: u64,
    doubts: Notify,
    is_refused: AtomicBool,
    echoes: watch::Sender<()>,
}

impl Fallbacks {
    /// Whether `peer` has just said by TCP that it accepts none of our keys.
    pub fn is_refused_by(&self, peer: SocketAddr) -> bool {
        lock(&self.tasks).get(&peer).is_some_and(|it| it.is_refused.load(Relaxed))
    }

    pub fn on_echo(&self, from: SocketAddr, nonce: u64) {
        let signals = lock(&self.tasks).get(&from).filter(|it| it.nonce == nonce).cloned();
        signals.inspect(|it| it.echoes.send_replace(()));
    }
}

/// Tells the target's task, or else returns that task to be run.
pub fn doubt(carrier: &Arc<Carrier>, target: Target) -> Option<impl Future<Output = ()> + use<>> {
    let (host, local) = carrier.host.get()?.clone();
    let mut tasks = lock(&carrier.fallbacks.tasks);
    let vacant = match tasks.entry(target.address()) {
        Entry::Occupied(task) => return (task.get().doubts.notify_one(), None).1,
        Entry::Vacant(vacant) => vacant,
    };
    let (nonce, (echoes, returned)) = (carrier.draw((target, Instant::now())), watch::channel(()));
    let signals = vacant
        .insert(Arc::new(Signals { nonce, doubts: Notify::new(), is_refused: false.into(), echoes }))
        .clone();
    drop(tasks);
    Some(
        Task {
            carrier: carrier.clone(),
            host,
            local,
            target,
            signals,
            returned,
            failures: 0,
            has_carried: false,
        }
        .run(),
    )
}

struct Task {
    carrier: Arc<Carrier>,
    host: Arc<dyn Host>,
    local: SocketAddr,
    target: Target,
    signals: Arc<Signals>,
    /// It changes with each echo that returns.
    returned: watch::Receiver<()>,
    /// The attempts in a row that have failed.
    failures: u32,
    has_carried: bool,
}

/// How an attempt has ended.
enum Outcome {
    /// UDP works, or nobody calls the peer any more.
    Needless,
    Failed,
    /// One end does not accept the other's key or certificate.
    Refused,
    /// The connection has carried packets, and then broken.
    Broke {
        was_in_use: bool,
    },
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0}")]
    NoConnection(#[from] io::Error),
    #[error("{0}")]
    Handshake(#[from] handshake::Failure),
    #[error("{0}")]
    Refused(Refusal),
}

impl Task {
    async fn run(mut self) {
        // Where the first port is blocked the second seldom is not, so it is asked only once before the connection is made.
        let is_likely =
            self.target.port == Port::Bulk && self.carrier.carries(self.target.peer, Port::Express);
        if self.udp_answers(if is_likely { 1 } else { ECHOES }, FIRST_ECHOES_APART).await {
            return sleep(RESTS.0).await;
        }
        loop {
            let began = Instant::now();
            match self.attempt().await {
                Outcome::Needless => return sleep(RESTS.0).await,
                Outcome::Broke { was_in_use: true } if began.elapsed() >= RESTS.0 => continue,
                Outcome::Broke { .. } => {}
                Outcome::Failed => self.failures += 1,
                Outcome::Refused => self.pass_refusal_on().await,
            }
            let doublings = if self.has_carried { 0 } else { self.failures.saturating_sub(1).min(8) };
            sleep((RESTS.0 * (1 << doublings)).min(RESTS.1)).await;
            if timeout(FORGET_AFTER, self.signals.doubts.notified()).await.is_err() {
                return;
            }
        }
    }

    async fn attempt(&mut self) -> Outcome {
        let (began, mut returned) = (Instant::now(), self.returned.clone());
        self.send_echo();
        let connected = tokio::select! {
            biased;
            _ = returned.changed() => return Outcome::Needless,
            connected = self.connect() => connected,
        };
        let open = match connected {
            Ok(open) => open,
            Err(failure) => {
                // Any peer that has died comes here.
                tracing::debug!(peer = %self.target.peer, "UDP does not reach the peer, and TCP cannot stand in: {failure}");
                let is_refused = matches!(failure, Failure::Refused(refusal) if refusal.denies_credentials());
                return if is_refused { Outcome::Refused } else { Outcome::Failed };
            }
        };
        if self.udp_answers(ECHOES, began.elapsed().clamp(LATER_ECHOES_APART.0, LATER_ECHOES_APART.1)).await {
            return Outcome::Needless;
        }
        let (in_use, Target { peer, .. }, port) =
            (self.carrier.take_up(&open), self.target, self.target.address().port());
        self.host.on_reached(peer);
        (self.failures, self.has_carried) = (0, true);
        static LOGGED: [Seldom; 2] = [const { Seldom::new() }; 2];
        LOGGED[0].then(|| {
            tracing::warn!(%peer, "UDP does not pass to the peer's port {port} and back, so its packets go by TCP, which is slower");
        });
        let (mut kept, mut was_in_use) = (pin!(open.keep()), true);
        let is_back = tokio::select! {
            () = &mut kept => return Outcome::Broke { was_in_use: was_in_use || open.take_use() },
            is_back = self.await_udp(&open, &mut was_in_use) => is_back,
        };
        drop(in_use);
        if is_back {
            LOGGED[1].then(|| tracing::info!(%peer, "UDP passes to the peer's port {port} again, so its packets have left TCP"));
        }
        // Answers are still on their way.
        _ = timeout(RESTS.0, kept).await;
        Outcome::Needless
    }

    /// For a while, each hello draws the reject that the peer would have sent. So the calls end with the true reason (rule F3).
    async fn pass_refusal_on(&self) {
        self.carrier.count.fetch_add(1, Relaxed);
        self.signals.is_refused.store(true, Relaxed);
        self.host.on_reached(self.target.peer);
        sleep(REFUSAL_LASTS).await;
        self.signals.is_refused.store(false, Relaxed);
        self.carrier.count.fetch_sub(1, Relaxed);
    }

    /// Returns whether UDP is back, or else that the connection has long been idle.
    async fn await_udp(&mut self, connection: &Connection, is_in_use: &mut bool) -> bool {
        let mut used_at = Instant::now();
        while used_at.elapsed() < CLOSE_IDLE_AFTER {
            let (signals, period) =
                (self.signals.clone(), if *is_in_use { ECHO_EVERY.0 } else { ECHO_EVERY.1 });
            // A doubt now is about TCP, so it is a reason to ask sooner.
            let has_answered = tokio::select! {
                biased;
                has_answered = self.udp_answers(1, period) => has_answered,
                () = async { (sleep(RESTS.0).await, signals.doubts.notified().await).0 } => false,
            };
            // One may get through a path that loses nearly all.
            if has_answered && self.udp_answers(1, ECHO_EVERY.0).await {
                return true;
            }
            *is_in_use = connection.take_use();
            used_at = if *is_in_use { Instant::now() } else { used_at };
        }
        false
    }

    /// Sends up to `count` echoes, and returns whether any has returned since this last said so.
    async fn udp_answers(&mut self, count: u32, apart: Duration) -> bool {
        for _ in 0..count {
            self.send_echo();
            if timeout(apart, self.returned.changed()).await.is_ok() {
                return true;
            }
        }
        false
    }

    fn send_echo(&self) {
        self.host.send_by_udp(self.target.port, self.target.address(), &echo::request(self.signals.nonce));
    }

    /// With certificates, the first connection may only show that TLS must agree a key.
    async fn connect(&self) -> Result<Open, Failure> {
        let (peer, keys) =
            (self.target.peer, self.host.keys().ok_or(io::Error::from(io::ErrorKind::NotConnected))?);
        let offered = keys.for_carrier(peer);
        match self.connect_with(&offered).await {
            Err(Failure::Handshake(handshake::Failure::NoKey)) => {}
            result => return result,
        }
        for _ in 0..LOOK_FOR_PAIR_KEY.1 {
            match keys.after_carriers_offer(peer, &offered) {
                Ok(key) => return self.connect_with(&[key]).await,
                Err(Refusal::TlsUnfinished) => sleep(LOOK_FOR_PAIR_KEY.0).await,
                Err(refusal) => return Err(Failure::Refused(refusal)),
            }
        }
        Err(Failure::Refused(Refusal::TlsUnfinished))
    }

    async fn connect_with(&self, keys: &[Arc<lanebreak_proto::Credential>]) -> Result<Open, Failure> {
        let Target { peer, port } = self.target;
        let turn = self.carrier.fallbacks.connecting[usize::from(self.failures > 0 && !self.has_carried)]
            .acquire()
            .await;
        let within = if self.failures % 4 == 3 { CONNECT_WITHIN.1 } else { CONNECT_WITHIN.0 };
        let mut stream =
            timeout(within, crate::connect(self.local.ip(), peer, None)).await.map_err(io::Error::from)??;
        drop(turn);
        // It is the same for both ports and for each connection, so the server sees no change of address.
        let number = NonZeroU32::new(self.carrier.draw(peer) as u32).unwrap_or(NonZeroU32::MIN);
        let handshake =
            handshake::call(&mut stream, Offer { stands_for: port, port: self.local.port(), number }, keys);
        timeout(HANDSHAKE_WITHIN, handshake).await.map_err(io::Error::from)??;
        let inlet = self.host.inlet(port, false).ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        let addresses = (self.target.address(), (IpAddr::from([0; 4]), 0).into());
        Ok(Connection::open(stream, End::Caller, addresses, inlet, &self.carrier.backlog_bytes)?)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        lock(&self.carrier.fallbacks.tasks).remove(&self.target.address());
    }
}
