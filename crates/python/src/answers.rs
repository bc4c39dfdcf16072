//! The answers that an event loop's handlers give in one turn. They leave together, so those for one caller share a packet.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanebreak::{Payload, Responder};
use pyo3::prelude::*;

use crate::fork::ThisProcess;
use crate::lock;

/// Once the first answer has waited this long for the other handlers of its turn, the next answer sends them all.
const MAX_WAIT: Duration = Duration::from_micros(500);

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Answers(ThisProcess<Mutex<Unsent>>);

/// Dropping it sends them, so a loop that closes loses none.
#[derive(Default)]
struct Unsent {
    since: Option<Instant>,
    answers: Vec<(Responder, Payload)>,
}

impl Drop for Unsent {
    fn drop(&mut self) {
        let answers = self.answers.drain(..);
        lanebreak::together(|| {
            answers.for_each(|(responder, response)| responder.respond_gathered(response))
        });
    }
}

impl Answers {
    /// Returns whether it is the first, so that somebody must now arrange for [`send`](Self::send).
    pub fn add(&self, responder: Responder, response: Payload) -> PyResult<bool> {
        let (now, mut unsent) = (Instant::now(), lock(self.0.get()?));
        unsent.answers.push((responder, response));
        let (is_first, since) = (unsent.since.is_none(), *unsent.since.get_or_insert(now));
        drop(unsent);
        if now > since + MAX_WAIT {
            self.send()?;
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
