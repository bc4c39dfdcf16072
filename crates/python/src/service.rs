//! Services. `_native.pyi` documents them for Python.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};

use crate::endpoint::wrong_type;
use crate::error;
use crate::fork::ThisProcess;
use crate::loan::Loans;
use crate::sequence::listed;
use crate::source::Source;

/// A set of servers that are called as one: `"dns:HOST:PORT"`, `"srv:NAME"`, `"file:PATH"`, or a list of `HOST:PORT`.
#[pyclass(frozen, module = "lanebreak")]
pub struct Service(pub ThisProcess<lanebreak::Service>);

/// A way to choose a member of a `Service`. It goes wherever a peer does.
#[pyclass(frozen, module = "lanebreak")]
pub struct Choice(pub ThisProcess<lanebreak::Choice>);

/// A `Choice` whose calls are hedged.
#[pyclass(frozen, module = "lanebreak")]
pub struct WithBackup(pub ThisProcess<lanebreak::WithBackup>);

#[pymethods]
impl Service {
    #[new]
    fn new(py: Python<'_>, members: &Bound<'_, PyAny>) -> PyResult<Self> {
        // A first lookup that fails is logged.
        py.import("lanebreak._janitor")?.call_method0("ensure_running")?;
        let service = if let Ok(text) = members.cast::<PyString>() {
            let text = text.to_str()?;
            py.detach(|| text.parse())
        } else {
            let members: Vec<String> = listed(members)?;
            py.detach(|| lanebreak::Service::new(members))
        };
        Ok(Self(ThisProcess::new(service.map_err(error::setup)?)))
    }

    fn by_key(&self, key: &Bound<'_, PyAny>) -> PyResult<Choice> {
        Ok(Choice(ThisProcess::new(self.0.get()?.by_key(bytes_of(key)?))))
    }

    fn any(&self) -> PyResult<Choice> {
        Ok(Choice(ThisProcess::new(self.0.get()?.any())))
    }

    fn member(&self, name: &str) -> PyResult<Choice> {
        Ok(Choice(ThisProcess::new(self.0.get()?.member(name))))
    }

    fn members(&self) -> PyResult<Vec<String>> {
        Ok(self.0.get()?.members().to_vec())
    }

    fn changes(&self) -> PyResult<Source> {
        let mut changes = self.0.get()?.changes();
        let lists = futures_util::stream::poll_fn(move |context| changes.poll_next(context).map(Some));
        Ok(Source::new(Loans::default(), lists, |py, members| members.to_vec().into_py_any(py)))
    }

    fn changes_async<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        py.import("lanebreak._asyncio")?.call_method1("Each", (self.changes()?,))
    }

    fn members_for(&self, key: &Bound<'_, PyAny>, count: usize) -> PyResult<Vec<String>> {
        Ok(self.0.get()?.members_for(bytes_of(key)?, count))
    }

    fn set_members(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = listed)] members: Vec<String>,
    ) -> PyResult<()> {
        let service = self.0.get()?;
        py.detach(|| service.set_members(members)).map_err(error::setup)
    }

    fn __repr__(&self) -> PyResult<String> {
        Ok(format!("{:?}", self.0.get()?))
    }
}

#[pymethods]
impl Choice {
    fn or_next(&self) -> PyResult<Self> {
        Ok(Self(ThisProcess::new(self.0.get()?.clone().or_next())))
    }

    fn with_backup(&self) -> PyResult<WithBackup> {
        Ok(WithBackup(ThisProcess::new(self.0.get()?.clone().with_backup())))
    }
}

/// A number is refused, since other languages could not know how it was turned into bytes.
fn bytes_of<'a>(key: &'a Bound<'_, PyAny>) -> PyResult<&'a [u8]> {
    match (key.cast::<PyBytes>(), key.cast::<PyString>()) {
        (Ok(bytes), _) => Ok(bytes.as_bytes()),
        (_, Ok(text)) => Ok(text.to_str()?.as_bytes()),
        _ => Err(wrong_type("a key is a str or bytes", key)),
    }
}
