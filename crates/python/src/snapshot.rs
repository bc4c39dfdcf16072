//! Which messages are copied: those that the application could write to while the lanes still read them.
//!
//! A method that blocks until its calls have ended reads their requests in place. Everywhere else the application runs
//! on: after its handler has returned, before it awaits a coroutine, between two results of `arrivals`, and inside a
//! generator of calls. There a message first becomes a snapshot, which shares only immutable and [`Lent`] memory.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use lanebreak::fork::PerProcess;
use lanebreak::{Bytes, MAX_MESSAGE_BYTES, Payload};
use pyo3::exceptions::{PyIndexError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyTuple};

use crate::exit::shielded;
use crate::loan::{Held, Loans};
use crate::lock;
use crate::message::{self, Message};
use crate::pages::{Lent, Pages};

type Object<'py> = Bound<'py, PyAny>;

/// The message as it is now. An unusable one is returned unchanged, for its call to refuse.
#[pyfunction]
pub fn snapshot<'py>(message: &Object<'py>) -> PyResult<Object<'py>> {
    unless_unusable(message, |loans| of_parts(message, loans))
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

/// The same call of a step, with a snapshot of its request.
#[pyfunction]
pub fn snapshot_call(call: Object<'_>) -> PyResult<Object<'_>> {
    const REQUEST: usize = 2;
    let Some(fields) = call.cast::<PyTuple>().ok().filter(|it| it.len() > REQUEST) else {
        return Ok(call);
    };
    let request = fields.get_item(REQUEST)?;
    let copy = snapshot(&request)?;
    if copy.is(&request) {
        return Ok(call);
    }
    let mut fields = Vec::from_iter(fields);
    fields[REQUEST] = copy;
    shielded(call.py(), || Ok(PyTuple::new(call.py(), fields)?.into_any()))
}

/// Gives what `take` makes of a buffer's memory. If the buffer is unusable it is returned unchanged, for its operation to refuse.
pub fn unless_unusable<'py>(
    buffer: &Object<'py>,
    take: impl FnOnce(&mut Loans) -> PyResult<Object<'py>>,
) -> PyResult<Object<'py>> {
    let py = buffer.py();
    if buffer.is_exact_instance_of::<PyBytes>() || buffer.is_instance_of::<Lent>() || buffer.is_none() {
        return Ok(buffer.clone());
    }
    let mut loans = Loans::default();
    let taken = shielded(py, || take(&mut loans));
    Held::returned(&loans.0).end(py);
    taken.or_else(|error| {
        let is_unusable = error.is_instance_of::<PyTypeError>(py)
            || error.is_instance_of::<PyValueError>(py)
            || error.is_instance_of::<PyIndexError>(py);
        if is_unusable { Ok(buffer.clone()) } else { Err(error) }
    })
}

fn of_parts<'py>(message: &Object<'py>, loans: &mut Loans) -> PyResult<Object<'py>> {
    let (py, whole) = (message.py(), loans.payload(message)?);
    if whole.len() > MAX_MESSAGE_BYTES {
        return Ok(message.clone());
    }
    let is_a_list = message.is_instance_of::<PyList>() || message.is_instance_of::<PyTuple>();
    if !(is_a_list && whole.is_lent()) {
        return of_part(message, whole);
    }
    let parts = message.try_iter()?.map(|part| part.and_then(|it| of_part(&it, loans.payload(&it)?)));
    Ok(PyList::new(py, parts.collect::<PyResult<Vec<_>>>()?)?.into_any())
}

fn of_part<'py>(part: &Object<'py>, memory: Payload) -> PyResult<Object<'py>> {
    if !memory.is_lent() {
        // A short payload is a copy already.
        return message::exporter(part.py(), memory.joined(), false);
    }
    if !may_change(part)? {
        return Ok(part.clone());
    }
    message::exporter(part.py(), shared_copy(part.py(), &memory), false)
}

/// The latest long copy from each address and length, for as long as a message uses it.
static LATEST_COPIES: PerProcess<Mutex<HashMap<Origin, Weak<Vec<u8>>>>> = PerProcess::new();

type Origin = (usize, usize);

struct SharedCopy(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedCopy {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// An array that has not changed is copied once, however many peers it goes to, and so counts once against `memory_bytes`.
/// This keeps the GIL, so no Python code writes to the memory meanwhile.
fn shared_copy(_: Python<'_>, memory: &Payload) -> Bytes {
    let (runs, mut copies) = (memory.pieces(), lock(LATEST_COPIES.get()));
    if copies.len() == copies.capacity() {
        copies.retain(|_, copy| copy.strong_count() > 0);
        // Room for as many again keeps the cost for each new copy constant.
        let live = copies.len();
        copies.reserve(live);
    }
    let latest = copies.entry((runs[0].as_ptr().addr(), memory.len())).or_default();
    let is_current = |copy: &Arc<Vec<u8>>| {
        runs.iter().try_fold(&copy[..], |rest, run| rest.strip_prefix(&run[..])).is_some()
    };
    let copy = latest.upgrade().filter(is_current).unwrap_or_else(|| Arc::new(runs.concat()));
    *latest = Arc::downgrade(&copy);
    Bytes::from_owner(SharedCopy(copy))
}
