//! Policy: which packets may take a reserve socket when their usual one is full.
//!
//! A packet for a neighbour that does not answer ARP waits for 3 s, and counts against its socket meanwhile. Tries to a
//! few hundred dead hosts, or to hosts behind a dead gateway, fill every socket that they may use. So each port has one
//! more, which they may not.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

/// How long the kernel's list is relied on. Meanwhile, packets for neighbours that are new to it get into the reserve.
const FRESH_FOR: Duration = Duration::from_millis(50);
/// Next hops are forgotten this often, since routes can change, and when there are so many.
const FORGET_EVERY: Duration = Duration::from_secs(1);
const MAX_NEXT_HOPS: usize = 16_384;

/// What the kernel has said. It is only asked while sockets are full.
#[derive(Default)]
pub(super) struct Neighbours(Mutex<Known>);

#[derive(Default)]
struct Known {
    unresolved: HashSet<IpAddr>,
    stale_at: Time,
    /// By peer.
    next_hops: HashMap<IpAddr, IpAddr>,
    forget_at: Time,
}

impl Neighbours {
    /// If no neighbour is unresolved, then the link is what is full, and more packets would only lengthen its queue.
    pub fn may_pass(&self, now: Time, peer: IpAddr) -> bool {
        let Known { unresolved, stale_at, next_hops, forget_at } =
            &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if now >= *stale_at {
            (*unresolved, *stale_at) =
                (lanebreak_udp::unresolved_neighbours().unwrap_or_default(), now + FRESH_FOR);
        }
        if now >= *forget_at || next_hops.len() == MAX_NEXT_HOPS {
            next_hops.clear();
            *forget_at = now + FORGET_EVERY;
        }
        let look_up = || lanebreak_udp::next_hop(peer, None).map_or(peer, |hop| hop.neighbour);
        !unresolved.is_empty()
            && !unresolved.contains(&peer)
            && !unresolved.contains(next_hops.entry(peer).or_insert_with(look_up))
    }
}
