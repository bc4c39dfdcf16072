//! Where the pool's blocks come from.
//!
//! A mapping need not be cleared at once, and goes back to the system when it is freed, where `malloc` would keep the pages.
//! But a process may have only so many, and a program may keep any number of messages.

use std::convert::Infallible;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::MmapMut;

use super::{Block, LARGE_BYTES};

/// A quarter of the default `vm.max_map_count`. Further small blocks come from `malloc`.
const MAX_MAPPED: usize = 16_384;

static MAPPED: AtomicUsize = AtomicUsize::new(0);

struct Mapped(MmapMut);

pub(super) fn new_block(capacity: usize) -> Result<Block, Infallible> {
    let may_map = capacity >= LARGE_BYTES || MAPPED.load(Relaxed) < MAX_MAPPED;
    let Some(Ok(map)) = may_map.then(|| MmapMut::map_anon(capacity)) else {
        return Ok(Box::new(vec![0; capacity]));
    };
    MAPPED.fetch_add(1, Relaxed);
    Ok(Box::new(Mapped(map)))
}

impl Deref for Mapped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Mapped {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        MAPPED.fetch_sub(1, Relaxed);
    }
}
