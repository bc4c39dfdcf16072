//! Transfers, and the store that serves them from memory.

use std::path::PathBuf;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use lanebreak::Bytes;
use lanebreak_transfer::{
    self as transfer, EndpointExt, Folder, Progress, Source, Store, Transfer, TransferError,
};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::endpoint::{Convert, filled_bytes, nothing};
use crate::exit::shielded;
use crate::folder_id::Selection;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::operation::Operation;
use crate::peer::Peer;
use crate::push_source::{fingerprint, lend, source_of};
use crate::{error, lock, message};

/// The transfers of one endpoint.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Transfers(pub ThisProcess<lanebreak::Endpoint>);

type Started = PyResult<Operation>;

#[pymethods]
impl Transfers {
    fn with_server_identity(&self, identity: &str) -> PyResult<Self> {
        Ok(Self(ThisProcess::new(self.0.get()?.with_server_identity(identity).map_err(error::setup)?)))
    }

    fn serve_memory(&self, store: &MemoryStore) -> PyResult<()> {
        self.0.get()?.serve(store.0.get()?.clone()).map_err(error::setup)
    }

    fn serve_folder(&self, path: Path, read_only: bool) -> PyResult<()> {
        let folder =
            Folder::open(&path.0).map_err(|why| error::setup(format!("cannot serve {:?}: {why}", path.0)))?;
        self.0.get()?.serve(if read_only { folder.read_only() } else { folder }).map_err(error::setup)
    }

    fn push(&self, peer: Peer, name: &str, source: Bound<'_, PyAny>, resume_for: Seconds) -> Started {
        let mut loans = Loans::of([&source]);
        let transfer = self.0.get()?.push(&peer, name, source_of(&mut loans, &source)?);
        Ok(follow(loans, transfer, resume_for, |()| (), nothing))
    }

    fn push_file(
        &self,
        py: Python<'_>,
        peer: Peer,
        name: &str,
        path: Path,
        as_is: bool,
        resume_for: Seconds,
    ) -> Started {
        let source = py.detach(|| Source::file(&path.0)).map_err(|why| error::file(why, &path.0))?;
        let transfer = match as_is {
            true => self.0.get()?.push_as_is(&peer, name, source),
            false => self.0.get()?.push(&peer, name, source),
        };
        Ok(follow(Loans::default(), transfer, resume_for, |()| (), nothing))
    }

    fn pull(&self, peer: Peer, name: &str, resume_for: Seconds) -> Started {
        let transfer = self.0.get()?.pull(&peer, name);
        Ok(follow(Loans::default(), transfer, resume_for, |object| object, message::view))
    }

    fn pull_into(&self, peer: Peer, name: &str, into: Bound<'_, PyAny>, resume_for: Seconds) -> Started {
        let mut loans = Loans::default();
        let transfer = self.0.get()?.pull_into(&peer, name, loans.room(&into)?);
        Ok(follow(loans, transfer, resume_for, filled_bytes, |py, bytes| bytes.into_py_any(py)))
    }

    fn pull_file(&self, peer: Peer, name: &str, path: Path, as_is: bool, resume_for: Seconds) -> Started {
        let transfer = match as_is {
            true => self.0.get()?.pull_to_file_as_is(&peer, name, path.0),
            false => self.0.get()?.pull_to_file(&peer, name, path.0),
        };
        Ok(follow(Loans::default(), transfer, resume_for, |()| (), nothing))
    }

    fn push_folder(
        &self,
        peer: Peer,
        name: &str,
        path: Path,
        selection: Selection,
        resume_for: Seconds,
    ) -> Started {
        let transfer = self.0.get()?.push_folder_with(&peer, name, path.0, selection.0);
        Ok(follow(Loans::default(), transfer, resume_for, |()| (), nothing))
    }

    fn pull_folder(
        &self,
        peer: Peer,
        name: &str,
        path: Path,
        selection: Selection,
        resume_for: Seconds,
    ) -> Started {
        let transfer = self.0.get()?.pull_folder_with(&peer, name, path.0, selection.0);
        let wrap: Convert<transfer::Share> = |py, share| Share(ThisProcess::new(share)).into_py_any(py);
        Ok(follow(Loans::default(), transfer, resume_for, |share| share, wrap))
    }
}

/// A pulled folder, which its endpoint serves for as long as other hosts need it.
#[pyclass(frozen, module = "lanebreak")]
pub struct Share(ThisProcess<transfer::Share>);

#[pymethods]
impl Share {
    /// Whether no other host needs this one any more. To close the endpoint sooner costs them only time.
    #[getter]
    fn may_leave(&self) -> PyResult<bool> {
        Ok(self.0.get()?.may_leave())
    }
}

/// A hold on a transfer that does not keep it going.
pub trait Gauge: Send + Sync {
    fn progress(&self) -> Progress;
    /// Returns whether that may have come too late to keep the destination as it was.
    fn cancel(&self) -> bool;
}

/// The progress, and whether it may have committed.
type AtEnd = Arc<Mutex<(Progress, bool)>>;

struct Running<T> {
    transfer: Transfer<T>,
    is_cancelled: bool,
    at_end: AtEnd,
}

impl<T> Running<T> {
    fn cancel(&mut self) -> bool {
        self.is_cancelled = true;
        self.transfer.cancel();
        self.transfer.may_have_committed()
    }
}

impl<T> Drop for Running<T> {
    fn drop(&mut self) {
        *lock(&self.at_end) = (self.transfer.progress(), self.cancel());
    }
}

struct Watch<T> {
    running: Weak<Mutex<Running<T>>>,
    at_end: AtEnd,
}

impl<T: Send> Gauge for Watch<T> {
    fn progress(&self) -> Progress {
        self.running
            .upgrade()
            .map_or_else(|| lock(&self.at_end).0, |running| lock(&running).transfer.progress())
    }

    fn cancel(&self) -> bool {
        self.running.upgrade().map_or_else(|| lock(&self.at_end).1, |running| lock(&running).cancel())
    }
}

/// `release` takes what Python needs from the transfer's output, and lets go of any loan in it.
fn follow<T: Send + 'static, U: Send + 'static>(
    loans: Loans,
    transfer: Transfer<T>,
    resume_for: Seconds,
    release: fn(T) -> U,
    convert: Convert<U>,
) -> Operation {
    let at_end = Arc::<Mutex<_>>::default();
    let running = Arc::new(Mutex::new(Running { transfer, is_cancelled: false, at_end: at_end.clone() }));
    let gauge = Watch { running: Arc::downgrade(&running), at_end };
    let work = async move {
        let result = outlast_silence(&running, resume_for.0).await;
        result.map(release).map_err(|why| (why, lock(&running).transfer.changed_file()))
    };
    let operation = Operation::new(loans, work, move |py, result| {
        convert(py, result.map_err(|(why, changed_file)| error::transfer(py, why, changed_file))?)
    });
    operation.with_gauge(gauge)
}

/// Resumes the transfer until its peer has been away for `limit` on end.
async fn outlast_silence<T: Send + 'static>(
    running: &Mutex<Running<T>>,
    limit: Duration,
) -> Result<T, TransferError> {
    loop {
        let result =
            std::future::poll_fn(|context| Pin::new(&mut lock(running).transfer).poll(context)).await;
        let mut running = lock(running);
        if running.is_cancelled || running.transfer.outage().is_none_or(|outage| outage >= limit) {
            return result;
        }
        running.transfer.resume();
    }
}

/// A `str` or an `os.PathLike`.
pub struct Path(pub PathBuf);

impl FromPyObject<'_, '_> for Path {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        shielded(object.py(), || object.extract().map(Self))
    }
}

/// Infinity is for ever.
struct Seconds(Duration);

impl FromPyObject<'_, '_> for Seconds {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        match object.extract()? {
            seconds @ 0.0.. => Ok(Self(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))),
            _ => Err(PyValueError::new_err("give a number of seconds that is 0 or more")),
        }
    }
}

/// Objects in memory, by name, for peers to pull and push. A push that would take it over `limit_bytes` is refused.
#[pyclass(frozen, module = "lanebreak")]
pub struct MemoryStore(ThisProcess<transfer::MemoryStore>);

#[pymethods]
impl MemoryStore {
    #[new]
    fn new(limit_bytes: u64) -> Self {
        Self(ThisProcess::new(transfer::MemoryStore::new(limit_bytes)))
    }

    /// Adds or replaces an object, with no copy. It is hashed now, and a pull gets these bytes or fails.
    /// So insert an array again after each update.
    fn insert(&self, name: &str, buffer: Bound<'_, PyAny>) -> PyResult<()> {
        let (bytes, may_change) = lend(&mut Loans::default(), &buffer)?;
        let original = may_change.then(|| fingerprint(buffer.py(), &bytes));
        self.0.get()?.insert_memory(name, bytes, original);
        Ok(())
    }

    /// An object, if all of it is here.
    fn get(&self, py: Python<'_>, name: &str) -> PyResult<Option<Py<PyAny>>> {
        self.view(py, name, transfer::MemoryStore::get)
    }

    /// Takes an object away, and so makes room for others.
    fn remove(&self, py: Python<'_>, name: &str) -> PyResult<Option<Py<PyAny>>> {
        self.view(py, name, transfer::MemoryStore::remove)
    }
}

impl MemoryStore {
    fn view(
        &self,
        py: Python<'_>,
        name: &str,
        find: fn(&transfer::MemoryStore, &str) -> Option<Bytes>,
    ) -> PyResult<Option<Py<PyAny>>> {
        let store = self.0.get()?;
        // Only `insert` adds an object that may change, and the GIL keeps that from coming between these two lines.
        let may_change = store.source(name).is_ok_and(|source| source.may_change_unseen());
        find(store, name)
            .map(|object| message::view_of(&message::exporter(py, object, may_change)?))
            .transpose()
    }
}
