//! Python's buffers, lent to the lanes with no copy.
//!
//! A buffer stays exported, so that it cannot move or be freed, until its last [`Loan`] has been dropped. Ending the
//! export needs the GIL, so a loan's drop only counts. Whoever waits for the loans ends their exports; if nobody
//! does, as with a handler's response, the janitor does: a thread that `_janitor.py` starts.

#![allow(unsafe_code, reason = "the buffer protocol hands out raw memory")]

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use atomic_waker::AtomicWaker;
use crossbeam_channel::{Receiver, Sender};
use lanebreak::Bytes;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::{ffi, intern};

use crate::exit::shielded;
use crate::fork::ThisProcess;
use crate::lock;

/// Up to this size, which is that of a short message, a copy costs less than a loan.
pub const COPY_BYTES: usize = 8_192;

/// One contiguous buffer, exported. Dropping this without [`end`](Self::end) leaks it.
struct Export(Box<ffi::Py_buffer>);

// SAFETY: only `end` touches the Python object, and it needs the GIL.
unsafe impl Send for Export {}

impl Export {
    fn begin(object: &Bound<'_, PyAny>, writable: bool) -> PyResult<Self> {
        let py = object.py();
        let adapted = |error: PyErr| {
            let adapt = py.import("lanebreak._buffers")?.getattr(intern!(py, "adapt"))?;
            Self::of(&adapt.call1((object, writable, error.into_value(py)))?, writable)
        };
        shielded(py, || Self::of(object, writable).or_else(adapted))
    }

    fn of(object: &Bound<'_, PyAny>, writable: bool) -> PyResult<Self> {
        let mut view = Box::new(ffi::Py_buffer::new());
        let flags =
            ffi::PyBUF_C_CONTIGUOUS | ffi::PyBUF_FORMAT | if writable { ffi::PyBUF_WRITABLE } else { 0 };
        // SAFETY: we hold the GIL, and `view` stays at this address until it is released.
        let export = match unsafe { ffi::PyObject_GetBuffer(object.as_ptr(), &mut *view, flags) } {
            0 => Self(view),
            _ => return Err(PyErr::fetch(object.py())),
        };
        if export.holds_objects() {
            export.end(object.py());
            return Err(PyTypeError::new_err("it holds Python objects"));
        }
        Ok(export)
    }

    /// Their addresses mean nothing to a peer, and overwriting them would crash the interpreter.
    fn holds_objects(&self) -> bool {
        // SAFETY: a view's format is null, or a C string that lives as long as the view.
        let format = (!self.0.format.is_null()).then(|| unsafe { CStr::from_ptr(self.0.format) }.to_bytes());
        // The names of a record's fields stand between colons.
        format.unwrap_or_default().split(|&byte| byte == b':').step_by(2).any(|types| types.contains(&b'O'))
    }

    /// Never null.
    fn memory(&self) -> *mut [u8] {
        let start = if self.0.len == 0 { std::ptr::dangling_mut() } else { self.0.buf.cast() };
        std::ptr::slice_from_raw_parts_mut(start, self.0.len as usize)
    }

    fn end(mut self, py: Python<'_>) {
        // SAFETY: we hold the GIL, and this consumes the view that `of` filled.
        shielded(py, || unsafe { ffi::PyBuffer_Release(&mut *self.0) })
    }
}

/// The buffers that one operation has lent.
#[derive(Default)]
pub struct Loans {
    ledger: Option<Arc<Ledger>>,
    /// Where each buffer to fill starts and ends. They never overlap, since two lanes may write at once.
    rooms: BTreeMap<usize, usize>,
}

struct Ledger {
    exports: Mutex<Vec<Export>>,
    outstanding: AtomicUsize,
    waker: AtomicWaker,
    janitor: Sender<Export>,
}

impl Loans {
    /// A buffer to send.
    pub fn message(&mut self, object: &Bound<'_, PyAny>) -> PyResult<Bytes> {
        let export = Export::begin(object, false)?;
        if export.memory().len() > COPY_BYTES {
            return Ok(Bytes::from_owner(self.lend(export)));
        }
        // SAFETY: the memory is exported until the next line.
        let copy = Bytes::copy_from_slice(unsafe { &*export.memory() });
        export.end(object.py());
        Ok(copy)
    }

    /// A buffer to fill.
    pub fn room(&mut self, object: &Bound<'_, PyAny>) -> PyResult<Room> {
        let export = Export::begin(object, true)?;
        let memory = export.memory();
        if self.rooms_in(memory).next().is_some() {
            export.end(object.py());
            return Err(PyValueError::new_err("two buffers to fill overlap: give each its own memory"));
        }
        if !memory.is_empty() {
            self.rooms.insert(memory.addr(), memory.addr() + memory.len());
        }
        Ok(Room(self.lend(export)))
    }

    /// Fails if any response but its own would overwrite `request`. Its own begins only once it has arrived.
    pub fn check_request(&self, request: &[u8], own: &Room) -> PyResult<()> {
        let is_own = |start| !own.0.memory.is_empty() && start == own.0.memory.addr();
        if self.rooms_in(request).all(is_own) {
            return Ok(());
        }
        Err(PyValueError::new_err(
            "a request and another call's buffer to fill overlap: give each its own memory",
        ))
    }

    /// Where each of the buffers to fill that overlap `memory` starts.
    fn rooms_in(&self, memory: *const [u8]) -> impl Iterator<Item = usize> {
        let (start, end) = (memory.addr(), memory.addr() + memory.len());
        let earlier = self.rooms.range(..end).rev();
        earlier
            .take_while(move |&(_, &room_end)| start < room_end.min(end))
            .map(|(&room_start, _)| room_start)
    }

    /// Ready once the lanes have let go of every buffer.
    pub fn poll_returned(&self, context: &mut Context<'_>) -> Poll<()> {
        let Some(ledger) = &self.ledger else { return Poll::Ready(()) };
        ledger.waker.register(context.waker());
        if ledger.outstanding.load(SeqCst) == 0 { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Ends the exports now if they have been returned, else leaves that to the janitor.
    pub fn settle(self, py: Python<'_>) {
        if let Some(ledger) = self.ledger.filter(|ledger| ledger.outstanding.load(SeqCst) == 0) {
            let exports = std::mem::take(&mut *lock(&ledger.exports));
            exports.into_iter().for_each(|export| export.end(py));
        }
    }

    fn lend(&mut self, export: Export) -> Loan {
        let ledger = self.ledger.get_or_insert_with(|| {
            Arc::new(Ledger {
                exports: Mutex::default(),
                outstanding: AtomicUsize::new(0),
                waker: AtomicWaker::new(),
                janitor: returns().0,
            })
        });
        let memory = export.memory();
        lock(&ledger.exports).push(export);
        ledger.outstanding.fetch_add(1, SeqCst);
        Loan { memory, ledger: ledger.clone() }
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        for export in lock(&self.exports).drain(..) {
            // The channel never closes.
            let _ = self.janitor.send(export);
        }
    }
}

/// One buffer, while the lanes have it. As with a system call, Python code must leave it alone meanwhile.
struct Loan {
    memory: *mut [u8],
    ledger: Arc<Ledger>,
}

// SAFETY: the memory is plain bytes, which any thread may use.
unsafe impl Send for Loan {}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the ledger keeps the memory exported for as long as this loan is outstanding.
        unsafe { &*self.memory }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.ledger.outstanding.fetch_sub(1, SeqCst) == 1 {
            self.ledger.waker.wake();
        }
    }
}

/// The loan of a writable buffer.
pub struct Room(Loan);

impl AsMut<[u8]> for Room {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `Loan::as_ref`, and it was exported as writable.
        unsafe { &mut *self.0.memory }
    }
}

/// The way to this process's janitor, and what waits for it.
type Returns = (Sender<Export>, Receiver<Export>);

fn returns() -> Returns {
    static RETURNS: Mutex<Option<ThisProcess<Returns>>> = Mutex::new(None);
    let mut returns = lock(&RETURNS);
    if let Some(Ok(ours)) = returns.as_ref().map(ThisProcess::get) {
        return ours.clone();
    }
    let ours = crossbeam_channel::unbounded();
    *returns = Some(ThisProcess::new(ours.clone()));
    ours
}

/// For the janitor: waits for a buffer that nobody else waits for, and ends its export.
#[pyfunction]
pub fn release_returned_buffer(py: Python<'_>) {
    let (_, returned) = returns();
    py.detach(|| returned.recv()).into_iter().for_each(|export| export.end(py));
}
