//! How a server knows the two legs of one hedged call, which its client may have sent to two of its addresses.
//!
//! What must stay true: of the legs that have the same id, at most one is given to the handler and not refused.
//! A restart loses the ids. So each leg names the server that it is for, and its client never names one that may have begun after
//! the other leg ran.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use http::{HeaderMap, HeaderValue};
use lanebreak::Outcome;
use tonic::Status;

use crate::status;

const KEY: &str = "lanebreak-hedge";
/// In a leg, the server that it is for. In that leg's refusal by any other, that server.
const SERVER_KEY: &str = "lanebreak-hedge-server";
const AGE_KEY: &str = "lanebreak-hedge-server-age-us";
/// At least so many ids are kept after their handlers have ended. A server takes over 20 s to run that many, and a client
/// starts no second leg later than 14 s after it last heard of the first.
const REMEMBERED: usize = 450_000;

/// Random, and the same in both legs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct HedgeId(u64);

impl HedgeId {
    pub fn generate() -> Self {
        Self(random())
    }
}

/// Names a server's process.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct ServerId(u64);

impl ServerId {
    /// The server that has refused a leg which was not for it, and for how long it had run by then.
    pub fn in_refusal(trailers: &HeaderMap) -> Option<(Self, Duration)> {
        (status::outcome(trailers)? == Outcome::NotExecuted).then_some(())?;
        Some((Self(number(trailers.get(SERVER_KEY))?), Duration::from_micros(number(trailers.get(AGE_KEY))?)))
    }
}

/// What a call's headers say of its hedge.
#[derive(Clone, Copy)]
pub struct Leg {
    pub id: HedgeId,
    /// No other may run it.
    pub server: ServerId,
}

impl Leg {
    /// What the application has put under the same keys is dropped.
    pub fn label(leg: Option<Self>, headers: &mut HeaderMap) {
        Self::take_from(headers);
        if let Some(Self { id, server }) = leg {
            headers.insert(KEY, id.0.into());
            headers.insert(SERVER_KEY, server.0.into());
        }
    }

    pub fn take_from(headers: &mut HeaderMap) -> Option<Self> {
        let [id, server] = [KEY, SERVER_KEY].map(|key| number(headers.remove(key).as_ref()));
        Some(Self { id: HedgeId(id?), server: ServerId(server?) })
    }
}

fn number(header: Option<&HeaderValue>) -> Option<u64> {
    header?.to_str().ok()?.parse().ok()
}

fn random() -> u64 {
    getrandom::u64().expect("the system has a random generator")
}

/// Those of one server. Clones are the same.
#[derive(Clone)]
pub struct Legs {
    ids: Arc<Mutex<Ids>>,
    server: ServerId,
    began: Instant,
}

impl Default for Legs {
    fn default() -> Self {
        Self { ids: Arc::default(), server: ServerId(random()), began: Instant::now() }
    }
}

#[derive(Default)]
struct Ids {
    running: HashSet<HedgeId>,
    ended: HashSet<HedgeId>,
    ended_earlier: HashSet<HedgeId>,
}

impl Legs {
    /// Fails, with this server's name and age, if a leg names another.
    pub fn check(&self, leg: Leg) -> Result<HedgeId, Status> {
        if leg.server == self.server {
            return Ok(leg.id);
        }
        let mut refusal = status::not_executed("this server may have restarted since the call began");
        refusal.metadata_mut().insert(SERVER_KEY, self.server.0.into());
        refusal.metadata_mut().insert(AGE_KEY, (self.began.elapsed().as_micros() as u64).into());
        Err(refusal)
    }

    /// Fails if the call's other leg has come here first.
    pub fn claim(&self, id: HedgeId) -> Result<Claim, Status> {
        let mut ids = self.ids();
        if ids.ended.contains(&id) || ids.ended_earlier.contains(&id) || !ids.running.insert(id) {
            return Err(status::not_executed("the peer and its backup are the same server"));
        }
        Ok(Claim { legs: self.clone(), id, is_refused: false })
    }

    fn ids(&self) -> MutexGuard<'_, Ids> {
        self.ids.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One leg's right to run.
pub struct Claim {
    legs: Legs,
    id: HedgeId,
    is_refused: bool,
}

impl Claim {
    /// It has not run, so the other leg may.
    pub fn give_up(mut self) {
        self.is_refused = true;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let ids = &mut *self.legs.ids();
        ids.running.remove(&self.id);
        if !self.is_refused && ids.ended.insert(self.id) && ids.ended.len() == REMEMBERED {
            ids.ended_earlier = std::mem::take(&mut ids.ended);
        }
    }
}

#[cfg(test)]
#[path = "legs_tests.rs"]
mod tests;
