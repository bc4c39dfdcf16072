//! The slot that a call's result passes through, from whoever ends the call to whoever waits for it: a one-shot channel.
//!
//! The lane's side is an [`Ending`], which fills the slot even if it is only dropped. So no call can hang. The first
//! result that is put in a slot is the call's.
//!
//! The slots of a step are one [`Group`], with one lock. It has one more slot, its *latch*, which is filled when all the others
//! are. So a step has one waker and one deadline, however wide it is. A call to a plain address has no more than its [`Cell`] and
//! its [`Entry`]. Whatever names, roles, services and hedges need is in its boxed [`Extras`].

mod ending;
mod extras;

use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_utils::atomic::AtomicCell;
use lanebreak_proto::{CallHandle, Doubt, Failure, Refusal, Time};
use smallvec::SmallVec;

pub(crate) use self::ending::Ending;
use self::extras::Extras;
pub(crate) use self::extras::{Failover, Lender, Retry};
use crate::CallError;
use crate::base::callbacks::{self, Guarded};
use crate::base::departure::Departure;
use crate::base::watchdog::{Deadline, Watchdog};
use crate::lanes::slow_steps::timeline::Timeline;

/// A call that the protocol has not ended this long after its deadline is ended without it. On crowded cores a waiter was seen
/// to need 70 ms more of the promised 100 (`journal/bugs/fixed/bug-calls-end-late-when-a-partition-heals.md`).
const OVERDUE_AFTER: Duration = Duration::from_millis(20);

/// A handle to one call's place in its group.
#[derive(Clone)]
pub(crate) struct Slot {
    group: Arc<Group>,
    index: usize,
}

/// The slot of a single call, or the slots of a step's calls followed by its latch.
struct Group {
    deadline: Time,
    cells: SmallVec<[Cell; 1]>,
    record: Mutex<Record>,
}

/// What is known of a call without its group's lock.
#[derive(Default)]
pub(crate) struct Cell {
    /// It is set under the lock.
    ended: AtomicBool,
    cancelled: AtomicBool,
    /// It is set under the lock, before the call is handed to the protocol.
    has_extras: AtomicBool,
    departure: Departure,
    handle: AtomicCell<Handle>,
    pub timeline: Timeline,
}

/// With less alignment, an [`AtomicCell`] would take a lock that the whole process shares.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Handle(Option<CallHandle>);

const _: () = assert!(AtomicCell::<Handle>::is_lock_free() && size_of::<Cell>() <= 64);

/// None of the application's code runs under its lock, so no part of it is dropped there.
struct Record {
    /// How many of a step's calls have not ended.
    open: usize,
    /// Who waits for the last slot.
    waiter: Waiter,
    entries: SmallVec<[Entry; 1]>,
}

#[derive(Default)]
struct Entry {
    peer: Option<SocketAddr>,
    result: Option<Result<Bytes, Box<CallError>>>,
    extras: Option<Box<Extras>>,
}

/// Who waits for a slot.
#[derive(Default)]
pub(crate) struct Waiter {
    waker: Option<Guarded<Waker>>,
    /// If the waker is a task's: its place among its runtime's waiters, and the way to that runtime. The task keeps that place
    /// until the call ends, whether or not it comes back.
    #[cfg(feature = "tokio")]
    pub relay: Option<(crate::lanes::serve::Waiter, Arc<crate::lanes::relay::Relay>)>,
}

impl Slot {
    /// For a call with this `deadline`, which is [`Time::NEVER`] for something that has none.
    pub fn until(deadline: Time) -> Self {
        Self::latch(deadline, std::iter::empty())
    }

    /// The latch of a step, given each call's peer if that is known. With no calls it is an ordinary slot.
    pub fn latch(deadline: Time, peers: impl ExactSizeIterator<Item = Option<SocketAddr>>) -> Self {
        let calls = peers.len();
        let entries = gather(calls, peers.map(|peer| Entry { peer, ..Entry::default() }));
        let cells = gather(calls, (0..calls).map(|_| Cell::default()));
        let record = Record { open: calls, waiter: Waiter::default(), entries }.into();
        Self { group: Arc::new(Group { deadline, cells, record }), index: calls }
    }

    /// From a latch, the slot of one of its step's calls.
    #[inline]
    pub fn of_call(&self, index: usize) -> Self {
        Self { group: self.group.clone(), index }
    }

    /// From a latch, the cells of its step's calls.
    pub fn calls(&self) -> &[Cell] {
        &self.group.cells[..self.index]
    }

    #[inline]
    pub fn deadline(&self) -> Time {
        self.group.deadline
    }

    /// Has `watchdog` see to it that the call ends in time.
    pub fn guard(&self, watchdog: &Watchdog) {
        watchdog.watch(&self.group, self.index);
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.group.overdue_at(self.index).is_some_and(|at| now >= at)
    }

    /// Ends the call, or all of a latch's, without the protocol.
    pub fn expire(&self) {
        self.group.expire(self.index);
    }

    /// Set once the peer's name, if any, is resolved. A service sets this and the handle anew for each try.
    pub fn peer(&self) -> Option<SocketAddr> {
        self.group.record().entries[self.index].peer
    }

    pub fn set_peer(&self, peer: Option<SocketAddr>) {
        self.group.record().entries[self.index].peer = peer;
    }

    /// Has `waiter` woken by `waker` when the call ends, in place of any other. Returns whether the call has ended already.
    pub fn watch(&self, mut waiter: Waiter, waker: &Waker) -> bool {
        // Wakers are cloned and dropped without the lock.
        waiter.waker = Some(Guarded::new(waker.clone()));
        self.with_waiter(|known| {
            if !self.has_ended() {
                std::mem::swap(known, &mut waiter);
            }
            self.has_ended()
        })
    }

    pub fn unwatch(&self) {
        drop(self.with_waiter(|waiter| waiter.waker.take()));
    }

    /// Nobody waits for the result any more, which must not last as long as the step's other slots.
    pub fn abandon(&self) {
        #[cfg(feature = "tokio")]
        if !self.has_ended() {
            drop(self.with_waiter(|waiter| waiter.relay.take()));
        }
        let mut record = self.group.record();
        if !self.has_ended() && self.index < self.group.last() {
            self.extras_in(&mut record).is_abandoned = true;
        }
        let result = record.entries[self.index].result.take();
        drop((record, result));
    }

    pub fn take_result(&self) -> Option<Result<Bytes, CallError>> {
        self.has_ended().then(|| self.group.record().entries[self.index].take_result())?
    }

    /// From a latch that has ended, the results of its step's calls.
    pub fn take_results<T>(&self, output: impl Fn(Bytes) -> T) -> Vec<Result<T, CallError>> {
        let take =
            |entry: &mut Entry| entry.take_result().expect("a latch ends after its calls").map(&output);
        self.group.record().entries[..self.index].iter_mut().map(take).collect()
    }

    fn fill(&self, result: Result<Bytes, Failure>) -> bool {
        self.group.fill(self.index, result)
    }

    fn with_waiter<R>(&self, act: impl FnOnce(&mut Waiter) -> R) -> R {
        let mut record = self.group.record();
        let is_last = self.index == self.group.last();
        act(if is_last { &mut record.waiter } else { &mut self.extras_in(&mut record).waiter })
    }
}

/// So many `items`, and one more for the last slot.
fn gather<T: Default>(count: usize, items: impl Iterator<Item = T>) -> SmallVec<[T; 1]> {
    if count == 0 {
        return [T::default()].into();
    }
    let mut all = Vec::with_capacity(count + 1);
    all.extend(items);
    all.push(T::default());
    all.into()
}

impl Deref for Slot {
    type Target = Cell;

    #[inline]
    fn deref(&self) -> &Cell {
        &self.group.cells[self.index]
    }
}

impl Group {
    /// The index of the latch, or of a lone call.
    #[inline]
    fn last(&self) -> usize {
        self.cells.len() - 1
    }

    #[inline]
    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether that has woken the waiter of the last slot.
    fn fill(&self, index: usize, result: Result<Bytes, Failure>) -> bool {
        let mut record = self.record();
        if self.cells[index].has_ended() {
            return false;
        }
        let Entry { peer, extras, .. } = &mut record.entries[index];
        let error = |failure| {
            let failure = match (failure, extras.as_ref().and_then(|extras| extras.doubt)) {
                (Failure::NotExecuted(_), Some(doubt)) => Failure::Unknown(doubt),
                (failure, _) => failure,
            };
            Box::new(CallError::new(*peer, failure).with_send_error())
        };
        let mut result = Some(result.map_err(error));
        let (waiter, unwanted) = extras.as_mut().map(|extras| extras.on_end(&mut result)).unzip();
        let last_waiter = self.settle(&mut record, index, result);
        drop((record, unwanted));
        waiter.map(Waiter::wake);
        last_waiter.is_some_and(Waiter::wake)
    }

    /// Ends a call that has not ended. If that ends the last slot, it returns who waits for that.
    #[inline]
    fn settle(
        &self,
        record: &mut Record,
        index: usize,
        result: Option<Result<Bytes, Box<CallError>>>,
    ) -> Option<Waiter> {
        record.entries[index].result = result;
        self.cells[index].ended.store(true, Release);
        record.open = record.open.saturating_sub(1);
        (record.open == 0).then(|| {
            self.cells[self.last()].ended.store(true, Release);
            std::mem::take(&mut record.waiter)
        })
    }
}

impl Deadline for Group {
    fn overdue_at(&self, index: usize) -> Option<Time> {
        (self.deadline != Time::NEVER && !self.cells[index].has_ended())
            .then(|| self.deadline + OVERDUE_AFTER)
    }

    fn expire(&self, index: usize) {
        let cell = &self.cells[index];
        if index == self.last() && index > 0 {
            (0..index).for_each(|call| self.expire(call));
        } else if !cell.has_ended() {
            let foreseen = self.record().entries[index].extras.as_ref().and_then(|it| it.foreseen.clone());
            let failure = match cell.departure.withdraw() {
                true if cell.is_cancelled() => Failure::NotExecuted(Refusal::Cancelled),
                true => Failure::NotExecuted(Refusal::Expired),
                false => foreseen.map_or(Failure::Unknown(Doubt::TimedOut), |failure| *failure),
            };
            self.fill(index, Err(failure));
        }
    }
}

impl Cell {
    /// Set once the protocol has the call.
    pub fn handle(&self) -> Option<CallHandle> {
        self.handle.load().0
    }

    #[inline]
    pub fn set_handle(&self, handle: CallHandle) {
        self.handle.store(Handle(Some(handle)));
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        self.ended.load(Acquire)
    }

    #[inline]
    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(SeqCst)
    }
}

impl Entry {
    #[inline]
    fn take_result(&mut self) -> Option<Result<Bytes, CallError>> {
        Some(self.result.take()?.map_err(|error| *error))
    }
}

impl Waiter {
    /// Returns whether it had a waker.
    fn wake(self) -> bool {
        let Some(waker) = self.waker else { return false };
        #[cfg(feature = "tokio")]
        if let Some((_place, relay)) = self.relay {
            relay.wake(waker);
            return true;
        }
        callbacks::wake(waker.into_inner());
        true
    }
}

#[cfg(test)]
mod tests;
