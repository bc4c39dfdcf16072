//! How a Tokio runtime reads a partition, fires its timers and sends what has been corked. A [team](super::team) gives it its turns.

use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Context, Poll};

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::yield_now;

use super::Lanes;
use super::partition::{Descriptors, Partition};
use crate::serve::Spawner;

/// Has `runtime` read the partition from now on, unless another does. Returns whether `runtime` is the one.
pub(crate) fn read_on(partition: &Partition, runtime: &Handle) -> bool {
    let (shared, lanes) = (partition.shared(), partition.lanes());
    let registration = &shared.readers.task;
    if !registration.exists()
        && let Some(relay) = lanes.express.relays.on(runtime)
        && registration.claim(runtime)
    {
        let _entered = runtime.enter();
        let reader = TokioReader {
            partition: partition.clone(),
            spawner: Spawner::current(),
            held: None,
            next: Next::FirstRead,
        };
        // It fails if the runtime is shutting down, or there is no descriptor to spare.
        let watch = || {
            let descriptors = shared.descriptors().filter(|_| !lanes.is_closed())?;
            descriptors.iter().map(lanebreak_udp::watch_with_tokio).collect::<Result<_, _>>().ok()
        };
        if registration.register(relay.clone(), watch) {
            relay.teams[usize::from(partition.serves() && crate::knob!(TEAM, 1) == 1)].add(reader);
        }
    }
    let is_ours = registration.is_with(runtime);
    if !is_ours
        && !partition.serves()
        && registration.exists()
        && runtime.runtime_flavor() == RuntimeFlavor::CurrentThread
    {
        lanes.spread_callers();
    }
    is_ours
}

/// A runtime's reader of one partition. It is dropped when its runtime shuts down, and another runtime may then take its place.
pub(super) struct TokioReader {
    pub partition: Partition,
    spawner: Arc<Spawner>,
    next: Next,
    held: Option<(lanebreak_proto::Time, lanebreak_proto::Time)>,
}

/// What a reader does in its next turn.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    /// That takes the partition from the background thread.
    FirstRead,
    Wait,
    /// It has let the runtime's other tasks add to what is corked.
    Uncork {
        readable: u8,
    },
    ReadMore,
}

impl TokioReader {
    /// Works once, if there is work. Gives the reader back, unless it has ended. `context` is woken for its next turn.
    pub fn take_turn(mut self, context: &mut Context<'_>) -> Option<Self> {
        let shared = self.partition.shared();
        let (registration, was) = (&shared.readers.task, self.next);
        let readable = match was {
            Next::FirstRead | Next::ReadMore => 0,
            Next::Uncork { readable } => {
                if crate::knob!(H, 0) > 0 && !self.partition.serves() && registration.is_corked.load(SeqCst) {
                    let clock = self.partition.lanes().clock;
                    let now = clock.now();
                    let (since, last) = *self.held.get_or_insert((now, lanebreak_proto::Time(0)));
                    if now - since < std::time::Duration::from_micros(crate::knob!(H, 0) as u64) {
                        shared.is_holding.store(true, Relaxed);
                        let batches = self.partition.read().batches;
                        shared.is_holding.store(false, Relaxed);
                        if batches > 0
                            || crate::knob!(Z, 0) == 1
                            || now - last > std::time::Duration::from_micros(10)
                        {
                            self.held = Some((since, clock.now()));
                            return Some(self.yield_before(was, context));
                        }
                    }
                    self.held = None;
                }
                registration.is_corked.store(false, SeqCst);
                readable
            }
            Next::Wait => match registration.poll_work(context) {
                Poll::Pending => return Some(self),
                Poll::Ready(readable) if registration.is_corked.load(SeqCst) => {
                    return Some(self.yield_before(Next::Uncork { readable: readable? }, context));
                }
                Poll::Ready(readable) => readable?,
            },
        };
        shared.port.are_others_empty.store(readable == Descriptors::SOCKET, Relaxed);
        if !self.work() {
            return Some(self.yield_before(Next::ReadMore, context));
        }
        let spins = SpinningTask::start(self.partition.lanes());
        if was != Next::FirstRead && !spins && shared.readers.pollers.succeed() && !shared.has_open_calls() {
            return self.retire(|partition| partition.shared().has_open_calls());
        }
        if registration.take_outside_calls() && !self.spawner.has_waiters() {
            let spawner = self.spawner.clone();
            return self.retire(|_| spawner.has_waiters());
        }
        match registration.poll_work(context) {
            Poll::Pending => {
                self.next = Next::Wait;
                Some(self)
            }
            // The tasks that this turn has woken come first.
            Poll::Ready(readable) => Some(self.yield_before(Next::Uncork { readable: readable? }, context)),
        }
    }

    /// Has the next turn come once the worker has run its other tasks, and has looked for I/O.
    fn yield_before(mut self, next: Next, context: &mut Context<'_>) -> Self {
        _ = pin!(yield_now()).poll(context);
        self.next = next;
        self
    }

    /// Returns whether the reader may sleep.
    fn work(&self) -> bool {
        let partition = &self.partition;
        if partition.serves() || !partition.is_relieved(partition.lanes().clock.now()) {
            return partition.attend();
        }
        partition.review_lease();
        partition.call_for_help();
        true
    }

    /// Makes way for waiters that read for themselves, or each of their replies would wake a second worker for nothing. The next waiter that
    /// has to sleep starts another reader.
    fn retire(self, is_needed: impl FnOnce(&Partition) -> bool) -> Option<Self> {
        let partition = self.partition.clone();
        drop(self);
        // A call may have begun meanwhile, and its waiter have counted on this reader.
        if is_needed(&partition) || partition.shared().has_backlog() {
            read_on(&partition, &Handle::current());
        }
        None
    }
}

impl Drop for TokioReader {
    fn drop(&mut self) {
        self.partition.shared().readers.task.give_up();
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
