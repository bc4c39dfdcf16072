//! What an application's thread has allocated, that thread frees, and never the express lane.
//!
//! To free memory is to take the lock of the heap that it came from. A thread that makes room for a large message can
//! hold its heap's lock for milliseconds, and every short call of the host would wait behind the lane. So the thread
//! keeps a reference to what it hands over, until it finds that to be the last.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::lane::Command;
use crate::recycler::Recycler;

/// Longer messages are not the express lane's to free.
const SHORT_BYTES: usize = 8_192;
/// More than one, so that what a burst left behind goes away again.
const CHECKS_A_MESSAGE: usize = 2;

thread_local! {
    static MESSAGES: RefCell<VecDeque<Bytes>> = const { RefCell::new(VecDeque::new()) };
    static BUNDLES: RefCell<Recycler<Mutex<Vec<Command>>>> = const { RefCell::new(Recycler::new()) };
}

/// Passes a message on. If it is short and nobody else holds it, this thread goes on holding it.
pub(crate) fn lend(message: Bytes) -> Bytes {
    if message.len() <= SHORT_BYTES && message.is_unique() {
        // It fails only while the thread is ending.
        let _ = MESSAGES.try_with(|lent| {
            let mut lent = lent.borrow_mut();
            for _ in 0..CHECKS_A_MESSAGE {
                let in_use = lent.pop_front().filter(|oldest| !oldest.is_unique());
                lent.extend(in_use);
            }
            lent.push_back(message.clone());
        });
    }
    message
}

/// Commands in memory that is lent. Those that are left in it are dropped with it.
pub(crate) struct Bundle(Arc<Mutex<Vec<Command>>>);

impl Bundle {
    pub fn new(commands: Vec<Command>) -> Self {
        let lend = |bundles: &RefCell<Recycler<Mutex<_>>>| {
            let mut bundles = bundles.borrow_mut();
            let cell = bundles.take();
            bundles.give_back(cell.clone());
            cell
        };
        let bundle = Self(BUNDLES.try_with(lend).unwrap_or_default());
        *bundle.commands() = commands;
        bundle
    }

    pub fn commands(&self) -> MutexGuard<'_, Vec<Command>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Bundle {
    fn drop(&mut self) {
        self.commands().clear();
    }
}

#[cfg(test)]
#[path = "loans_tests.rs"]
mod tests;
