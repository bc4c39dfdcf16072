//! Slow steps, on their way to a thread of Python's. Whoever ends a step may not have the GIL.

use std::time::Duration;

use crossbeam_channel::{Receiver, bounded};
use lanebreak::{CallTimes, Endpoint, SlowStep};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::fork::ThisProcess;
use crate::operation::hub::receive;

/// More are dropped while Python is not taking them.
const MAX_WAITING: usize = 256;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct SlowSteps(ThisProcess<Receiver<SlowStep>>);

impl SlowSteps {
    pub fn of(endpoint: &Endpoint, seconds: f64) -> PyResult<Self> {
        let mistake = |_| PyValueError::new_err(format!("a step cannot last {seconds} s: give 0 or more"));
        let (threshold, (sender, receiver)) = (Duration::try_from_secs_f64(seconds), bounded(MAX_WAITING));
        endpoint.on_slow_step(threshold.map_err(mistake)?, move |step| _ = sender.try_send(step.clone()));
        Ok(Self(ThisProcess::new(receiver)))
    }
}

#[pymethods]
impl SlowSteps {
    /// Blocks for a step's seconds and calls. `None` once the endpoint has closed, or reports to another.
    fn next(&self, py: Python<'_>) -> PyResult<Option<(f64, Vec<Py<PyAny>>)>> {
        let Some(step) = receive(py, self.0.get()?)? else { return Ok(None) };
        let calls = step.calls.iter().map(|call| fields(py, call)).collect::<PyResult<_>>()?;
        Ok(Some((step.duration.as_secs_f64(), calls)))
    }
}

/// In the order of `lanebreak.CallTimes`.
fn fields(py: Python<'_>, call: &CallTimes) -> PyResult<Py<PyAny>> {
    let method =
        call.method.name().map_or_else(|| call.method.0.into_py_any(py), |name| name.into_py_any(py))?;
    let [caller, network, handler] = [call.caller, call.network, call.handler].map(|time| time.as_secs_f64());
    let [peer, waited_for] = [call.peer, call.waited_for].map(|peer| Some(peer?.to_string()));
    (peer, method, caller, network, handler, waited_for, call.lost_packets).into_py_any(py)
}
