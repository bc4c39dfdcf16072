//! A file lock that ends when it is dropped, or with its process.
//!
//! The kernel's lock belongs to the open file, which a child of `fork` shares. So such a child closes its copies as it
//! starts. It has none of the threads that would use them.

use std::cell::Cell;
use std::fs::{File, TryLockError};
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use lanebreak::fork::Process;
use rustix::event::{EventfdFlags, eventfd};

use crate::lock;

/// The descriptor of each [`Locked`] that this process has made.
static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

type Held = ManuallyDrop<MutexGuard<'static, Vec<RawFd>>>;

// It has no destructor. To register one takes the loader's lock, whose holder may be waiting for this `fork`.
thread_local!(static FORKING: Cell<Option<Held>> = const { Cell::new(None) });

pub(crate) struct Locked {
    file: File,
    process: Process,
}

impl Locked {
    /// Fails with `WouldBlock` if another has the lock.
    pub fn new(file: File) -> io::Result<Self> {
        Self::by(file, File::try_lock)
    }

    /// The same for a lock that only keeps a writer out. On NFS the other kind needs a file that is open to write.
    pub fn shared(file: File) -> io::Result<Self> {
        Self::by(file, File::try_lock_shared)
    }

    fn by(file: File, try_lock: fn(&File) -> Result<(), TryLockError>) -> io::Result<Self> {
        mind_forks();
        lock(&DESCRIPTORS).push(file.as_raw_fd());
        let locked = Self { file, process: Process::current() };
        try_lock(&locked.file)?;
        Ok(locked)
    }
}

impl Deref for Locked {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        // A child that was made by a bare system call has kept its copy. It must not unlock what its parent still
        // writes to, and the parent cannot unlock by closing.
        if self.process == Process::current() {
            let _ = self.file.unlock();
            lock(&DESCRIPTORS).retain(|descriptor| *descriptor != self.file.as_raw_fd());
        }
    }
}

#[allow(unsafe_code)]
fn mind_forks() {
    extern "C" fn before() {
        FORKING.set(Some(ManuallyDrop::new(lock(&DESCRIPTORS))));
    }
    extern "C" fn in_the_parent() {
        drop(FORKING.take().map(ManuallyDrop::into_inner));
    }
    extern "C" fn in_the_child() {
        let Some(mut descriptors) = FORKING.take().map(ManuallyDrop::into_inner) else { return };
        for descriptor in descriptors.drain(..) {
            // Its number stays taken, since a `File` still owns that.
            let Ok(stand_in) = eventfd(0, EventfdFlags::CLOEXEC) else { continue };
            // SAFETY: it takes no pointer, and the descriptor is that of a `Locked`, which is listed only while it is open.
            unsafe { libc::dup3(stand_in.as_raw_fd(), descriptor, libc::O_CLOEXEC) };
        }
    }
    // Not a `Once`, for which the child of a `fork` just now would wait for ever.
    static IS_MINDED: AtomicBool = AtomicBool::new(false);
    if !IS_MINDED.swap(true, Relaxed) {
        // SAFETY: in the child, the handler neither allocates nor waits for a lock.
        unsafe { libc::pthread_atfork(Some(before), Some(in_the_parent), Some(in_the_child)) };
    }
}
