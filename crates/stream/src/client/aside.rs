//! A thread that keeps a process's streams alive while their own runtimes do not run. It is started by the first stream.

use std::future::pending;
use std::sync::{Arc, Mutex, PoisonError};
use std::{io, thread};

use futures_util::FutureExt;
use lanebreak::fork::PerProcess;
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;

use crate::task::Task;
use crate::timing::HOLD;

/// While no thread can be started, this is the current runtime.
pub fn runtime() -> Handle {
    static RUNTIME: PerProcess<Mutex<Option<Handle>>> = PerProcess::new();
    let mut runtime = RUNTIME.get().lock().unwrap_or_else(PoisonError::into_inner);
    *runtime = runtime.take().or_else(|| start().ok());
    runtime.clone().unwrap_or_else(Handle::current)
}

fn start() -> io::Result<Handle> {
    let (tell, told) = std::sync::mpsc::channel();
    thread::Builder::new().name("lanebreak-pings".into()).spawn(move || {
        lanebreak::layers::this_thread_has_no_io_driver();
        let runtime = Builder::new_current_thread().enable_time().build()?;
        _ = tell.send(runtime.handle().clone());
        runtime.block_on(pending::<io::Result<()>>())
    })?;
    told.recv().map_err(io::Error::other)
}

/// Runs `work` as a task of the current runtime. If it takes long, the thread polls it too.
pub fn spawn_with_help<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    let work = work.map(|output| Arc::new(Mutex::new(Some(output)))).boxed().shared();
    let same = work.clone();
    let help = Task::spawn_on(&runtime(), async { sleep(HOLD).then(|()| same).map(drop).await });
    Task::spawn(async move {
        let (output, _help) = (work.await, help);
        output.lock().unwrap_or_else(PoisonError::into_inner).take().expect("only this task takes it")
    })
}
