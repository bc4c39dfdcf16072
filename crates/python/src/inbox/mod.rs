//! Requests that wait for Python. Threads or an event loop take them out, and mostly have read them too.
//!
//! A request starts only as its handler begins. Until then it is "not executed", and counts against `handler_queue`.

mod requests;

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use lanebreak::Job;
use pyo3::prelude::*;

pub use self::requests::Requests;
use self::requests::Taker;
use crate::fork::ThisProcess;
use crate::lock;
use crate::operation::hub::Hub;
use crate::request::{Request, Responder};
use crate::stream::{Outlet, Pending};

/// After this many requests, an event loop's other work gets a turn.
const REQUESTS_PER_TURN: usize = 64;

/// A request's token is the number of its handler.
pub type Queue = lanebreak_completion::Queue<Waiting>;

/// What a handler's thread is given. A stream starts only on the thread of its own.
#[derive(IntoPyObject)]
enum Work {
    Call((Request, Duty)),
    Stream(Taken),
}

#[derive(IntoPyObject)]
enum Duty {
    Call(Responder),
    Stream(Outlet),
}

/// What waits for a handler.
#[allow(clippy::large_enum_variant, reason = "nearly all are calls, and a box would cost each an allocation")]
pub enum Waiting {
    Call(Job),
    Stream(Box<Pending>),
}

impl Waiting {
    /// `None` if its caller has given up, or the interpreter is exiting.
    fn start(self, py: Python<'_>) -> Option<PyResult<(Request, Duty)>> {
        if !crate::exit::handlers_may_start() {
            return None;
        }
        Some(match self {
            Self::Call(job) => {
                let (request, responder) = job.start_in_place()?;
                let duty = Duty::Call(Responder::new(responder));
                Request::new(py, request).map(|request| (request, duty))
            }
            Self::Stream(stream) => {
                stream.start(py)?.map(|(request, outlet)| (request, Duty::Stream(outlet)))
            }
        })
    }
}

/// A request that an event loop or a thread has taken, and not yet started. Dropping this gives it up.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Taken {
    waiting: ThisProcess<Mutex<Option<Waiting>>>,
    queue: Weak<Queue>,
    number: u64,
}

impl Taken {
    fn new(queue: &Arc<Queue>, number: u64, waiting: Option<Waiting>) -> Self {
        Self { waiting: ThisProcess::new(waiting.into()), queue: Arc::downgrade(queue), number }
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.give_up();
    }
}

#[pymethods]
impl Taken {
    #[getter]
    fn is_stream(&self) -> PyResult<bool> {
        Ok(matches!(*lock(self.waiting.get()?), Some(Waiting::Stream(_))))
    }

    /// `None` if it is too late to.
    fn start(&self, py: Python<'_>) -> PyResult<Option<(Request, Duty)>> {
        let waiting = lock(self.waiting.get()?).take();
        // A stream hears of the close only later, on another thread.
        let is_open = self.queue.upgrade().is_some_and(|queue| !queue.is_closed());
        waiting.filter(|_| is_open).and_then(|waiting| waiting.start(py)).transpose()
    }

    /// Unless it has started, it is "not executed".
    fn refuse(&self) -> PyResult<()> {
        if let Some(Waiting::Stream(stream)) = lock(self.waiting.get()?).take() {
            stream.refuse();
        }
        Ok(())
    }

    /// Unless it has started, a call is "not executed", and a stream waits again.
    fn give_up(&self) {
        let waiting = self.waiting.get().ok().and_then(|waiting| lock(waiting).take());
        if let (Some(stream @ Waiting::Stream(_)), Some(queue)) = (waiting, self.queue.upgrade()) {
            queue.post(self.number, stream);
        }
    }
}

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Inbox(ThisProcess<Taker>);

#[pymethods]
impl Inbox {
    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.intake.queue.as_fd().as_raw_fd())
    }

    /// Blocks until there is a request whose caller has not given up. `None` once the endpoint has closed.
    fn take(&self, py: Python<'_>) -> PyResult<Option<(u64, Work)>> {
        let queue = &self.0.get()?.intake.queue;
        while !queue.has_ended() {
            let taken = match Hub::of_this_thread(py) {
                None => py.detach(|| queue.drain(1, Duration::MAX).pop()),
                Some(hub) => {
                    hub.wait_readable(self.fileno()?)?;
                    // This greenlet may have woken in a child of `fork`.
                    self.0.get()?.intake.queue.drain(1, Duration::ZERO).pop()
                }
            };
            let Some((number, Some(waiting))) = taken else { continue };
            if matches!(waiting, Waiting::Stream(_)) {
                return Ok(Some((number, Work::Stream(Taken::new(queue, number, Some(waiting))))));
            }
            if let Some(started) = waiting.start(py).transpose()? {
                return Ok(Some((number, Work::Call(started))));
            }
        }
        Ok(None)
    }

    /// Some of the requests that wait, each with its handler's number. `None` once the endpoint has closed.
    fn drain(&self) -> PyResult<Option<Vec<(u64, Taken)>>> {
        let queue = &self.0.get()?.intake.queue;
        let taken = queue.drain(REQUESTS_PER_TURN, Duration::ZERO).into_iter();
        let taken = taken.map(|(number, waiting)| (number, Taken::new(queue, number, waiting)));
        Ok((!queue.is_closed()).then(|| taken.collect()))
    }
}
