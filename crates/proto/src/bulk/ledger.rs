//! What became of the long messages between this endpoint and the few peers that somebody has asked about.
//!
//! A message that is kept waiting and one whose packets are all lost end alike. The sender's tally beside the
//! receiver's tells them apart. Nothing here decides anything, and it costs one load a message while nobody asks.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::units::Time;

/// A peer's tally is kept for this long after it was last asked for.
const KEPT_FOR: Duration = Duration::from_secs(20);
const MAX_PEERS: usize = 4_096;

/// Totals over the long messages that have ended, to and from one peer. Only their growth means anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Messages to the peer.
    pub offered: u64,
    /// Those of them for which any grant or probe came.
    pub granted: u64,
    /// Those of them of which any chunk left.
    pub served: u64,
    /// Their chunks that left, copies included.
    pub chunks_sent: u64,
    /// Messages from the peer.
    pub announced: u64,
    /// Grants and probes that left for those.
    pub grants_sent: u64,
    /// Their chunks that came. A message's last is left out, since it may be short enough to pass where no other can.
    pub chunks_received: u64,
    /// Messages that arrived whole, to or from *any* peer.
    pub finished: u64,
}

/// The tallies of an endpoint.
#[derive(Debug, Default)]
pub struct Ledger {
    /// Until when any tally is kept.
    open_until: AtomicU64,
    pages: Mutex<Pages>,
}

#[derive(Debug, Default)]
struct Pages {
    /// Each with when it may be dropped.
    peers: FxHashMap<SocketAddr, (Tally, Time)>,
    finished: u64,
    sweep_at: Time,
}

impl Ledger {
    /// The tally of `peer`, which begins when it is first asked for. `None` if there is no room for it.
    pub fn tally(&self, now: Time, peer: SocketAddr) -> Option<Tally> {
        let pages = &mut *self.open();
        if now >= pages.sweep_at {
            pages.peers.retain(|_, (_, until)| now < *until);
            pages.sweep_at = now + KEPT_FOR;
        }
        if pages.peers.len() == MAX_PEERS && !pages.peers.contains_key(&peer) {
            return None;
        }
        let (tally, until) = pages.peers.entry(peer).or_default();
        *until = now + KEPT_FOR;
        self.open_until.fetch_max(until.0, Relaxed);
        Some(Tally { finished: pages.finished, ..*tally })
    }

    pub(super) fn enter(&self, at: Time, peer: SocketAddr, is_finished: bool, add: impl FnOnce(&mut Tally)) {
        if at.0 < self.open_until.load(Relaxed) {
            let mut pages = self.open();
            pages.finished += u64::from(is_finished);
            if let Some((tally, _)) = pages.peers.get_mut(&peer) {
                add(tally);
            }
        }
    }

    fn open(&self) -> MutexGuard<'_, Pages> {
        self.pages.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
