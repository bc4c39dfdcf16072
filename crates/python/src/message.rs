//! A message that has arrived, as a read-only `memoryview`. A long one stays where the bulk lane put it.

#![allow(unsafe_code, reason = "the buffer protocol hands out raw memory")]

use std::ffi::c_int;

use lanebreak::Bytes;
use lanebreak_completion::COPY_BYTES;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView};

use crate::exit::shielded;
use crate::fork::ThisProcess;

pub fn view(py: Python<'_>, message: Bytes) -> PyResult<Py<PyAny>> {
    view_of(&exporter(py, message, false)?)
}

pub fn view_of(exporter: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
    // Making a view may set off the garbage collector.
    Ok(shielded(exporter.py(), || PyMemoryView::from(exporter))?.into_any().unbind())
}

pub fn exporter(py: Python<'_>, bytes: Bytes, may_change: bool) -> PyResult<Bound<'_, PyAny>> {
    Ok(match bytes.len() {
        ..=COPY_BYTES => PyBytes::new(py, &bytes).into_any(),
        _ => Bound::new(py, Message { bytes: ThisProcess::new(bytes), may_change })?.into_any(),
    })
}

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Message {
    bytes: ThisProcess<Bytes>,
    /// Whether this is the application's own writable memory, which it has put into a `MemoryStore`.
    pub may_change: bool,
}

#[pymethods]
impl Message {
    unsafe fn __getbuffer__(this: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        const READ_ONLY: c_int = 1;
        let bytes = this.get().bytes.get()?;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize);
        // SAFETY: Python gives a valid `view`. It takes a reference to `this`, whose bytes never move.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, READ_ONLY, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}
