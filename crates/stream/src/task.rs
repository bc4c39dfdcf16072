//! A task that does not outlive its owner, and what becomes of tasks when their runtime shuts down.

use futures_util::FutureExt;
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

    pub fn spawn_on(runtime: &Handle, future: impl Future<Output = T> + Send + 'static) -> Self {
        Self(runtime.spawn(future))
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
