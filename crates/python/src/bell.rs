//! How a lane wakes an event loop: a file descriptor that is readable while there are tokens to collect.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::lock;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Bell(Arc<Shared>);

struct Shared {
    eventfd: OwnedFd,
    tokens: Mutex<Vec<u64>>,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> std::io::Result<Self> {
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Shared { eventfd, tokens: Mutex::default() })))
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
        std::mem::take(&mut lock(&self.0.tokens))
    }
}

impl Bell {
    pub fn waker(&self, token: u64) -> Waker {
        Arc::new(Ringer(self.0.clone(), token)).into()
    }
}

impl Shared {
    fn ring(&self, token: u64) {
        let mut tokens = lock(&self.tokens);
        tokens.push(token);
        let is_first = tokens.len() == 1;
        drop(tokens);
        if is_first {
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
