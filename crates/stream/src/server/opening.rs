//! A stream whose `Open` has yet to be answered.
//!
//! Its runtime answers, or another thread if a handler blocks that. What must stay true: no answer that leaves the stream
//! open is given before the stream is in the table.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use lanebreak::Request;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::wire::Chunk;

/// A runtime whose timer is so late counts as blocked.
const BLOCKED_AFTER: Duration = Duration::from_millis(100);

/// It has what puts the stream in the table.
pub struct Opening<K>(Mutex<Option<K>>);

impl<K: FnOnce() + Send + 'static> Opening<K> {
    pub fn new(keep: K) -> Arc<Self> {
        Arc::new(Self(Some(keep).into()))
    }

    /// Gives the `first` responses, and keeps the stream unless they end it. `None` if it has been answered.
    pub fn answer(&self, first: impl FnOnce() -> Chunk) -> Option<Chunk> {
        let mut unanswered = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (keep, answer) = (unanswered.take()?, first());
        if answer.end.is_none() {
            keep();
        }
        Some(answer)
    }

    /// Has another thread answer with no responses, if the result is still kept soon after the hold `ends`.
    pub fn answer_if_blocked(self: &Arc<Self>, call: &Request, ends: Instant) -> impl Send + use<K> {
        let (opening, runtime) = (self.clone(), Handle::current());
        call.respond_at((ends + BLOCKED_AFTER).into(), move || {
            let _entered = runtime.enter();
            Some(opening.answer(Chunk::default)?.encode())
        })
    }
}
