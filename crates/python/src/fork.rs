//! What `fork` cannot copy. A child has its parent's memory but none of its lanes, so it must neither use an
//! endpoint, which would hang, nor drop one, which would wait for threads and locks that will never move.

use lanebreak::fork::Process;
use pyo3::prelude::*;

pyo3::import_exception!(lanebreak.errors, ForkError);

/// Unlike that of any process which this one descends from, even with the same id.
#[pyfunction]
pub fn this_process() -> (u32, u32) {
    let Process { id, forks } = Process::current();
    (id, forks)
}

/// A value that only the process which made it may use or drop.
pub struct ThisProcess<T> {
    /// `None` only while it is being dropped.
    value: Option<T>,
    process: Process,
}

impl<T> ThisProcess<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process: Process::current() }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process == Process::current()).ok_or_else(|| {
            ForkError::new_err(format!(
                "this was made in process {}, and its threads did not survive fork(): make a new endpoint in the \
                 child, or use multiprocessing's \"spawn\" start method",
                self.process.id
            ))
        })
    }
}

impl<T> Drop for ThisProcess<T> {
    fn drop(&mut self) {
        if self.process != Process::current() {
            std::mem::forget(self.value.take());
        }
    }
}
