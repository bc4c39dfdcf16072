//! Runs the futures of served streams on the threads that cause their progress, so that a quick one wakes no other thread.
//!
//! What must stay true: no future is polled from within a waker, whose caller may hold a lock. It is polled at the end of
//! [`settle`], or else on the endpoint's [runtime](crate::runtime).

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::AcqRel;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use futures_util::future::BoxFuture;
use tokio::runtime::Handle;

use crate::lock;

thread_local! {
    /// Within `settle`, the tasks that this thread has woken.
    static WOKEN: RefCell<Option<Vec<Turn>>> = const { RefCell::new(None) };
}

/// Polls `future` now, and whenever it is woken. It is dropped if it is woken after `runtime` has shut down.
pub fn spawn(runtime: &Handle, future: BoxFuture<'static, ()>) {
    Turn(Some(Arc::new(Task { future: Some(future).into(), wakes: 1.into(), runtime: runtime.clone() })))
        .take();
}

/// Runs `work`, and then the tasks that it has woken. No lock may be held.
pub fn settle<T>(work: impl FnOnce() -> T) -> T {
    struct Scope(Option<Vec<Turn>>);
    impl Drop for Scope {
        fn drop(&mut self) {
            WOKEN.replace(self.0.take()).into_iter().flatten().for_each(Turn::take);
        }
    }
    // It fails only in a thread that is ending.
    let _scope = WOKEN.try_with(|woken| Scope(woken.replace(Some(Vec::new()))));
    work()
}

struct Task {
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// The wakes that no poll has answered. Whoever raises this from 0 has the turn.
    wakes: AtomicUsize,
    runtime: Handle,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.wakes.fetch_add(1, AcqRel) > 0 {
            return;
        }
        let mut task = Some(self);
        let _ = WOKEN.try_with(|woken| woken.borrow_mut().as_mut().map(|all| all.push(Turn(task.take()))));
        if let Some(runtime) = task.as_ref().map(|task| task.runtime.clone()) {
            let turn = Turn(task);
            runtime.spawn(async move { turn.take() });
        }
    }
}

/// The duty to poll a task. Dropping it ends the task, whose future may hold its own waker.
struct Turn(Option<Arc<Task>>);

impl Turn {
    fn take(mut self) {
        let Some(task) = self.0.take() else { return };
        let (waker, mut answered) = (Waker::from(task.clone()), 1);
        while answered > 0 {
            let mut future = lock(&task.future);
            future.take_if(|it| it.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
            drop(future);
            answered = task.wakes.fetch_sub(answered, AcqRel) - answered;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _future = self.0.take().and_then(|task| lock(&task.future).take());
    }
}
