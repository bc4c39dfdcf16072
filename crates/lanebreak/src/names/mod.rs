//! Peers by name. Lookups run on workers, never on a lane or the calling thread, and never outlast a call's
//! deadline.
//!
//! A name sticks to one of its addresses. After a call to that one fails, the name is looked up again and
//! moves on.

mod lookups;

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};
use std::time::Duration;

use lanebreak_proto::{Failure, MAX_TIMEOUT, NewCall, Outcome, Refusal, Time};

use self::lookups::Lookups;
use crate::CallError;
use crate::express::Partition;
use crate::lanes::Lanes;
use crate::slot::{Ending, Slot};

/// An address that works is looked up again in the background after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(30);
const MAX_NAMES: usize = 65_536;

pub(crate) struct Names {
    lanes: Arc<Lanes>,
    lookups: Arc<Lookups>,
    known: RwLock<HashMap<Box<str>, Arc<Name>>>,
}

pub(crate) struct Name {
    text: Box<str>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The address in use, and when it was looked up.
    address: Option<(SocketAddr, Time)>,
    /// The address that was last given up because a call to it failed.
    failed: Option<SocketAddr>,
    /// A lookup is under way.
    looking: bool,
    waiting: Vec<Waiting>,
}

/// A call that waits for a lookup.
struct Waiting {
    slot: Arc<Slot>,
    deadline: Time,
    resume: Box<dyn FnOnce(Result<SocketAddr, Failure>) + Send>,
}

impl Names {
    pub fn new(lanes: Arc<Lanes>) -> Self {
        Self { lookups: Lookups::new(lanes.clone()), lanes, known: RwLock::default() }
    }

    /// Hands a call to its lane, now or once the name is resolved. Returns the name, to be told if the call
    /// fails.
    pub fn submit(
        &self,
        text: &str,
        partition: &Partition,
        call: Option<NewCall>,
        ending: Ending,
    ) -> Arc<Name> {
        let deadline = self.lanes.clock.now() + call.as_ref().map_or(MAX_TIMEOUT, |call| call.timeout);
        let partition = partition.clone();
        self.find(text, deadline, ending.slot().clone(), move |found| match found {
            Ok(address) => partition.call(address, call, ending),
            Err(failure) => ending.end(Err(failure)),
        })
    }

    /// Gives `resume` the name's address, now or once it is resolved, unless the call in `slot` is cancelled or the
    /// `deadline` passes first.
    pub fn find(
        &self,
        text: &str,
        deadline: Time,
        slot: Arc<Slot>,
        resume: impl FnOnce(Result<SocketAddr, Failure>) + Send + 'static,
    ) -> Arc<Name> {
        let name = self.name(text);
        let now = self.lanes.clock.now();
        let mut state = name.state();
        let needs_lookup = state.fresh_address(now).is_none() && !std::mem::replace(&mut state.looking, true);
        if let Some((address, _)) = state.address {
            drop(state);
            resume(Ok(address));
        } else {
            state.waiting.push(Waiting { slot, deadline, resume: Box::new(resume) });
            drop(state);
        }
        if needs_lookup {
            self.lookups.start(&name);
        }
        name
    }

    /// The name and its address, if that is known and needs no lookup.
    pub fn resolved(&self, text: &str) -> Option<(Arc<Name>, SocketAddr)> {
        let name = self.name(text);
        let address = name.state().fresh_address(self.lanes.clock.now())?;
        Some((name, address))
    }

    fn name(&self, text: &str) -> Arc<Name> {
        if let Some(name) = self.known.read().unwrap_or_else(PoisonError::into_inner).get(text) {
            return name.clone();
        }
        let mut known = self.known.write().unwrap_or_else(PoisonError::into_inner);
        if known.len() >= MAX_NAMES {
            known.clear();
        }
        known
            .entry(text.into())
            .or_insert_with(|| Arc::new(Name { text: text.into(), state: Mutex::default() }))
            .clone()
    }

    pub fn look_up(&self, text: &str) -> Result<Vec<SocketAddr>, CallError> {
        let is_address = text.parse::<SocketAddr>().is_ok();
        let found = if is_address { look_up(text, &self.lanes) } else { self.lookups.wait_for(text) };
        found.map_err(|failure| CallError { peer: None, failure })
    }
}

impl Name {
    /// Learns that a call by this name failed.
    pub fn report(&self, error: &CallError) {
        let peer_is_gone = error.outcome() == Outcome::Unknown
            || matches!(
                error.failure,
                Failure::NotExecuted(
                    Refusal::Unreachable | Refusal::Draining | Refusal::KeyMismatch | Refusal::UnknownAddress
                )
            );
        let mut state = self.state();
        if state.address.take_if(|(address, _)| peer_is_gone && error.peer == Some(*address)).is_some() {
            state.failed = error.peer;
        }
    }

    /// Takes the result of a lookup, and sends or fails the calls that waited for it.
    fn settle(&self, found: Result<Vec<SocketAddr>, Failure>, lanes: &Lanes) {
        let mut state = self.state();
        let chosen = found.map(|addresses| state.choose(&addresses));
        // If the lookup fails, an address that still works is kept.
        let kept = chosen.as_ref().ok().copied().or(state.address.map(|(address, _)| address));
        (state.address, state.looking) = (kept.map(|address| (address, lanes.clock.now())), false);
        let waiting = std::mem::take(&mut state.waiting);
        drop(state);
        waiting.into_iter().for_each(|waiting| (waiting.resume)(chosen.clone()));
    }

    /// Ends the waiting calls that are out of time or cancelled, or all of them if the endpoint has closed.
    fn expire(&self, lanes: &Lanes) {
        let (now, is_closed) = (lanes.clock.now(), lanes.is_closed());
        let is_over =
            |waiting: &mut Waiting| is_closed || now >= waiting.deadline || waiting.slot.is_cancelled();
        let over: Vec<_> = self.state().waiting.extract_if(.., is_over).collect();
        for Waiting { slot, resume, .. } in over {
            let failure = match slot.is_cancelled() {
                true => Failure::NotExecuted(Refusal::Cancelled),
                false if is_closed => Failure::NotExecuted(Refusal::Closed),
                false => too_slow(&self.text),
            };
            resume(Err(failure));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn fresh_address(&self, now: Time) -> Option<SocketAddr> {
        self.address.filter(|&(_, at)| now <= at + REFRESH_AFTER).map(|(address, _)| address)
    }

    /// The present address if it is still listed, else the one after that which failed, else the first.
    fn choose(&self, addresses: &[SocketAddr]) -> SocketAddr {
        let position =
            |wanted: Option<SocketAddr>| addresses.iter().position(|&address| Some(address) == wanted);
        let present = position(self.address.map(|(address, _)| address));
        addresses[present.or(position(self.failed).map(|failed| failed + 1)).unwrap_or(0) % addresses.len()]
    }
}

/// The addresses of a name that this endpoint can reach, IPv4 first: at least one.
fn look_up(text: &str, lanes: &Lanes) -> Result<Vec<SocketAddr>, Failure> {
    let found =
        text.to_socket_addrs().map_err(|error| unresolved(text, &format!("{error}; give HOST:PORT")))?;
    let (mut addresses, others): (Vec<_>, Vec<_>) = found.partition(|&address| lanes.can_reach(address));
    addresses.sort_by_key(SocketAddr::is_ipv6);
    match (addresses.is_empty(), others.first()) {
        (false, _) => Ok(addresses),
        (true, Some(&other)) => Err(out_of_reach(text, other, lanes.address)),
        (true, None) => Err(unresolved(text, "it has no address")),
    }
}

/// For a `peer` at an address that an endpoint bound to `ours` cannot call.
pub(crate) fn out_of_reach(peer: &str, theirs: SocketAddr, ours: SocketAddr) -> Failure {
    let advice = match (theirs.is_ipv6(), ours.is_ipv6()) {
        (true, false) => "bind [::] to call IPv6 peers",
        (false, true) => "bind [::] or an IPv4 address to call IPv4 peers",
        _ => "give HOST:PORT",
    };
    unresolved(peer, &format!("it cannot be called from {ours}; {advice}"))
}

fn too_slow(text: &str) -> Failure {
    unresolved(text, "the lookup took too long")
}

fn unresolved(peer: &str, why: &str) -> Failure {
    Failure::NotExecuted(Refusal::Unresolved(format!("{peer}: {why}")))
}
