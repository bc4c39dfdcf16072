//! A folder's ID, and the options that it shares with the folder's copies.

use std::io;

use lanebreak_transfer::{FolderId, FolderOptions, TransferError};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::error;
use crate::loan::Loans;
use crate::operation::Operation;
use crate::transfer::Path;

/// A tuple of `as_is`, any version, and the patterns to exclude.
pub struct Selection(pub FolderOptions);

impl FromPyObject<'_, '_> for Selection {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let (as_is, version, exclude): (bool, Option<String>, Vec<String>) = object.extract()?;
        let invalid = |error: io::Error| PyValueError::new_err(error.to_string());
        let version = version.map(|text| text.parse::<FolderId>()).transpose().map_err(invalid)?;
        FolderOptions::default().as_is(as_is).version(version).exclude(exclude).map(Self).map_err(invalid)
    }
}

/// Hashes on a thread of its own, which stops once the operation is abandoned.
#[pyfunction]
pub fn folder_id(path: Path, selection: Selection) -> PyResult<Operation> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("lb-folder-id".into()).spawn(move || {
        let id = FolderId::of_unless(path.0, selection.0, || sender.is_closed());
        let _ = sender.send(id);
    })?;
    let work =
        async { receiver.await.unwrap_or_else(|gone| Err(TransferError::Local(io::Error::other(gone)))) };
    Ok(Operation::new(Loans::default(), work, |py, id| {
        id.map_err(|why| error::transfer(py, why, None))?.to_string().into_py_any(py)
    }))
}
