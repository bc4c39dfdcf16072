//! Anything that Python waits for: a call, a step, a transfer, a batch of the cache.
//!
//! A signal's handler can raise between any two lines of Python, so Python cannot be trusted to abandon one. It takes
//! each new operation straight into a `with`, whose exit is native, and one that is dropped before that abandons itself.

pub mod hub;

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use self::hub::Hub;
use crate::exit::shielded;
use crate::fork::ThisProcess;
use crate::loan::{Held, Keeper, Loans};
use crate::lock;
use crate::queue::Queue;
use crate::transfer::Gauge;

/// How soon a waiting thread notices Ctrl-C.
const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(20);
/// As long as a cancelled push tries to stop its commit.
const TELL_PEER_WITHIN: Duration = Duration::from_secs(1);

/// A result that becomes a Python object once there is a GIL to do it with.
pub type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// Only one thread at a time uses it, but for [`outwait`](Self::outwait).
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Operation(ThisProcess<Arc<Mutex<State>>>, Option<Box<dyn Gauge>>);

type State = lanebreak_completion::Operation<Outcome, Keeper>;

impl Operation {
    /// The output of `work` must hold none of `loans`.
    pub fn new<T: Send + 'static>(
        loans: Loans,
        work: impl Future<Output = T> + Send + 'static,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Self {
        let work = async move {
            let output = work.await;
            Box::new(move |py: Python<'_>| convert(py, output)) as Outcome
        };
        Self(ThisProcess::new(Arc::new(State::new(loans.0, work).into())), None)
    }

    pub fn with_gauge(mut self, gauge: impl Gauge + 'static) -> Self {
        self.1 = Some(Box::new(gauge));
        self
    }

    /// Abandons it once it has ended. Several threads may do so at once, and each waits for the buffers.
    pub fn outwait(&self, py: Python<'_>) -> PyResult<()> {
        let state = self.0.get()?;
        if lock(state).poll(Waker::noop()).is_pending() {
            py.detach(|| lock(state).wait(Duration::MAX));
        }
        self.abandon(py)
    }

    /// Ends when this has, and leaves the result and the buffers here.
    fn ended(&self) -> PyResult<impl Future<Output = ()> + use<>> {
        let state = Arc::downgrade(self.0.get()?);
        Ok(poll_fn(move |context| {
            state.upgrade().map_or(Poll::Ready(()), |it| lock(&it).poll(context.waker()))
        }))
    }
}

#[pymethods]
impl Operation {
    /// Has this real thread wait through `hub` from now on.
    #[staticmethod]
    fn adopt_hub(hub: Py<PyAny>) {
        Hub::adopt(hub);
    }

    #[staticmethod]
    fn hub(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
        Hub::of_this_thread(py).map(|hub| hub.0)
    }

    /// Has `queue` give `token` once this has ended, and says whether it has already. The result and the buffers stay here.
    fn submit(&self, queue: &Queue, token: u64) -> PyResult<bool> {
        let ended = self.ended()?;
        Ok(queue.0.get()?.submit(token, lanebreak_completion::Operation::new(Default::default(), ended)))
    }

    /// Blocks for about `seconds` at most, and says whether it has ended. Ctrl-C abandons it.
    fn wait(&self, py: Python<'_>, seconds: f64) -> PyResult<bool> {
        let (state, began) = (self.0.get()?, Instant::now());
        if let Some(hub) = Hub::of_this_thread(py) {
            hub.wait(self.ended()?, seconds).or_else(|interrupt| self.abandon(py).and(Err(interrupt)))?;
            return Ok(lock(state).poll(Waker::noop()).is_ready());
        }
        // It may have ended while we waited for the GIL. To give that up unasked would mean waiting for it twice.
        while !lock(state).wait(Duration::ZERO) {
            if began.elapsed().as_secs_f64() >= seconds {
                return Ok(false);
            }
            py.detach(|| lock(state).wait(CHECK_SIGNALS_EVERY));
            py.check_signals().or_else(|interrupt| self.abandon(py).and(Err(interrupt)))?;
        }
        Ok(true)
    }

    /// Blocks until it has ended, and gives its result.
    pub fn result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        self.wait(py, f64::INFINITY)?;
        let outcome = settle(py, self.0.get()?);
        let outcome =
            outcome.ok_or_else(|| PyRuntimeError::new_err("this operation has no result any more"))?;
        shielded(py, || outcome(py))
    }

    /// Cancels it, and waits for the lanes to let go of its buffers. That needs no word from the peer.
    /// Only a transfer in its commit is first given time to tell its peer, since the process may be about to end.
    pub fn abandon(&self, py: Python<'_>) -> PyResult<()> {
        let state = self.0.get()?;
        if self.cancel()? && !lock(state).wait(Duration::ZERO) {
            py.detach(|| lock(state).wait(TELL_PEER_WITHIN));
        }
        lock(state).cancel();
        if lock(state).poll(Waker::noop()).is_pending() {
            py.detach(|| lock(state).wait(Duration::MAX));
        }
        settle(py, state);
        Ok(())
    }

    /// Of a transfer.
    fn progress(&self) -> (u64, Option<u64>, u64) {
        let progress = self.1.as_ref().map(|gauge| gauge.progress()).unwrap_or_default();
        (progress.done_bytes, progress.total_bytes, progress.resumed_bytes)
    }

    /// Of a transfer, whose result still comes. Says whether that may have been too late to keep its destination.
    fn cancel(&self) -> PyResult<bool> {
        self.0.get()?;
        Ok(self.1.as_ref().is_some_and(|gauge| gauge.cancel()))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.abandon(_exception.py())
    }
}

/// Ends the exports of an operation that has completed, and takes its outcome.
fn settle(py: Python<'_>, state: &Mutex<State>) -> Option<Outcome> {
    let mut state = lock(state);
    let (outcome, held) = (state.take_output(), Held::returned(state.loans()));
    // Ending an export runs Python code, which may come back to this operation.
    drop(state);
    held.end(py);
    outcome
}

impl Drop for Operation {
    fn drop(&mut self) {
        if self.0.get().is_ok_and(|state| lock(state).loans().has_lent()) {
            Python::try_attach(|py| {
                // Ending an export runs Python code, which must not see the exception that is passing through.
                let passing = PyErr::take(py);
                let _ = self.abandon(py);
                passing.into_iter().for_each(|error| error.restore(py));
            });
        }
    }
}
