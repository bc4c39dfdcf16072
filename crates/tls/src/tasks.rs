//! The threads: one that reviews the keys, one that reads the files, since a read may hang, and a few for handshakes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lanebreak_tcp::{Carrier, Listener};
use tokio::sync::Semaphore;
use tokio::time::{sleep_until, timeout};

use crate::Tls;
use crate::exchange::{self, Failure};
use crate::files::{PAUSED_AFTER, READ_EVERY};
use crate::listener::listen;
use crate::servers::Wish;
use crate::trust::{End, PROVIDER};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// Handshakes have a thread for each core, up to these. With half as many, a restart under 19,200 callers failed calls.
const MAX_WORKERS: usize = 8;
/// The most connections that are made at once for calls that wait, and for renewals.
const MAX_DIALS: [usize; 2] = [128, 16];
/// It outlasts the call that asked, so that a server's work in a rush is not wasted.
const DIAL_WITHIN: Duration = Duration::from_secs(10);

/// The endpoint, as the threads see it. No method may block, or run the application's code but for `on_thread_start`.
pub trait Host: Send + Sync {
    /// Runs first on each thread.
    fn on_thread_start(&self);

    /// There is a new key for calls to `peer`, or news of why there is none.
    fn on_tls_ended(&self, peer: SocketAddr);

    /// Some callers' keys have gone, and their sessions must go too.
    fn on_keys_gone(&self);

    /// Every key that should have gone by that time has. While this is overdue, callers' calls should wait.
    fn on_reviewed(&self, as_of: Instant);

    /// The process has been paused, or a long file is being parsed. Callers' calls must wait for the next [`Self::on_reviewed`], however long that takes.
    fn on_catching_up(&self);

    /// Whether a hello with this id would be taken for a shared key's.
    fn has_shared_key(&self, id: u32) -> bool;
}

/// Keeps the threads running.
#[derive(Debug)]
pub struct Threads(Mutex<Option<Running>>);

/// What keeps the reading and the reviewing going, and the thread that owns the runtime.
type Running = ([mpsc::Sender<()>; 2], JoinHandle<()>);

impl Threads {
    /// Returns once the port is free.
    pub fn stop(&self) {
        let mut running = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((keeps, thread)) = running.take() {
            drop(keeps);
            _ = thread.join();
        }
    }
}

impl Tls {
    /// Serves `listener`, connects from the address `local`, and follows the files. The `carrier` gets the connections that are not
    /// for TLS.
    pub fn start(
        self: &Arc<Self>,
        (listener, carrier): (Listener, Option<Arc<Carrier>>),
        local: IpAddr,
        cores: usize,
        host: Arc<dyn Host>,
    ) -> io::Result<Threads> {
        self.files.in_use().warnings().for_each(|warning| tracing::warn!("{warning}"));
        let starter = host.clone();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(cores.clamp(1, MAX_WORKERS))
            .thread_name("lb-tls")
            .on_thread_start(move || starter.on_thread_start())
            .enable_all()
            .build()?;
        let runtime = Detached(Some(runtime));
        let listener = (runtime.get().enter(), listener.register()).1?;
        runtime.get().spawn(listen(listener, self.clone(), carrier, host.clone()));
        runtime.get().spawn(grant_wishes(self.clone(), local, host.clone()));

        let tls = self.clone();
        let (keeps_reading, _) = repeat(
            "lb-tls-files",
            READ_EVERY,
            host.clone(),
            move |_| tls.files.follow(tls.ends_used()),
            || (),
        )?;
        let tls = self.clone();
        let mut reviewed_at = Instant::now();
        host.on_reviewed(reviewed_at);
        let review = move |host: &dyn Host| {
            let woke_at = (reviewed_at.elapsed() > PAUSED_AFTER).then(Instant::now);
            if let Some(since) = woke_at.map(|at| at - READ_EVERY).or(tls.files.overdue_change()) {
                host.on_catching_up();
                tls.files.catch_up(since);
            }
            reviewed_at = Instant::now();
            let files = tls.files.in_use();
            tls.servers.review(&files);
            if tls.callers.review(&files.trust) {
                host.on_keys_gone();
            }
            host.on_reviewed(reviewed_at);
        };
        let (keeps_reviewing, thread) =
            repeat("lb-tls-review", REVIEW_EVERY, host, review, move || runtime.join())?;
        Ok(Threads(Some(([keeps_reading, keeps_reviewing], thread)).into()))
    }
}

/// A runtime that may be dropped within another, as when `start` fails in an application's task.
struct Detached(Option<tokio::runtime::Runtime>);

impl Detached {
    fn get(&self) -> &tokio::runtime::Runtime {
        self.0.as_ref().expect("only `join` takes it")
    }

    fn join(mut self) {
        drop(self.0.take());
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

/// Starts a thread that does `work` in each `period` for as long as the sender is kept, and then `last`.
fn repeat(
    name: &str,
    period: Duration,
    host: Arc<dyn Host>,
    mut work: impl FnMut(&dyn Host) + Send + 'static,
    last: impl FnOnce() + Send + 'static,
) -> io::Result<(mpsc::Sender<()>, JoinHandle<()>)> {
    let (keeps, kept) = mpsc::channel();
    let run = move || {
        host.on_thread_start();
        while kept.recv_timeout(period) == Err(RecvTimeoutError::Timeout) {
            work(&*host);
        }
        last();
    };
    Ok((keeps, thread::Builder::new().name(name.into()).spawn(run)?))
}

async fn grant_wishes(tls: Arc<Tls>, local: IpAddr, host: Arc<dyn Host>) {
    // aws-lc gathers entropy when it is first asked, which a call should not wait for.
    _ = PROVIDER.secure_random.fill(&mut [0]);
    let turns = Arc::new(MAX_DIALS.map(Semaphore::new));
    loop {
        tls.servers.has_wishes.notified().await;
        for wish in tls.servers.take_wishes() {
            let (tls, host, turns) = (tls.clone(), host.clone(), turns.clone());
            tokio::spawn(async move { dial(&tls, local, wish, &turns, &*host).await });
        }
    }
}

async fn dial(tls: &Tls, local: IpAddr, wish: Wish, turns: &[Semaphore; 2], host: &dyn Host) {
    // Even a timer that is due takes a millisecond.
    if wish.not_before > Instant::now() {
        sleep_until(wish.not_before.into()).await;
    }
    let _turn = turns[usize::from(wish.is_renewal)].acquire().await;
    if !tls.servers.begin(&wish) {
        return;
    }
    let (files, peer) = (tls.files.in_use(), wish.peer);
    let outcome = timeout(DIAL_WITHIN, exchange::call(&files, local, peer)).await;
    let outcome = outcome.unwrap_or_else(|_| Err(Failure::BrokenOff(io::ErrorKind::TimedOut.into())));
    // The files may have changed during the handshake.
    let outcome = outcome.and_then(|agreed| {
        tls.files.in_use().trust.check_again(&agreed.server).map(|()| agreed).map_err(Failure::Theirs)
    });
    let has_key =
        outcome.as_ref().inspect_err(|failure| tracing::debug!(%peer, "TLS has failed: {failure}")).is_ok();
    tls.count(End::Caller, !has_key);
    tls.servers.finish(&wish, &files.own, outcome);
    host.on_tls_ended(peer);
}
