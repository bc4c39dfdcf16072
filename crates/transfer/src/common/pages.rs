//! Memory by the page. A transfer's threads take the page faults, because they can wait and the bulk lane cannot.

use std::hint::black_box;
use std::io;

use memmap2::{Advice, MmapMut};

const PAGE_BYTES: usize = 4_096;

/// Memory that costs nothing until it is written, and whose lack is an error.
pub(crate) fn allocate(length: u64) -> io::Result<MmapMut> {
    let map = MmapMut::map_anon(length.try_into().map_err(|_| io::ErrorKind::OutOfMemory)?)?;
    // Without huge pages it is only slower.
    let _ = map.advise(Advice::HugePage);
    Ok(map)
}

/// Spoils what the memory held.
pub(crate) fn fault_in_to_write(memory: &mut [u8]) {
    memory.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
}

/// For memory that may be a mapped file.
pub(crate) fn fault_in_to_read(memory: &[u8]) {
    black_box(memory.iter().step_by(PAGE_BYTES).fold(0, |all, byte| all ^ byte));
}
