//! What a server knows of a stream's client: when it was last heard, and with which key.

use std::sync::{Arc, Mutex, OnceLock};

use lanebreak::Access;
use tokio::time::Instant;

use super::places::{Phase, Places};
use crate::lock;
use crate::timing::Lease;

#[derive(Clone, Debug)]
pub struct Standing {
    pub lease: Lease,
    /// That of the client's latest call, since a stream outlives a rotation of keys.
    pub access: Access,
}

/// Tells whether a stream's work may still start, and whether it should end soon. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Presence(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    first: Standing,
    of_trunk: OnceLock<Arc<Mutex<Standing>>>,
    places: Places,
}

impl Presence {
    pub(super) fn new(first: Standing, places: Places) -> Self {
        Self(Arc::new(Shared { first, of_trunk: OnceLock::new(), places }))
    }

    pub(super) fn follow(&self, trunk: &Arc<Mutex<Standing>>) {
        self.0.of_trunk.get_or_init(|| trunk.clone());
    }

    pub(super) fn places(&self) -> &Places {
        &self.0.places
    }

    /// Whether the client's key has been removed, or it has been silent for so long that it has given the stream up. After a pause
    /// of the process, another thread may run before the timers that drop the handler.
    pub fn is_lost(&self) -> bool {
        let latest = self.0.of_trunk.get().map(|trunk| lock(trunk).clone());
        let Standing { lease, access } = latest.as_ref().unwrap_or(&self.0.first);
        access.is_expelled() || Instant::now() >= lease.given_up_at()
    }

    /// Whether the server has begun to [drain](super::Server::drain). A handler that would never end by itself should end now.
    pub fn is_draining(&self) -> bool {
        self.places().phase() >= Phase::Draining
    }

    /// Ready once [`is_draining`](Self::is_draining).
    pub async fn draining(&self) {
        self.places().reaches(Phase::Draining).await
    }
}
