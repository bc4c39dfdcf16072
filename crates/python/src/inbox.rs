//! Requests that wait for Python. The express lane puts them in; threads or an event loop take them out.
//!
//! A request starts only when it is taken. Until then it is "not executed", and counts against `handler_queue`.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::task::Waker;

use lanebreak::{Handler, Job};
use pyo3::prelude::*;

use crate::bell::Bell;
use crate::fork::ThisProcess;
use crate::lock;
use crate::request::{Request, Responder};

/// The number of its handler, the request, and the duty to answer it.
type Started = (usize, Request, Responder);

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Inbox(pub ThisProcess<Arc<Queue>>);

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    filled: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<(usize, Job)>,
    sleepers: usize,
    /// Of an event loop that found nothing.
    waker: Option<Waker>,
    closed: bool,
}

impl Queue {
    /// Serves a method with Python's handler of this number.
    pub fn handler(self: &Arc<Self>, number: usize) -> Handler {
        let queue = self.clone();
        Handler::queued(move |job| queue.put(number, job))
    }

    pub fn close(&self) {
        let mut state = lock(&self.state);
        state.closed = true;
        state.jobs.clear();
        self.filled.notify_all();
    }

    fn put(&self, number: usize, job: Job) {
        let mut state = lock(&self.state);
        state.jobs.push_back((number, job));
        let needs_a_thread = state.sleepers > 0;
        let waker = state.waker.take();
        drop(state);
        if needs_a_thread {
            self.filled.notify_one();
        }
        waker.into_iter().for_each(Waker::wake);
    }

    fn wait(&self) -> Option<(usize, Job)> {
        let mut state = lock(&self.state);
        while state.jobs.is_empty() && !state.closed {
            state.sleepers += 1;
            state = self.filled.wait(state).unwrap_or_else(PoisonError::into_inner);
            state.sleepers -= 1;
        }
        state.jobs.pop_front()
    }
}

#[pymethods]
impl Inbox {
    /// Blocks until there is a request. `None` once the endpoint has closed.
    fn take(&self, py: Python<'_>) -> PyResult<Option<Started>> {
        let queue = self.0.get()?;
        start_first(py, || py.detach(|| queue.wait()))
    }

    /// A request if there is one. If not, `bell` will be rung with `token` when there is.
    fn poll(&self, py: Python<'_>, bell: &Bell, token: u64) -> PyResult<Option<Started>> {
        let queue = self.0.get()?;
        start_first(py, || {
            let mut state = lock(&queue.state);
            state.waker = state.jobs.is_empty().then(|| bell.waker(token));
            state.jobs.pop_front()
        })
    }
}

/// Passes over those whose callers have given up.
fn start_first(py: Python<'_>, next: impl FnMut() -> Option<(usize, Job)>) -> PyResult<Option<Started>> {
    let started = std::iter::from_fn(next).find_map(|(number, job)| Some((number, job.start()?)));
    let Some((number, (request, responder))) = started else { return Ok(None) };
    Ok(Some((number, Request::new(py, request)?, Responder::new(responder))))
}
