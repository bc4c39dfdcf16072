//! Threads that help with [shared sends](super::sender), each on its own share of the cores.
//!
//! In a virtual machine the kernel often wakes a thread on its waker's core, even while other cores are idle. Such a thread only
//! takes turns with the one that it came to help. A thread that may not run on the waker's core works beside it
//! (`journal/decisions/steps-share-one-core.md`). For the same reason one of them then reads the [answers](super::awaited).

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SyncSender, sync_channel};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{Lanes, Partition};
use crate::Role;
use crate::base::closable::Closable;

/// There is a thread for each share. A core belongs to the share of its number, modulo this.
const SHARES: usize = 4;
/// So many threads are woken at a time. Waking one costs about as much as a send.
const WOKEN: usize = 2;

/// The threads start when sends are first shared, and end at the close.
#[derive(Default)]
pub(super) struct SendThreads {
    queues: [OnceLock<Closable<SyncSender<Partition>>>; SHARES],
    /// Whether each is helping with a step whose answers it will read.
    is_at_work: [AtomicBool; SHARES],
}

impl SendThreads {
    /// Has threads on other cores than this one help with the partition's shared sends. The caller must not rely on them.
    pub fn wake(&self, partition: &Partition) {
        let own = lanebreak_udp::current_core() % SHARES;
        let wake = |&share: &usize| {
            let queue = self.queues[share].get_or_init(|| start(share, partition.lanes()));
            queue.get().is_some_and(|queue| queue.try_send(partition.clone()).is_ok())
        };
        // One that reads another step's answers comes to these sends by itself.
        let mut shares: [_; SHARES] =
            std::array::from_fn(|nth| (self.is_at_work[SHARES - 1 - nth].load(Relaxed), SHARES - 1 - nth));
        shares.sort_by_key(|&(is_at_work, _)| is_at_work);
        shares
            .into_iter()
            .map(|(_, share)| share)
            .filter(|&share| share != own)
            .filter(wake)
            .take(WOKEN)
            .for_each(drop);
    }

    pub fn close(&self) {
        self.queues.iter().filter_map(OnceLock::get).for_each(Closable::close);
    }
}

fn start(share: usize, lanes: &Lanes) -> Closable<SyncSender<Partition>> {
    let ((queue, partitions), on_start) =
        (sync_channel::<Partition>(1), lanes.settings.on_thread_start.clone());
    let run = move || {
        on_start(Role::Worker);
        if keep_to(share).is_ok() {
            lanebreak_udp::never_preempt();
            for partition in partitions {
                let is_at_work = &partition.lanes().express.send_threads.is_at_work[share];
                is_at_work.store(super::awaited::may_poll(&partition), Relaxed);
                partition.send_shared();
                super::awaited::poll(&partition);
                is_at_work.store(false, Relaxed);
            }
        }
    };
    // A worker starts the thread, which would otherwise inherit the cores and the priority of whoever made this step.
    // If that fails, the other threads send its part.
    lanes.workers.run(|| _ = std::thread::Builder::new().name("lb-send".into()).spawn(run));
    Closable::new(queue)
}

/// Narrows this thread's cores to those of a `share`. It fails if that would leave none.
fn keep_to(share: usize) -> rustix::io::Result<()> {
    let mut cores = sched_getaffinity(None)?;
    (0..CpuSet::MAX_CPU).filter(|core| core % SHARES != share).for_each(|core| cores.unset(core));
    sched_setaffinity(None, &cores)
}
