//! The library's errors as the exceptions of `lanebreak.errors`, one class for each kind.

use std::fmt::Display;
use std::io;
use std::path::Path;

use lanebreak::{CallError, Failure, Fault, NoQuorum, Refusal};
use lanebreak_completion::Kind;
use lanebreak_transfer::TransferError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

pyo3::import_exception!(lanebreak.errors, SetupError);

pub fn setup(error: impl Display) -> PyErr {
    SetupError::new_err(error.to_string())
}

/// A method as the program named it: a `str` or an `int`.
pub type Name = Py<PyAny>;

pub fn call(py: Python<'_>, error: &CallError, method: Option<&Name>) -> PyErr {
    call_as_result(py, error, method).map_or_else(|error| error, PyErr::from_value)
}

/// For a call's place in a step's results. `repr` runs signals' handlers, and what those raise belongs in no such place.
pub fn call_as_result<'py>(
    py: Python<'py>,
    error: &CallError,
    method: Option<&Name>,
) -> PyResult<Bound<'py, PyAny>> {
    let name = method.map(|name| name.bind(py).repr()).transpose()?;
    let subject = name.map(|name| format!(" (method {})", name.to_string_lossy())).unwrap_or_default();
    let exception =
        exception(py, &format!("{:?}", Kind::from(&error.failure)), &format_args!("{error}{subject}"))?;
    exception.setattr("method", method)?;
    if let Failure::Executed(Fault::BufferTooSmall { response_bytes, .. }) = error.failure {
        exception.setattr("response_bytes", response_bytes)?;
    }
    if let Some(status) = error.status() {
        exception.setattr("code", status.code)?;
        exception.setattr("message", &status.message)?;
    }
    exception.setattr("peer", error.peer.map(|peer| peer.to_string()))?;
    if let Failure::NotExecuted(Refusal::Overloaded { retry_after }) = error.failure {
        exception.setattr("retry_after", retry_after.as_secs_f64())?;
    }
    Ok(exception)
}

pub fn no_quorum(py: Python<'_>, error: &NoQuorum, methods: &[Name]) -> PyErr {
    let build = || {
        let exception = exception(py, "NoQuorum", error)?;
        let errors = PyDict::new(py);
        for (index, error) in &error.errors {
            errors.set_item(index, call_as_result(py, error, methods.get(*index))?)?;
        }
        exception.setattr("errors", errors)?;
        Ok(exception)
    };
    build().map_or_else(|error: PyErr| error, PyErr::from_value)
}

pub fn transfer(py: Python<'_>, error: TransferError, changed_file: Option<String>) -> PyErr {
    let message = match (&error, changed_file) {
        (TransferError::Changed, Some(file)) => format!("{file:?}: {error}, or leave it out with `exclude`"),
        _ => error.to_string(),
    };
    let class = match error {
        TransferError::Call(error) => return call(py, &error, None),
        TransferError::Local(error) => return error.into(),
        TransferError::Silent { .. } => "PeerSilent",
        TransferError::Stalled { .. } | TransferError::Restarting { .. } => "Stalled",
        TransferError::NotFound { .. } => "ObjectNotFound",
        TransferError::Refused { .. } => "ObjectRefused",
        TransferError::Changed => "ObjectChanged",
        TransferError::Incomplete { .. } => "IncompleteCheckpoint",
        TransferError::OtherVersion { .. } => "OtherVersion",
        TransferError::Superseded => "Superseded",
        TransferError::Displaced { .. } => "Displaced",
        TransferError::Unsynced { .. } => "Unsynced",
        _ => "TransferError",
    };
    exception(py, class, &message).map_or_else(|error| error, PyErr::from_value)
}

/// The `OSError` of its kind, naming the file.
pub fn file(error: io::Error, path: &Path) -> PyErr {
    io::Error::new(error.kind(), format!("cannot send {}: {error}", path.display())).into()
}

fn exception<'py>(py: Python<'py>, class: &str, error: &impl Display) -> PyResult<Bound<'py, PyAny>> {
    py.import("lanebreak.errors")?.call_method1(class, (error.to_string(),))
}
