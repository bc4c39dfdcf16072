//! Which of a runtime's tasks reads which partition.
//!
//! When two tasks become ready together, Tokio wakes a second worker, which costs more than a few short calls do. So the partitions
//! of one kind are a *team*, and share one task. Once that task is busy and a worker is idle, each partition gets a task of its
//! own. They come together again when one task could carry them all (`journal/decisions/the-driver-of-bundles.md`).
//!
//! What must stay true: a reader is in one task or in its team's queue, and a queue that has one has a task on its way.

use std::future::poll_fn;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use atomic_waker::AtomicWaker;
use lanebreak_proto::Time;
use lanebreak_proto::driver::LOAD_WINDOW;
use tokio::runtime::Handle;

use super::cork::has_idle_worker;
use super::task::TokioReader;

/// A shared task that works for more than this part of the time is a queue.
const MAX_LOAD: f64 = 0.5;
/// Readers share a task again if they have worked for less than this part of the time between them, over [`APART_FOR`].
const LIGHT_LOAD: f64 = 0.35;
const APART_FOR: Duration = Duration::from_millis(500);
/// Among the bits of the partitions: the queue has readers.
const HAS_JOINERS: u32 = 1 << 31;

/// An endpoint's readers of one kind on one runtime.
#[derive(Default)]
pub(crate) struct Team {
    queue: Mutex<Queue>,
    /// The time for which all of them have worked.
    busy_ns: AtomicU64,
}

#[derive(Default)]
struct Queue {
    joiners: Vec<TokioReader>,
    /// That of the shared task, while there is one.
    bell: Option<Arc<Bell>>,
}

/// Wakes a task, with a bit for each partition that wants a turn.
#[derive(Default)]
struct Bell {
    wanted: AtomicU32,
    task: AtomicWaker,
}

/// The waker of one reader.
struct Ring(Arc<Bell>, u32);

struct Task {
    team: Arc<Team>,
    bell: Arc<Bell>,
    is_shared: bool,
    /// Each with its bit and its waker. A place is empty only during its turn.
    readers: Vec<(u32, Waker, Option<TokioReader>)>,
    /// When the load was last judged, and the team's `busy_ns` then.
    since: Option<(Time, u64)>,
}

impl Team {
    /// Has the shared task give `reader` its turns. This thread must be within the team's runtime.
    pub(super) fn add(self: &Arc<Self>, reader: TokioReader) {
        if crate::knob!(TEAM, 1) == 0 {
            return Task::new(self.clone(), Arc::default(), false).with(reader).spawn();
        }
        let mut queue = self.queue();
        queue.joiners.push(reader);
        let (is_new, bell) = (queue.bell.is_none(), queue.bell.get_or_insert_default().clone());
        drop(queue);
        bell.ring(HAS_JOINERS);
        if is_new {
            Task::new(self.clone(), bell, true).spawn();
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Bell {
    fn ring(&self, bit: u32) {
        self.wanted.fetch_or(bit, AcqRel);
        self.task.wake();
    }
}

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        self.0.ring(self.1);
    }
}

impl Task {
    fn new(team: Arc<Team>, bell: Arc<Bell>, is_shared: bool) -> Self {
        Self { team, bell, is_shared, readers: Vec::new(), since: None }
    }

    fn spawn(mut self) {
        tokio::spawn(poll_fn(move |context| self.poll(context)));
    }

    fn with(mut self, reader: TokioReader) -> Self {
        let bit = self.admit(reader);
        self.bell.ring(bit);
        self
    }

    /// Returns the reader's bit. Its first turn here moves its registration to its new waker.
    fn admit(&mut self, reader: TokioReader) -> u32 {
        let bit = 1 << reader.partition.index();
        self.readers.push((bit, Arc::new(Ring(self.bell.clone(), bit)).into(), Some(reader)));
        bit
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut wanted = self.bell.wanted.swap(0, AcqRel);
        if wanted & HAS_JOINERS != 0 {
            let joiners = std::mem::take(&mut self.team.queue().joiners);
            wanted |= joiners.into_iter().fold(0, |bits, reader| bits | self.admit(reader));
        }
        if let Some(clock) =
            self.readers.first().and_then(|(.., reader)| Some(reader.as_ref()?.partition.lanes().clock))
        {
            let began = clock.now();
            self.readers.retain_mut(|(bit, waker, place)| {
                *place = place.take().and_then(|reader| {
                    if wanted & *bit == 0 {
                        Some(reader)
                    } else {
                        reader.take_turn(&mut Context::from_waker(waker))
                    }
                });
                place.is_some()
            });
            self.judge_load(began, clock.now());
        }
        if self.readers.is_empty() && self.resign() {
            return Poll::Ready(());
        }
        // Only now, since to wake a task that is running makes Tokio call another worker.
        self.bell.task.register(context.waker());
        if self.bell.wanted.load(Relaxed) != 0 {
            _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
        }
        Poll::Pending
    }

    /// Counts a spell of work, and now and then moves the readers if their load calls for that.
    fn judge_load(&mut self, began: Time, now: Time) {
        // A longer spell lost its core.
        let spell_ns = (now - began).min(LOAD_WINDOW / 4).as_nanos() as u64;
        let busy_ns = self.team.busy_ns.fetch_add(spell_ns, Relaxed) + spell_ns;
        let (since, busy_before) = *self.since.get_or_insert((now, busy_ns));
        if now - since < if self.is_shared { LOAD_WINDOW } else { APART_FOR } {
            return;
        }
        self.since = Some((now, busy_ns));
        let load = (busy_ns - busy_before) as f64 / (now - since).as_nanos() as f64;
        let splits = || load > MAX_LOAD && self.readers.len() > 1 && has_idle_worker(&Handle::current());
        if !(if self.is_shared { splits() } else { load < LIGHT_LOAD })
            || crate::knob!(TEAM, 1) == 0
            || crate::knob!(X, 0) == 1
        {
            return;
        }
        for reader in self.readers.drain(..).filter_map(|(.., reader)| reader) {
            match self.is_shared {
                true => Self::new(self.team.clone(), Arc::default(), false).with(reader).spawn(),
                false => self.team.add(reader),
            }
        }
    }

    /// Returns whether a task that has no reader may end.
    fn resign(&mut self) -> bool {
        if self.is_shared {
            let mut queue = self.team.queue();
            if queue.joiners.is_empty() {
                (queue.bell, self.is_shared) = (None, false);
            }
        }
        !self.is_shared
    }
}

impl Drop for Task {
    /// A shared task is dropped only if its runtime has shut down.
    fn drop(&mut self) {
        // A waker keeps its runtime's descriptors open.
        self.bell.task.take();
        if self.is_shared {
            let queue = std::mem::take(&mut *self.team.queue());
            drop(queue);
        }
    }
}
