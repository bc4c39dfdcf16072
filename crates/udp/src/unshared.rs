//! A descriptor that no child of `fork` shares. Such a child would keep a socket's port or a file's lock, and count as a writer.
//!
//! The child closes its copies as it starts, and `fork` waits for that. It has none of the threads that would use them.

use std::cell::Cell;
use std::fs::File;
use std::io::{PipeReader, PipeWriter};
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::eventfd::{EfdFlags, EventFd};

use crate::Process;

/// The descriptor of each [`Unshared`] that this process has made.
static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

/// A child that takes longer to start has been stopped, as by a debugger.
const CHILD_STARTS_WITHIN_MS: u16 = 1_000;

/// What a thread holds while it forks.
struct Fork {
    descriptors: MutexGuard<'static, Vec<RawFd>>,
    /// The child keeps the writing end until it has let go.
    pipe: Option<(PipeReader, PipeWriter)>,
    parent: Process,
}

// It has no destructor. To register one takes the loader's lock, whose holder may be waiting for this `fork`.
thread_local!(static FORKING: Cell<Option<ManuallyDrop<Fork>>> = const { Cell::new(None) });

fn descriptors() -> MutexGuard<'static, Vec<RawFd>> {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// It uses no allocator under the lock, since a thread that forks may have locked that first.
fn list(descriptor: RawFd) {
    let mut spare = Vec::new();
    loop {
        let mut listed = descriptors();
        let count = listed.len();
        if count < spare.capacity() {
            spare.append(&mut listed);
            std::mem::swap(&mut spare, &mut listed);
        }
        if count < listed.capacity() {
            return listed.push(descriptor);
        }
        drop(listed);
        spare = Vec::with_capacity(2 * count + 1);
    }
}

/// A file or a socket. In a child of `fork` its descriptor stands for nothing of its parent's.
#[derive(Debug)]
pub struct Unshared<F: AsRawFd = File> {
    file: F,
    process: Process,
}

impl<F: AsRawFd> Unshared<F> {
    /// A child that was made before this keeps its copy.
    pub fn new(file: F) -> Self {
        let process = Process::current();
        list(file.as_raw_fd());
        Self { file, process }
    }

    /// A child that was made by a bare system call has kept its copy.
    pub fn is_this_process(&self) -> bool {
        self.process == Process::current()
    }
}

impl<F: AsRawFd> Deref for Unshared<F> {
    type Target = F;

    fn deref(&self) -> &F {
        &self.file
    }
}

/// For reading and writing. The file must stay the same one.
impl<F: AsRawFd> DerefMut for Unshared<F> {
    fn deref_mut(&mut self) -> &mut F {
        &mut self.file
    }
}

impl<F: AsRawFd> AsRawFd for Unshared<F> {
    fn as_raw_fd(&self) -> RawFd {
        self.file.as_raw_fd()
    }
}

impl<F: AsFd + AsRawFd> AsFd for Unshared<F> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl<F: AsRawFd> Drop for Unshared<F> {
    fn drop(&mut self) {
        if self.is_this_process() {
            descriptors().retain(|descriptor| *descriptor != self.file.as_raw_fd());
        }
    }
}

/// The handlers that were registered first are the nearest to the `fork`. So these are registered as the library is loaded, before
/// a program's constructors, and its own handlers can use the library: they run outside the lock, and in a child that is known.
#[used]
// SAFETY: the function takes no arguments, and needs nothing but libc to have started.
#[unsafe(link_section = ".init_array.00101")]
static AT_LOAD: extern "C" fn() = mind_forks;

/// Runs `body`, which may use the library even from a handler for `fork` that was registered before the library was loaded.
pub fn outside_fork<T>(body: impl FnOnce() -> T) -> T {
    let Some(fork) = FORKING.take() else { return body() };
    let is_child = fork.parent != Process::current();
    FORKING.set(Some(fork));
    if is_child {
        in_the_child();
        return body();
    }
    in_the_parent();
    let result = body();
    before();
    result
}

extern "C" fn before() {
    let descriptors = descriptors();
    let pipe = descriptors.first().and_then(|_| std::io::pipe().ok());
    FORKING.set(Some(ManuallyDrop::new(Fork { descriptors, pipe, parent: Process::current() })));
}

extern "C" fn in_the_parent() {
    if let Some(Fork { descriptors, pipe: Some((reader, writer)), .. }) =
        FORKING.take().map(ManuallyDrop::into_inner)
    {
        drop((writer, descriptors));
        _ = poll(&mut [PollFd::new(reader.as_fd(), PollFlags::POLLIN)], CHILD_STARTS_WITHIN_MS);
    }
}

extern "C" fn in_the_child() {
    let Some(Fork { mut descriptors, pipe, .. }) = FORKING.take().map(ManuallyDrop::into_inner) else {
        return;
    };
    Process::count_fork();
    let _writer = pipe.map(|(_, writer)| writer);
    for descriptor in descriptors.drain(..) {
        // Its number stays taken, since its owner will close that.
        // SAFETY: the descriptor is that of an `Unshared`, which is listed only while it is open, and no other thread is here.
        unsafe { replace_with_nothing(descriptor) };
    }
}

pub(crate) extern "C" fn mind_forks() {
    // Not a `Once`, for which the child of a `fork` just now would wait for ever.
    static IS_MINDED: AtomicBool = AtomicBool::new(false);
    if !IS_MINDED.load(Relaxed) && !IS_MINDED.swap(true, Relaxed) {
        // SAFETY: in the child, the handler neither allocates nor waits for a lock.
        unsafe { libc::pthread_atfork(Some(before), Some(in_the_parent), Some(in_the_child)) };
    }
}

/// Closes what `descriptor` stands for, and leaves it open. It needs no free descriptor.
unsafe fn replace_with_nothing(descriptor: RawFd) {
    let make = || EventFd::from_flags(EfdFlags::EFD_CLOEXEC);
    let stand_in = make().or_else(|_| {
        // SAFETY: it takes no pointer, and the caller has given the descriptor up.
        unsafe { libc::close(descriptor) };
        make()
    });
    match stand_in {
        Ok(stand_in) if stand_in.as_raw_fd() == descriptor => std::mem::forget(stand_in),
        // SAFETY: as above.
        Ok(stand_in) => _ = unsafe { libc::dup3(stand_in.as_raw_fd(), descriptor, libc::O_CLOEXEC) },
        Err(_) => {}
    }
}

#[cfg(test)]
#[path = "unshared_tests.rs"]
mod tests;
