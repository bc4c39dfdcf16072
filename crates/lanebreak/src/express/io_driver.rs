//! Whether a Tokio runtime can wait for sockets. Tokio tells that only by panicking if it cannot.
//!
//! What must stay true: asking does the application no harm. So nobody asks where a panic would abort, and a runtime
//! is then taken to have no I/O. Elsewhere each runtime is asked once, and the panic is kept from the application's hook.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::BorrowedFd;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::{Arc, Mutex, PoisonError};

use tokio::runtime::{Handle, Id};

/// The answers of so many runtimes are remembered.
const MAX_RUNTIMES: usize = 256;

type Hook = Box<dyn Fn(&PanicHookInfo<'_>) + Send + Sync>;

static ANSWERS: Mutex<VecDeque<(Id, bool)>> = Mutex::new(VecDeque::new());
thread_local! {
    /// Spares calls the lock above, which a `fork` could catch held.
    static LAST_ANSWER: Cell<Option<(Id, bool)>> = const { Cell::new(None) };
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

/// Asks by giving `runtime` a copy of `socket` for a moment.
pub(super) fn is_enabled(runtime: &Handle, socket: BorrowedFd<'_>) -> bool {
    let known = LAST_ANSWER.get().filter(|(id, _)| *id == runtime.id()).map(|(_, answer)| answer);
    // A thread that is panicking may not change the hook.
    let ask_now = || {
        let copy = socket.try_clone_to_owned().ok().filter(|_| !std::thread::panicking())?;
        let register = || drop(tokio::net::UdpSocket::from_std(copy.into()));
        let answer = ask(runtime, cfg!(panic = "unwind"), register);
        LAST_ANSWER.set(Some((runtime.id(), answer)));
        Some(answer)
    };
    known.or_else(ask_now).unwrap_or(false)
}

/// Whether `register`, which gives a socket to the current runtime, returns.
fn ask(runtime: &Handle, panics_unwind: bool, register: impl FnOnce()) -> bool {
    let mut answers = ANSWERS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(&(_, answer)) = answers.iter().find(|(id, _)| *id == runtime.id()) {
        return answer;
    }
    let _entered = runtime.enter();
    let answer = panics_unwind && unheard(register).is_some();
    answers.truncate(MAX_RUNTIMES - 1);
    answers.push_front((runtime.id(), answer));
    drop(answers);
    if !answer {
        let advice =
            if panics_unwind { "use `enable_io`" } else { "if it can, say so with `Builder::tokio_has_io`" };
        tracing::warn!("a Tokio runtime is not known to wait for sockets, so calls will be slower: {advice}");
    }
    answer
}

/// Runs `work`, or gives `None` if it panics. Meanwhile the hook hears only of other threads' panics.
fn unheard<T>(work: impl FnOnce() -> T) -> Option<T> {
    let theirs = Arc::new(Mutex::new(None::<Hook>));
    let passed_on = theirs.clone();
    let ours: Hook = Box::new(move |info| {
        if !IS_ASKING.get() {
            passed_on.lock().unwrap_or_else(PoisonError::into_inner).iter().for_each(|hook| hook(info));
        }
    });
    let address = |hook: &Hook| std::ptr::from_ref(&**hook).addr();
    let (ours_at, mut kept) = (address(&ours), theirs.lock().unwrap_or_else(PoisonError::into_inner));
    *kept = Some(panic::take_hook());
    drop(kept);
    panic::set_hook(ours);
    IS_ASKING.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work)).ok();
    IS_ASKING.set(false);
    // The application may have set another hook meanwhile, which then stays.
    let current = panic::take_hook();
    let is_ours = address(&current) == ours_at && Arc::strong_count(&theirs) > 1;
    let original = is_ours.then(|| theirs.lock().unwrap_or_else(PoisonError::into_inner).take());
    panic::set_hook(original.flatten().unwrap_or(current));
    result
}

#[cfg(test)]
#[path = "io_driver_tests.rs"]
mod tests;
