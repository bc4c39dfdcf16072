//! Waiting under gevent or eventlet, where Python's threads are greenlets that share one real thread.
//!
//! A native wait would stop all of them. So on a thread that has a `Hub` of `_threads.py`, every wait that may be long goes
//! through that, and other greenlets run meanwhile. No lock may be held across such a wait.

use std::cell::Cell;
use std::os::fd::RawFd;

use crossbeam_channel::{Receiver, Select, TryRecvError};
use futures_util::FutureExt;
use lanebreak::fork::Process;
use pyo3::prelude::*;
use tokio::sync::oneshot;

use super::Operation;
use crate::endpoint::nothing;
use crate::loan::Loans;

/// How often a channel is looked at while the process can start no thread.
const RETRY_THREAD_AFTER_SECONDS: f64 = 0.02;

thread_local! {
    /// It is leaked, since a thread's destructors may run after the interpreter has ended.
    static HUB: Cell<Option<(Process, &'static Py<PyAny>)>> = const { Cell::new(None) };
}

pub struct Hub<'py>(pub Bound<'py, PyAny>);

impl<'py> Hub<'py> {
    /// A child of `fork` does not have its parent's.
    pub fn of_this_thread(py: Python<'py>) -> Option<Self> {
        let (_, hub) = HUB.get().filter(|&(process, _)| process == Process::current())?;
        Some(Self(hub.bind(py).clone()))
    }

    pub fn adopt(hub: Py<PyAny>) {
        HUB.set(Some((Process::current(), Box::leak(Box::new(hub)))));
    }

    /// Waits for `seconds` at most, which may be infinite.
    pub fn wait(&self, until: impl Future<Output = ()> + Send + 'static, seconds: f64) -> PyResult<()> {
        let until = Operation::new(Loans::default(), until, nothing);
        self.0.call_method1("wait", (until, seconds.is_finite().then_some(seconds))).map(drop)
    }

    pub fn wait_readable(&self, descriptor: RawFd) -> PyResult<()> {
        self.0.call_method1("wait_readable", (descriptor,)).map(drop)
    }
}

/// Waits for a channel's next message, and lets other threads or greenlets run. `None` once it has no sender.
pub fn receive<T: Send + 'static>(py: Python<'_>, receiver: &Receiver<T>) -> PyResult<Option<T>> {
    let Some(hub) = Hub::of_this_thread(py) else { return Ok(py.detach(|| receiver.recv()).ok()) };
    loop {
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => {}
            received => return Ok(received.ok()),
        }
        // A channel can only wake a real thread. That takes nothing, so an interrupted wait loses no message.
        let (receiver, (ready, is_ready)) = (receiver.clone(), oneshot::channel());
        let watching = std::thread::Builder::new().name("lb-hub".into()).spawn(move || {
            let mut select = Select::new();
            select.recv(&receiver);
            _ = ready.send(select.ready());
        });
        match watching {
            Ok(_) => hub.wait(is_ready.map(drop), f64::INFINITY)?,
            Err(_) => hub.wait(std::future::pending(), RETRY_THREAD_AFTER_SECONDS)?,
        }
    }
}
