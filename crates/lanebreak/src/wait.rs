//! Waiting without an executor: poll for about as long as a call takes, then sleep.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::Polling;

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Calls `poll` until it is ready. While this thread is awake it passes no context, so that nobody pays to
/// wake it.
pub(crate) fn block_on<T>(polling: Polling, mut poll: impl FnMut(Option<&mut Context<'_>>) -> Poll<T>) -> T {
    let awake = Duration::from_micros(if polling == Polling::Briefly { 200 } else { 2_000 });
    let began = Instant::now();
    while began.elapsed() < awake {
        if let Poll::Ready(output) = poll(None) {
            return output;
        }
        if polling == Polling::Forever { std::hint::spin_loop() } else { thread::yield_now() }
    }

    let waker = waker();
    loop {
        match poll(Some(&mut Context::from_waker(&waker))) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::park(),
        }
    }
}

/// Unparks this thread.
pub(crate) fn waker() -> Waker {
    let new_waker = || Waker::from(Arc::new(Unpark(thread::current())));
    thread_local!(static WAKER: std::cell::OnceCell<Waker> = const { std::cell::OnceCell::new() });
    WAKER.try_with(|waker| waker.get_or_init(new_waker).clone()).unwrap_or_else(|_| new_waker())
}
