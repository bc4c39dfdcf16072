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
use crate::ownership::{Agreement, HEARTBEAT, MAX_SERVERS, Member, Step, Survey};
use crate::{Error, lock};

const CLOSED: Error = Error::Call(CallError::new(None, Failure::NotExecuted(Refusal::Closed)));

/// What an operation needs of a round.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// It begins no earlier.
    pub since: Duration,
    pub wants_claim: bool,
    /// A member that has just answered, and so is worth waiting for.
    pub awaited: Option<Member>,
}

pub(super) struct Keeper {
    servers: Arc<Servers>,
    endpoint: Endpoint,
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
    /// An operation has begun since the last round.
    is_in_use: bool,
    is_closed: bool,
}

impl Keeper {
    pub fn new(servers: Arc<Servers>, endpoint: Endpoint) -> Arc<Self> {
        let (process, began, state) = (Process::current(), Instant::now(), Mutex::default());
        Arc::new(Self { servers, endpoint, process, began, has_cleared: AtomicBool::new(false), state })
    }

    /// The client's clock.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// A client that clears wants no value from before it ran, so from then on it waives rule 6 for no key.
    pub fn note_clear(&self) {
        self.has_cleared.store(true, Ordering::SeqCst);
    }

    pub fn has_cleared(&self) -> bool {
        self.has_cleared.load(Ordering::SeqCst)
    }

    /// The last round's agreement, if it still holds.
    pub fn current(&self) -> Option<Arc<Agreement>> {
        let (remotes, mut state) = (self.servers.now(), lock(&self.state));
        state.is_in_use = true;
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
        let (mut survey, mut messenger) = (self.servers.survey(), Messenger::new(self.endpoint.clone()));
        let (mut next_heartbeat, mut last_seen) = (Duration::MAX, self.servers.now());
        // It ends with a look at the members that follows one at the clock, so that a pause between the two hides no change.
        let mut keep_vigil = |survey: &mut Survey| loop {
            let listed = Vec::from_iter(last_seen.iter().map(|remote| self.servers.listed(remote)));
            let now = self.now();
            let before = std::mem::replace(&mut last_seen, self.servers.now());
            if Arc::ptr_eq(&before, &last_seen) {
                survey.keep_vigil(true, now);
                survey.note_moves(&listed, now);
                break (now, before, listed);
            }
            survey.keep_vigil(false, self.now());
        };
        while let Some(waiting) = self.wait(next_heartbeat) {
            let (began, remotes, listed) = keep_vigil(&mut survey);
            let is_awaited = |member| waiting.iter().any(|(demand, _)| demand.awaited == Some(member));
            let awaited = Vec::from_iter(listed.iter().filter(|it| is_awaited(it.member)));
            awaited.iter().flat_map(|it| it.addresses.first()).for_each(|&address| messenger.expect(address));
            // A silent server must not let the others' leases run out, nor hold up their keys when they need no witness.
            let has_leases = listed.iter().any(|it| it.is_replaceable);
            let is_running = lock(&self.state).agreement.as_ref().is_some_and(|(_, it)| it.holds_at(began));
            let is_hasty = awaited.is_empty() && (is_running || !has_leases);

            let named = listed.iter().zip(&*remotes).filter(|(it, _)| it.is_replaceable);
            messenger.follow(
                named.filter_map(|(it, remote)| Some((*it.addresses.first()?, remote.choice.clone()))),
            );
            let (mut round, mut step) =
                survey.begin(listed, waiting.iter().any(|(it, _)| it.wants_claim), began);
            let agreement = loop {
                step = match step {
                    Step::Ask(queries) => {
                        let replies = messenger.ask(queries, is_hasty, || drop(keep_vigil(&mut survey)));
                        let (now, ..) = keep_vigil(&mut survey);
                        survey.hear(&mut round, replies, now)
                    }
                    Step::Done(agreement) => break Arc::new(agreement),
                };
            };
            let mut state = lock(&self.state);
            state.agreement = Some((remotes, agreement.clone()));
            let goes_on = std::mem::take(&mut state.is_in_use) || has_leases || messenger.is_probing();
            drop(state);
            next_heartbeat = if goes_on { began + HEARTBEAT } else { Duration::MAX };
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
