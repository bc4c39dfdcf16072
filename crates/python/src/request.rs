//! What a handler is given, and how its answer goes back.

use std::sync::Mutex;
use std::task::Context;
use std::time::Instant;

use pyo3::prelude::*;

use crate::bell::Bell;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::{lock, message};

/// A whole request.
#[pyclass(frozen, module = "lanebreak")]
pub struct Request {
    /// Its bytes, as a read-only memoryview. It may be kept.
    #[pyo3(get)]
    body: Py<PyAny>,
    request: ThisProcess<lanebreak::Request>,
}

impl Request {
    pub fn new(py: Python<'_>, request: lanebreak::Request) -> PyResult<Self> {
        Ok(Self { body: message::view(py, request.body().clone())?, request: ThisProcess::new(request) })
    }
}

#[pymethods]
impl Request {
    /// The address of the caller's endpoint.
    #[getter]
    fn peer(&self) -> PyResult<String> {
        Ok(self.request.get()?.peer().to_string())
    }

    /// Seconds until the caller stops waiting.
    #[getter]
    fn time_left(&self) -> PyResult<f64> {
        Ok(self.request.get()?.deadline().saturating_duration_since(Instant::now()).as_secs_f64())
    }

    /// Whether the caller has cancelled, or its time has run out. A long-running handler should look now and then.
    #[getter]
    fn cancelled(&self) -> PyResult<bool> {
        Ok(self.request.get()?.is_cancelled())
    }
}

/// Only its first answer counts.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Responder(ThisProcess<Mutex<Option<lanebreak::Responder>>>);

impl Responder {
    pub fn new(responder: lanebreak::Responder) -> Self {
        Self(ThisProcess::new(Mutex::new(Some(responder))))
    }

    fn answer(&self, answer: impl FnOnce(lanebreak::Responder)) -> PyResult<()> {
        if let Some(responder) = lock(self.0.get()?).take() {
            answer(responder);
        }
        Ok(())
    }
}

#[pymethods]
impl Responder {
    fn respond(&self, response: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
        let response = response.map_or(Ok("".into()), |response| Loans::default().payload(response))?;
        self.answer(|responder| responder.respond_gathered(response))
    }

    fn fail(&self, reason: &str) -> PyResult<()> {
        self.answer(|responder| responder.respond(Err(reason.into())))
    }

    /// Says that the handler has stopped without an answer.
    fn stop(&self) -> PyResult<()> {
        lock(self.0.get()?).take();
        Ok(())
    }

    /// Whether the caller has given up. If not, `bell` will be rung with `token` when it does.
    fn poll_cancelled(&self, bell: &Bell, token: u64) -> PyResult<bool> {
        let waker = bell.waker(token);
        let mut responder = lock(self.0.get()?);
        Ok(responder
            .as_mut()
            .is_some_and(|duty| duty.poll_cancelled(&mut Context::from_waker(&waker)).is_ready()))
    }
}
