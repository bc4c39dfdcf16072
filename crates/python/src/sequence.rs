//! Sequences as arguments. PyO3 believes a `__len__`, and aborts the process if there is no memory for so many.

use pyo3::prelude::*;
use pyo3::types::{PyList, PyString};

use crate::exit::shielded;

/// By way of a list, for which Python raises `MemoryError` instead.
pub fn listed<'py, T: FromPyObjectOwned<'py>>(object: &Bound<'py, PyAny>) -> PyResult<Vec<T>> {
    // PyO3 refuses a `str`, in good words.
    if object.is_instance_of::<PyString>() {
        return object.extract();
    }
    shielded(object.py(), || object.py().get_type::<PyList>().call1((object,)))?.extract()
}
