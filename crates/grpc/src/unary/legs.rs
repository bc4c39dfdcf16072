//! How a server knows the two legs of one hedged call, which its client may have sent to two of its addresses.
//!
//! What must stay true: of the legs that have the same id, at most one is given to the handler and not refused.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use http::HeaderMap;
use tonic::Status;

use crate::status;

const KEY: &str = "lanebreak-hedge";
/// At least so many ids are kept after their handlers have ended. A server takes over 20 s to run that many, and a client
/// starts no second leg later than 14 s after it last heard of the first.
const REMEMBERED: usize = 450_000;

/// Random, and the same in both legs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct HedgeId(u64);

impl HedgeId {
    pub fn generate() -> Self {
        Self(getrandom::u64().expect("the system has a random generator"))
    }

    /// What the application has put under the same key is dropped.
    pub fn label(id: Option<Self>, headers: &mut HeaderMap) {
        headers.remove(KEY);
        if let Some(Self(id)) = id {
            headers.insert(KEY, id.into());
        }
    }

    pub fn take_from(headers: &mut HeaderMap) -> Option<Self> {
        headers.remove(KEY)?.to_str().ok()?.parse().ok().map(Self)
    }
}

/// Those of one server. Clones are the same.
#[derive(Clone, Default)]
pub struct Legs(Arc<Mutex<Ids>>);

#[derive(Default)]
struct Ids {
    running: HashSet<HedgeId>,
    ended: HashSet<HedgeId>,
    ended_earlier: HashSet<HedgeId>,
}

impl Legs {
    /// Fails if the call's other leg has come here first.
    pub fn claim(&self, id: HedgeId) -> Result<Claim, Status> {
        let mut ids = self.ids();
        if ids.ended.contains(&id) || ids.ended_earlier.contains(&id) || !ids.running.insert(id) {
            return Err(status::not_executed("the peer and its backup are the same server"));
        }
        Ok(Claim { legs: self.clone(), id, is_refused: false })
    }

    fn ids(&self) -> MutexGuard<'_, Ids> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
