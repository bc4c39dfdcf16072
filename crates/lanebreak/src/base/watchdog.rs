//! The last guard of a call's deadline: a thread that never takes a partition's lock, and runs none of the application's wakers.
//!
//! The protocol ends every call in time, but only if it is driven. A thread that loses its core with the lock could put that off
//! for as long as the scheduler likes. What must stay true: whatever is [watched](Watchdog::watch) is expired once it is overdue.
//! The thread alone owns its table, so it waits for nobody. It sleeps until the first deadline in it.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::reading::GRACE;
use lanebreak_proto::{MAX_TIMEOUT, Time};

use crate::Role;
use crate::base::clock::Clock;
use crate::base::threads::Hook;
use crate::base::workers::Workers;

/// The thread is woken to forget the calls that have ended after so many have been added, which bounds their memory.
const SWEEP_EVERY: usize = 512;
/// A watchdog that wakes so late was probably stopped with its whole process. The protocol may have answers waiting, so it
/// is given a moment first.
const STALL: Duration = Duration::from_millis(5);

/// Something that must be ended in time. It may have several parts, each with an index.
pub(crate) trait Deadline: Send + Sync {
    /// `None` if the part needs no watching, or no longer does.
    fn overdue_at(&self, index: usize) -> Option<Time>;

    fn expire(&self, index: usize);

    /// Whether an expiry shows that the protocol is not driven in time.
    fn is_alarming(&self) -> bool {
        true
    }
}

type Part = (Weak<dyn Deadline>, usize);

pub(crate) struct Watchdog {
    pub clock: Clock,
    inbox: Arc<Inbox>,
    thread: Thread,
}

#[derive(Default)]
struct Inbox {
    parts: SegQueue<Part>,
    added: AtomicUsize,
    /// The thread takes the parts by then.
    sweep_at: AtomicU64,
    /// Until when the application counts as too far behind for its deadlines.
    alarmed_until: AtomicU64,
    is_stopped: AtomicBool,
}

impl Watchdog {
    pub fn start(clock: Clock, on_start: Hook<Role>) -> io::Result<Self> {
        let inbox = Arc::<Inbox>::default();
        let shared = inbox.clone();
        let spawned = thread::Builder::new()
            .name("lb-watchdog".into())
            .spawn(move || run(&shared, clock, &on_start))?;
        Ok(Self { clock, inbox, thread: spawned.thread().clone() })
    }

    pub fn watch<D: Deadline + 'static>(&self, whole: &Arc<D>, index: usize) {
        let Some(Time(at)) = whole.overdue_at(index) else { return };
        let Inbox { parts, added, sweep_at, .. } = &*self.inbox;
        parts.push((Arc::<D>::downgrade(whole), index));
        let is_first = at < sweep_at.load(SeqCst) && at < sweep_at.fetch_min(at, SeqCst);
        if is_first || added.fetch_add(1, Relaxed) % SWEEP_EVERY == SWEEP_EVERY - 1 {
            self.thread.unpark();
        }
    }

    /// Whether it has lately had to expire a call.
    pub fn is_alarmed(&self, now: Time) -> bool {
        now.0 < self.inbox.alarmed_until.load(Relaxed)
    }

    pub fn stop(&self) {
        self.inbox.is_stopped.store(true, SeqCst);
        self.thread.unpark();
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.stop();
    }
}

fn run(inbox: &Inbox, clock: Clock, on_start: &Hook<Role>) {
    on_start(Role::Worker);
    lanebreak_udp::shorten_time_slice();
    let (mut table, mut serials, mut expiries) =
        (BTreeMap::<(Time, u64), Part>::new(), 0.., Expiries::default());
    let if_open = |(whole, index): &Part| whole.upgrade().and_then(|it| Some((it.overdue_at(*index)?, it)));
    while !inbox.is_stopped.load(SeqCst) {
        let (now, sweep_at) = (clock.now(), Time(inbox.sweep_at.load(SeqCst)));
        if now >= sweep_at {
            if now - sweep_at > STALL {
                thread::sleep(GRACE);
            }
            // Cleared first: either this sweep sees a new part, or its waiter sees that it must set the time.
            inbox.sweep_at.store(Time::NEVER.0, SeqCst);
        }
        let new = std::iter::from_fn(|| inbox.parts.pop()).take(inbox.parts.len());
        table.extend(
            new.zip(&mut serials).filter_map(|(part, serial)| Some(((if_open(&part)?.0, serial), part))),
        );
        while let Some(first) = table.first_entry() {
            let open = if_open(first.get());
            if let Some((at, _)) = open.as_ref().filter(|(at, _)| now < *at) {
                inbox.sweep_at.fetch_min(at.0, SeqCst);
                break;
            }
            let ((_, index), Some((_, whole))) = (first.remove(), open) else { continue };
            if whole.is_alarming() {
                inbox.alarmed_until.store((now + MAX_TIMEOUT).0, Relaxed);
            }
            expiries.queue.push((whole, index));
        }
        let until = Time(inbox.sweep_at.load(SeqCst)).min(expiries.hand_out(clock.now(), on_start));
        thread::park_timeout(until - clock.now());
    }
}

/// What is overdue, on its way to workers of its own. Blocking handlers may have all of the endpoint's.
#[derive(Default)]
struct Expiries {
    queue: Arc<SegQueue<(Arc<dyn Deadline>, usize)>>,
    workers: Option<Workers>,
    /// No further worker is sent before this, unless all have returned.
    patient_until: Time,
    /// The last worker that was sent has yet to get a core. Another would only wait too.
    is_worker_pending: Arc<AtomicBool>,
}

impl Expiries {
    /// Sends a worker to empty the queue. A waker may block it, so another follows while anything is left. Returns when to call again.
    fn hand_out(&mut self, now: Time, on_start: &Hook<Role>) -> Time {
        if self.queue.is_empty() {
            return Time::NEVER;
        }
        if self.is_worker_pending.load(SeqCst) {
            self.patient_until = now + GRACE;
        } else if now >= self.patient_until || Arc::strong_count(&self.queue) == 1 {
            let (queue, is_pending) = (self.queue.clone(), self.is_worker_pending.clone());
            is_pending.store(true, SeqCst);
            let expire_all = move || {
                is_pending.store(false, SeqCst);
                std::iter::from_fn(|| queue.pop()).for_each(|(whole, index)| whole.expire(index));
            };
            self.workers = self.workers.take().or_else(|| Workers::start(on_start.clone()).ok());
            match &self.workers {
                Some(workers) => workers.run(expire_all),
                None => expire_all(),
            }
            self.patient_until = now + GRACE;
        }
        self.patient_until
    }
}

#[cfg(test)]
#[path = "watchdog_tests.rs"]
mod tests;
