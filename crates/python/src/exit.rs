//! The interpreter's exit, which before Python 3.14 kills each daemon thread when that next wants the GIL.
//!
//! A thread that is killed with native frames on its stack takes the process down. PyO3 makes its own waits for the
//! GIL safe, but not the Python code that we call: a tensor's methods, an owner's `__del__`. So that code runs in
//! [`shielded`]. The exit waits for the threads that are in there, and those that come later stay outside for ever.
//! The garbage collector can start almost anywhere, so `_exit.py` sees to that.
//!
//! A daemon thread's frames keep their endpoints from being dropped. So the exit closes those that serve, which sends their
//! last answers and receipts.

#![allow(unsafe_code, reason = "PyO3 has no hook for the end of the interpreter")]

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::Endpoint;
use lanebreak::fork::PerProcess;
use pyo3::prelude::*;

use crate::lock;

/// A `__del__` may block, and a child of `fork` counts threads that it does not have. Neither may hang the exit.
const WAIT_AT_MOST: Duration = Duration::from_secs(2);

static SERVERS: PerProcess<Mutex<Vec<Weak<Endpoint>>>> = PerProcess::new();
static HANDLERS_MAY_START: AtomicBool = AtomicBool::new(true);
static EXITING: AtomicBool = AtomicBool::new(false);
static THREADS_INSIDE: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// This thread is inside already, or is the one that exits.
    static ADMITTED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, which may run any Python code.
pub fn shielded<T>(py: Python<'_>, work: impl FnOnce() -> T) -> T {
    let _inside = (!ADMITTED.get()).then(|| Inside::enter(py));
    work()
}

struct Inside;

impl Inside {
    fn enter(py: Python<'_>) -> Self {
        while EXITING.load(SeqCst) {
            py.detach(thread::park);
        }
        THREADS_INSIDE.fetch_add(1, SeqCst);
        ADMITTED.set(true);
        Self
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        ADMITTED.set(false);
        THREADS_INSIDE.fetch_sub(1, SeqCst);
    }
}

/// Has the exit close `server`, unless it has been dropped by then.
pub fn close_at_exit(server: &Arc<Endpoint>) {
    let mut servers = lock(SERVERS.get());
    servers.retain(|known| known.strong_count() > 0 && known.as_ptr() != Arc::as_ptr(server));
    servers.push(Arc::downgrade(server));
}

/// Not once its thread could be killed before its first line.
pub fn handlers_may_start() -> bool {
    HANDLERS_MAY_START.load(SeqCst) || ADMITTED.get()
}

fn servers() -> Vec<Arc<Endpoint>> {
    lock(SERVERS.get()).iter().filter_map(Weak::upgrade).collect()
}

/// It comes last, since a `__del__` may still make calls.
extern "C" fn close_servers() {
    servers().iter().for_each(|server| server.close());
}

/// For the exiting thread, once no Python code can need a daemon thread any more.
#[pyfunction]
pub fn prepare_for_exit(py: Python<'_>) {
    ADMITTED.set(true);
    HANDLERS_MAY_START.store(false, SeqCst);
    py.detach(|| servers().iter().for_each(|server| server.outwait_receipts()));
    // SAFETY: we hold the GIL, and the function does not use Python.
    unsafe { pyo3::ffi::Py_AtExit(Some(close_servers)) };
    EXITING.store(true, SeqCst);
    let began = Instant::now();
    while THREADS_INSIDE.load(SeqCst) > 0 && began.elapsed() < WAIT_AT_MOST {
        py.detach(|| thread::sleep(Duration::from_millis(1)));
    }
}
