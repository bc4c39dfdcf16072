//! A service's own thread. It sends the calls that wait for a member, probes the members that are avoided, and starts the
//! lookups of members' names. With none of that to do, it sleeps.
//!
//! What must stay true: every avoided address has a probe from each endpoint that calls, since one may lack the key or the
//! route. And the thread waits for no lookup.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::Thread;
use std::time::{Duration, Instant};

use lanebreak_proto::{Doubt, Failure, MAX_TIMEOUT, Method, NewCall, Refusal};

use super::attempt::{Attempt, Progress};
use super::checks::MembersCheck;
use super::members::Member;
use super::{Service, resolving};
use crate::calling::found::{Found, RoleFrom};
use crate::lanes::express::{Command, Partition};
use crate::lanes::slot::{Ending, Slot};
use crate::{Bytes, Call};

/// How often waiting calls are checked.
const CHECK_EVERY: Duration = Duration::from_millis(5);
/// A member that refuses a probe gets the next after a quarter of the time that it has been avoided, within these bounds.
const PROBE_INTERVALS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(400));
/// A member is probed for this long, in case nobody calls the service any more. The next call to it restarts the probes.
const AVOID_FOR: Duration = Duration::from_secs(30);
/// A ping cannot tell when a reported drain has ended, so a call has to try again after this long.
const REPORTED_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Keeper {
    thread: OnceLock<Thread>,
    waiting: Mutex<Vec<(Box<Attempt>, Ending)>>,
    checks: Mutex<Vec<MembersCheck>>,
    /// Addresses that have begun to be avoided.
    to_probe: Mutex<HashMap<SocketAddr, Probe>>,
    /// The endpoints that have made a call while any member was avoided.
    callers: Mutex<Vec<Partition>>,
    avoids_any: AtomicBool,
}

/// For each address, one from each endpoint.
type Probes = HashMap<SocketAddr, Vec<Probe>>;

pub(super) struct Probe {
    partition: Partition,
    began: Instant,
    lasts: Duration,
    ping: Option<Call<()>>,
    next_ping_at: Instant,
    is_answered: bool,
}

impl Keeper {
    pub fn start(service: &Service) -> io::Result<()> {
        let mut probes = HashMap::new();
        let thread = service.repeat("lb-service", move |service| {
            let (keeper, now) = (&service.0.keeper, Instant::now());
            keeper.probe(service, &mut probes, now);
            let next_check = match keeper.answer_checks(service) | keeper.send_waiting(service) {
                true => CHECK_EVERY,
                false if probes.is_empty() => Duration::MAX,
                false => PROBE_INTERVALS.0,
            };
            let next_lapse = service.roles().retire(|| service.addressees(), now);
            resolving::start_due(service, now).min(next_lapse).min(next_check)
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

    /// Has the endpoint of a call's `partition` probe the avoided members too.
    pub fn note_caller(&self, partition: &Partition) {
        if self.avoids_any.load(Relaxed) {
            let mut callers = lock(&self.callers);
            if !callers.iter().any(|known| Arc::ptr_eq(known.lanes(), partition.lanes())) {
                callers.push(partition.clone());
            }
        }
    }

    /// Keeps a held call's check until a lookup has ended.
    pub fn hold_check(&self, check: MembersCheck) {
        lock(&self.checks).push(check);
        self.wake();
    }

    pub fn avoid(&self, service: &Service, address: SocketAddr, reason: &Refusal, probe: Probe) {
        let other = service.write().avoid(address, reason);
        // A server that says that it is draining has been reached.
        let other =
            other.filter(|&other| *reason != Refusal::Draining && probe.partition.lanes().can_reach(other));
        let twin = other.map(|other| (other, probe.twin(&probe.partition)));
        lock(&self.to_probe).extend(twin.into_iter().chain([(address, probe)]));
        self.wake();
    }

    /// Returns whether any checks still wait.
    fn answer_checks(&self, service: &Service) -> bool {
        let checks = std::mem::take(&mut *lock(&self.checks));
        let left = Vec::from_iter(checks.into_iter().filter_map(|check| check.try_answer(service)));
        let has_left = !left.is_empty();
        lock(&self.checks).splice(..0, left);
        has_left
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
        service.wake_follower();
        lock(&self.waiting).splice(..0, left);
        true
    }

    fn probe(&self, service: &Service, probes: &mut Probes, now: Instant) {
        for (address, probe) in lock(&self.to_probe).drain() {
            let known = probes.entry(address).or_default();
            known.iter_mut().for_each(|known| known.lasts = known.lasts.max(probe.lasts));
            known.extend(known.is_empty().then_some(probe));
        }
        let mut callers = lock(&self.callers);
        callers.retain(|caller| !caller.lanes().is_closed());
        for known in probes.values_mut() {
            for caller in &*callers {
                if !known.iter().any(|probe| Arc::ptr_eq(probe.partition.lanes(), caller.lanes())) {
                    known.push(known[0].twin(caller));
                }
            }
        }
        drop(callers);
        probes.retain(|&address, known| {
            let ended = known.iter_mut().position(|probe| !probe.goes_on(service, address, now));
            ended.inspect(|&ended| service.write().restore(address, known[ended].is_answered)).is_none()
        });
        self.avoids_any.store(!probes.is_empty(), Relaxed);
        lock(&self.callers).retain(|_| !probes.is_empty());
    }
}

impl Probe {
    /// Pings from `partition`.
    pub fn new(partition: Partition) -> Self {
        let began = Instant::now();
        Self { partition, began, lasts: AVOID_FOR, ping: None, next_ping_at: began, is_answered: false }
    }

    /// A probe for a failure that the application reported. It never expires, since the service might not notice that again.
    pub fn reported(partition: Partition) -> Self {
        Self { lasts: Duration::MAX, next_ping_at: Instant::now() + REPORTED_FOR, ..Self::new(partition) }
    }

    fn twin(&self, partition: &Partition) -> Self {
        Self { partition: partition.clone(), ping: None, ..*self }
    }

    fn goes_on(&mut self, service: &Service, address: SocketAddr, now: Instant) -> bool {
        if let Some(result) = self.ping.as_mut().and_then(Call::try_result) {
            self.is_answered = result.is_ok();
            match result.map_err(|error| error.failure) {
                Ok(()) | Err(Failure::NotExecuted(Refusal::Closed) | Failure::Unknown(Doubt::Closed)) => {
                    return false;
                }
                Err(_) => self.ping = None,
            }
        }
        if self.ping.is_none() && now >= self.next_ping_at {
            let is_avoided = |it: &Member| it.avoided_for.is_some() && it.is_at(address);
            if now - self.began >= self.lasts || !service.read().all.iter().any(is_avoided) {
                return false;
            }
            self.next_ping_at = now + ((now - self.began) / 4).clamp(PROBE_INTERVALS.0, PROBE_INTERVALS.1);
            self.ping = Some(ping(service, &self.partition, address));
        }
        true
    }
}

fn ping(service: &Service, partition: &Partition, peer: SocketAddr) -> Call<()> {
    let call = NewCall::new(peer, Method::PING, Bytes::new().into(), partition.lanes().clock.now());
    let slot = Slot::until(call.issued + MAX_TIMEOUT);
    let own = service.read().role_of(partition.lanes());
    let role = RoleFrom::Service(own, service.role_by_name_at(peer, partition.lanes()));
    Found { address: peer, lookup: None, role }.give_to(&slot, false, partition.lanes());
    partition.call(peer, Some(call), Ending::new(slot.clone()));
    Call::new(slot, partition.clone(), None, |_, _| ()).detached()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
