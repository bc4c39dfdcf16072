//! Whether a Tokio runtime can wait for sockets. Tokio tells that only by panicking if it cannot.
//!
//! What must stay true: asking does the application no harm. So nobody asks where a panic would abort, and a runtime
//! is then taken to have no I/O. Elsewhere each runtime is asked once, and the panic is kept from the application's hook.
//! The hook cannot be changed while it runs, and it may be waiting for a call. So a thread of its own does the asking.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::BorrowedFd;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::{Handle, Id};

use crate::per_process::PerProcess;

/// How long a call waits for the answer. It goes on without, and asks again when it is next polled.
pub(super) const CALLS_PATIENCE: Duration = Duration::from_millis(50);
/// A handler's runtime is offered the sockets only once, when the handler is added.
pub(super) const HANDLERS_PATIENCE: Duration = Duration::from_secs(1);
/// The answers of so many runtimes are remembered.
const MAX_RUNTIMES: usize = 256;

type Hook = Box<dyn Fn(&PanicHookInfo<'_>) + Send + Sync>;

struct Question {
    runtime: Id,
    at: Instant,
    answer: Option<bool>,
}

static QUESTIONS: PerProcess<Mutex<VecDeque<Question>>> = PerProcess::new();
static ANSWERED: PerProcess<Condvar> = PerProcess::new();
/// Held while the hook is swapped.
static ONE_AT_A_TIME: PerProcess<Mutex<()>> = PerProcess::new();
thread_local! {
    /// Spares calls the lock of the questions.
    static LAST_ANSWER: Cell<Option<(Id, bool)>> = const { Cell::new(None) };
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

/// Asks by giving `runtime` a copy of `socket` for a moment. Until the answer has come, that is no.
pub(super) fn is_enabled(runtime: &Handle, socket: BorrowedFd<'_>, patience: Duration) -> bool {
    let known = LAST_ANSWER.get().filter(|(id, _)| *id == runtime.id()).map(|(_, answer)| answer);
    let ask_now = || {
        let copy = socket.try_clone_to_owned().ok()?;
        let register = || drop(tokio::net::UdpSocket::from_std(copy.into()));
        let answer = ask(runtime, cfg!(panic = "unwind"), patience, register)?;
        LAST_ANSWER.set(Some((runtime.id(), answer)));
        Some(answer)
    };
    known.or_else(ask_now).unwrap_or(false)
}

/// Whether `register`, which gives a socket to the current runtime, returns. Nobody waits to learn that for longer
/// than `patience` from when the runtime was first asked.
fn ask(
    runtime: &Handle,
    panics_unwind: bool,
    patience: Duration,
    register: impl FnOnce() + Send + 'static,
) -> Option<bool> {
    let mut questions = QUESTIONS.get().lock().unwrap_or_else(PoisonError::into_inner);
    if !questions.iter().any(|question| question.runtime == runtime.id()) {
        let (asked, question) =
            (runtime.clone(), Question { runtime: runtime.id(), at: Instant::now(), answer: None });
        let find_out = move || {
            let _entered = asked.enter();
            answer(asked.id(), panics_unwind && unheard(register).is_some(), panics_unwind);
        };
        thread::Builder::new().name("lb-ask-tokio".into()).spawn(find_out).ok()?;
        questions.truncate(MAX_RUNTIMES - 1);
        questions.push_front(question);
    }
    loop {
        let question = questions.iter().find(|question| question.runtime == runtime.id())?;
        if question.answer.is_some() {
            return question.answer;
        }
        let left = patience.checked_sub(question.at.elapsed())?;
        questions = ANSWERED.get().wait_timeout(questions, left).unwrap_or_else(PoisonError::into_inner).0;
    }
}

fn answer(runtime: Id, has_io: bool, panics_unwind: bool) {
    let mut questions = QUESTIONS.get().lock().unwrap_or_else(PoisonError::into_inner);
    questions
        .iter_mut()
        .filter(|question| question.runtime == runtime)
        .for_each(|it| it.answer = Some(has_io));
    drop(questions);
    ANSWERED.get().notify_all();
    if !has_io {
        let advice =
            if panics_unwind { "use `enable_io`" } else { "if it can, say so with `Builder::tokio_has_io`" };
        tracing::warn!("a Tokio runtime is not known to wait for sockets, so calls will be slower: {advice}");
    }
}

/// Runs `work`, or gives `None` if it panics. Meanwhile the hook hears only of other threads' panics.
fn unheard<T>(work: impl FnOnce() -> T) -> Option<T> {
    let _alone = ONE_AT_A_TIME.get().lock().unwrap_or_else(PoisonError::into_inner);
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
