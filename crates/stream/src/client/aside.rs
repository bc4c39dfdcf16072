//! A thread that keeps an endpoint's streams alive while their own runtimes do not run. It is started by the first stream.

use std::sync::{Arc, Mutex, PoisonError};

use futures_util::FutureExt;
use lanebreak::Endpoint;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::helper::Helper;
use crate::task::{Task, Tied};
use crate::timing::HOLD;

/// While no thread can be started, this is the current runtime.
pub fn runtime(endpoint: &Endpoint) -> Handle {
    endpoint
        .extension::<Helper>()
        .runtime(|start| endpoint.run_on_worker(start))
        .unwrap_or_else(Handle::current)
}

/// Runs `work` as a task of the current runtime, until the result is dropped. If it takes long, the thread polls it too.
/// It gives `None` if the runtime has shut down.
pub fn spawn_with_help<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    endpoint: &Endpoint,
    work: F,
) -> impl Future<Output = Option<T>> + use<T, F> {
    let work = work.map(|output| Arc::new(Mutex::new(Some(output)))).boxed().shared();
    let same = work.clone();
    let help = Tied::spawn_on(&runtime(endpoint), async { sleep(HOLD).then(|()| same).map(drop).await });
    let task = Task::spawn(work);
    async move {
        let (output, _help) = (task.join().await?, help);
        output.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}
