//! The cache's client. Each operation gives a result for every key, and the first error that made one a miss.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use lanebreak::{CallError, Failure, Refusal};
use lanebreak_cache::{Client, Error, Options, Stats};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::endpoint::call_timeout;
use crate::exit::shielded;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::operation::Operation;
use crate::sequence::listed;
use crate::service::Service;
use crate::settings::Settings;
use crate::{error, lock, message};

/// `None` once it has been closed, since Python may keep this for long after.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct CacheClient(ThisProcess<Mutex<Option<Arc<Client>>>>);

const CLOSED: CallError = CallError::new(None, Failure::NotExecuted(Refusal::Closed));

#[pymethods]
impl CacheClient {
    #[classattr]
    const IMMUTABLE_PREFIX: &str = lanebreak_cache::IMMUTABLE_PREFIX;

    #[new]
    fn new(
        py: Python<'_>,
        servers: &Bound<'_, PyAny>,
        timeout: Option<f64>,
        streams: Option<usize>,
        settings: &Settings,
    ) -> PyResult<Self> {
        let timeout = timeout.map_or(Ok(Options::default().timeout), call_timeout)?;
        let (options, builder) = (Options { timeout, streams }, || settings.builder());
        let client = if let Ok(service) = servers.cast::<Service>() {
            let service = service.get().0.get()?;
            py.detach(|| Client::of_service(service, options, builder))
        } else {
            let servers: Vec<String> = listed(servers)?;
            py.detach(|| Client::new(&servers, options, builder))
        };
        Ok(Self(ThisProcess::new(Some(Arc::new(client.map_err(error::setup)?)).into())))
    }

    fn server_of(&self, py: Python<'_>, key: &str) -> PyResult<String> {
        let client = self.open()?.ok_or_else(|| shielded(py, || error::call(py, &CLOSED, None)))?;
        Ok(client.server_of(key).to_owned())
    }

    fn exists(&self, #[pyo3(from_py_with = listed)] keys: Vec<String>) -> PyResult<Operation> {
        let work = ask(self.open()?, keys.len(), |client| async move { client.exists(keys).await });
        Ok(batch(Loans::default(), work, |found| found))
    }

    fn delete(&self, #[pyo3(from_py_with = listed)] keys: Vec<String>) -> PyResult<Operation> {
        let work = ask(self.open()?, keys.len(), |client| async move { client.delete(keys).await });
        Ok(batch(Loans::default(), work, |found| found))
    }

    fn get(
        &self,
        #[pyo3(from_py_with = listed)] keys: Vec<String>,
        #[pyo3(from_py_with = listed)] buffers: Vec<Bound<'_, PyAny>>,
    ) -> PyResult<Operation> {
        let (client, mut loans) = (self.open()?, Loans::default());
        let wanted = pair(keys, buffers, |buffer| loans.scatter(buffer))?;
        let work = ask(client, wanted.len(), |client| async move { client.get(wanted).await });
        Ok(batch(loans, work, |room| room.is_some()))
    }

    fn load(&self, #[pyo3(from_py_with = listed)] keys: Vec<String>) -> PyResult<Operation> {
        let work = ask(self.open()?, keys.len(), |client| async move { client.load(keys).await });
        Ok(Operation::new(Loans::default(), work, |py, results| {
            let error = first_error(&results);
            let view = |result: Result<Option<_>, _>| {
                result.ok().flatten().map(|value| message::view(py, value)).transpose()
            };
            (results.into_iter().map(view).collect::<PyResult<Vec<_>>>()?, error).into_py_any(py)
        }))
    }

    fn clear(&self) -> PyResult<Operation> {
        let work = ask(self.open()?, 1, |client| async move { vec![client.clear().await] });
        Ok(batch(Loans::default(), work, |()| true))
    }

    /// Of the servers that answer.
    fn stats(&self) -> PyResult<Operation> {
        let client = self.open()?;
        let work = async move {
            let Some(client) = client else { return (BTreeMap::new(), Some(CLOSED.to_string())) };
            let (names, results): (Vec<_>, Vec<_>) = client.stats().await.into_iter().unzip();
            let error = first_error(&results);
            let figures = |stats: Stats| BTreeMap::from(stats.by_name());
            let answers = names
                .into_iter()
                .zip(results)
                .filter_map(|(name, stats)| Some((name.to_owned(), figures(stats.ok()?))));
            (BTreeMap::from_iter(answers), error)
        };
        Ok(Operation::new(Loans::default(), work, |py, summary| summary.into_py_any(py)))
    }

    fn set(
        &self,
        #[pyo3(from_py_with = listed)] keys: Vec<String>,
        #[pyo3(from_py_with = listed)] buffers: Vec<Bound<'_, PyAny>>,
    ) -> PyResult<Operation> {
        let (mut loans, client) = (Loans::of(&buffers), self.open()?);
        let values = pair(keys, buffers, |buffer| loans.payload(buffer))?;
        let work = ask(client, values.len(), |client| async move { client.set(values).await });
        Ok(batch(loans, work, |()| true))
    }

    fn close(&self, py: Python<'_>) {
        if let (Ok(shared), Ok(Some(client))) = (self.0.get(), self.open()) {
            py.detach(move || {
                // First, so that a second thread which closes it also waits.
                client.close();
                lock(shared).take();
            });
        }
    }
}

impl CacheClient {
    fn open(&self) -> PyResult<Option<Arc<Client>>> {
        Ok(lock(self.0.get()?).clone())
    }
}

/// Without a client, each of the `keys` fails.
async fn ask<T, F: Future<Output = Vec<Result<T, Error>>>>(
    client: Option<Arc<Client>>,
    keys: usize,
    work: impl FnOnce(Arc<Client>) -> F,
) -> Vec<Result<T, Error>> {
    match client {
        Some(client) => work(client).await,
        None => (0..keys).map(|_| Err(CLOSED.into())).collect(),
    }
}

fn pair<T>(
    keys: Vec<String>,
    buffers: Vec<Bound<'_, PyAny>>,
    mut lend: impl FnMut(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<(String, T)>> {
    if keys.len() != buffers.len() {
        let counts = format!("{} keys and {} buffers", keys.len(), buffers.len());
        return Err(PyValueError::new_err(format!("{counts}: give one buffer for each key")));
    }
    keys.into_iter().zip(buffers).map(|(key, buffer)| Ok((key, lend(&buffer)?))).collect()
}

fn first_error<T>(results: &[Result<T, Error>]) -> Option<String> {
    results.iter().find_map(|result| result.as_ref().err()).map(Error::to_string)
}

fn batch<T: 'static>(
    loans: Loans,
    work: impl Future<Output = Vec<Result<T, Error>>> + Send + 'static,
    succeeded: fn(T) -> bool,
) -> Operation {
    let summary = async move {
        let results = work.await;
        let error = first_error(&results);
        (results.into_iter().map(|result| result.is_ok_and(succeeded)).collect::<Vec<_>>(), error)
    };
    Operation::new(loans, summary, |py, summary| summary.into_py_any(py))
}
