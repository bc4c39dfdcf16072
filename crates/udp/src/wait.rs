//! Sleeping until a socket is ready, another thread rings, or a time precise to microseconds has passed.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd};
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

    pub(crate) fn clear(&self) {
        let _ = (&self.0).read(&mut [0; 8]);
    }
}

/// It is readable from a ring until a wait clears it. To an edge-triggered epoll each ring is an event, with no clearing.
impl AsFd for Doorbell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Sleeps until one of `sockets` has something to read, one of those that are `full` has room to send, `doorbell` rings, or
/// `timeout` passes. It watches at most 47 sockets. Clears the doorbell. May return early, as on a signal.
pub fn wait<'a>(
    sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
    full: impl IntoIterator<Item = &'a Socket>,
    doorbell: &Doorbell,
    timeout: Option<Duration>,
) {
    let mut watched = [libc::pollfd { fd: doorbell.0.as_raw_fd(), events: libc::POLLIN, revents: 0 }; 48];
    let to_send = full.into_iter().map(|socket| (socket.as_fd().as_raw_fd(), libc::POLLOUT));
    let all = to_send.chain(sockets.into_iter().map(|socket| (socket.as_raw_fd(), libc::POLLIN)));
    let count = watched[1..].iter_mut().zip(all).map(|(entry, one)| (entry.fd, entry.events) = one).count();
    poll(&mut watched[..=count], timeout);
    if watched[0].revents != 0 {
        doorbell.clear();
    }
}

/// Sleeps until one of at most 31 `sockets` has something to read, `doorbell` rings, or `timeout` passes. Clears the
/// doorbell. May return early, as on a signal. Bit n of the result is set if the nth socket has something.
pub fn wait_to_read<'a>(
    sockets: impl IntoIterator<Item = BorrowedFd<'a>>,
    doorbell: &Doorbell,
    timeout: Option<Duration>,
) -> u32 {
    let mut watched = [libc::pollfd { fd: doorbell.0.as_raw_fd(), events: libc::POLLIN, revents: 0 }; 32];
    let count =
        watched[1..].iter_mut().zip(sockets).map(|(entry, socket)| entry.fd = socket.as_raw_fd()).count();
    poll(&mut watched[..=count], timeout);
    if watched[0].revents != 0 {
        doorbell.clear();
    }
    watched[1..=count].iter().rev().fold(0, |bits, entry| bits << 1 | u32::from(entry.revents != 0))
}

/// Whether any of at most 32 `sockets` has something to read.
pub fn any_readable<'a>(sockets: impl IntoIterator<Item = BorrowedFd<'a>>) -> bool {
    let mut watched = [libc::pollfd { fd: -1, events: libc::POLLIN, revents: 0 }; 32];
    let count = watched.iter_mut().zip(sockets).map(|(entry, socket)| entry.fd = socket.as_raw_fd()).count();
    poll(&mut watched[..count], Some(Duration::ZERO));
    watched[..count].iter().any(|entry| entry.revents != 0)
}

/// A timeout that other threads can move. Its descriptor is readable from when it goes off until it is set again.
#[derive(Debug)]
pub struct Alarm(File);

impl Alarm {
    /// An alarm that has not been set.
    pub fn new() -> io::Result<Self> {
        // SAFETY: takes no pointer.
        let fd = check(unsafe { libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_CLOEXEC) })?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        Ok(Self(unsafe { File::from_raw_fd(fd) }))
    }

    /// Has it go off `after` so long, and not when it was set for before.
    pub fn set(&self, after: Duration) {
        // Zero would switch it off.
        let it_value = timespec(after.max(Duration::from_nanos(1)));
        let setting = libc::itimerspec { it_value, it_interval: timespec(Duration::ZERO) };
        // SAFETY: `setting` outlives the call, and the old setting is not asked for.
        unsafe { libc::timerfd_settime(self.0.as_raw_fd(), 0, &raw const setting, std::ptr::null_mut()) };
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn timespec(time: Duration) -> libc::timespec {
    libc::timespec { tv_sec: time.as_secs().min(i32::MAX as u64) as _, tv_nsec: time.subsec_nanos() as _ }
}

/// Has the current Tokio runtime watch `descriptor`. It stays open until the result is dropped.
///
/// # Panics
///
/// Outside a runtime with an I/O driver.
#[cfg(feature = "tokio")]
pub fn watch_with_tokio(
    descriptor: BorrowedFd<'_>,
    interest: tokio::io::Interest,
) -> io::Result<tokio::io::unix::AsyncFd<crate::Unshared<std::os::fd::OwnedFd>>> {
    let copy = crate::Unshared::new(descriptor.try_clone_to_owned()?);
    // SAFETY: it owns `copy`, which so stays open and stands for the same file.
    Ok(unsafe { tokio::io::unix::AsyncFd::register_with_interest(copy, interest) }?)
}

fn poll(watched: &mut [libc::pollfd], timeout: Option<Duration>) {
    let timeout = timeout.map(timespec);
    let timeout = timeout.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: `watched` has the stated length, and `timeout` is null or points at a live value.
    unsafe { libc::ppoll(watched.as_mut_ptr(), watched.len() as _, timeout, std::ptr::null()) };
}
