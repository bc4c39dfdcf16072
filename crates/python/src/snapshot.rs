//! Which messages are copied: those that the application could write to while the lanes still read them.
//!
//! A method that blocks until its calls have ended reads their requests in place. Everywhere else the application runs
//! on: after its handler has returned, before it awaits a coroutine, between two results of `arrivals`, and inside a
//! generator of calls. There a message first becomes a snapshot, which shares only immutable and [`Lent`] memory.

use std::collections::HashMap;

use lanebreak::{Bytes, MAX_MESSAGE_BYTES, Payload};
use pyo3::exceptions::{PyIndexError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyTuple};

use crate::exit::shielded;
use crate::loan::{Held, Loans};
use crate::message::{self, Message};
use crate::pages::{Lent, Pages};

type Object<'py> = Bound<'py, PyAny>;

/// The message as it is now. An unusable one is returned unchanged, for its call to refuse.
#[pyfunction]
pub fn snapshot<'py>(message: &Object<'py>) -> PyResult<Object<'py>> {
    Copies::default().of_message(message)
}

/// Whether anything could write to a buffer's memory. A read-only view or map says nothing about the memory's owner.
pub fn may_change(buffer: &Object<'_>) -> PyResult<bool> {
    let py = buffer.py();
    if buffer.is_exact_instance_of::<PyBytes>() {
        return Ok(false);
    }
    let buffer = buffer.cast_exact::<Pages>().map_or(buffer, |pages| pages.get().buffer.bind(py));
    shielded(py, || {
        let helpers = py.import(intern!(py, "lanebreak._buffers"))?;
        let owner = helpers.call_method1(intern!(py, "behind_read_only_views"), (buffer,))?;
        Ok(match owner.cast_exact::<Message>() {
            Ok(message) => message.get().may_change,
            Err(_) => !owner.is_exact_instance_of::<PyBytes>(),
        })
    })
}

/// Takes a step's snapshots. It keeps the latest long copy from each address, so an array for many peers is copied once.
#[pyclass(module = "lanebreak._native")]
#[derive(Default)]
pub struct Copies(HashMap<usize, Bytes>);

#[pymethods]
impl Copies {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// The same call, with a snapshot of its request.
    fn of_call<'py>(&mut self, call: Object<'py>) -> PyResult<Object<'py>> {
        const REQUEST: usize = 2;
        let Some(fields) = call.cast::<PyTuple>().ok().filter(|it| it.len() > REQUEST) else {
            return Ok(call);
        };
        let request = fields.get_item(REQUEST)?;
        let copy = self.of_message(&request)?;
        if copy.is(&request) {
            return Ok(call);
        }
        let mut fields = Vec::from_iter(fields);
        fields[REQUEST] = copy;
        shielded(call.py(), || Ok(PyTuple::new(call.py(), fields)?.into_any()))
    }
}

impl Copies {
    fn of_message<'py>(&mut self, message: &Object<'py>) -> PyResult<Object<'py>> {
        let py = message.py();
        if message.is_exact_instance_of::<PyBytes>() || message.is_instance_of::<Lent>() || message.is_none()
        {
            return Ok(message.clone());
        }
        let mut loans = Loans::default();
        let copy = shielded(py, || self.of_parts(message, &mut loans));
        Held::returned(&loans.0).end(py);
        copy.or_else(|error| {
            let is_unusable = error.is_instance_of::<PyTypeError>(py)
                || error.is_instance_of::<PyValueError>(py)
                || error.is_instance_of::<PyIndexError>(py);
            if is_unusable { Ok(message.clone()) } else { Err(error) }
        })
    }

    fn of_parts<'py>(&mut self, message: &Object<'py>, loans: &mut Loans) -> PyResult<Object<'py>> {
        let (py, whole) = (message.py(), loans.payload(message)?);
        if whole.len() > MAX_MESSAGE_BYTES {
            return Ok(message.clone());
        }
        let is_a_list = message.is_instance_of::<PyList>() || message.is_instance_of::<PyTuple>();
        if !(is_a_list && whole.is_lent()) {
            return self.of_part(message, whole);
        }
        let parts =
            message.try_iter()?.map(|part| part.and_then(|it| self.of_part(&it, loans.payload(&it)?)));
        Ok(PyList::new(py, parts.collect::<PyResult<Vec<_>>>()?)?.into_any())
    }

    fn of_part<'py>(&mut self, part: &Object<'py>, memory: Payload) -> PyResult<Object<'py>> {
        if !memory.is_lent() {
            // A short payload is a copy already.
            return message::exporter(part.py(), memory.joined(), false);
        }
        if !may_change(part)? {
            return Ok(part.clone());
        }
        // This keeps the GIL, so no Python code writes to the memory meanwhile.
        let runs = memory.pieces();
        let copy = self.0.entry(runs[0].as_ptr().addr()).or_default();
        let rest = runs.iter().try_fold(&copy[..], |rest, run| rest.strip_prefix(&run[..]));
        if !rest.is_some_and(<[u8]>::is_empty) {
            *copy = runs.concat().into();
        }
        message::exporter(part.py(), copy.clone(), false)
    }
}
