//! What a push sends from memory. It may be too large to copy, so the application's writes are detected by hashing.
//!
//! A buffer is hashed as it is handed over, and the push fails unless it delivers those bytes. For a coroutine that is some time
//! before the push begins.

use std::sync::Arc;

use lanebreak::Bytes;
use lanebreak_completion::COPY_BYTES;
use lanebreak_transfer::{Fingerprint, Source};
use pyo3::prelude::*;

use crate::loan::Loans;
use crate::pages::Lent;
use crate::{message, snapshot};

/// A buffer, and what it held when it was handed over.
#[pyclass(frozen, module = "lanebreak._native")]
struct Hashed {
    buffer: Py<PyAny>,
    original: Arc<Fingerprint>,
}

/// What a later push takes in place of `source`, to send its present bytes or none.
#[pyfunction]
pub fn snapshot_source<'py>(source: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let py = source.py();
    snapshot::unless_unusable(source, |loans| match lend(loans, source)? {
        (bytes, true) => {
            let hashed = Hashed { buffer: source.clone().unbind(), original: fingerprint(py, &bytes) };
            Ok(Bound::new(py, hashed)?.into_any())
        }
        (copy, false) if copy.len() <= COPY_BYTES => message::exporter(py, copy, false),
        (_immutable, false) => Ok(source.clone()),
    })
}

/// `given` is a buffer, a [`Lent`] one, or the result of [`snapshot_source`].
pub fn source_of(loans: &mut Loans, given: &Bound<'_, PyAny>) -> PyResult<Source> {
    if let Ok(hashed) = given.cast_exact::<Hashed>().map(Bound::get) {
        let bytes = loans.message(hashed.buffer.bind(given.py()))?;
        return Ok(Source::memory_as_it_was(bytes, hashed.original.clone()));
    }
    let lent = given.cast_exact::<Lent>().ok().map(|lent| lent.get().message.bind(given.py()));
    Ok(match lend(loans, lent.unwrap_or(given))? {
        (bytes, true) if lent.is_none() => {
            let original = fingerprint(given.py(), &bytes);
            Source::memory_as_it_was(bytes, original)
        }
        (bytes, may_change) => Source::memory(bytes, may_change),
    })
}

pub fn fingerprint(py: Python<'_>, bytes: &[u8]) -> Arc<Fingerprint> {
    py.detach(|| Fingerprint::of(bytes)).into()
}

/// A buffer's memory, and whether that may change. A short buffer is copied.
pub fn lend(loans: &mut Loans, buffer: &Bound<'_, PyAny>) -> PyResult<(Bytes, bool)> {
    // First, since Ctrl-C may interrupt this, and nothing would then wait for the loan's end.
    let may_change = snapshot::may_change(buffer)?;
    let bytes = loans.message(buffer)?;
    let may_change = may_change && bytes.len() > COPY_BYTES;
    Ok((bytes, may_change))
}
