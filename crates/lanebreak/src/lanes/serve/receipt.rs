//! The empty response that tells the sender of a one-way message that its handler has started (rule M4).
//!
//! It is sent once the handler has returned, yielded or answered. A handler that does none of these shows nothing of its start,
//! so it counts as started when it has had its request for [`START_TIME`].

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
/// A binding may copy a request before its handler begins.
const COPY_NANOS_PER_BYTE: u64 = 4;
const CLOSE_POLL: Duration = Duration::from_millis(1);

pub(super) struct Receipt {
    bundle: Arc<Bundle>,
    index: u8,
    /// How long the message waited for its handler.
    queued: Duration,
    due: Time,
    /// The partition has it, so a close would send it.
    is_sent: AtomicBool,
}

impl Receipt {
    /// That of a request which is about to be given to its handler.
    pub fn new(request: &Request, queued: Duration) -> Arc<Self> {
        let (now, lanes) = (request.clock().now(), request.bundle.lanes());
        let copy_time = Duration::from_nanos(COPY_NANOS_PER_BYTE * request.body.len() as u64);
        let receipt = Arc::new(Self {
            bundle: request.bundle.clone(),
            index: request.index,
            queued,
            due: now + (START_TIME + copy_time).min((request.bundle.deadline - now) / 2),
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
}

impl Deadline for Receipt {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        (!self.is_sent.load(SeqCst)).then_some(self.due)
    }

    fn expire(&self, _: usize) {
        self.send();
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
        let mut list = self.list();
        while list.front().is_some_and(|old| old.upgrade().is_none_or(|old| old.is_sent.load(SeqCst))) {
            list.pop_front();
        }
        list.push_back(Arc::downgrade(receipt));
    }

    /// Returns when each has been sent. So a message whose handler has the endpoint closed still succeeds.
    pub fn finish(&self) {
        let list = std::mem::take(&mut *self.list());
        for receipt in list.iter().filter_map(Weak::upgrade) {
            while receipt.overdue_at(0).is_some_and(|due| receipt.bundle.lanes().clock.now() < due) {
                std::thread::sleep(CLOSE_POLL);
            }
            receipt.send();
        }
    }

    fn list(&self) -> MutexGuard<'_, VecDeque<Weak<Receipt>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
