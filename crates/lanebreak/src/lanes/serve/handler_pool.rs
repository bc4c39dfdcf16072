//! Runs handlers on worker threads, and holds requests back while more threads would only share the same cores.
//!
//! Handlers that share a core all finish late, where in turn most would finish in time. So each handler runs one request for
//! each core. While more wait, a census asks the kernel which of its threads are asleep, and raises the limit for those. For
//! example, with two cores, a handler that hashes for 50 ms gets two threads, and one that waits for a database gets 2, 6, 14 and so on.
//! A handler that is much quicker than [`SHARING_DELAY`] gets more threads too, since sharing costs it little.
//!
//! What must stay true: while a handler's requests wait, a census of its threads is on its way. So none waits for good behind
//! others that sleep, spin or compute without end. These threads run only handlers, so no other job waits behind one.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::FairQueue;
use crate::Role;
use crate::base::threads::Hook;
use crate::base::workers::Workers;

/// A request that has had a core for about this long makes room for another, which may be a quick one.
const LONG: Duration = Duration::from_millis(100);
/// The pause before a census: at first about the time that a thread takes to wake. It doubles for as long as none finds room.
const MIN_PAUSE: Duration = Duration::from_micros(50);
const MAX_PAUSE: Duration = Duration::from_millis(5);
/// A census is believed for this long, so that a steady load of handlers that sleep seldom waits for one.
const CENSUS_LASTS: Duration = Duration::from_millis(100);
/// A handler may also have a thread for each request that it finishes in this time. By Little's law, sharing the cores then
/// delays a request by about as much. Quick handlers need those threads: one alone loses half of its core to the thread that reads.
const SHARING_DELAY: Duration = Duration::from_millis(20);
/// That rate is averaged over so many such times. Threads that share a core end together, and would otherwise earn ever more threads.
const AVERAGED_OVER: u32 = 10;

/// Tells handlers apart. Each has a queue of its own, so that a quick handler never waits behind a slow one.
pub(super) type HandlerId = usize;

struct Task {
    peer: SocketAddr,
    /// Returns whether the handler ran, and the request was not refused.
    run: Box<dyn FnOnce() -> bool + Send>,
}

#[derive(Clone)]
pub(crate) struct HandlerPool(Arc<Pool>);

struct Pool {
    cores: usize,
    /// Only the handlers that have requests.
    queues: Mutex<FxHashMap<HandlerId, Queue>>,
    threads: Workers,
    /// The endpoint's other workers, which take the censuses.
    others: Workers,
}

#[derive(Default)]
struct Queue {
    waiting: FairQueue<Task>,
    /// The requests that have been given to a thread and have not ended.
    admitted: usize,
    /// Those of them whose thread has begun.
    running: FxHashMap<ThreadId, Running>,
    /// How many more than one for each core the last census allowed, and until when.
    extra: Option<(usize, Instant)>,
    has_census_taker: bool,
    /// When the latest handlers ended, among those that left other requests waiting.
    finished_at: VecDeque<Instant>,
}

#[derive(Clone)]
struct Running {
    /// The thread's `stat` in `/proc`.
    stat: Arc<Path>,
    since: Instant,
}

impl HandlerPool {
    pub fn new(cores: usize, others: Workers, on_start: Hook<Role>) -> io::Result<Self> {
        Ok(Self(Arc::new(Pool {
            cores,
            queues: Mutex::default(),
            threads: Workers::start(on_start)?,
            others,
        })))
    }

    pub(super) fn run(
        &self,
        handler: HandlerId,
        peer: SocketAddr,
        run: impl FnOnce() -> bool + Send + 'static,
    ) {
        let (task, mut queues) = (Task { peer, run: Box::new(run) }, self.0.queues());
        let queue = queues.entry(handler).or_default();
        queue.waiting.push(peer, task);
        let admitted = queue.admit(self.0.cores);
        let needs_census = !queue.waiting.is_empty() && !std::mem::replace(&mut queue.has_census_taker, true);
        drop(queues);
        admitted.into_iter().for_each(|task| self.start(handler, task));
        if needs_census {
            let pool = self.clone();
            self.0.others.run(move || pool.take_censuses(handler));
        }
    }

    fn start(&self, handler: HandlerId, task: Task) {
        let pool = self.0.clone();
        self.0.threads.run(move || pool.work(handler, task));
    }

    /// Returns once none of the handler's requests waits.
    fn take_censuses(&self, handler: HandlerId) {
        let (pool, mut pause) = (&*self.0, MIN_PAUSE);
        loop {
            thread::sleep(pause);
            let running = pool.with_queue(handler, |queue| {
                queue.has_census_taker = !queue.waiting.is_empty();
                queue.has_census_taker.then(|| Vec::from_iter(queue.running.values().cloned()))
            });
            let Some(running) = running else { return };
            let extra = extra_threads(&running, pool.cores);
            let admitted = pool.with_queue(handler, |queue| {
                queue.extra = Some((extra + queue.lately_finished(), Instant::now() + CENSUS_LASTS));
                Vec::from_iter(std::iter::from_fn(|| queue.admit(pool.cores)))
            });
            pause = if admitted.is_empty() { MAX_PAUSE.min(2 * pause) } else { MIN_PAUSE };
            admitted.into_iter().for_each(|task| self.start(handler, task));
        }
    }
}

impl Pool {
    /// Runs `first`, and then the handler's next requests for as long as there is room for this thread.
    fn work(&self, handler: HandlerId, first: Task) {
        thread_local!(static STAT: Arc<Path> = stat_of_this_thread().into());
        let (id, stat) = (thread::current().id(), STAT.with(Arc::clone));
        let running = || Running { stat: stat.clone(), since: Instant::now() };
        self.with_queue(handler, |queue| queue.running.insert(id, running()));
        let mut next = Some(first);
        while let Some(Task { peer, run }) = next {
            let has_run = catch_unwind(AssertUnwindSafe(run)).unwrap_or(true);
            next = self.with_queue(handler, |queue| {
                // If a refusal ended a turn, a peer that had once fallen behind would never reach a request with time left.
                if !has_run && let Some(task) = queue.waiting.pop_again(peer) {
                    queue.running.insert(id, running());
                    return Some(task);
                }
                queue.admitted -= 1;
                if has_run && !queue.waiting.is_empty() {
                    queue.finished_at.push_back(Instant::now());
                }
                // A thread beyond the first for each core goes back to the pool, where another handler may be waiting for it.
                let next = if self.threads.has_waiting_jobs() && queue.admitted >= self.cores {
                    None
                } else {
                    queue.admit(self.cores)
                };
                match next {
                    Some(_) => queue.running.insert(id, running()),
                    None => queue.running.remove(&id),
                };
                next
            });
        }
    }

    /// Forgets the queue afterwards if nothing uses it.
    fn with_queue<T>(&self, handler: HandlerId, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = self.queues();
        let Entry::Occupied(mut entry) = queues.entry(handler) else {
            unreachable!("a queue stays while it has a thread or a census taker")
        };
        let result = change(entry.get_mut());
        if entry.get().admitted == 0 && !entry.get().has_census_taker {
            entry.remove();
        }
        result
    }

    fn queues(&self) -> MutexGuard<'_, FxHashMap<HandlerId, Queue>> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queue {
    /// How many handlers have lately ended in each [`SHARING_DELAY`]. It forgets the earlier ones.
    fn lately_finished(&mut self) -> usize {
        self.finished_at
            .drain(..self.finished_at.partition_point(|at| at.elapsed() > AVERAGED_OVER * SHARING_DELAY));
        self.finished_at.len() / AVERAGED_OVER as usize
    }

    /// The next request, if there is room for it.
    fn admit(&mut self, cores: usize) -> Option<Task> {
        let is_allowed = |(extra, until)| self.admitted < cores + extra && Instant::now() < until;
        let has_room = self.admitted < cores || self.extra.is_some_and(is_allowed);
        let task = has_room.then(|| self.waiting.pop())??;
        self.admitted += 1;
        Some(task)
    }
}

/// How many threads a handler may have beyond one for each core.
///
/// A sleeping thread counts twice, so that a burst gets its threads in a few censuses. A handler that sleeps and then computes
/// still has no more threads waiting for a core than asleep.
fn extra_threads(running: &[Running], cores: usize) -> usize {
    let awake = Vec::from_iter(running.iter().filter(|it| is_runnable(&it.stat)));
    // Threads that share a core take so much longer to have had it.
    let long = LONG.mul_f64((awake.len() as f64 / cores as f64).max(1.0));
    2 * (running.len() - awake.len()) + awake.iter().filter(|it| it.since.elapsed() >= long).count()
}

fn stat_of_this_thread() -> PathBuf {
    std::fs::canonicalize("/proc/thread-self/stat").unwrap_or_default()
}

/// A thread whose state cannot be read counts as asleep, which holds no request back.
fn is_runnable(stat: &Path) -> bool {
    // The state follows the thread's name, which is in brackets and may hold any byte.
    std::fs::read(stat).is_ok_and(|line| {
        line.rsplit(|&byte| byte == b')').next().is_some_and(|rest| rest.starts_with(b" R"))
    })
}

#[cfg(test)]
#[path = "handler_pool_tests.rs"]
mod tests;
