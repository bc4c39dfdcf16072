//! Threads for whatever must not run in a lane: large buffers, or in a pool of their own, blocking handlers.
//!
//! One worker is always idle, up to a limit, so a slow job delays no other. A worker that takes a job first starts
//! others if more will be needed, so a lane never waits for a thread to be made.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};

use crate::Role;
use crate::base::threads::Hook;

const MAX_THREADS: usize = 512;
/// On a busy core a new thread waits milliseconds for its first turn. With more than one, the number of workers
/// grows exponentially, and a burst pays that wait only a few times.
const HIRES_A_JOB: usize = 4;
/// After this long with no job a worker ends, unless it is the last.
const IDLE_AFTER: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce() + Send>;

/// The workers end when the last clone of this has gone.
#[derive(Clone)]
pub(crate) struct Workers(Sender<Job>);

struct Pool {
    jobs: Receiver<Job>,
    threads: AtomicUsize,
    idle: AtomicUsize,
    on_start: Hook<Role>,
}

impl Workers {
    pub fn start(on_start: Hook<Role>) -> io::Result<Self> {
        let (sender, jobs) = crossbeam_channel::unbounded();
        let pool = Pool { jobs, threads: 0.into(), idle: 0.into(), on_start };
        Arc::new(pool).hire()?;
        Ok(Self(sender))
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        // The last worker stays for as long as there is a sender.
        let _ = self.0.send(Box::new(job));
    }

    /// Whether some job has yet to find a thread.
    pub fn has_waiting_jobs(&self) -> bool {
        !self.0.is_empty()
    }
}

impl Pool {
    /// Starts a worker, unless the pool is full. Several workers may hire at once, so one atomic step checks and takes the place.
    fn hire(self: Arc<Self>) -> io::Result<()> {
        let take_place = |threads| (threads < MAX_THREADS).then_some(threads + 1);
        if self.threads.fetch_update(SeqCst, SeqCst, take_place).is_err() {
            return Ok(());
        }
        self.idle.fetch_add(1, SeqCst);
        let counts = [&self.threads, &self.idle];
        let pool = self.clone();
        let spawned = std::thread::Builder::new().name("lb-worker".into()).spawn(move || pool.work());
        spawned.map(drop).inspect_err(|_| counts.iter().for_each(|count| _ = count.fetch_sub(1, SeqCst)))
    }

    fn work(self: Arc<Self>) {
        // Starting a thread takes the process's memory lock several times. If each thread that was next for that lock
        // waited a time slice for a busy core, a few hundred would take seconds to start.
        lanebreak_udp::shorten_time_slice();
        (self.on_start)(Role::Worker);
        loop {
            // The last worker never ends, so it need not wake.
            let patience = if self.threads.load(SeqCst) > 1 { IDLE_AFTER } else { Duration::MAX };
            match self.jobs.recv_timeout(patience) {
                Ok(job) => {
                    self.idle.fetch_sub(1, SeqCst);
                    // If the system has no more threads to give, jobs wait for those that there are.
                    let is_short_handed = |_: &usize| self.idle.load(SeqCst) <= self.jobs.len();
                    (0..HIRES_A_JOB).take_while(is_short_handed).for_each(|_| _ = self.clone().hire());
                    let _ = catch_unwind(AssertUnwindSafe(job));
                    self.idle.fetch_add(1, SeqCst);
                }
                Err(RecvTimeoutError::Timeout) => {
                    if self.idle.fetch_update(SeqCst, SeqCst, |idle| (idle > 1).then(|| idle - 1)).is_ok() {
                        self.threads.fetch_sub(1, SeqCst);
                        return;
                    }
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

#[cfg(test)]
#[path = "workers_tests.rs"]
mod tests;
