//! The server that was last found at each peer, which a first leg is [addressed to](super::legs). A wrong guess costs a round trip.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::legs::ServerId;
use super::{Peer, key_of};

/// Beyond so many peers, all are forgotten.
const MAX_PEERS: usize = 65_536;

/// Those of one endpoint.
#[derive(Default)]
pub struct KnownServers(Mutex<HashMap<String, ServerId>>);

impl KnownServers {
    /// If none is known, a name that no server has.
    pub fn at(&self, peer: &Peer) -> ServerId {
        let key = key_of(peer);
        self.by_peer().get(&key).copied().unwrap_or_default()
    }

    pub fn insert(&self, peer: &Peer, server: ServerId) {
        let (key, mut by_peer) = (key_of(peer), self.by_peer());
        if by_peer.len() == MAX_PEERS {
            by_peer.clear();
        }
        by_peer.insert(key, server);
    }

    fn by_peer(&self) -> MutexGuard<'_, HashMap<String, ServerId>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
