//! The background threads' pollers and handles, and which of them looks after which partition.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};

use lanebreak_proto::driver;

use super::poller::Poller;
use crate::base::closable::Closable;

pub(crate) struct Threads {
    /// One for each thread that there may ever be, made when it starts.
    pollers: Box<[OnceLock<Closable<Poller>>]>,
    /// How many threads the partitions are divided among.
    running: AtomicUsize,
    is_stopping: AtomicBool,
    handles: Mutex<Vec<JoinHandle<()>>>,
}

impl Threads {
    /// For a lane with `each` partitions of either kind.
    pub(super) fn new(each: usize) -> Self {
        let (running, is_stopping, handles) = Default::default();
        Self { pollers: (0..each).map(|_| OnceLock::new()).collect(), running, is_stopping, handles }
    }

    /// Starts the thread with this `number`, if it is the next and there may be another.
    pub(super) fn add(
        &self,
        number: usize,
        run: impl FnOnce(Arc<Poller>) + Send + 'static,
    ) -> io::Result<()> {
        // A close keeps the lock while it waits for the threads.
        let Ok(mut handles) = self.handles.try_lock() else { return Ok(()) };
        if number != self.running() || number == self.pollers.len() || self.is_stopping() {
            return Ok(());
        }
        let new = Poller::new()?;
        let Some(poller) = self.pollers[number].get_or_init(|| Closable::new(new)).get() else {
            return Ok(());
        };
        handles.push(thread::Builder::new().name("lb-express".into()).spawn(move || run(poller))?);
        self.running.store(number + 1, SeqCst);
        self.ring_all();
        Ok(())
    }

    pub(super) fn running(&self) -> usize {
        self.running.load(SeqCst)
    }

    /// The number of the thread that looks after this partition.
    pub(super) fn owner(&self, partition: usize) -> usize {
        driver::thread_of(partition, self.pollers.len(), self.running().max(1))
    }

    /// The ranks of the partitions that this thread is the [owner](Self::owner) of. A rank has one partition of each kind.
    pub(super) fn ranks_of(&self, number: usize) -> impl Iterator<Item = usize> {
        let running = self.running().max(1);
        (number..if number < running { self.pollers.len() } else { 0 }).step_by(running)
    }

    pub(super) fn poller(&self, number: usize) -> Option<Arc<Poller>> {
        self.pollers[number].get()?.get()
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    pub fn ask_to_stop(&self) {
        self.is_stopping.store(true, SeqCst);
        self.ring_all();
        self.pollers.iter().filter_map(OnceLock::get).for_each(Closable::close);
    }

    fn ring_all(&self) {
        (0..self.pollers.len()).filter_map(|number| self.poller(number)).for_each(|it| it.doorbell.ring());
    }

    /// Returns once the threads have ended. None of them may call this.
    pub fn join(&self) {
        let mut handles = self.handles.lock().unwrap_or_else(PoisonError::into_inner);
        // A thread that panicked has said so already.
        handles.drain(..).for_each(|handle| _ = handle.join());
    }
}
