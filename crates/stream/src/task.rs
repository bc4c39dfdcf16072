//! A task that does not outlive its owner, and what becomes of tasks when their runtime shuts down.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::task::coop::unconstrained;

/// Whether the current runtime has begun to drop its tasks. Its other workers go on for a moment, and may take a channel whose
/// producer was dropped for one that has ended. So no clean end is sent without this check, which must follow that end.
pub fn is_shutting_down() -> bool {
    // Tokio refuses new tasks before it drops the first, and has no other way to tell.
    unconstrained(tokio::spawn(async {})).now_or_never().is_some_and(|ended| ended.is_err())
}

/// It runs whether or not its owner is polled. Dropping this cancels it.
pub struct Task<T>(JoinHandle<T>);

impl<T: Send + 'static> Task<T> {
    pub fn spawn(future: impl Future<Output = T> + Send + 'static) -> Self {
        Self(tokio::spawn(future))
    }

    /// `None` if its runtime has shut down.
    pub async fn join(mut self) -> Option<T> {
        (&mut self.0).await.ok()
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A [`Task`] whose future is gone by the time that this has been dropped. An endpoint that it holds would otherwise stay open
/// until its runtime came to it.
pub struct Tied<T> {
    task: Task<Option<T>>,
    future: Arc<Mutex<Option<BoxFuture<'static, T>>>>,
}

impl<T: Send + 'static> Tied<T> {
    pub fn spawn_on(runtime: &Handle, future: impl Future<Output = T> + Send + 'static) -> Self {
        let future = Arc::new(Mutex::new(Some(future.boxed())));
        let same = future.clone();
        let task = Task(runtime.spawn(poll_fn(move |context| {
            let mut future = same.lock().unwrap_or_else(PoisonError::into_inner);
            future.as_mut().map_or(Poll::Ready(None), |future| future.poll_unpin(context).map(Some))
        })));
        Self { task, future }
    }

    /// `None` if its runtime has shut down.
    pub async fn join(mut self) -> Option<T> {
        (&mut self.task.0).await.ok()?
    }
}

impl<T> Drop for Tied<T> {
    fn drop(&mut self) {
        // A waker that the future calls may drop anything.
        if tokio::task::try_id() != Some(self.task.0.id()) {
            let _future = self.future.lock().unwrap_or_else(PoisonError::into_inner).take();
        }
    }
}
