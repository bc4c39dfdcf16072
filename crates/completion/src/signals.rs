//! Holds a thread's signals back while it is awake, so that one which comes between two sleeps still ends a wait.

#![allow(unsafe_code, reason = "neither rustix nor nix has `epoll_pwait`")]

use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{io, slice};

use nix::errno::Errno;
use nix::libc;
use nix::poll::ppoll;
use nix::sys::signal::Signal::{SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP};
use nix::sys::signal::{SigSet, SigmaskHow};
use rustix::event::epoll::Event;

/// While this lasts, its thread takes signals only in [`Queue::drain_until_signal`](crate::Queue::drain_until_signal).
pub struct HeldSignals {
    usual_mask: SigSet,
    _of_this_thread: PhantomData<*const ()>,
}

impl HeldSignals {
    /// Blocks every signal, except those that crash handlers and profilers need on the thread that caused them.
    pub fn on_this_thread() -> Self {
        let mut signals = SigSet::all();
        for signal in [SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP] {
            signals.remove(signal);
        }
        let usual_mask = signals.thread_swap_mask(SigmaskHow::SIG_BLOCK).expect("the set is valid");
        Self { usual_mask, _of_this_thread: PhantomData }
    }

    /// Waits for events. It fails if a signal comes, or has come since the last wait.
    pub(crate) fn wait<'a>(
        &self,
        epoll: BorrowedFd<'_>,
        room: &'a mut [MaybeUninit<Event>],
        timeout: Duration,
    ) -> io::Result<&'a [Event]> {
        // `epoll_pwait` looks for a signal only if it would sleep.
        ppoll(&mut [], Some(Duration::ZERO.into()), Some(self.usual_mask))?;
        let (events, capacity) = (room.as_mut_ptr(), room.len() as i32);
        let timeout_ms = timeout.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(i32::MAX);
        const { assert!(size_of::<Event>() == size_of::<libc::epoll_event>()) };
        // SAFETY: `Event` is the kernel's `epoll_event`, and the kernel has written as many as it says.
        unsafe {
            let mask = self.usual_mask.as_ref();
            let count = libc::epoll_pwait(epoll.as_raw_fd(), events.cast(), capacity, timeout_ms, mask);
            Ok(slice::from_raw_parts(events.cast(), Errno::result(count)? as usize))
        }
    }
}

impl Drop for HeldSignals {
    fn drop(&mut self) {
        self.usual_mask.thread_set_mask().expect("the set is valid");
    }
}
