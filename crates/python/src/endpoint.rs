//! The endpoint. Each method that takes time starts it, and returns an [`Operation`] for Python to wait for.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanebreak::{Bytes, Call, CallError, Failure, Handler, MAX_TIMEOUT, Reader, Refusal, Step};
use lanebreak_stream::Client;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyDict, PyString, PyTuple};

use crate::error::Name;
use crate::exit::{close_at_exit, shielded};
use crate::fork::ThisProcess;
use crate::inbox::{Inbox, Requests, Waiting};
use crate::loan::{Loans, overlap};
use crate::operation::Operation;
use crate::peer::{Peer, Target};
use crate::settings::{Settings, parse_keys};
use crate::slow_steps::SlowSteps;
use crate::source::Source;
use crate::stream::{self, Responses, Streams};
use crate::transfer::Transfers;
use crate::{error, lock, message};

type Object<'py> = Bound<'py, PyAny>;
type Calls<'py> = Vec<StepCall<'py>>;
/// A call's timeout, whether it fails fast, its metadata and its server's identity, where it says so.
type Terms = (Option<f64>, Option<bool>, Option<PyBackedBytes>, Option<String>);
/// `None` for a handler that is given both streams and plain calls.
type IsStream = Option<bool>;
pub type Convert<T> = fn(Python<'_>, T) -> PyResult<Py<PyAny>>;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Endpoint(ThisProcess<Running>);

struct Running {
    endpoint: Arc<lanebreak::Endpoint>,
    requests: Arc<Requests>,
    streams: Streams,
    /// For the calls that do not say.
    fails_fast: Option<bool>,
}

/// Serves a method with Python's handler of this number.
fn handler(
    requests: &Arc<Requests>,
    streams: &Streams,
    method: &Method,
    number: u64,
    is_stream: IsStream,
) -> PyResult<Handler> {
    requests.expect()?;
    let of_streams = (is_stream != Some(false)).then(|| streams.handler(requests.clone(), method.0, number));
    let requests = requests.clone();
    let plain = Handler::queued(move |job| _ = requests.post(number, Waiting::Call(job)));
    Ok(match of_streams.transpose()? {
        None => plain,
        Some(of_streams) if is_stream.is_none() => of_streams.or_plain(plain),
        Some(of_streams) => of_streams,
    })
}

impl Drop for Running {
    fn drop(&mut self) {
        self.requests.close();
    }
}

#[pymethods]
impl Endpoint {
    /// Each of `methods` is served by the handler whose number is its position, as a stream if it says so.
    #[new]
    fn new(
        py: Python<'_>,
        address: &str,
        methods: Vec<(Method, IsStream)>,
        settings: &Settings,
        fails_fast: Option<bool>,
    ) -> PyResult<Self> {
        let (requests, streams, mut builder) =
            (Arc::<Requests>::default(), Streams::default(), settings.builder());
        for (number, (method, is_stream)) in (0..).zip(methods) {
            builder = builder.handle(method.0, handler(&requests, &streams, &method, number, is_stream)?);
        }
        let endpoint = py.detach(|| builder.bind(address)).map(Arc::new).map_err(error::setup)?;
        requests.belong_to(&endpoint);
        streams.waiting.get_or_init(|| endpoint.track_work());
        Ok(Self(ThisProcess::new(Running { endpoint, requests, streams, fails_fast })))
    }

    fn address(&self) -> PyResult<String> {
        Ok(self.get()?.address().to_string())
    }

    /// Connecting a UDP socket sends nothing, but makes the kernel choose a route.
    fn address_for(&self, py: Python<'_>, peer: &str) -> PyResult<String> {
        let endpoint = self.get()?;
        let (peers, mut ours) = (py.detach(|| endpoint.resolve(peer)), endpoint.address());
        let peers = peers.map_err(|error| shielded(py, || error::call(py, &error, None)))?;
        let probe = UdpSocket::bind((ours.ip(), 0))?;
        probe.connect(&*peers)?;
        ours.set_ip(probe.local_addr()?.ip().to_canonical());
        Ok(ours.to_string())
    }

    /// Whoever takes from it reads the requests too.
    fn inbox(&self) -> PyResult<Inbox> {
        let Running { endpoint, requests, .. } = self.0.get()?;
        close_at_exit(endpoint);
        requests.inbox(Reader::of_requests(endpoint)?)
    }

    fn read_replies_on(&self, queue: &crate::queue::Queue) -> PyResult<()> {
        Ok(queue.0.get()?.read_with(Reader::of_replies(self.get()?)?)?)
    }

    fn transfers(&self) -> PyResult<Transfers> {
        Ok(Transfers(ThisProcess::new(self.get()?.clone())))
    }

    fn handle(&self, method: Method, number: u64, is_stream: IsStream) -> PyResult<()> {
        let Running { endpoint, requests, streams, .. } = self.0.get()?;
        endpoint.handle(method.0, handler(requests, streams, &method, number, is_stream)?);
        Ok(())
    }

    fn call(&self, peer: Target, method: Method, request: Object, terms: Terms) -> PyResult<Operation> {
        let mut loans = Loans::of([&request]);
        let call = self.on(terms)?.call(&peer, method.0, loans.payload(&request)?);
        Ok(one(loans, Some(method.1), call, message::view))
    }

    fn call_into(
        &self,
        peer: Peer,
        method: Method,
        request: Object,
        into: Object,
        terms: Terms,
    ) -> PyResult<Operation> {
        let mut loans = Loans::of([&request]);
        let (request, room) = (loans.payload(&request)?, loans.scatter(&into)?);
        let call = self.on(terms)?.call_into(&peer, method.0, request, room);
        Ok(one(loans, Some(method.1), async { call.await.map(filled_bytes) }, |py, bytes| {
            bytes.into_py_any(py)
        }))
    }

    fn step(&self, calls: Calls, terms: Terms) -> PyResult<Operation> {
        let (step, loans, methods) = self.start_step(calls, terms)?;
        Ok(many(loans, methods, step, |response| response, message::view))
    }

    fn arrivals(&self, calls: Calls, terms: Terms) -> PyResult<Source> {
        let (mut step, loans, methods) = self.start_step(calls, terms)?;
        let stopwatch = Mutex::new(step.take_stopwatch());
        let mut arrivals = step.arrivals();
        let arrivals = futures_util::stream::poll_fn(move |context| arrivals.poll_next(context));
        Ok(Source::new(loans, arrivals, move |py, (index, result)| {
            lock(&stopwatch).took(std::iter::once(index));
            (index, response_or_error(py, result, &methods[index], message::view)?).into_py_any(py)
        }))
    }

    fn quorum(&self, calls: Calls, needed: usize, terms: Terms) -> PyResult<Operation> {
        let (mut step, loans, methods) = self.start_step(calls, terms)?;
        let mut stopwatch = step.take_stopwatch();
        Ok(Operation::new(loans, step.quorum(needed), move |py, responses| {
            match &responses {
                Ok(responses) => stopwatch.took(responses.iter().map(|it| it.0)),
                Err(missed) => stopwatch.took(missed.errors.iter().map(|it| it.0)),
            }
            let by_index = PyDict::new(py);
            for (index, response) in responses.map_err(|error| error::no_quorum(py, &error, &methods))? {
                by_index.set_item(index, message::view(py, response)?)?;
            }
            by_index.into_py_any(py)
        }))
    }

    fn step_into(&self, calls: Vec<(Peer, Method, Object, Object)>, terms: Terms) -> PyResult<Operation> {
        let mut loans = Loans::of(calls.iter().map(|(.., request, _)| request));
        let endpoint = self.on(terms)?;
        let buffers =
            calls.iter().map(|(.., request, into)| Ok((loans.payload(request)?, loans.scatter(into)?)));
        let buffers = buffers.collect::<PyResult<Vec<_>>>()?;
        for (own, (request, _)) in buffers.iter().enumerate() {
            loans.0.check_request(request, Some(own)).map_err(overlap)?;
        }
        let step: Step<_> = (calls.iter().zip(buffers))
            .map(|((peer, method, ..), (request, room))| endpoint.call_into(peer, method.0, request, room))
            .collect();
        let methods = calls.into_iter().map(|(_, method, ..)| method.1).collect();
        Ok(many(loans, methods, step, filled_bytes, |py, bytes| bytes.into_py_any(py)))
    }

    fn send(&self, peer: Peer, method: Method, message: Object, terms: Terms) -> PyResult<Operation> {
        let mut loans = Loans::of([&message]);
        let call = self.on(terms)?.send(&peer, method.0, loans.payload(&message)?);
        let call = CancelOnDrop(call);
        Ok(one(loans, Some(method.1), async { (&mut { call }.0).await }, nothing))
    }

    fn stream(
        &self,
        peer: Peer,
        method: Method,
        request: Object,
        silence: Option<f64>,
        terms: Terms,
    ) -> PyResult<Source> {
        Ok(stream::each_of(self.open(&peer, &method, &request, silence, terms)?, method.1))
    }

    fn long_call(
        &self,
        peer: Peer,
        method: Method,
        request: Object,
        silence: Option<f64>,
        terms: Terms,
    ) -> PyResult<Operation> {
        Ok(stream::last_of(self.open(&peer, &method, &request, silence, terms)?, method.1))
    }

    fn connect(&self, peer: Peer, timeout: Option<f64>) -> PyResult<Operation> {
        Ok(one(Loans::default(), None, self.on((timeout, None, None, None))?.connect(&peer), nothing))
    }

    fn drain(&self, timeout: Option<f64>) -> PyResult<Operation> {
        let Running { endpoint, streams, .. } = self.0.get()?;
        Ok(Operation::new(Loans::default(), endpoint.drain_after(streams.drain(timeout)?), nothing))
    }

    fn set_keys(&self, keys: &str) -> PyResult<()> {
        self.get()?.set_keys(parse_keys(keys)?);
        Ok(())
    }

    fn vouchers(&self, claim: &[u8]) -> PyResult<Vec<[u8; 16]>> {
        Ok(self.get()?.vouchers(claim))
    }

    fn call_service_as(&self, py: Python<'_>, role: &str, service: &crate::service::Service) -> PyResult<()> {
        let (endpoint, service) = (self.get()?, service.0.get()?);
        py.detach(|| service.call_as(endpoint, role)).map_err(error::setup)
    }

    fn call_as(&self, role: &str, peers: Vec<String>) -> PyResult<crate::settings::RoleGuard> {
        crate::settings::RoleGuard::new(self.get()?, role, &peers)
    }

    fn admin_address(&self) -> PyResult<Option<String>> {
        Ok(self.get()?.admin_address().map(|address| address.to_string()))
    }

    fn set_ready(&self, ready: bool) -> PyResult<()> {
        self.0.get()?.requests.set_ready(ready);
        Ok(())
    }

    fn watch_slow_steps(&self, seconds: f64) -> PyResult<SlowSteps> {
        SlowSteps::of(self.get()?, seconds)
    }

    fn suspects(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let endpoint = self.get()?;
        Ok(py.detach(|| endpoint.suspects()).iter().map(ToString::to_string).collect())
    }

    fn metrics(&self) -> PyResult<String> {
        Ok(self.get()?.metrics().to_string())
    }

    /// In a child of `fork` there is nothing to close, and leaving a `with` block should not fail for that.
    fn close(&self, py: Python<'_>) {
        if let Ok(Running { endpoint, requests, streams, .. }) = self.0.get() {
            py.detach(|| endpoint.close());
            streams.close();
            requests.close();
        }
    }
}

impl Endpoint {
    fn get(&self) -> PyResult<&lanebreak::Endpoint> {
        Ok(&self.0.get()?.endpoint)
    }

    fn on(&self, (timeout, fail_fast, metadata, identity): Terms) -> PyResult<lanebreak::Endpoint> {
        let Running { endpoint, fails_fast, .. } = self.0.get()?;
        let endpoint = endpoint.with_timeout(timeout.map_or(Ok(MAX_TIMEOUT), call_timeout)?);
        let endpoint = identity.iter().try_fold(endpoint, |it, identity| it.with_server_identity(identity));
        let endpoint = endpoint.map_err(error::setup)?;
        let endpoint =
            metadata.iter().fold(endpoint, |endpoint, metadata| endpoint.with_metadata(metadata.to_vec()));
        Ok(match fail_fast.or(*fails_fast) {
            Some(true) => endpoint.fail_fast(),
            Some(false) => endpoint.wait_for_ready(),
            None => endpoint,
        })
    }

    fn open(
        &self,
        peer: &Peer,
        method: &Method,
        request: &Object,
        silence: Option<f64>,
        terms: Terms,
    ) -> PyResult<Responses> {
        let (timeout, fail_fast, metadata, identity) = terms;
        let client = Client::new(&self.on((None, fail_fast, metadata, identity))?, peer, method.0);
        let too_large = CallError::new(None, Failure::NotExecuted(Refusal::TooLarge));
        let refusal = || shielded(request.py(), || error::call(request.py(), &too_large, Some(&method.1)));
        stream::open(client, stream::copy_of(request)?.ok_or_else(refusal)?, timeout, silence)
    }

    fn start_step(&self, calls: Calls, terms: Terms) -> PyResult<(Step, Loans, Vec<Name>)> {
        let mut loans = Loans::of(calls.iter().map(|call| &call.request));
        let common = terms.2.as_deref().map(Bytes::copy_from_slice).unwrap_or_default();
        let endpoint = self.on((terms.0, terms.1, None, terms.3.clone()))?;
        // A mistake in any call must stop the step before the first has left.
        let checked = calls.iter().map(|StepCall { target, method, request, metadata }| {
            Ok((target, method.0, loans.payload(request)?, metadata.as_ref().unwrap_or(&common).clone()))
        });
        let step = endpoint.step(checked.collect::<PyResult<Vec<_>>>()?);
        Ok((step, loans, calls.into_iter().map(|call| call.method.1).collect()))
    }
}

pub fn call_timeout(seconds: f64) -> PyResult<Duration> {
    if seconds > 0.0 && seconds <= 2.0 {
        return Ok(Duration::from_secs_f64(seconds));
    }
    Err(PyValueError::new_err(format!(
        "a call cannot wait {seconds} s: give more than 0 and at most 2, and for what takes longer use a transfer, `long_call` or `stream`"
    )))
}

fn one<T: Send + 'static>(
    loans: Loans,
    method: Option<Name>,
    call: impl Future<Output = Result<T, CallError>> + Send + 'static,
    convert: Convert<T>,
) -> Operation {
    Operation::new(loans, call, move |py, result| {
        convert(py, result.map_err(|error| error::call(py, &error, method.as_ref()))?)
    })
}

/// A list, in which a call that failed has its exception. `keep` takes from a response what holds none of `loans`.
fn many<R: Send + 'static, T: Send + 'static>(
    loans: Loans,
    methods: Vec<Name>,
    mut step: Step<R>,
    keep: fn(R) -> T,
    convert: Convert<T>,
) -> Operation {
    // The step lasts until Python has its results, which may first wait for the GIL or for their task's turn.
    let mut stopwatch = step.take_stopwatch();
    let step = async move { Vec::from_iter(step.await.into_iter().map(|result| result.map(keep))) };
    Operation::new(loans, step, move |py, results| {
        stopwatch.took(0..results.len());
        let convert = |(result, method)| response_or_error(py, result, method, convert);
        results.into_iter().zip(&methods).map(convert).collect::<PyResult<Vec<_>>>()?.into_py_any(py)
    })
}

fn response_or_error<T>(
    py: Python<'_>,
    result: Result<T, CallError>,
    method: &Name,
    convert: Convert<T>,
) -> PyResult<Py<PyAny>> {
    match result {
        Ok(response) => convert(py, response),
        Err(error) => Ok(error::call_as_result(py, &error, Some(method))?.unbind()),
    }
}

pub fn nothing<T>(py: Python<'_>, _: T) -> PyResult<Py<PyAny>> {
    Ok(py.None())
}

pub fn filled_bytes<B>((_, bytes): (B, usize)) -> usize {
    bytes
}

/// A one-way message would go on when dropped, and keep its buffer from a caller that has been interrupted.
struct CancelOnDrop(Call<()>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// `(peer, method, request)`, with or without its own metadata after those.
struct StepCall<'py> {
    target: Target,
    method: Method,
    request: Object<'py>,
    metadata: Option<Bytes>,
}

impl<'py> FromPyObject<'_, 'py> for StepCall<'py> {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        if object.cast::<PyTuple>().is_ok_and(|parts| parts.len() == 4) {
            let (target, method, request, metadata): (_, _, _, PyBackedBytes) = object.extract()?;
            return Ok(Self { target, method, request, metadata: Some(Bytes::copy_from_slice(&metadata)) });
        }
        object.extract().map(|(target, method, request)| Self { target, method, request, metadata: None })
    }
}

/// A name or a number.
pub struct Method(pub lanebreak::Method, Name);

impl FromPyObject<'_, '_> for Method {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(name) = object.cast::<PyString>() {
            return Ok(Self(name.to_str()?.into(), object.to_owned().unbind()));
        }
        let mistake = |_| wrong_type("a method is a str or a 64-bit int", &object);
        Ok(Self(lanebreak::Method(object.extract().map_err(mistake)?), object.to_owned().unbind()))
    }
}

pub fn wrong_type(wanted: &str, given: &Object) -> PyErr {
    shielded(given.py(), || PyTypeError::new_err(format!("{wanted}, not {given:?}")))
}
