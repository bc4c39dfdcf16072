//! Fresh memory, and faulting it in.

use std::ops::DerefMut;

use memmap2::{Advice, MmapMut};

/// From this size on, memory is mapped in huge pages, made ready ahead, and freed by a worker.
pub(super) const LARGE_BYTES: usize = 1 << 20;
pub(crate) const PAGE_BYTES: usize = 4_096;

pub(super) type Block = Box<dyn DerefMut<Target = [u8]> + Send>;

pub(super) fn new_block(capacity: usize) -> Block {
    match (capacity >= LARGE_BYTES).then(|| MmapMut::map_anon(capacity)) {
        Some(Ok(map)) => {
            // Without huge pages it is only slower.
            let _ = map.advise(Advice::HugePage);
            Box::new(map)
        }
        _ => Box::new(vec![0; capacity]),
    }
}

/// Takes the page faults of `memory` now, by writing to each page. That spoils what it held.
pub(crate) fn fault_in(memory: &mut [u8]) {
    memory.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
}
