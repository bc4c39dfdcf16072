//! What a handler is given, and how its answer goes back.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Instant;

use lanebreak::{Access, Bytes, Status};
use pyo3::prelude::*;

use crate::answers::Answers;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::operation::Operation;
use crate::snapshot::snapshot;
use crate::stream::Ending;
use crate::{lock, message};

/// A whole request.
#[pyclass(frozen, module = "lanebreak")]
pub struct Request {
    /// Its bytes, as a read-only memoryview. It may be kept.
    #[pyo3(get)]
    body: Py<PyAny>,
    source: ThisProcess<Source>,
}

enum Source {
    Call(lanebreak::Request),
    Stream(Opening),
}

/// What a stream's generator may ask of its request.
pub struct Opening {
    pub peer: SocketAddr,
    pub access: Access,
    pub metadata: Bytes,
    pub deadline: Option<Instant>,
    pub ending: Ending,
    pub client: lanebreak_stream::Presence,
}

impl Request {
    pub fn new(py: Python<'_>, request: lanebreak::Request) -> PyResult<Self> {
        Ok(Self {
            body: message::view(py, request.body().clone())?,
            source: ThisProcess::new(Source::Call(request)),
        })
    }

    pub fn of_stream(py: Python<'_>, body: Bytes, opening: Opening) -> PyResult<Self> {
        Ok(Self { body: message::view(py, body)?, source: ThisProcess::new(Source::Stream(opening)) })
    }
}

#[pymethods]
impl Request {
    /// The address of the caller's endpoint.
    #[getter]
    fn peer(&self) -> PyResult<String> {
        Ok(match self.source.get()? {
            Source::Call(request) => request.peer().to_string(),
            Source::Stream(opening) => opening.peer.to_string(),
        })
    }

    /// The name that this endpoint's keys give to the caller's key, if it has one.
    #[getter]
    fn role(&self) -> PyResult<Option<&str>> {
        Ok(match self.source.get()? {
            Source::Call(request) => request.role(),
            Source::Stream(opening) => opening.access.role(),
        })
    }

    /// The SPIFFE ID in the caller's certificate, or else its first DNS name. A caller with a shared key has none.
    #[getter]
    fn identity(&self) -> PyResult<Option<&str>> {
        Ok(match self.source.get()? {
            Source::Call(request) => request.identity(),
            Source::Stream(opening) => opening.access.identity(),
        })
    }

    /// What the caller sent beside the request. Empty if nothing.
    #[getter]
    fn metadata(&self) -> PyResult<&[u8]> {
        Ok(match self.source.get()? {
            Source::Call(request) => request.metadata(),
            Source::Stream(opening) => &opening.metadata,
        })
    }

    /// Seconds until the caller stops waiting. Infinite for a stream with no timeout.
    #[getter]
    fn time_left(&self) -> PyResult<f64> {
        let deadline = match self.source.get()? {
            Source::Call(request) => Some(request.deadline()),
            Source::Stream(opening) => opening.deadline,
        };
        Ok(deadline.map_or(f64::INFINITY, |at| at.saturating_duration_since(Instant::now()).as_secs_f64()))
    }

    /// Whether the caller has cancelled, or its time has run out. A long-running handler should look now and then.
    #[getter]
    fn cancelled(&self) -> PyResult<bool> {
        Ok(match self.source.get()? {
            Source::Call(request) => request.is_cancelled(),
            Source::Stream(opening) => opening.ending.is_closed(),
        })
    }

    /// For a stream: whether its endpoint has begun to drain. A generator that would never end by itself should end now.
    #[getter]
    fn draining(&self) -> PyResult<bool> {
        Ok(matches!(self.source.get()?, Source::Stream(opening) if opening.client.is_draining()))
    }
}

/// Only its first answer counts.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Responder(ThisProcess<Arc<Mutex<Option<lanebreak::Responder>>>>);

impl Responder {
    pub fn new(responder: lanebreak::Responder) -> Self {
        Self(ThisProcess::new(Arc::new(Some(responder).into())))
    }
}

#[pymethods]
impl Responder {
    /// With `answers`, the response leaves with those. Returns whether it is the first of them.
    fn respond(&self, response: Option<&Bound<'_, PyAny>>, answers: Option<&Answers>) -> PyResult<bool> {
        let response = response.map(snapshot).transpose()?;
        let response =
            response.map_or(Ok("".into()), |response| Loans::of([&response]).payload(&response))?;
        let responder = lock(self.0.get()?).take();
        match (responder, answers) {
            (Some(responder), Some(answers)) => return answers.add(responder, response),
            (Some(responder), None) => responder.respond_gathered(response),
            (None, _) => {}
        }
        Ok(false)
    }

    fn fail(&self, code: u16, reason: &str) -> PyResult<()> {
        if let Some(responder) = lock(self.0.get()?).take() {
            responder.respond(Err(Status::new(code, reason).into()));
        }
        Ok(())
    }

    #[getter]
    fn is_one_way(&self) -> PyResult<bool> {
        Ok(lock(self.0.get()?).as_ref().is_some_and(lanebreak::Responder::is_one_way))
    }

    /// Says that a one-way message's handler has begun.
    fn send_receipt(&self) -> PyResult<()> {
        lock(self.0.get()?).as_ref().inspect(|responder| responder.send_receipt());
        Ok(())
    }

    /// Says that the handler has stopped without an answer.
    fn stop(&self) -> PyResult<()> {
        lock(self.0.get()?).take();
        Ok(())
    }

    /// Ends when the caller gives up, unless it has been answered.
    fn cancelled(&self) -> PyResult<Operation> {
        let responder = Arc::downgrade(self.0.get()?);
        let work = poll_fn(move |context| {
            let polled = responder.upgrade().and_then(|it| Some(lock(&it).as_mut()?.poll_cancelled(context)));
            polled.unwrap_or(Poll::Pending)
        });
        Ok(Operation::new(Loans::default(), work, crate::endpoint::nothing))
    }
}
