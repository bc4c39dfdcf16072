//! A service's own thread. It sends the calls that wait for a member, probes the members that are avoided, and starts the
//! lookups of members' names. With none of that to do, it sleeps.
//!
//! What must stay true: every avoided address has a probe, and the thread waits for no lookup.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use lanebreak_proto::{Doubt, Failure, MAX_TIMEOUT, Method, NewCall, Refusal};

use super::attempt::{Attempt, Progress};
use super::{Service, members};
use crate::express::{Command, Partition};
use crate::slot::{Ending, Slot};
use crate::{Bytes, Call};

/// How often waiting calls are checked.
const CHECK_EVERY: Duration = Duration::from_millis(5);
/// A member that refuses a probe gets the next after a quarter of the time that it has been avoided, within these bounds.
const PROBE_INTERVALS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(400));
/// A member is probed for this long, in case nobody calls the service any more. The next call to it restarts the probes.
const AVOID_FOR: Duration = Duration::from_secs(30);
/// A ping cannot tell when a reported drain has ended, so a call has to try again after this long.
const REPORTED_FOR: Duration = Duration::from_millis(100);
/// The most lookups at once. Each has a thread, since the system's resolver blocks.
const MAX_LOOKUPS: usize = 64;

#[derive(Default)]
pub(super) struct Keeper {
    thread: OnceLock<Thread>,
    waiting: Mutex<Vec<(Box<Attempt>, Ending)>>,
    /// Addresses that have begun to be avoided.
    to_probe: Mutex<HashMap<SocketAddr, Probe>>,
}

pub(super) struct Probe {
    partition: Partition,
    began: Instant,
    lasts: Duration,
    ping: Option<Call<()>>,
    next_ping_at: Instant,
}

impl Keeper {
    pub fn start(service: &Service) -> io::Result<()> {
        let mut probes = HashMap::new();
        let thread = service.repeat("lb-service", move |service| {
            let (keeper, now) = (&service.0.keeper, Instant::now());
            keeper.probe(service, &mut probes, now);
            let next_check = match keeper.send_waiting(service) {
                true => CHECK_EVERY,
                false if probes.is_empty() => Duration::MAX,
                false => PROBE_INTERVALS.0,
            };
            let next_lapse = service.roles().retire(|| service.read().addresses(), now);
            start_lookups(service, now).min(next_lapse).min(next_check)
        })?;
        let _ = service.0.keeper.thread.set(thread);
        Ok(())
    }

    pub fn wake(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }

    /// Keeps a call until it has a member, or runs out of time.
    pub fn hold(&self, attempt: Box<Attempt>, ending: Ending) {
        let mut waiting = lock(&self.waiting);
        waiting.push((attempt, ending));
        if waiting.len() == 1 {
            self.wake();
        }
    }

    pub fn avoid(&self, service: &Service, address: SocketAddr, reason: &Refusal, probe: Probe) {
        service.write().avoid(address, Some(reason));
        lock(&self.to_probe).insert(address, probe);
        self.wake();
    }

    /// Returns whether any calls still wait.
    fn send_waiting(&self, service: &Service) -> bool {
        let (waiting, mut left) = (std::mem::take(&mut *lock(&self.waiting)), Vec::new());
        for (attempt, ending) in waiting {
            let partition = attempt.partition.clone();
            match attempt.advance(ending) {
                Progress::Ready(call, ending) => partition.start(Command::Call(call, ending)),
                Progress::Waiting(attempt, ending) => left.push((attempt, ending)),
                Progress::Ended => {}
            }
        }
        if left.is_empty() {
            return false;
        }
        service.0.follower.get().into_iter().for_each(Thread::unpark);
        lock(&self.waiting).splice(..0, left);
        true
    }

    fn probe(&self, service: &Service, probes: &mut HashMap<SocketAddr, Probe>, now: Instant) {
        for (address, probe) in lock(&self.to_probe).drain() {
            probes
                .entry(address)
                .and_modify(|known| known.lasts = known.lasts.max(probe.lasts))
                .or_insert(probe);
        }
        for (address, _) in probes.extract_if(|&address, probe| !probe.goes_on(service, address, now)) {
            service.write().avoid(address, None);
        }
    }
}

impl Probe {
    /// Pings from `partition`.
    pub fn new(partition: Partition) -> Self {
        let began = Instant::now();
        Self { partition, began, lasts: AVOID_FOR, ping: None, next_ping_at: began }
    }

    /// A probe for a failure that the application reported. It never expires, since the service might not notice that again.
    pub fn reported(partition: Partition) -> Self {
        Self { lasts: Duration::MAX, next_ping_at: Instant::now() + REPORTED_FOR, ..Self::new(partition) }
    }

    fn goes_on(&mut self, service: &Service, address: SocketAddr, now: Instant) -> bool {
        if let Some(result) = self.ping.as_mut().and_then(Call::try_result) {
            match result.map_err(|error| error.failure) {
                Ok(()) | Err(Failure::NotExecuted(Refusal::Closed) | Failure::Unknown(Doubt::Closed)) => {
                    return false;
                }
                Err(_) => self.ping = None,
            }
        }
        if self.ping.is_none() && now >= self.next_ping_at {
            if now - self.began >= self.lasts || !service.read().all.iter().any(|it| it.is_at(address)) {
                return false;
            }
            self.next_ping_at = now + ((now - self.began) / 4).clamp(PROBE_INTERVALS.0, PROBE_INTERVALS.1);
            self.ping = Some(ping(&self.partition, address));
        }
        true
    }
}

fn ping(partition: &Partition, peer: SocketAddr) -> Call<()> {
    let call = NewCall::new(peer, Method::PING, Bytes::new().into(), partition.lanes().clock.now());
    let slot = Slot::until(call.issued + MAX_TIMEOUT);
    partition.call(peer, Some(call), Ending::new(slot.clone()));
    Call::new(slot, partition.clone(), None, |_, _| ()).detached()
}

/// Starts the lookups that are due, and returns how long it is until the next.
fn start_lookups(service: &Service, now: Instant) -> Duration {
    let next = service.read().all.iter().filter_map(|member| member.next_lookup(now)).min();
    if next != Some(Duration::ZERO) {
        return next.unwrap_or(Duration::MAX);
    }
    let mut members = service.write();
    let running = members.all.iter().flat_map(|member| &member.lookup).filter(|it| it.is_running).count();
    let (names, mut started) = (members.names.clone(), Vec::new());
    let due = members.all.iter_mut().zip(&*names).filter(|(member, _)| member.next_lookup(now) == next);
    for (member, name) in due.take(MAX_LOOKUPS.saturating_sub(running)) {
        member.lookup.iter_mut().for_each(|lookup| lookup.is_running = true);
        started.push(name);
    }
    drop(members);
    for name in started {
        let (shared, owned_name) = (Arc::downgrade(&service.0), name.clone());
        let spawned = thread::Builder::new().name("lb-lookup".into()).spawn(move || {
            let found = members::look_up(&owned_name);
            if let Some(shared) = shared.upgrade() {
                settle(&Service(shared), &owned_name, found);
            }
        });
        if let Err(error) = spawned {
            settle(service, name, Err(members::Miss::Failed(format!("no thread for the lookup: {error}"))));
        }
    }
    CHECK_EVERY
}

fn settle(service: &Service, name: &str, found: Result<SocketAddr, members::Miss>) {
    let mut roles = service.roles();
    roles.admit(found.as_ref().ok().copied());
    let mut members = service.write();
    if let Some(index) = members.index_of(name) {
        members.all[index].settle(found);
    }
    service.0.keeper.wake();
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
