//! Refuses the requests that are still waiting for a worker, or behind many inline handlers, when their time is nearly up.
//!
//! A worker would refuse them too, but only after their callers had given up, with "unknown". What must stay true: a
//! request is either refused here or started, never both. Whoever [claims](Cancellation::claim) it first decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::{RequestId, Time};
use rustc_hash::FxHashMap;

use super::Cancellation;

/// A refusal gets this long to reach its caller, or one part in [`MARGIN_PARTS`] of the request's time if that is less.
const MAX_MARGIN: Duration = Duration::from_millis(50);
const MARGIN_PARTS: u32 = 8;

/// What a request that has this much `time` keeps for its answer's way back.
pub(super) fn margin(time: Duration) -> Duration {
    MAX_MARGIN.min(time / MARGIN_PARTS)
}

#[derive(Default)]
pub(crate) struct WorkerWaits {
    by_time: BTreeMap<(Time, RequestId), Arc<Cancellation>>,
    times: FxHashMap<RequestId, Time>,
}

impl WorkerWaits {
    pub fn add(&mut self, now: Time, id: RequestId, deadline: Time, cancellation: Arc<Cancellation>) {
        let at = deadline - margin(deadline - now);
        self.times.insert(id, at);
        self.by_time.insert((at, id), cancellation);
    }

    pub fn remove(&mut self, id: RequestId) {
        if let Some(at) = self.times.remove(&id) {
            self.by_time.remove(&(at, id));
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.by_time.first_key_value().map(|(&(at, _), _)| at)
    }

    /// A request that must be refused now. It will never start.
    pub fn pop_expired(&mut self, now: Time) -> Option<RequestId> {
        while let Some(first) = self.by_time.first_entry().filter(|first| first.key().0 <= now) {
            let ((_, id), cancellation) = first.remove_entry();
            self.times.remove(&id);
            if cancellation.claim() {
                return Some(id);
            }
        }
        None
    }
}
