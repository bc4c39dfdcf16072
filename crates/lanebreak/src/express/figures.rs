//! What the application may ask about a partition: its totals and its suspects.
//!
//! Each turn leaves them here, before anybody is told of a result. So nobody who asks waits for a turn. A task that did
//! would hold up its worker, and with it the end of every call on that runtime.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::state::State;
use crate::Stats;

/// Each lock is held only to copy.
#[derive(Default)]
pub(super) struct Figures {
    stats: Mutex<Stats>,
    suspects: Mutex<Arc<[SocketAddr]>>,
}

impl Figures {
    pub fn publish(&self, state: &mut State) {
        let stats = state.stats();
        *lock(&self.stats) = stats;
        if let Some(suspects) = state.suspects_if_changed() {
            *lock(&self.suspects) = suspects;
        }
    }

    /// The totals of a closed partition stay, but it suspects nobody.
    pub fn close(&self, state: &mut State) {
        self.publish(state);
        *lock(&self.suspects) = Arc::default();
    }

    pub fn stats(&self) -> Stats {
        lock(&self.stats).clone()
    }

    pub fn suspects(&self) -> Arc<[SocketAddr]> {
        lock(&self.suspects).clone()
    }
}

fn lock<T>(figure: &Mutex<T>) -> MutexGuard<'_, T> {
    figure.lock().unwrap_or_else(PoisonError::into_inner)
}
