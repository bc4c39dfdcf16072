//! When a caller takes one of a peer's ports to TCP, and when it returns (rules C1 and C4).
//!
//! A **doubt** says that the port has been tried in vain. It starts one task for that port, which asks by echoes, connects if none
//! returns, and asks again. So a peer that is only slow draws no connection, and one that was paused is not left on TCP.
//!
//! What must stay true: a port has one attempt under way at most, and no attempt is repeated without a new doubt. Doubts follow the
//! lanes' own tries, so their retry budget bounds the attempts too, however many peers are dead.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::{CLOSE_IDLE_AFTER, Connection, Open};
use crate::dialer::{CONNECT_WITHIN, Dialer, Failure, REST, Target};
use crate::liveness::Demand;
use crate::{Carrier, Port, Seldom, echo, handshake, lock, spare_port};

/// So many echoes are lost before the connection, and as many after. With 5% of packets lost, all are once in 100 million times.
const ECHOES: u32 = 4;
const FIRST_ECHOES_APART: Duration = Duration::from_millis(30);
/// The later ones are as far apart as the connection took to make, which is over two round trips, within these bounds.
const LATER_ECHOES_APART: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
/// For so long after a connection has broken, attempts are only so far apart, so that calls go on as soon as a short outage ends.
const HURRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(100));
/// A port that accepts connections and fails their handshakes may be another program's. So its rest doubles, up to so many times.
const MAX_DOUBLINGS: u32 = 3;
/// How often a connection that is in use asks whether UDP is back, and how often one that is idle does.
const ECHO_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
/// With a rest and a new doubt after it, a peer that has been given our key is still reached within a second.
const REFUSAL_LASTS: Duration = Duration::from_millis(600);
/// A task ends once it has waited so long for a doubt.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// The ports that have a task, by address.
#[derive(Default)]
pub struct Fallbacks {
    tasks: Mutex<FxHashMap<SocketAddr, Arc<Signals>>>,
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
    let dialer = Dialer { carrier: carrier.clone(), host, local, target };
    Some(Task { dialer, signals, returned, uses_spare_port: false, has_carried: false, hurry: None }.run())
}

struct Task {
    dialer: Dialer,
    signals: Arc<Signals>,
    /// It changes with each echo that returns.
    returned: watch::Receiver<()>,
    /// Once TCP has carried the packets for a round of echoes, those leave by the spare port too.
    uses_spare_port: bool,
    has_carried: bool,
    /// When the last connection broke, and how long it had taken to make.
    hurry: Option<(Instant, Duration)>,
}

/// How an attempt has ended.
enum Outcome {
    /// UDP works.
    Needless,
    /// The connection has carried packets until UDP was back, or until nobody called the peer any more.
    Closed,
    NoConnection,
    NoHandshake,
    /// One end does not accept the other's key or certificate.
    Refused,
    /// The connection has carried packets, and then broken.
    Broke {
        was_in_use: bool,
    },
}

impl Task {
    async fn run(mut self) {
        loop {
            self.resolve_doubt().await;
            // UDP may have been blocked again during the last rest, and the next doubt would be a quarter of a second in coming.
            if timeout(Duration::ZERO, self.signals.doubts.notified()).await.is_err() {
                return;
            }
            self.returned.mark_unchanged();
        }
    }

    /// Returns once UDP works, or the peer is no longer called.
    async fn resolve_doubt(&mut self) {
        // Where the first port is blocked the second seldom is not, so it is asked only once before the connection is made.
        let is_likely = self.dialer.target.port == Port::Bulk
            && self.dialer.carrier.carries(self.dialer.target.peer, Port::Express);
        if self.udp_answers(if is_likely { 1 } else { ECHOES }, FIRST_ECHOES_APART).await {
            return sleep(REST).await;
        }
        let (mut doublings, mut is_first) = (0, true);
        loop {
            let began = Instant::now();
            let haste = self.hurry.filter(|(broke_at, _)| began < *broke_at + HURRY.0);
            let haste = haste.map(|(_, took)| took.clamp(HURRY.1, CONNECT_WITHIN));
            let rest = haste.unwrap_or(if self.has_carried { REST } else { 2 * REST });
            match self.attempt(std::mem::take(&mut is_first), haste).await {
                Outcome::Needless => return sleep(REST).await,
                Outcome::Closed => return,
                Outcome::Broke { was_in_use: true } if began.elapsed() >= REST => continue,
                Outcome::Broke { .. } | Outcome::NoConnection => doublings = 0,
                Outcome::NoHandshake if self.has_carried => {}
                Outcome::NoHandshake => {
                    sleep_until(began + REST * (1 << doublings)).await;
                    doublings = MAX_DOUBLINGS.min(doublings + 1);
                }
                Outcome::Refused => self.pass_refusal_on().await,
            }
            sleep_until(began + rest).await;
            if timeout(FORGET_AFTER, self.signals.doubts.notified()).await.is_err() {
                return;
            }
        }
    }

    /// In `haste` it waits only so long for the SYN's answer, and takes it that UDP is still blocked.
    async fn attempt(&mut self, is_first: bool, haste: Option<Duration>) -> Outcome {
        let (began, mut returned) = (Instant::now(), self.returned.clone());
        self.send_echo();
        let connected = tokio::select! {
            biased;
            _ = returned.changed() => return Outcome::Needless,
            connected = self.dialer.connect(0, is_first || self.has_carried, haste.unwrap_or(CONNECT_WITHIN)) => connected,
        };
        let mut open = match connected {
            Ok(open) => open,
            Err(failure) => {
                // Any peer that has died comes here.
                tracing::debug!(peer = %self.dialer.target.peer, "UDP does not reach the peer, and TCP cannot stand in: {failure}");
                return match failure {
                    Failure::NoConnection(_) | Failure::Handshake(handshake::Failure::NoGreeting) => {
                        Outcome::NoConnection
                    }
                    Failure::Refused(refusal) if refusal.denies_credentials() => Outcome::Refused,
                    _ => Outcome::NoHandshake,
                };
            }
        };
        let took = began.elapsed();
        if haste.is_none()
            && self.udp_answers(ECHOES, took.clamp(LATER_ECHOES_APART.0, LATER_ECHOES_APART.1)).await
        {
            return Outcome::Needless;
        }
        self.has_carried = true;
        let (peer, port) = (self.dialer.target.peer, self.dialer.target.address().port());
        static LOGGED: Seldom = Seldom::new();
        LOGGED.then(|| {
            tracing::warn!(%peer, "UDP does not pass to the peer's port {port} and back, so its packets go by TCP, which is slower");
        });
        loop {
            match self.carry(open, took).await {
                ControlFlow::Continue(successor) => open = successor,
                ControlFlow::Break(outcome) => return outcome,
            }
        }
    }

    /// Has the port's packets go by `open`, which `took` so long to make. Continues with its successor if it falls silent.
    async fn carry(&mut self, open: Open, took: Duration) -> ControlFlow<Outcome, Open> {
        let (dialer, demand) = (self.dialer.clone(), Arc::<Demand>::default());
        let in_use = dialer.carrier.take_up(&open, 0, Some(demand.clone()));
        let _further = dialer.open_further_slots(&demand);
        let (peer, port) = (dialer.target.peer, dialer.target.address().port());
        dialer.host.on_reached(peer);
        let (mut kept, mut was_in_use) = (pin!(open.keep()), true);
        let is_back = tokio::select! {
            () = &mut kept => {
                // What has broken one lane's connection has most likely broken the other's, which would take as long to find out.
                let bulk = dialer.carrier.connection_to(Port::Bulk.of(peer), 0);
                bulk.filter(|_| dialer.target.port == Port::Express).inspect(|(bulk, _)| bulk.end());
                (self.hurry, self.uses_spare_port) = (Some((Instant::now(), took)), false);
                return ControlFlow::Break(Outcome::Broke { was_in_use: was_in_use || open.take_use() });
            }
            successor = dialer.successor(&demand, took) => return ControlFlow::Continue(successor),
            never = dialer.keep_key_fresh(&demand) => match never {},
            is_back = self.await_udp(&open, &mut was_in_use) => is_back,
        };
        drop(in_use);
        self.uses_spare_port = false;
        if is_back {
            static LOGGED: Seldom = Seldom::new();
            LOGGED.then(|| tracing::info!(%peer, "UDP passes to the peer's port {port} again, so its packets have left TCP"));
        }
        // Answers are still on their way.
        _ = timeout(REST, kept).await;
        ControlFlow::Break(Outcome::Closed)
    }

    /// For a while, each hello draws the reject that the peer would have sent. So the calls end with the true reason (rule F3).
    async fn pass_refusal_on(&self) {
        self.dialer.carrier.count.fetch_add(1, Relaxed);
        self.signals.is_refused.store(true, Relaxed);
        self.dialer.host.on_reached(self.dialer.target.peer);
        sleep(REFUSAL_LASTS).await;
        self.signals.is_refused.store(false, Relaxed);
        self.dialer.carrier.count.fetch_sub(1, Relaxed);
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
                () = async { (sleep(REST).await, signals.doubts.notified().await).0 } => false,
            };
            // One may get through a path that loses nearly all.
            if has_answered && self.udp_answers(1, ECHO_EVERY.0).await {
                return true;
            }
            (*is_in_use, self.uses_spare_port) = (connection.take_use(), true);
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
        let Dialer { carrier, host, local, target } = &self.dialer;
        let request = echo::request(self.signals.nonce);
        host.send_by_udp(target.port, target.address(), &request);
        if self.uses_spare_port {
            spare_port::send(carrier, local.ip(), target.address(), &request);
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        lock(&self.dialer.carrier.fallbacks.tasks).remove(&self.dialer.target.address());
    }
}
