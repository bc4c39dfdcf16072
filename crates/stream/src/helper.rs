//! A runtime on a thread of the library's own, for work that cannot wait for the application's. Its first use starts it.

use std::future::pending;
use std::sync::{Mutex, PoisonError};
use std::{io, thread};

use lanebreak::fork::PerProcess;
use tokio::runtime::{Builder, Handle};

pub struct Helper {
    name: &'static str,
    runtime: PerProcess<Mutex<Option<Handle>>>,
}

impl Helper {
    pub const fn named(name: &'static str) -> Self {
        Self { name, runtime: PerProcess::new() }
    }

    /// `None` while no thread can be started.
    pub fn runtime(&'static self) -> Option<Handle> {
        let mut runtime = self.runtime.get().lock().unwrap_or_else(PoisonError::into_inner);
        *runtime = runtime.take().or_else(|| self.start().ok());
        runtime.clone()
    }

    fn start(&self) -> io::Result<Handle> {
        let (tell, told) = std::sync::mpsc::channel();
        thread::Builder::new().name(self.name.into()).spawn(move || {
            lanebreak::layers::this_thread_has_no_io_driver();
            let runtime = Builder::new_current_thread().enable_time().build()?;
            _ = tell.send(runtime.handle().clone());
            runtime.block_on(pending::<io::Result<()>>())
        })?;
        told.recv().map_err(io::Error::other)
    }
}
