//! What the application may ask about a partition: its totals and its suspects.
//!
//! Each turn leaves them here, before anybody is told of a result. So nobody who asks waits for a turn. A task that did
//! would hold up its worker, and with it the end of every call on that runtime. Nor does a turn wait for anybody who asks.

use std::net::SocketAddr;
use std::sync::Arc;

use super::state::State;
use crate::Stats;
use crate::latest::Latest;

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

#[cfg(test)]
#[path = "figures_tests.rs"]
mod tests;
