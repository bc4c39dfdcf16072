//! A client's own thread. It runs a round of the [`Survey`] at each heartbeat, and whenever an operation needs one.
//!
//! What must stay true: no waker runs while the state is locked.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_channel::oneshot::{self, Sender};
use lanebreak::fork::Process;
use lanebreak::{CallError, Endpoint, Failure, Refusal};

use super::messenger::Messenger;
use super::servers::{Remotes, Servers};
use crate::ownership::{Agreement, Errand, HEARTBEAT, MAX_SERVERS, Member, Origin, Survey};
use crate::{Error, lock};

const CLOSED: Error = Error::Call(CallError::new(None, Failure::NotExecuted(Refusal::Closed)));

/// Where the client's clock starts. It speaks of times before it began, which other clients have watched.
const ORIGIN: Duration = Duration::from_secs(1 << 30);

/// What an operation needs of a round.
#[derive(Clone, Default)]
pub(super) struct Demand {
    /// It begins no earlier.
    pub since: Duration,
    pub errand: Errand,
    /// A member that has just answered, and so is worth waiting for.
    pub awaited: Option<Member>,
}

pub(super) struct Keeper {
    pub servers: Arc<Servers>,
    pub endpoint: Endpoint,
    process: Process,
    began: Instant,
    has_cleared: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    thread: Option<Thread>,
    /// With the members that it is about.
    agreement: Option<(Remotes, Arc<Agreement>)>,
    waiting: Vec<(Demand, Sender<Arc<Agreement>>)>,
    is_closed: bool,
}

impl Keeper {
    pub fn new(servers: Arc<Servers>, endpoint: Endpoint) -> Arc<Self> {
        let (process, began, state) = (Process::current(), Instant::now(), Mutex::default());
        Arc::new(Self { servers, endpoint, process, began, has_cleared: AtomicBool::new(false), state })
    }

    /// The client's clock.
    pub fn now(&self) -> Duration {
        ORIGIN + self.began.elapsed()
    }

    /// A client that clears wants no value from before it ran, so from then on it waives attestation for no key.
    pub fn note_clear(&self) {
        self.has_cleared.store(true, Ordering::SeqCst);
    }

    pub fn has_cleared(&self) -> bool {
        self.has_cleared.load(Ordering::SeqCst)
    }

    /// The last round's agreement, if it still holds.
    pub fn current(&self) -> Option<Arc<Agreement>> {
        let (remotes, state) = (self.servers.now(), lock(&self.state));
        let (about, agreement) = state.agreement.as_ref()?;
        (Arc::ptr_eq(about, &remotes) && agreement.holds_at(self.now())).then(|| agreement.clone())
    }

    /// The agreement of a round that has yet to begin.
    pub async fn round(self: &Arc<Self>, demand: Demand) -> Result<Arc<Agreement>, Error> {
        let (sender, agreement) = oneshot::channel();
        self.submit(demand, sender)?;
        agreement.await.or(Err(CLOSED))
    }

    pub fn close(&self) {
        // In a child of `fork`, the parent's thread may have held the lock.
        if self.process == Process::current() {
            let closed =
                std::mem::replace(&mut *lock(&self.state), State { is_closed: true, ..State::default() });
            closed.thread.iter().for_each(Thread::unpark);
        }
    }

    fn submit(self: &Arc<Self>, demand: Demand, sender: Sender<Arc<Agreement>>) -> Result<(), Error> {
        let (servers, mut state) = (self.servers.now().len(), lock(&self.state));
        if state.is_closed || self.process != Process::current() {
            return Err(CLOSED);
        }
        if servers > MAX_SERVERS {
            return Err(Error::TooManyServers(servers));
        }
        if state.thread.is_none() {
            let keeper = self.clone();
            let spawned = thread::Builder::new().name("lb-cache-client".into()).spawn(move || keeper.run());
            state.thread =
                Some(spawned.map_err(|error| Error::NoThread(error.to_string()))?.thread().clone());
        }
        state.waiting.push((demand, sender));
        state.thread.iter().for_each(Thread::unpark);
        Ok(())
    }

    fn run(&self) {
        let origin = self.servers.origin();
        let (mut survey, mut messenger) = (Survey::new(origin), Messenger::new(self.endpoint.clone()));
        let (mut next_heartbeat, mut last_seen) = (Duration::MAX, self.servers.now());
        while let Some(waiting) = self.wait(next_heartbeat) {
            let (began, demands) = (self.now(), waiting.iter().map(|(demand, _)| demand));
            survey.begin_round(Errand {
                wants_claim: demands.clone().any(|it| it.errand.wants_claim),
                missed: demands.clone().flat_map(|it| it.errand.missed.clone()).collect(),
            });
            // A silent server must not let the others' attestation lapse, nor hold up their keys when they need none.
            let is_running = lock(&self.state).agreement.as_ref().is_some_and(|(_, it)| it.holds_at(began));
            let is_hasty = is_running || origin == Origin::Addresses;
            messenger.begin_round(is_hasty, demands.filter_map(|it| it.awaited).collect());
            let agreement = loop {
                let before = std::mem::replace(&mut last_seen, self.servers.now());
                let listed = Vec::from_iter(last_seen.iter().map(|remote| remote.listed()));
                messenger.follow(&self.servers, last_seen.iter().zip(&listed));
                let queries = survey.ask(listed, !Arc::ptr_eq(&before, &last_seen), self.now());
                if let Some(agreement) = survey.hear(messenger.ask(queries), self.now()) {
                    break Arc::new(agreement);
                }
            };
            lock(&self.state).agreement = Some((last_seen.clone(), agreement.clone()));
            next_heartbeat = began + HEARTBEAT;
            waiting.into_iter().for_each(|(_, sender)| drop(sender.send(agreement.clone())));
        }
    }

    /// Waits until a round is due, and takes the demands that it will meet. `None` once the client has closed.
    fn wait(&self, next_heartbeat: Duration) -> Option<Vec<(Demand, Sender<Arc<Agreement>>)>> {
        loop {
            let (mut state, now) = (lock(&self.state), self.now());
            if state.is_closed {
                return None;
            }
            let due =
                state.waiting.iter().map(|(demand, _)| demand.since).fold(next_heartbeat, Duration::min);
            if due <= now {
                return Some(state.waiting.extract_if(.., |(demand, _)| demand.since <= now).collect());
            }
            drop(state);
            thread::park_timeout(due - now);
        }
    }
}
