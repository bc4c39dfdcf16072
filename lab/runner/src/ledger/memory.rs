//! Memory shared between the lab's processes. This is the lab's only unsafe code.
//!
//! In the lab the memory is an anonymous file, which a child inherits as its standard input. It has no name, so nothing
//! is left behind however the lab ends.

use std::fs::File;
use std::io;

use memmap2::{Advice, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};
use zerocopy::FromBytes;

/// Each part begins on a pair of cache lines of its own.
const ALIGNMENT: usize = 128;

/// A new, empty file in memory.
pub fn anonymous_file() -> io::Result<File> {
    Ok(memfd_create("lanebreak-runner", MemfdFlags::CLOEXEC)?.into())
}

/// The room that `count` values take up.
pub fn part_bytes<T>(count: usize) -> usize {
    (count * size_of::<T>()).next_multiple_of(ALIGNMENT)
}

/// A mapped file, which is handed out in consecutive parts and stays mapped until the process ends.
#[derive(Clone, Copy)]
pub struct Memory {
    map: &'static MmapRaw,
    taken: usize,
}

impl Memory {
    pub fn map(file: &File) -> io::Result<Self> {
        Ok(Self { map: Box::leak(Box::new(MmapRaw::map_raw(file)?)), taken: 0 })
    }

    /// The next `count` values. Whatever any process changes in them must be atomic.
    #[expect(unsafe_code, reason = "a mapping has no safe view as atomics")]
    pub fn take<T: FromBytes + Sync>(&mut self, count: usize) -> &'static [T] {
        const { assert!(ALIGNMENT.is_multiple_of(align_of::<T>())) };
        let start = self.taken;
        self.taken += part_bytes::<T>(count);
        assert!(self.taken <= self.map.len(), "the shared file is shorter than its header says");
        // SAFETY: the part is aligned, and lies within a mapping that is never unmapped, of a file that never
        // shrinks. Any bytes are a valid `T`. Its plain fields were written before anyone mapped the file.
        unsafe { std::slice::from_raw_parts(self.map.as_mut_ptr().add(start).cast(), count) }
    }

    /// Takes now the page faults that using `part` would otherwise take later.
    pub fn fault_in<T>(&self, part: &[T]) {
        let offset = part.as_ptr().addr() - self.map.as_ptr().addr();
        // Kernels before 5.14 refuse, and then the run is only less smooth.
        let _ = self.map.advise_range(Advice::PopulateWrite, offset, size_of_val(part));
    }
}
