//! Memory that calls share. Each call has an allowance of its own, so that those which take too much refuse only each
//! other.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each call's own allowance for metadata, which is what gRPC's libraries take by default.
const METADATA_ALLOWANCE_BYTES: usize = 8 << 10;
/// Metadata is copied a few times on its way, so this stands for a few times as much memory.
const SHARED_METADATA_BYTES: usize = 32 << 20;

/// Clones are the same budget.
#[derive(Clone, Debug)]
pub struct Budget {
    allowance_bytes: usize,
    shared: Arc<Semaphore>,
}

impl Budget {
    pub fn new(allowance_bytes: usize, shared_bytes: usize) -> Self {
        Self { allowance_bytes, shared: Arc::new(Semaphore::new(shared_bytes)) }
    }

    /// For requests' paths and headers. Compressed, a megabyte of them takes 300 bytes.
    pub fn for_metadata() -> Self {
        Self::new(METADATA_ALLOWANCE_BYTES, SHARED_METADATA_BYTES)
    }

    /// A call's charge, which starts at nothing.
    pub fn open(&self) -> Charge {
        Charge { budget: self.clone(), taken: None }
    }
}

/// What one call has taken. Dropping it gives that back.
pub struct Charge {
    budget: Budget,
    taken: Option<OwnedSemaphorePermit>,
}

impl Charge {
    /// Whether the call may hold `bytes` in all. If so, it is charged for them.
    pub fn raise_to(&mut self, bytes: usize) -> bool {
        let covered =
            self.budget.allowance_bytes + self.taken.as_ref().map_or(0, |taken| taken.num_permits());
        if bytes <= covered {
            return true;
        }
        let take = |more| self.budget.shared.clone().try_acquire_many_owned(more).ok();
        let Some(mut more) = u32::try_from(bytes - covered).ok().and_then(take) else { return false };
        self.taken.take().into_iter().for_each(|taken| more.merge(taken));
        self.taken = Some(more);
        true
    }

    pub fn clear(&mut self) {
        self.taken = None;
    }
}
