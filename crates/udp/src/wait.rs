//! Sleeping until a socket is ready, another thread rings, or a time precise to microseconds has passed.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, FromRawFd};
use std::time::Duration;

use crate::Socket;
use crate::sys::check;

/// Wakes a thread from [`wait`]. A ring while nobody waits ends the next wait at once.
#[derive(Debug)]
pub struct Doorbell(File);

impl Doorbell {
    /// A doorbell that has not been rung.
    pub fn new() -> io::Result<Self> {
        // SAFETY: takes no pointer.
        let fd = check(unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) })?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        Ok(Self(unsafe { File::from_raw_fd(fd) }))
    }

    /// Rings. This is a system call, so callers ring only for a thread that may be asleep.
    pub fn ring(&self) {
        // Fails only when the counter is full, and then the bell is ringing already.
        let _ = (&self.0).write(&1_u64.to_ne_bytes());
    }

    fn clear(&self) {
        let _ = (&self.0).read(&mut [0; 8]);
    }
}

/// Sleeps until `socket` or `second` has something to read, `doorbell` rings, or `timeout` passes. If `writable`, room
/// to send on `socket` ends the sleep too. Clears the doorbell. May return early, as on a signal.
pub fn wait(
    socket: &impl AsFd,
    second: Option<&Socket>,
    doorbell: &Doorbell,
    writable: bool,
    timeout: Option<Duration>,
) {
    let events = if writable { libc::POLLIN | libc::POLLOUT } else { libc::POLLIN };
    let mut watched = [
        libc::pollfd { fd: socket.as_fd().as_raw_fd(), events, revents: 0 },
        libc::pollfd { fd: doorbell.0.as_raw_fd(), events: libc::POLLIN, revents: 0 },
        // A negative descriptor is ignored.
        libc::pollfd {
            fd: second.map_or(-1, |second| second.as_fd().as_raw_fd()),
            events: libc::POLLIN,
            revents: 0,
        },
    ];
    let timeout = timeout.map(|timeout| libc::timespec {
        tv_sec: timeout.as_secs().min(i32::MAX as u64) as _,
        tv_nsec: timeout.subsec_nanos() as _,
    });
    let timeout = timeout.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: `watched` has the stated length, and `timeout` is null or points at a live value.
    unsafe { libc::ppoll(watched.as_mut_ptr(), watched.len() as _, timeout, std::ptr::null()) };
    if watched[1].revents != 0 {
        doorbell.clear();
    }
}
