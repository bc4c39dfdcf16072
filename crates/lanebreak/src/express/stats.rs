//! What the application may ask about a partition: its totals and its suspects.
//!
//! Each pass leaves them here, before anybody is told of a result. So nobody who asks waits for a pass. A task that did
//! would hold up its worker, and with it the end of every call on that runtime. Nor does a pass wait for anybody who asks.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::Stats;
use crate::latest::Latest;

#[derive(Default)]
pub(super) struct Published {
    stats: Latest<Stats>,
    suspects: Latest<Arc<[SocketAddr]>>,
}

impl Published {
    /// `suspects` is `None` if they have not changed.
    pub fn publish(&self, stats: Stats, suspects: Option<Arc<[SocketAddr]>>) {
        self.stats.set(stats);
        if let Some(suspects) = suspects {
            self.suspects.set(suspects);
        }
    }

    pub fn stats(&self) -> Stats {
        self.stats.get()
    }

    pub fn suspects(&self) -> Arc<[SocketAddr]> {
        self.suspects.get()
    }
}

#[cfg(test)]
#[path = "stats_tests.rs"]
mod tests;
