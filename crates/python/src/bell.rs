//! What an event loop watches: a [`Reader`], by which it reads packets itself, and a [`Bell`], by which any other
//! thread wakes it. The bell's descriptor is readable while there are tokens to collect.

use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::fork::ThisProcess;
use crate::lock;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Bell(Arc<Shared>);

struct Shared {
    eventfd: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tokens: Vec<u64>,
    /// The loop has been woken, or is awake, and will collect.
    is_expected: bool,
}

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Reader(pub ThisProcess<lanebreak::internal::Reader>);

#[pymethods]
impl Reader {
    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.as_fd().as_raw_fd())
    }

    /// Reads, and collects the tokens of `bell`. Says too whether the endpoint is still open.
    ///
    /// It keeps the GIL, since a read is short and getting the GIL back may not be.
    fn read(&self, bell: &Bell) -> PyResult<(Vec<u64>, bool)> {
        let reader = self.0.get()?;
        lock(&bell.0.state).is_expected = true;
        let is_open = reader.read();
        Ok((bell.0.take_tokens(), is_open))
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> std::io::Result<Self> {
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Shared { eventfd, state: Mutex::default() })))
    }

    fn fileno(&self) -> RawFd {
        self.0.eventfd.as_raw_fd()
    }

    fn ring(&self, token: u64) {
        self.0.ring(token);
    }

    fn collect(&self) -> Vec<u64> {
        // Cleared first, so that a token which this misses rings again. It fails if it was clear already.
        let _ = rustix::io::read(&self.0.eventfd, &mut [0; 8]);
        self.0.take_tokens()
    }
}

impl Bell {
    pub fn waker(&self, token: u64) -> Waker {
        Arc::new(Ringer(self.0.clone(), token)).into()
    }
}

impl Shared {
    fn take_tokens(&self) -> Vec<u64> {
        std::mem::take(&mut *lock(&self.state)).tokens
    }

    fn ring(&self, token: u64) {
        let mut state = lock(&self.state);
        state.tokens.push(token);
        let was_expected = std::mem::replace(&mut state.is_expected, true);
        drop(state);
        if !was_expected {
            // It fails only if it has been rung 2^64 times.
            let _ = rustix::io::write(&self.eventfd, &1_u64.to_ne_bytes());
        }
    }
}

struct Ringer(Arc<Shared>, u64);

impl Wake for Ringer {
    fn wake(self: Arc<Self>) {
        self.0.ring(self.1);
    }
}
