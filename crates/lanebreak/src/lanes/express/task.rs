//! The task with which a Tokio runtime reads a partition, fires its timers and sends what has been corked.

use std::future::poll_fn;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::yield_now;

use super::partition::{Descriptors, Partition};
use super::{Lanes, cork};
use crate::lanes::serve::Spawner;

/// Has `runtime` read the partition from now on, unless another does. Returns whether `runtime` is the one.
pub(crate) fn read_on(partition: &Partition, runtime: &Handle) -> bool {
    let (shared, lanes) = (partition.shared(), partition.lanes());
    let registration = &shared.readers.task;
    if !registration.exists()
        && let Some(relay) = lanes.express.relays.on(runtime)
        && registration.claim(runtime)
    {
        let (task, _entered) = (ReadingTask(partition.clone()), runtime.enter());
        // It fails if the runtime is shutting down, or there is no descriptor to spare.
        let watch = || {
            let descriptors = shared.descriptors().filter(|_| !lanes.is_closed())?;
            descriptors
                .iter()
                .map(|it| lanebreak_udp::watch_with_tokio(it, tokio::io::Interest::READABLE))
                .collect::<Result<_, _>>()
                .ok()
        };
        if registration.register(relay, watch) {
            runtime.spawn(task.run());
        }
    }
    let is_ours = registration.is_with(runtime);
    if !is_ours
        && !partition.serves()
        && registration.exists()
        && partition.index() < lanes.express.callers_in_use()
        && runtime.runtime_flavor() == RuntimeFlavor::CurrentThread
    {
        lanes.move_caller(runtime);
    }
    is_ours
}

/// It is dropped when its runtime shuts down, and another runtime may then take its place.
struct ReadingTask(Partition);

impl ReadingTask {
    async fn run(self) {
        let shared = self.0.shared();
        let registration = &shared.readers.task;
        // The first read takes the partition from the background thread.
        let (mut is_first, spawner) = (true, Spawner::current());
        while let Some(readable) =
            if is_first { Some(0) } else { poll_fn(|context| registration.poll_work(context)).await }
        {
            if registration.is_corked.load(SeqCst) {
                self.gather().await;
                registration.is_corked.store(false, SeqCst);
            }
            shared.port.are_others_empty.store(readable == Descriptors::SOCKET, Relaxed);
            while !self.work() {
                yield_now().await;
            }
            let spins = SpinningTask::start(self.0.lanes());
            if !std::mem::take(&mut is_first)
                && !spins
                && shared.readers.pollers.succeed()
                && !shared.has_open_calls()
                && !(lanebreak_udp::trial::on(1) && shared.awaited.has_wide_steps(self.0.lanes().clock.now()))
            {
                return self.retire(|partition| partition.shared().has_open_calls());
            }
            if registration.take_outside_calls() && !spawner.has_waiters() {
                return self.retire(|_| spawner.has_waiters());
            }
        }
    }

    /// Lets the runtime's other tasks add to what is corked. While replies keep ending steps, whose tasks may make more, that goes on
    /// for a [little longer](cork::GATHER_FOR).
    async fn gather(&self) {
        let (shared, clock) = (self.0.shared(), self.0.lanes().clock);
        let (until, mut commands) = (clock.now() + cork::GATHER_FOR, 0);
        yield_now().await;
        if self.0.serves() {
            return;
        }
        shared.gathers_until.store(until.0, Relaxed);
        while shared.has_open_calls() && clock.now() < until {
            let has_grown = std::mem::replace(&mut commands, shared.count_commands()) < commands;
            if self.0.read().batches == 0 && !has_grown {
                break;
            }
            yield_now().await;
        }
        shared.gathers_until.store(0, Relaxed);
    }

    /// Returns whether the task may sleep.
    fn work(&self) -> bool {
        if self.0.serves() || !self.0.is_taken_over(self.0.lanes().clock.now()) {
            return self.0.attend();
        }
        self.0.review_lease();
        self.0.call_for_help();
        true
    }

    /// Makes way for waiters that read for themselves, or each of their replies would wake a second worker for nothing. The next waiter that
    /// has to sleep starts another task. Among wide steps the task stays, since their waiters' own workers are often still sending.
    fn retire(self, is_needed: impl FnOnce(&Partition) -> bool) {
        let partition = self.0.clone();
        drop(self);
        // A call may have begun meanwhile, and its waiter have counted on this task.
        if is_needed(&partition) || partition.shared().has_backlog() {
            read_on(&partition, &Handle::current());
        }
    }
}

impl Drop for ReadingTask {
    fn drop(&mut self) {
        self.0.shared().readers.task.give_up();
    }
}

/// A second worker, which reads and serves a partition beside its task for as long as that has a backlog.
pub(super) struct Helper(Partition);

impl Helper {
    /// Calls one, if this thread is of the runtime that reads the partition, and a worker is idle.
    pub fn call(partition: &Partition) {
        let registration = &partition.shared().readers.task;
        if !registration.has_helper.load(Relaxed)
            && let Ok(runtime) = Handle::try_current()
            && registration.is_with(&runtime)
            && cork::has_idle_worker(&runtime)
            && !registration.has_helper.swap(true, Relaxed)
        {
            let helper = Self(partition.clone());
            cork::spawn_elsewhere(&runtime, async move {
                while !helper.0.attend() {
                    yield_now().await;
                }
                drop(helper);
            });
        }
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        self.0.shared().readers.task.has_helper.store(false, Relaxed);
    }
}

/// Keeps one worker awake, and reads for all of its runtime's reading tasks. Those stay, so a load can still spread over the workers.
struct SpinningTask(Arc<Lanes>);

impl SpinningTask {
    /// Returns whether the endpoint polls.
    fn start(lanes: &Arc<Lanes>) -> bool {
        let exists = &lanes.express.has_spinning_task;
        if !exists.load(SeqCst) && lanes.spin() && !exists.swap(true, SeqCst) {
            tokio::spawn(Self(lanes.clone()).run());
        }
        lanes.express.spinner.is_some()
    }

    async fn run(self) {
        let (runtime, partitions) = (Handle::current(), Vec::from_iter(self.0.partitions()));
        let mut has_read = false;
        let own = || partitions.iter().filter(|it| it.shared().readers.task.is_with(&runtime));
        while own().next().is_some() && (std::mem::take(&mut has_read) || self.0.spin()) {
            for partition in own() {
                if lanebreak_udp::any_readable(partition.shared().port.socket.get().iter().map(AsFd::as_fd)) {
                    has_read = true;
                    while !partition.attend() {
                        yield_now().await;
                    }
                }
            }
            yield_now().await;
        }
    }
}

impl Drop for SpinningTask {
    fn drop(&mut self) {
        self.0.express.has_spinning_task.store(false, SeqCst);
    }
}

/// Whether a task is polling the sockets already.
pub(crate) fn is_spinning(partition: &Partition) -> bool {
    partition.lanes().express.has_spinning_task.load(SeqCst)
}
