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
    let exporter = match message.len() {
        ..=COPY_BYTES => PyBytes::new(py, &message).into_any(),
        _ => Bound::new(py, Message(ThisProcess::new(message)))?.into_any(),
    };
    // Making a view may set off the garbage collector.
    Ok(shielded(py, || PyMemoryView::from(&exporter))?.into_any().unbind())
}

#[pyclass(frozen, module = "lanebreak._native")]
struct Message(ThisProcess<Bytes>);

#[pymethods]
impl Message {
    unsafe fn __getbuffer__(this: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        const READ_ONLY: c_int = 1;
        let bytes = this.get().0.get()?;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as isize);
        // SAFETY: Python gives a valid `view`. It takes a reference to `this`, whose bytes never move or change.
        match unsafe { ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, READ_ONLY, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}
