//! The completion queue of an event loop. A completion is only a token: its result stays in its operation.

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use pyo3::prelude::*;

use crate::fork::ThisProcess;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Queue(pub ThisProcess<Arc<lanebreak_completion::Queue<()>>>);

/// Has a queue give a token, each time that it is rung.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Bell(pub Waker);

struct Poster(Weak<lanebreak_completion::Queue<()>>, u64);

impl Wake for Poster {
    fn wake(self: Arc<Self>) {
        self.0.upgrade().inspect(|queue| queue.post(self.1, ()));
    }
}

#[pymethods]
impl Queue {
    #[new]
    fn new() -> PyResult<Self> {
        Ok(Self(ThisProcess::new(lanebreak_completion::Queue::new()?)))
    }

    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.as_fd().as_raw_fd())
    }

    fn post(&self, token: u64) -> PyResult<()> {
        self.0.get().map(|queue| queue.post(token, ()))
    }

    fn bell(&self, token: u64) -> PyResult<Bell> {
        Ok(Bell(Arc::new(Poster(Arc::downgrade(self.0.get()?), token)).into()))
    }

    fn forget(&self, token: u64) -> PyResult<()> {
        self.0.get().map(|queue| queue.forget(token))
    }

    /// It keeps the GIL, since a drain is short and getting the GIL back may not be.
    fn drain(&self) -> PyResult<Vec<u64>> {
        Ok(self.0.get()?.drain(usize::MAX, Duration::ZERO).into_iter().map(|(token, _)| token).collect())
    }
}
