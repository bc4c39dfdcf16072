//! Memory that an application's thread has allocated is freed by that thread, and never by the express lane.
//!
//! Freeing memory takes the lock of the heap that it came from. A thread that is making room for a large
//! message can hold its heap's lock for milliseconds. If the lane waited for that lock, so would every short
//! call of the host. So the thread keeps a reference to whatever it hands over, and drops that once it is the
//! only reference left.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::lane::Command;
use crate::recycler::Recycler;

/// A longer message needs no loan, because it is the bulk lane that lets go of it.
const SHORT_BYTES: usize = 8_192;
/// How many old loans are checked for each new one. It is more than one, so that the list shrinks after a
/// burst.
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

/// A list of commands whose memory is freed by the thread that made it. Commands that the lane has not taken
/// out are dropped with the bundle, which ends their calls.
pub(crate) struct Bundle(Arc<Mutex<Vec<Command>>>);

impl Bundle {
    pub fn new(commands: Vec<Command>) -> Self {
        let bundle = Self(BUNDLES.try_with(|bundles| bundles.borrow_mut().lend()).unwrap_or_default());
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
