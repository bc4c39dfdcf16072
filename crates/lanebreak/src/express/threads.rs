//! Starts, wakes and stops the express lane's own threads. If one of them ends, all do, and the endpoint closes.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};

use lanebreak_udp::Doorbell;

use super::own_thread::OwnThread;
use super::watchdog::Watchdog;
use crate::Role;
use crate::closable::Closable;
use crate::lanes::Lanes;

pub(crate) struct Threads {
    /// One for each thread that there may ever be, made when it starts.
    doorbells: Box<[OnceLock<Closable<Doorbell>>]>,
    /// How many threads the partitions are divided among.
    running: AtomicUsize,
    /// Threads that poll need no waking.
    polls: bool,
    stopping: AtomicBool,
    handles: Mutex<Vec<JoinHandle<()>>>,
    pub(super) watchdog: Watchdog,
}

impl Threads {
    pub(super) fn new(most: usize, running: usize, polls: bool) -> Self {
        let doorbells = (0..most).map(|_| OnceLock::new()).collect();
        Self {
            doorbells,
            running: running.into(),
            polls,
            stopping: false.into(),
            handles: Mutex::default(),
            watchdog: Watchdog::default(),
        }
    }

    pub fn start(&self, lanes: &Arc<Lanes>) -> io::Result<()> {
        self.watchdog.start(lanes)?;
        let mut handles = self.handles();
        (0..self.running()).try_for_each(|number| spawn(lanes, number).map(|handle| handles.push(handle)))
    }

    /// Adds a thread, unless another has been added since there were `threads`, or there can be no more.
    pub(super) fn add(&self, lanes: &Arc<Lanes>, threads: usize) {
        let Ok(mut handles) = self.handles.try_lock() else { return };
        if threads == self.running()
            && threads < self.doorbells.len()
            && !self.is_stopping()
            && let Ok(handle) = spawn(lanes, threads)
        {
            handles.push(handle);
            self.running.store(threads + 1, SeqCst);
            self.ring_all();
        }
    }

    pub(super) fn running(&self) -> usize {
        self.running.load(SeqCst)
    }

    pub(super) fn doorbell(&self, number: usize) -> Option<Arc<Doorbell>> {
        self.doorbells[number].get().expect("a thread has its doorbell before it starts").get()
    }

    /// Wakes the thread that has this partition.
    pub(super) fn wake(&self, partition: usize) {
        if !self.polls {
            self.doorbell(partition % self.doorbells.len() % self.running())
                .inspect(|doorbell| doorbell.ring());
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    pub fn ask_to_stop(&self) {
        self.stopping.store(true, SeqCst);
        self.ring_all();
        self.doorbells.iter().filter_map(OnceLock::get).for_each(Closable::close);
    }

    fn ring_all(&self) {
        self.doorbells
            .iter()
            .filter_map(|doorbell| doorbell.get()?.get())
            .for_each(|doorbell| doorbell.ring());
    }

    /// Returns once the threads have ended. None of them may call this.
    pub fn join(&self) {
        // A thread that panicked has said so already.
        self.handles().drain(..).for_each(|handle| _ = handle.join());
    }

    fn handles(&self) -> MutexGuard<'_, Vec<JoinHandle<()>>> {
        self.handles.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn spawn(lanes: &Arc<Lanes>, number: usize) -> io::Result<JoinHandle<()>> {
    /// Calls must end rather than hang, however the thread ends.
    struct CloseAfter(Arc<Lanes>, usize);
    impl Drop for CloseAfter {
        fn drop(&mut self) {
            self.0.express.threads.ask_to_stop();
            if self.1 == 0 {
                self.0.close_express();
            }
        }
    }
    let (lanes, _) =
        (lanes.clone(), lanes.express.threads.doorbells[number].set(Closable::new(Doorbell::new()?)));
    thread::Builder::new().name("lb-express".into()).spawn(move || {
        lanes.crew.enlist_this_thread();
        let _close = CloseAfter(lanes.clone(), number);
        (lanes.settings.on_thread_start)(Role::Express(number));
        lanebreak_udp::tighten_timers();
        OwnThread::new(lanes, number).run();
    })
}
