//! A resource that is counted, so that no peer can take all of it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use crate::lock;

pub(crate) struct Quota {
    per_peer: usize,
    in_all: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    /// Only the peers that hold some.
    by_peer: HashMap<SocketAddr, usize>,
    in_all: usize,
}

/// One unit of a quota, which goes back when this is dropped.
pub(crate) struct Permit {
    peer: SocketAddr,
    taken: Arc<Mutex<Taken>>,
}

impl Quota {
    pub fn new(per_peer: usize, in_all: usize) -> Self {
        Self { per_peer, in_all, taken: Arc::default() }
    }

    pub fn take(&self, peer: SocketAddr) -> Option<Permit> {
        let mut taken = lock(&self.taken);
        if taken.in_all == self.in_all || taken.by_peer.get(&peer) == Some(&self.per_peer) {
            return None;
        }
        taken.in_all += 1;
        *taken.by_peer.entry(peer).or_default() += 1;
        Some(Permit { peer, taken: self.taken.clone() })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut taken = lock(&self.taken);
        taken.in_all -= 1;
        if let Some(held @ 2..) = taken.by_peer.remove(&self.peer) {
            taken.by_peer.insert(self.peer, held - 1);
        }
    }
}

#[cfg(test)]
#[path = "quota_tests.rs"]
mod tests;
