//! A step's results one by one. The step keeps its requests' buffers until it is closed.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;

use crate::endpoint::{nothing, response_or_error};
use crate::error::Name;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::operation::Operation;
use crate::{lock, message};

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Arrivals(ThisProcess<Arc<Mutex<Open>>>, Arc<[Name]>);

/// `None` once it has been closed.
type Open = Option<(lanebreak::Arrivals, Loans)>;

impl Arrivals {
    pub fn new(arrivals: lanebreak::Arrivals, loans: Loans, methods: Vec<Name>) -> Self {
        Self(ThisProcess::new(Arc::new(Mutex::new(Some((arrivals, loans))))), methods.into())
    }
}

#[pymethods]
impl Arrivals {
    /// Its result is an index and a response or error, or `None` after the last.
    fn next(&self) -> PyResult<Operation> {
        let (open, methods) = (self.0.get()?.clone(), self.1.clone());
        let next = poll_fn(move |context| match &mut *lock(&open) {
            Some((arrivals, _)) => arrivals.poll_next(context),
            None => Poll::Ready(None),
        });
        Ok(Operation::new(Loans::default(), next, move |py, next| match next {
            Some((index, result)) => {
                (index, response_or_error(py, result, &methods[index], message::view)?).into_py_any(py)
            }
            None => Ok(py.None()),
        }))
    }

    /// Cancels the calls that are left, and waits for the lanes to let go of their buffers.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let Some((arrivals, loans)) = lock(self.0.get()?).take() else { return Ok(()) };
        drop(arrivals);
        Operation::new(loans, async {}, nothing).abandon(py)
    }
}
