//! Policy: which packets may take a reserve socket when their usual one is full.
//!
//! A packet for a neighbour that does not answer ARP waits for 3 s, and counts against its socket meanwhile. Tries to a
//! few hundred dead hosts fill every socket that they may use. So each port has one more, which they may not.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

/// How long the kernel's list is relied on. Meanwhile, packets for neighbours that are new to it get into the reserve.
const FRESH_FOR: Duration = Duration::from_millis(50);

/// The neighbours that were unresolved, and when to ask again. It is only asked for while sockets are full.
#[derive(Default)]
pub(super) struct Neighbours(Mutex<(HashSet<IpAddr>, Time)>);

impl Neighbours {
    /// If no neighbour is unresolved, then the link is what is full, and more packets would only lengthen its queue.
    pub fn may_pass(&self, now: Time, peer: IpAddr) -> bool {
        let (unresolved, stale_at) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if now >= *stale_at {
            (*unresolved, *stale_at) =
                (lanebreak_udp::unresolved_neighbours().unwrap_or_default(), now + FRESH_FOR);
        }
        !unresolved.is_empty() && !unresolved.contains(&peer.to_canonical())
    }
}
