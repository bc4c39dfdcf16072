//! A file of its own, since it has an allocator of its own.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs::File;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{spawn, yield_now};
use std::time::{Duration, Instant};

use lanebreak_udp::Unshared;

static IS_LOCKED: AtomicBool = AtomicBool::new(false);
/// Another thread waits for the allocator, or has done without it.
static HAS_TRIED: AtomicBool = AtomicBool::new(false);
static HAS_HUNG: AtomicBool = AtomicBool::new(false);

/// Like jemalloc, it is locked during `fork`, by handlers that may be younger than the library's.
struct Locking;

#[global_allocator]
static ALLOCATOR: Locking = Locking;

// SAFETY: it only waits, and then asks the system's.
unsafe impl GlobalAlloc for Locking {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let began = Instant::now();
        while IS_LOCKED.load(SeqCst) && !HAS_HUNG.fetch_or(began.elapsed() > Duration::from_secs(30), SeqCst)
        {
            HAS_TRIED.store(true, SeqCst);
            yield_now();
        }
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn wait_for(flag: &AtomicBool) {
    while !flag.load(SeqCst) {
        yield_now();
    }
}

#[test]
fn a_fork_does_not_hang_though_the_allocator_is_locked_as_a_descriptor_is_listed() {
    extern "C" fn lock() {
        IS_LOCKED.store(true, SeqCst);
        wait_for(&HAS_TRIED);
    }
    extern "C" fn unlock() {
        IS_LOCKED.store(false, SeqCst);
    }
    static IS_READY: AtomicBool = AtomicBool::new(false);
    let lister = spawn(|| {
        let file = File::open("/dev/null").unwrap();
        IS_READY.store(true, SeqCst);
        wait_for(&IS_LOCKED);
        (Unshared::new(file), HAS_TRIED.store(true, SeqCst))
    });
    wait_for(&IS_READY);
    // SAFETY: the child ends at once.
    unsafe {
        libc::pthread_atfork(Some(lock), Some(unlock), Some(unlock));
        if libc::fork() == 0 {
            libc::_exit(0);
        }
    }
    lister.join().unwrap();
    assert!(!HAS_HUNG.load(SeqCst));
}
