//! The completion queue.
//!
//! What must stay true: while anything is ready, either the bell has been rung or a thread is draining. No operation is
//! polled or dropped under the queue's lock, since that may run any waker.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use lanebreak::Reader;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use crate::{HeldSignals, Operation};

/// How many descriptors one pass attends to.
const MAX_EVENTS: usize = 16;
/// Older kernels take no timeout of more than 2^31 ms.
const LONGEST_SLEEP: Duration = Duration::from_secs(1 << 20);

/// A token, and the output that goes with it. An operation that was cancelled before its work had ended has none.
pub type Completion<T> = (u64, Option<T>);

/// An operation's token and its serial number, since tokens need not differ.
type Key = (u64, u64);

/// Collects completions for an event loop, or for a pool of threads.
///
/// Its [descriptor](AsFd) becomes readable when there may be something to [`drain`](Self::drain). A drain that leaves something
/// signals it anew, so it may be watched for edges too. If nobody drains, the endpoint's own thread reads its packets.
pub struct Queue<T> {
    /// Watches the bell and the readers. It is edge-triggered, since a level would wake every thread of a pool.
    epoll: OwnedFd,
    bell: OwnedFd,
    serials: AtomicU64,
    /// Held by the one thread that polls, under [`Polling::Busy`](lanebreak::Polling::Busy).
    spinning: Mutex<()>,
    state: Mutex<State<T>>,
}

struct State<T> {
    submitted: BTreeMap<Key, Arc<Submitted<T>>>,
    /// The operations that are worth polling.
    woken: VecDeque<Key>,
    posted: VecDeque<(u64, T)>,
    /// Those two lists take turns, so that a call's end never waits behind a backlog of requests.
    is_posts_turn: bool,
    readers: Arc<[Arc<Reader>]>,
    /// Somebody is about to look at what is ready, so the bell need not be rung.
    is_expected: bool,
    is_closed: bool,
}

struct Submitted<T> {
    operation: Mutex<Operation<T>>,
    waker: Waker,
}

impl<T: Send + 'static> Queue<T> {
    /// An empty queue.
    pub fn new() -> io::Result<Arc<Self>> {
        let queue = Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            serials: AtomicU64::new(0),
            spinning: Mutex::default(),
            state: Mutex::new(State {
                submitted: BTreeMap::new(),
                woken: VecDeque::new(),
                posted: VecDeque::new(),
                is_posts_turn: false,
                readers: Arc::default(),
                is_expected: false,
                is_closed: false,
            }),
        };
        queue.watch(&queue.bell)?;
        Ok(Arc::new(queue))
    }

    /// Has whoever drains read these packets too, until their endpoint closes. That saves waking a second thread for each.
    pub fn read_with(&self, reader: Reader) -> io::Result<()> {
        let mut state = lock(&self.state);
        self.watch(&reader)?;
        state.readers = state.readers.iter().cloned().chain([Arc::new(reader)]).collect();
        Ok(())
    }

    /// Has `operation` complete here, once. Returns whether its completion is ready already.
    pub fn submit(self: &Arc<Self>, token: u64, operation: Operation<T>) -> bool {
        let key = (token, self.serials.fetch_add(1, Relaxed));
        let waker = Waker::from(Arc::new(Ringer(Arc::downgrade(self), key)));
        let submitted = Arc::new(Submitted { operation: operation.into(), waker });
        lock(&self.state).submitted.insert(key, submitted.clone());
        let is_ready = submitted.poll();
        if is_ready {
            self.wake(key);
        }
        is_ready
    }

    /// Adds a completion that nobody has submitted, such as an incoming request. A closed queue drops it.
    pub fn post(&self, token: u64, output: T) {
        let mut state = lock(&self.state);
        if !state.is_closed {
            state.posted.push_back((token, output));
            self.announce(state);
        }
    }

    /// Cancels every operation that has this token. Each still completes, once its memory has been returned.
    pub fn cancel(&self, token: u64) {
        for (key, submitted) in self.with_token(token) {
            // An output that has arrived is kept.
            submitted.poll();
            lock(&submitted.operation).cancel();
            self.wake(key);
        }
    }

    /// Drops every operation that has this token, with no completion. So it is only for those that have no loans.
    pub fn forget(&self, token: u64) {
        for (key, _dropped_without_the_lock) in self.with_token(token) {
            lock(&self.state).submitted.remove(&key);
        }
    }

    /// Reads packets, and takes up to `most` completions. If there is none it waits, for at most `timeout`, unless the queue
    /// [has ended](Self::has_ended) or a signal comes. Any number of threads may do so at once, and a completion wakes one.
    pub fn drain(&self, most: usize, timeout: Duration) -> Vec<Completion<T>> {
        self.drain_with(most, timeout, None)
    }

    /// Like [`drain`](Self::drain), which notices a signal only while it sleeps. This misses none.
    pub fn drain_until_signal(
        &self,
        most: usize,
        timeout: Duration,
        signals: &HeldSignals,
    ) -> Vec<Completion<T>> {
        self.drain_with(most, timeout, Some(signals))
    }

    fn drain_with(
        &self,
        most: usize,
        timeout: Duration,
        signals: Option<&HeldSignals>,
    ) -> Vec<Completion<T>> {
        let (began, mut left) = (Instant::now(), timeout);
        let mut seat = None;
        loop {
            let readers = lock(&self.state).readers.clone();
            seat =
                seat.or_else(|| self.spinning.try_lock().ok()).filter(|_| readers.iter().any(|it| it.spin()));
            drop(readers);
            let Ok(has_more) = self.read(if seat.is_some() { Duration::ZERO } else { left }, signals) else {
                return Vec::new();
            };
            // An event loop polls for as long as its descriptor stays readable.
            let completions = self.take(most, has_more || seat.is_some() && timeout.is_zero());
            left = timeout.saturating_sub(began.elapsed());
            if !completions.is_empty() || left.is_zero() || self.has_ended() {
                return completions;
            }
        }
    }

    /// Drops what has been posted, now and from now on. Operations still complete.
    pub fn close(&self) {
        let mut state = lock(&self.state);
        state.is_closed = true;
        let posted = mem::take(&mut state.posted);
        drop((state, posted));
        self.ring();
    }

    /// Whether it has been closed.
    pub fn is_closed(&self) -> bool {
        lock(&self.state).is_closed
    }

    /// Whether it has been closed, and every completion taken. Its descriptor then stays readable.
    pub fn has_ended(&self) -> bool {
        lock(&self.state).has_ended()
    }

    /// Sleeps until a descriptor is ready, and reads for those that are. Returns whether more may be. Only a signal makes it fail.
    fn read(&self, timeout: Duration, signals: Option<&HeldSignals>) -> io::Result<bool> {
        let sleep = Timespec::try_from(timeout.min(LONGEST_SLEEP));
        let mut events = [MaybeUninit::uninit(); MAX_EVENTS];
        let events = match signals {
            Some(signals) => signals.wait(self.epoll.as_fd(), &mut events, timeout)?,
            None => epoll::wait(&self.epoll, &mut events, sleep.ok().as_ref())?.0,
        };
        let mut state = lock(&self.state);
        state.is_expected = true;
        let readers = state.readers.clone();
        drop(state);
        for reader in
            readers.iter().filter(|reader| events.iter().any(|event| event.data.u64() == key_of(reader)))
        {
            if !reader.read() {
                // A child of `fork` may keep the descriptor open. It fails if another thread came first.
                let _ = epoll::delete(&self.epoll, reader);
                let mut state = lock(&self.state);
                state.readers = state.readers.iter().filter(|it| !Arc::ptr_eq(it, reader)).cloned().collect();
            }
        }
        Ok(events.len() == MAX_EVENTS)
    }

    /// A thread that leaves something for the others, be it only the news of the end, wakes the next.
    fn take(&self, most: usize, has_more: bool) -> Vec<Completion<T>> {
        let (mut completions, mut state) = (Vec::new(), lock(&self.state));
        // An operation may wake itself, so what becomes ready meanwhile is left for the next pass.
        for _ in 0..state.ready() {
            if completions.len() == most {
                break;
            }
            state.is_posts_turn = state.woken.is_empty() || !state.is_posts_turn;
            if state.is_posts_turn
                && let Some((token, output)) = state.posted.pop_front()
            {
                completions.push((token, Some(output)));
            } else if let Some(key) = state.woken.pop_front()
                && let Some(submitted) = state.submitted.get(&key).cloned()
            {
                drop(state);
                if submitted.poll() && lock(&self.state).submitted.remove(&key).is_some() {
                    completions.push((key.0, lock(&submitted.operation).take_output()));
                }
                drop(submitted);
                state = lock(&self.state);
            }
        }
        let rings = has_more || state.ready() > 0 || state.has_ended();
        state.is_expected = rings;
        drop(state);
        if rings {
            self.ring();
        }
        completions
    }

    fn wake(&self, key: Key) {
        let mut state = lock(&self.state);
        state.woken.push_back(key);
        self.announce(state);
    }

    fn announce(&self, mut state: MutexGuard<'_, State<T>>) {
        if !mem::replace(&mut state.is_expected, true) {
            drop(state);
            self.ring();
        }
    }

    fn with_token(&self, token: u64) -> Vec<(Key, Arc<Submitted<T>>)> {
        let state = lock(&self.state);
        state.submitted.range((token, 0)..=(token, u64::MAX)).map(|(&key, it)| (key, it.clone())).collect()
    }

    fn ring(&self) {
        // Each write is an edge, so the count is never read. It fails only once it has been rung 2^64 times.
        let _ = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
    }

    fn watch(&self, source: impl AsFd) -> io::Result<()> {
        let data = EventData::new_u64(key_of(&source));
        Ok(epoll::add(&self.epoll, source, data, EventFlags::IN | EventFlags::ET)?)
    }
}

impl<T> AsFd for Queue<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

impl<T> State<T> {
    fn ready(&self) -> usize {
        self.woken.len() + self.posted.len()
    }

    fn has_ended(&self) -> bool {
        self.is_closed && self.submitted.is_empty()
    }
}

impl<T> Submitted<T> {
    fn poll(&self) -> bool {
        Reader::relied_on(|| lock(&self.operation).poll(&self.waker).is_ready())
    }
}

struct Ringer<T>(Weak<Queue<T>>, Key);

impl<T: Send + 'static> Wake for Ringer<T> {
    fn wake(self: Arc<Self>) {
        if let Some(queue) = self.0.upgrade() {
            queue.wake(self.1);
        }
    }
}

fn key_of(source: impl AsFd) -> u64 {
    source.as_fd().as_raw_fd() as u64
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
