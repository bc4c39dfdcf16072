//! What the application may ask about a partition: its totals and its suspects.
//!
//! Each turn leaves them here, before anybody is told of a result. So nobody who asks waits for a turn. A task that did
//! would hold up its worker, and with it the end of every call on that runtime. Nor does a turn wait for anybody who asks.

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};

use super::state::State;
use crate::Stats;

#[derive(Default)]
pub(super) struct Figures {
    stats: Latest<Stats>,
    suspects: Latest<Arc<[SocketAddr]>>,
}

impl Figures {
    pub fn publish(&self, state: &mut State) {
        self.stats.set(state.stats());
        if let Some(suspects) = state.suspects_if_changed() {
            self.suspects.set(suspects);
        }
    }

    /// The totals of a closed partition stay, but it suspects nobody.
    pub fn close(&self, state: &mut State) {
        self.publish(state);
        self.suspects.set(Arc::default());
    }

    pub fn stats(&self) -> Stats {
        self.stats.get()
    }

    pub fn suspects(&self) -> Arc<[SocketAddr]> {
        self.suspects.get()
    }
}

/// A triple buffer with one writer at a time. One copy is the newest, a reader may have stopped in a second, and so the
/// third is free.
#[derive(Default)]
struct Latest<T> {
    copies: [Mutex<T>; 3],
    newest: AtomicUsize,
    one_reader: Mutex<()>,
}

impl<T: Clone> Latest<T> {
    fn set(&self, value: T) {
        let newest = self.newest.load(SeqCst);
        let mut others = (0..self.copies.len()).filter(|&nth| nth != newest);
        let (nth, mut copy) = others.find_map(|nth| Some((nth, self.try_lock(nth)?))).expect("one is free");
        *copy = value;
        drop(copy);
        self.newest.store(nth, SeqCst);
    }

    fn get(&self) -> T {
        let _alone = self.one_reader.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            let nth = self.newest.load(SeqCst);
            if let Some(copy) = self.try_lock(nth).filter(|_| nth == self.newest.load(SeqCst)) {
                return copy.clone();
            }
        }
    }

    fn try_lock(&self, nth: usize) -> Option<MutexGuard<'_, T>> {
        match self.copies[nth].try_lock() {
            Ok(copy) => Some(copy),
            Err(TryLockError::Poisoned(copy)) => Some(copy.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}

#[cfg(test)]
#[path = "figures_tests.rs"]
mod tests;
