//! What `fork` cannot copy. A child has its parent's memory but none of its lanes, so it must neither use an
//! endpoint, which would hang, nor drop one, which would wait for threads and locks that will never move.

use std::process;

use pyo3::prelude::*;

pyo3::import_exception!(lanebreak.errors, ForkError);

/// A value that only the process which made it may use or drop.
pub struct ThisProcess<T> {
    /// `None` only while it is being dropped.
    value: Option<T>,
    process: u32,
}

impl<T> ThisProcess<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process: process::id() }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process == process::id()).ok_or_else(|| {
            ForkError::new_err(format!(
                "this was made in process {}, and its threads did not survive fork(): make a new endpoint in the \
                 child, or use multiprocessing's \"spawn\" start method",
                self.process
            ))
        })
    }
}

impl<T> Drop for ThisProcess<T> {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
