//! Waiting without an executor. The waiting thread reads its own replies, so nobody has to wake it.

use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use lanebreak_udp::Doorbell;

use crate::lanes::express::{Leader, Partition, ReadRequest};

thread_local! {
    /// Set while this thread polls a future in [`block_for`].
    static BLOCKED: RefCell<Option<Blocked>> = const { RefCell::new(None) };
    /// Taken out while it is in use, since one wait may be inside another.
    static SLEEPER: Cell<Option<Arc<Sleeper>>> = const { Cell::new(None) };
}

/// Blocks this thread until `future` is ready, for at most `timeout`. This is what [`Call::wait`](crate::Call::wait)
/// does, for a future of your own that is made of calls.
pub fn block_for<F: Future + ?Sized>(mut future: Pin<&mut F>, timeout: Duration) -> Option<F::Output> {
    let sleeper = SLEEPER.try_with(Cell::take).ok().flatten().unwrap_or_else(Sleeper::new);
    let (waker, began) = (Waker::from(sleeper.clone()), Instant::now());
    let output = loop {
        sleeper.woken.store(false, SeqCst);
        let polling = Polling::begin(!timeout.is_zero());
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            break Some(output);
        }
        if began.elapsed() >= timeout
            || !sleeper.sleep(polling.end(), || timeout.checked_sub(began.elapsed()))
        {
            break None;
        }
    };
    let _ = SLEEPER.try_with(|kept| kept.set(Some(sleeper)));
    output
}

pub(crate) fn block_on<F: Future>(future: F) -> F::Output {
    block_for(pin!(future), Duration::MAX).expect("it has no timeout")
}

/// If the future that is being polled is that of a blocking thread: whether that thread has time to wait.
pub(crate) fn blocking_thread_has_time() -> Option<bool> {
    BLOCKED.try_with(|blocked| Some(blocked.borrow().as_ref()?.has_time)).ok()?
}

/// Asks the blocking thread to read `partition` while it waits. It can do so for one. Returns whether it will.
pub(crate) fn read_while_blocked(partition: &Partition) -> bool {
    let first_is_this =
        |blocked: &mut Blocked| blocked.reads.get_or_insert_with(|| partition.clone()).is(partition);
    BLOCKED.with_borrow_mut(|blocked| blocked.as_mut().is_some_and(first_is_this))
}

struct Blocked {
    has_time: bool,
    /// The partition of the first call that was not ready.
    reads: Option<Partition>,
}

/// One poll by a blocking thread. It keeps what it has displaced, since it may itself be inside another.
struct Polling(Option<Blocked>);

impl Polling {
    fn begin(has_time: bool) -> Self {
        Self(
            BLOCKED
                .try_with(|blocked| blocked.replace(Some(Blocked { has_time, reads: None })))
                .unwrap_or(None),
        )
    }

    fn end(self) -> Option<Partition> {
        BLOCKED.try_with(RefCell::take).ok()??.reads
    }
}

impl Drop for Polling {
    fn drop(&mut self) {
        let _ = BLOCKED.try_with(|blocked| blocked.replace(self.0.take()));
    }
}

struct Sleeper {
    thread: Thread,
    woken: AtomicBool,
    /// Wakes the thread while it is asleep on a socket.
    doorbell: Mutex<Option<Arc<Doorbell>>>,
}

impl Sleeper {
    fn new() -> Arc<Self> {
        Arc::new(Self { thread: thread::current(), woken: false.into(), doorbell: Mutex::default() })
    }

    /// Returns `true` once the thread has been woken, and `false` once no time is `left`.
    fn sleep(&self, partition: Option<Partition>, left: impl Fn() -> Option<Duration>) -> bool {
        let partition = partition.filter(|partition| !partition.lanes().is_closed());
        let mut leader = partition.as_ref().and_then(Leader::new);
        let _request = partition.as_ref().filter(|_| leader.is_none()).map(ReadRequest::new);
        while !self.woken.load(SeqCst) {
            let Some(left) = left() else { return false };
            leader.take_if(|_| partition.as_ref().is_some_and(|partition| partition.lanes().is_closed()));
            let Some(leader) = &leader else {
                thread::park_timeout(left);
                continue;
            };
            *self.doorbell() = Some(leader.doorbell.clone());
            if !self.woken.load(SeqCst) {
                leader.sleep(left);
            }
            *self.doorbell() = None;
            leader.read();
        }
        true
    }

    fn doorbell(&self) -> MutexGuard<'_, Option<Arc<Doorbell>>> {
        self.doorbell.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.woken.store(true, SeqCst);
        let doorbell = self.doorbell().take();
        doorbell.map_or_else(|| self.thread.unpark(), |doorbell| doorbell.ring());
    }
}
