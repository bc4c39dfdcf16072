//! The answers that an event loop's handlers give in one turn. They leave together, so those for one caller share a packet.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanebreak::layers::Cork;
use lanebreak::{Payload, Responder};
use pyo3::prelude::*;

use crate::fork::ThisProcess;
use crate::lock;

/// Once the first answer has waited this long for the other handlers of its turn, the next answer sends them all.
const MAX_WAIT: Duration = Duration::from_micros(500);

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Answers(ThisProcess<Mutex<Unsent>>);

/// The endpoint has the answers already. So they also leave if it closes, or if the loop blocks and their callers ask.
#[derive(Default)]
struct Unsent {
    since: Option<Instant>,
    cork: Cork,
}

impl Answers {
    /// Returns whether it is the first, so that somebody must now arrange for [`send`](Self::send).
    pub fn add(&self, responder: Responder, response: Payload) -> PyResult<bool> {
        // Responding may run a buffer's `on_return`, so no lock is held.
        let (now, mut unsent) = (Instant::now(), std::mem::take(&mut *lock(self.0.get()?)));
        let (is_first, since) = (unsent.since.is_none(), *unsent.since.get_or_insert(now));
        unsent.cork.hold(|| responder.respond_gathered(response));
        if now <= since + MAX_WAIT {
            std::mem::swap(&mut unsent, &mut *lock(self.0.get()?));
        }
        Ok(is_first)
    }
}

#[pymethods]
impl Answers {
    #[new]
    fn new() -> Self {
        Self(ThisProcess::new(Mutex::default()))
    }

    fn send(&self) -> PyResult<()> {
        let _dropped_without_the_lock = std::mem::take(&mut *lock(self.0.get()?));
        Ok(())
    }
}
