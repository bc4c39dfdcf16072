//! Fresh memory, and faulting it in.

use std::ops::DerefMut;
use std::sync::{Mutex, PoisonError};
use std::thread;

use lanebreak_udp::HUGE_PAGE_BYTES;
use memmap2::{Advice, MmapMut};

/// From this size on, memory is mapped in huge pages, made ready ahead, and freed by a worker.
pub(super) const LARGE_BYTES: usize = 1 << 20;
pub(crate) const PAGE_BYTES: usize = 4_096;
/// Under a hypervisor one thread faults in less than a fast link delivers.
const MAX_FAULTING_THREADS: usize = 4;
/// Less than this is not worth starting a thread for.
const BYTES_A_THREAD: usize = 8 << 20;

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

/// The same, with the help of a few threads on the caller's cores.
pub(super) fn fault_in_together(memory: &mut [u8]) {
    let threads = (memory.len() / BYTES_A_THREAD).min(MAX_FAULTING_THREADS);
    let stretches = Mutex::new(memory.chunks_mut(HUGE_PAGE_BYTES));
    let next = || stretches.lock().unwrap_or_else(PoisonError::into_inner).next();
    let work = || std::iter::from_fn(next).for_each(fault_in);
    thread::scope(|scope| {
        // If the system has no more threads to give, this one does it all.
        (1..threads)
            .for_each(|_| _ = thread::Builder::new().name("lb-pages".into()).spawn_scoped(scope, work));
        work();
    });
}
