//! What comes one by one: a stream's items, or a step's results. A step keeps its requests' buffers until it is closed.
//!
//! A source says "no more" only if it has given everything. A wait that fails or is given up may lose an item, so it
//! closes the source, which raises `CutShort` from then on. A generator could not do that: one that has raised looks
//! complete. A wait lasts until Python has its item, so no second reader can pass one that is then lost.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Waker, ready};

use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt};
use lanebreak::Reader;
use pyo3::exceptions::{PyRuntimeError, PyStopIteration};
use pyo3::prelude::*;

use crate::endpoint::nothing;
use crate::exit::shielded;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::lock;
use crate::operation::{Operation, Outcome};
use crate::queue::Bell;

pyo3::import_exception!(lanebreak.errors, CutShort);

/// For threads it is a generator. That is native, so that no signal's handler can run between an item and its reader.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct Source(ThisProcess<Arc<Mutex<State>>>, Option<Arc<OnceLock<SocketAddr>>>);

struct State {
    /// `None` once it has been closed.
    items: Option<BoxStream<'static, Outcome>>,
    /// Dropping this waits for the buffers, so it comes after the calls that have them.
    loans: Arc<Operation>,
    is_complete: bool,
    /// A wait has ended without giving an item. Its caller may not have closed the source yet.
    is_cut: bool,
    /// A thread has one here for as long as it has a [`Reading`].
    reader: Option<Waker>,
    /// It is called when the source is first closed.
    on_close: Option<Py<PyAny>>,
}

impl Source {
    pub fn new<T: Send + 'static>(
        loans: Loans,
        items: impl Stream<Item = T> + Send + 'static,
        convert: impl Fn(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + Sync + 'static,
    ) -> Self {
        let convert = Arc::new(convert);
        let items = items.map(move |item| {
            let convert = convert.clone();
            Box::new(move |py: Python<'_>| convert(py, item)) as Outcome
        });
        let loans = Arc::new(Operation::new(loans, async {}, nothing));
        let items = Some(items.boxed());
        let state = State { items, loans, is_complete: false, is_cut: false, reader: None, on_close: None };
        Self(ThisProcess::new(Arc::new(state.into())), None)
    }

    pub fn with_peer(self, peer: Arc<OnceLock<SocketAddr>>) -> Self {
        Self(self.0, Some(peer))
    }

    /// Its result is an item, or `None` after the last. Unless the caller gets an item, it must close the source.
    fn next(&self) -> PyResult<Operation> {
        let reading = Reading::begin(self.0.get()?)?;
        let next = async move { (poll_fn(|context| lock(&reading.state).poll(context)).await, reading) };
        Ok(Operation::new(Loans::default(), next, |py, (outcome, mut reading)| {
            outcome(py).inspect(|_| reading.has_given = true)
        }))
    }
}

#[pymethods]
impl Source {
    /// The address of the server that took a stream, once its first item or its end has been read.
    #[getter]
    fn peer(&self) -> Option<String> {
        Some(self.1.as_ref()?.get()?.to_string())
    }

    /// For an event loop: an item, `None` after the last, or `...` if `bell` will ring when it is worth asking again.
    /// Unless the caller gets an item in the end, it must close the source.
    fn poll(&self, py: Python<'_>, bell: &Bell) -> PyResult<Py<PyAny>> {
        let state = self.0.get()?;
        let polled = Reader::relied_on(|| lock(state).poll(&mut Context::from_waker(&bell.0)));
        let Poll::Ready(outcome) = polled else { return Ok(py.Ellipsis()) };
        shielded(py, || outcome(py)).inspect_err(|_| lock(state).is_cut = true)
    }

    /// Has `on_result` called with each item or error, and `on_close` at the end. `on_result` runs as a part of the wait, so an
    /// exception in it cuts the source short. In a wrapper it would lose an item in silence.
    fn observe(&self, on_result: Py<PyAny>, on_close: Py<PyAny>) -> PyResult<()> {
        let (mut state, on_result) = (lock(self.0.get()?), Arc::new(on_result));
        let observed = move |outcome: Outcome| -> Outcome {
            let on_result = on_result.clone();
            Box::new(move |py| {
                let result = outcome(py);
                let shown =
                    result.as_ref().map_or_else(|error| error.value(py).as_any(), |item| item.bind(py));
                on_result.call1(py, (shown,)).and(result)
            })
        };
        (state.items, state.on_close) =
            (state.items.take().map(|items| items.map(observed).boxed()), Some(on_close));
        Ok(())
    }

    /// Cancels whatever is left, and waits for the lanes to let go of its buffers, even if another thread came first.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let mut state = lock(self.0.get()?);
        let (items, loans, reader) = (state.items.take(), state.loans.clone(), state.reader.clone());
        let on_close = state.on_close.take();
        drop(state);
        reader.into_iter().for_each(Waker::wake);
        drop(items);
        loans.outwait(py)?;
        on_close.map_or(Ok(()), |on_close| shielded(py, move || on_close.call0(py).map(drop)))
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match self.next()?.result(py) {
            Ok(item) if !item.is_none(py) => Ok(item),
            last => self.close(py).and(last).and(Err(PyStopIteration::new_err(()))),
        }
    }

    #[pyo3(signature = (_value, /))]
    fn send(&self, py: Python<'_>, _value: Py<PyAny>) -> PyResult<Py<PyAny>> {
        self.__next__(py)
    }

    #[pyo3(signature = (kind, value = None, _traceback = None, /))]
    fn throw(
        &self,
        kind: Bound<'_, PyAny>,
        value: Option<Bound<'_, PyAny>>,
        _traceback: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        self.close(kind.py()).and(Err(PyErr::from_value(value.unwrap_or(kind))))
    }
}

/// The one wait that a source may have at a time.
struct Reading {
    state: Arc<Mutex<State>>,
    has_given: bool,
}

impl Reading {
    fn begin(shared: &Arc<Mutex<State>>) -> PyResult<Self> {
        let mut state = lock(shared);
        if state.reader.is_some() && state.items.is_some() {
            return Err(PyRuntimeError::new_err(
                "another thread or task is already waiting for the next item",
            ));
        }
        state.reader = Some(Waker::noop().clone());
        Ok(Self { state: shared.clone(), has_given: false })
    }
}

impl State {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        self.reader = Some(context.waker().clone());
        if let Self { items: Some(items), is_cut: false, .. } = self {
            match ready!(items.poll_next_unpin(context)) {
                Some(item) => return Poll::Ready(item),
                None => self.is_complete = true,
            }
        }
        let why = "the rest was cancelled when this was closed, or when a wait for it failed or was given up";
        Poll::Ready(match self.is_complete {
            true => Box::new(|py| Ok(py.None())),
            false => Box::new(move |_| Err(CutShort::new_err(why))),
        })
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let mut state = lock(&self.state);
        state.reader = None;
        state.is_cut |= !self.has_given;
    }
}
