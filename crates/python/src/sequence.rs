//! Sequences as arguments. PyO3 believes a `__len__`, and aborts the process if there is no memory for so many.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyString};

use crate::exit::shielded;

/// By way of a list, for which Python raises `MemoryError` instead.
pub fn listed<'py, T: FromPyObjectOwned<'py>>(object: &Bound<'py, PyAny>) -> PyResult<Vec<T>> {
    let list = shielded(object.py(), || {
        // PyO3 refuses the rest, in good words. A list of a set would pair its keys with the wrong buffers.
        let is_sequence = object.get_type().hasattr("__getitem__")?
            && !object.is_instance_of::<PyDict>()
            && !object.is_instance_of::<PyString>();
        if is_sequence { object.py().get_type::<PyList>().call1((object,)) } else { Ok(object.clone()) }
    });
    list?.extract()
}
