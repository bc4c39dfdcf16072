//! Peers by name. Lookups run on threads of their own, never on a lane or the calling thread, and never outlast a
//! call's deadline.
//!
//! A name sticks to one of its addresses. After a call to that one fails, the name is looked up again and
//! moves on. Names may come from strangers, so both their length and their number are bounded.
//!
//! Services share two parts of this: `resolver` gives every answer, and `check` says which process an answer speaks for.

mod check;
mod lookups;
mod name;
mod reachable;
mod resolver;
mod search_list;
mod second_try;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, PoisonError, RwLock, mpsc};

use lanebreak_proto::{Failure, MAX_TIMEOUT, NewCall, Time};

pub(crate) use self::check::{Arrival, Occupant};
use self::lookups::Lookups;
pub(crate) use self::lookups::MAX_LOOKUPS;
pub(crate) use self::name::Name;
use self::reachable::too_slow;
pub(crate) use self::resolver::{NoAddress, Resolver};
#[cfg(feature = "dns")]
pub(crate) use self::search_list::Search;
pub(crate) use self::second_try::SecondTry;
use crate::CallError;
use crate::base::error::unresolved;
use crate::calling::found::Found;
pub(crate) use crate::lanes::express::{Check, Checker};
use crate::lanes::express::{Lanes, Partition};
use crate::lanes::slot::{Ending, Failover, Slot};

/// A host's name with its last dot (RFC 1035), a colon and a port.
const MAX_NAME_BYTES: usize = 254 + ":65535".len();
const MAX_NAMES: usize = 65_536;

pub(crate) struct Names {
    lanes: Arc<Lanes>,
    lookups: Arc<Lookups>,
    known: RwLock<HashMap<Arc<str>, Arc<Name>>>,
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
    ) -> Option<Arc<Name>> {
        self.keep_second_try(text, partition, ending.slot(), call.as_ref());
        let partition = partition.clone();
        self.find(text, ending.slot().deadline(), ending.slot().clone(), move |found| match found {
            Ok(found) => partition.call(found.give_to(ending.slot(), false, partition.lanes()), call, ending),
            Err(failure) => ending.end(Err(failure)),
        })
    }

    /// Lets a call by name go on if it meets the wrong server's certificate.
    pub fn keep_second_try(&self, text: &str, partition: &Partition, slot: &Slot, call: Option<&NewCall>) {
        if self.lanes.keyring.has_certificate()
            && let Ok(name) = self.name(text)
        {
            SecondTry::keep(&name, partition, slot, call);
        }
    }

    /// Gives `resume` the name's address, now or once it is resolved, unless the call in `slot` is cancelled or the
    /// `deadline` passes first. Returns the name, unless there can be none such.
    pub fn find(
        &self,
        text: &str,
        deadline: Time,
        slot: Slot,
        resume: impl FnOnce(Result<Found, Failure>) + Send + 'static,
    ) -> Option<Arc<Name>> {
        let name = match self.name(text) {
            Ok(name) => name,
            Err(failure) => {
                resume(Err(failure));
                return None;
            }
        };
        if name.find(self.lanes.clock, deadline, slot, resume) {
            self.lookups.start(&name);
        }
        Some(name)
    }

    /// The name and its address, if that is known, needs no lookup and leaves no doubt about the role.
    pub fn resolved(&self, text: &str) -> Option<(Arc<Name>, Found)> {
        let name = self.name(text).ok()?;
        let found = name.if_fresh().filter(|found| !found.is_ambiguous(None, &self.lanes))?;
        Some((name, found))
    }

    /// Tells a name that a call to one of its addresses has failed.
    pub fn report(&self, text: &str, error: &CallError) {
        if let (Ok(name), Some(peer)) = (self.name(text), error.peer) {
            name.report(peer, &error.failure);
        }
    }

    /// Looks a name up, and waits for that no longer than a call would.
    pub fn look_up(&self, text: &str) -> Result<Vec<SocketAddr>, CallError> {
        let wait_for = |name: Arc<Name>| {
            let (listener, answer) = mpsc::channel();
            if name.listen(listener, self.lanes.clock.now() + MAX_TIMEOUT) {
                self.lookups.start(&name);
            }
            answer.recv_timeout(MAX_TIMEOUT).unwrap_or_else(|_| Err(too_slow(text)))
        };
        let found = match text.parse::<SocketAddr>() {
            Ok(_) => {
                reachable::look_up(text, &mut Resolver::default(), &self.lanes).map_err(|miss| miss.failure)
            }
            Err(_) => self.name(text).and_then(wait_for),
        };
        found.map_err(|failure| CallError::new(None, failure))
    }

    fn name(&self, text: &str) -> Result<Arc<Name>, Failure> {
        if text.len() > MAX_NAME_BYTES {
            let start = String::from_iter(text.chars().take(40).chain(['…']));
            return Err(unresolved(&start, &format!("no name has {} bytes; give HOST:PORT", text.len())));
        }
        if let Some(name) = self.known.read().unwrap_or_else(PoisonError::into_inner).get(text) {
            return Ok(name.clone());
        }
        let mut known = self.known.write().unwrap_or_else(PoisonError::into_inner);
        if known.len() >= MAX_NAMES {
            // Names that never resolved go first, so that a flood of them costs no peer its address.
            known.retain(|_, name| name.has_resolved());
            if known.len() > MAX_NAMES / 2 {
                known.clear();
            }
        }
        Ok(known.entry(text.into()).or_insert_with_key(|text| Name::new(text.clone(), &self.lookups)).clone())
    }
}

#[cfg(test)]
#[path = "known_tests.rs"]
mod tests;
