//! The empty response that tells the sender of a one-way message that its handler has started (rule M4).
//!
//! It is sent once the handler has returned, yielded or answered. A handler that does none of these shows nothing of its start,
//! so it counts as started when it has had its request for [`START_TIME`]. A sender that waits less long hears nothing, and its
//! message ends *unknown*.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::{Answer, Time};

use super::{Bundle, Request};
use crate::base::watchdog::Deadline;

/// Several time slices of a busy core.
const START_TIME: Duration = Duration::from_millis(50);
/// For a request that is copied before its handler begins.
const COPY_NANOS_PER_BYTE: u64 = 4;
/// That time is counted in ticks, so a pause of the whole process counts as one tick at most.
const TICK: Duration = Duration::from_millis(10);
const CLOSE_POLL: Duration = Duration::from_millis(1);

pub(super) struct Receipt {
    bundle: Arc<Bundle>,
    index: u8,
    /// How long the message waited for its handler.
    queued: Duration,
    countdown: Mutex<Countdown>,
    this: Weak<Self>,
    /// The partition has it, so a close would send it.
    is_sent: AtomicBool,
}

struct Countdown {
    left: Duration,
    next_tick: Time,
}

impl Receipt {
    /// That of a request which is about to be given to its handler, once `copied_bytes` of it have been copied.
    pub fn new(request: &Request, queued: Duration, copied_bytes: usize) -> Arc<Self> {
        let (now, lanes) = (request.clock().now(), request.bundle.lanes());
        let copy_time = Duration::from_nanos(COPY_NANOS_PER_BYTE * copied_bytes as u64);
        let receipt = Arc::new_cyclic(|this| Self {
            bundle: request.bundle.clone(),
            index: request.index,
            queued,
            countdown: Countdown { left: START_TIME + copy_time, next_tick: now + TICK }.into(),
            this: this.clone(),
            is_sent: false.into(),
        });
        lanes.receipts.add(&receipt);
        lanes.express.watchdog.watch(&receipt, 0);
        receipt
    }

    /// If two threads send it at once, the protocol ignores the second.
    pub fn send(&self) {
        if !self.is_sent.load(SeqCst) {
            self.bundle.answer(self.index, self.queued, Answer::Response(Bytes::new().into()));
            self.is_sent.store(true, SeqCst);
        }
    }

    /// Counts a tick if one is due, and sends the receipt after the last.
    fn keep_time(&self) {
        let (now, mut countdown) = (self.bundle.lanes().clock.now(), lock(&self.countdown));
        if now >= countdown.next_tick {
            *countdown = Countdown { left: countdown.left.saturating_sub(TICK), next_tick: now + TICK };
        }
        if countdown.left.is_zero() {
            drop(countdown);
            self.send();
        }
    }
}

impl Deadline for Receipt {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        (!self.is_sent.load(SeqCst)).then(|| lock(&self.countdown).next_tick)
    }

    fn expire(&self, _: usize) {
        self.keep_time();
        if let Some(this) = self.this.upgrade() {
            self.bundle.lanes().express.watchdog.watch(&this, 0);
        }
    }

    fn is_alarming(&self) -> bool {
        false
    }
}

/// An endpoint's receipts, from the oldest that has not been sent.
#[derive(Default)]
pub(crate) struct Receipts(Mutex<VecDeque<Weak<Receipt>>>);

impl Receipts {
    fn add(&self, receipt: &Arc<Receipt>) {
        let mut list = lock(&self.0);
        while list.front().is_some_and(|old| old.upgrade().is_none_or(|old| old.is_sent.load(SeqCst))) {
            list.pop_front();
        }
        list.push_back(Arc::downgrade(receipt));
    }

    /// Returns when each has been sent. So a message whose handler has the endpoint closed still succeeds.
    pub fn finish(&self) {
        let list = std::mem::take(&mut *lock(&self.0));
        for receipt in list.iter().filter_map(Weak::upgrade) {
            while !receipt.is_sent.load(SeqCst) {
                std::thread::sleep(CLOSE_POLL);
                receipt.keep_time();
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
