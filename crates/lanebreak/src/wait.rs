//! Waiting without an executor. The waiting thread reads its own replies, so nobody has to wake it.

use std::cell::RefCell;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::express::Partition;

thread_local! {
    /// While this thread polls a future in [`block_for`]: the partition of the first call that was not ready.
    static AWAITED: RefCell<Option<Option<Partition>>> = const { RefCell::new(None) };
    static SLEEPER: Arc<Sleeper> = Sleeper::new();
}

/// Blocks this thread until `future` is ready, for at most `timeout`. This is what [`Call::wait`](crate::Call::wait)
/// does, for a future of your own that is made of calls.
pub fn block_for<F: Future + ?Sized>(mut future: Pin<&mut F>, timeout: Duration) -> Option<F::Output> {
    let sleeper = SLEEPER.try_with(Arc::clone).unwrap_or_else(|_| Sleeper::new());
    let (waker, began) = (Waker::from(sleeper.clone()), Instant::now());
    loop {
        sleeper.woken.store(false, SeqCst);
        let polling = Polling::begin();
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Some(output);
        }
        if !sleeper.sleep(polling.end(), || timeout.checked_sub(began.elapsed())) {
            return None;
        }
    }
}

pub(crate) fn block_on<F: Future>(future: F) -> F::Output {
    block_for(pin!(future), Duration::MAX).expect("it has no timeout")
}

/// Whether the future that is being polled is that of a blocking thread.
pub(crate) fn is_blocking() -> bool {
    AWAITED.try_with(|awaited| awaited.borrow().is_some()).unwrap_or(false)
}

/// Asks the blocking thread to read `partition` while it waits. It can do so for one. Returns whether it will.
pub(crate) fn read_while_blocked(partition: &Partition) -> bool {
    AWAITED.with_borrow_mut(|awaited| {
        awaited.as_mut().is_some_and(|first| first.get_or_insert_with(|| partition.clone()).is(partition))
    })
}

/// One poll by a blocking thread, which may itself be inside another.
struct Polling(Option<Option<Partition>>);

impl Polling {
    fn begin() -> Self {
        Self(AWAITED.try_with(|awaited| awaited.replace(Some(None))).unwrap_or(None))
    }

    fn end(self) -> Option<Partition> {
        AWAITED.try_with(RefCell::take).ok()??
    }
}

impl Drop for Polling {
    fn drop(&mut self) {
        let _ = AWAITED.try_with(|awaited| awaited.replace(self.0.take()));
    }
}

struct Sleeper {
    thread: Thread,
    woken: AtomicBool,
    /// The partition on whose socket the thread is asleep.
    leads: Mutex<Option<Partition>>,
}

impl Sleeper {
    fn new() -> Arc<Self> {
        Arc::new(Self { thread: thread::current(), woken: false.into(), leads: Mutex::default() })
    }

    /// Returns `true` once the thread has been woken, and `false` once no time is `left`.
    fn sleep(&self, partition: Option<Partition>, left: impl Fn() -> Option<Duration>) -> bool {
        let partition = partition.filter(|partition| !partition.lanes().is_closed());
        let mut leader = partition.as_ref().and_then(Partition::lead);
        let _summons = partition.as_ref().filter(|_| leader.is_none()).map(Partition::summon);
        while !self.woken.load(SeqCst) {
            let Some(left) = left() else { return false };
            leader.take_if(|_| partition.as_ref().is_some_and(|partition| partition.lanes().is_closed()));
            let Some(leader) = &leader else {
                thread::park_timeout(left);
                continue;
            };
            *self.leads() = partition.clone();
            if !self.woken.load(SeqCst) {
                leader.sleep(left);
            }
            *self.leads() = None;
            leader.read();
        }
        true
    }

    fn leads(&self) -> MutexGuard<'_, Option<Partition>> {
        self.leads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.woken.store(true, SeqCst);
        let leads = self.leads().take();
        leads.map_or_else(|| self.thread.unpark(), |partition| partition.ring_leader());
    }
}
