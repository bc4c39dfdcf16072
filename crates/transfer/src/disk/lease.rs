//! Read leases. The kernel grants one only on a file that nobody has open to write, and makes a later writer's `open`
//! wait until it is given back. So a file does not change while its lease stands.
//!
//! The kernel tells of such a writer by a signal, which would end the host program. Each lease therefore directs its
//! signal at one thread of this library's, which has it blocked, takes it, and gives the lease back at once.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};

use lanebreak::fork::PerProcess;
use lanebreak::fork::Unshared;
use rustix::fs::{SealFlags, StatFs, fcntl_get_seals, fstatfs};

use crate::common::message::Ticket;
use crate::disk::locality::{OVERLAY, SMB};
use crate::lock;

/// A writer that has just finished may take a moment to close its file. A call to a server lasts for two seconds.
const WAIT_FOR_WRITERS: Duration = Duration::from_secs(1);
const TRY_EVERY: Duration = Duration::from_millis(10);
/// Longer than a pull rests between two pieces. A pull whose lease has gone compares its draft again.
const KEEP_FOR: Duration = Duration::from_secs(12);
/// The most leases that are kept between pieces. Each takes a descriptor.
const MAX_KEPT: usize = 128;

/// NFS, CIFS and SMB2 refuse a lease as if there were a writer whenever their server has given them no delegation.
const REFUSE_WITHOUT_A_WRITER: [u32; 3] = [0x6969, SMB[0], SMB[1]];
/// tmpfs, ramfs and hugetlbfs never write a page back, so a write through a map may move no time.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];
const FS_IOC_FIEMAP: u32 = 0xc020_660b;
/// The watcher could also take this signal when it is sent to the whole process, so it is one that nothing sends.
const SIGNAL: libc::c_int = libc::SIGSTKFLT;
const F_SETSIG: libc::c_int = 10;
const F_SETOWN_EX: libc::c_int = 15;
const F_OWNER_TID: libc::c_int = 0;

static LEASES: PerProcess<Mutex<Leases>> = PerProcess::new();

#[derive(Default)]
struct Leases {
    /// The thread that takes the signals. It ends when there are no leases.
    watcher: Option<libc::pid_t>,
    all: Vec<Weak<Lease>>,
    /// Leases that outlast their sources, each with when it was last used and by which keeper, the oldest first.
    kept: Vec<(Arc<Lease>, Instant, Weak<Keeper>)>,
}

/// Keeps leases on files in memory from one request to the next, but not beyond its own life. On a disk, a file's times show
/// a writer in between.
#[derive(Default)]
pub struct Keeper;

impl Keeper {
    pub(crate) fn keep(self: &Arc<Self>, lease: Option<&Arc<Lease>>) {
        if let Some(lease) = lease.filter(|lease| lease.ticket.is_some()) {
            let kept = &mut lock(LEASES.get()).kept;
            kept.retain(|(other, _, keeper)| {
                !Arc::ptr_eq(other, lease) || keeper.as_ptr() != Arc::as_ptr(self)
            });
            kept.push((lease.clone(), Instant::now(), Arc::downgrade(self)));
            kept.drain(..kept.len().saturating_sub(MAX_KEPT));
        }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        lock(LEASES.get()).kept.retain(|(.., keeper)| keeper.strong_count() > 0);
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a program has it open to write, so it may be unfinished; close it there, and unmap it")]
pub(crate) struct HasWriter;

/// An open file and its lease, which is never taken again once it has been given back.
#[derive(Debug)]
pub(crate) struct Lease {
    /// A child of `fork` that shared it would keep the lease after this process had died, and never give it back.
    file: Unshared<Arc<File>>,
    /// Set for a file in memory, of which only an unbroken lease shows that it is still the same.
    pub ticket: Option<Ticket>,
    identity: (u64, u64),
}

impl Lease {
    /// Waits briefly for writers, and then fails. It gives `None` if no lease is to be had, as on another user's file.
    pub fn take(file: &Arc<File>) -> io::Result<Option<Arc<Self>>> {
        let (began, facts) = (Instant::now(), file.metadata()?);
        let kind = fstatfs(file).map_or(0, |system| system.f_type as u32);
        if REFUSE_WITHOUT_A_WRITER.contains(&kind) {
            return Ok(None);
        }
        if let Some(reason) = why_no_writer_would_show(file) {
            return Err(io::Error::new(io::ErrorKind::Unsupported, reason));
        }
        let ticket = IN_MEMORY.contains(&kind).then(Ticket::random);
        let identity = (facts.dev(), facts.ino());
        let lease = Arc::new(Self { file: Unshared::new(file.clone()), ticket, identity });
        let reason = loop {
            let taken = lock(LEASES.get()).take(&lease);
            match taken {
                Ok(lease) => return Ok(Some(lease)),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock && ticket.is_none() => {
                    return Ok(None);
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    break "it is in shared memory, where only a lease shows a change, and this process gets none; \
                           send it as its owner, or send a copy";
                }
                Err(_) if began.elapsed() < WAIT_FOR_WRITERS => std::thread::sleep(TRY_EVERY),
                Err(_) => return Err(io::Error::new(io::ErrorKind::ResourceBusy, HasWriter)),
            }
        };
        Err(io::Error::new(io::ErrorKind::ResourceBusy, reason))
    }

    /// Whether a write lease shows that nobody else has `file` open.
    pub fn shows_no_other_user(file: File) -> bool {
        let lease = Arc::new(Self { file: Unshared::new(file.into()), ticket: None, identity: (0, 0) });
        let is_leased = lock(LEASES.get()).take(&lease).is_ok();
        is_leased && lease.set(libc::F_WRLCK).is_ok()
    }

    /// Whether nobody has opened the file to write since the lease was taken.
    pub fn stands(&self) -> bool {
        // SAFETY: the descriptor is open, and the command takes no argument.
        unsafe { libc::fcntl(self.file.as_raw_fd(), libc::F_GETLEASE) == libc::F_RDLCK }
    }

    fn set(&self, kind: libc::c_int) -> io::Result<()> {
        // SAFETY: the descriptor is open, and the command takes an integer.
        checked(unsafe { libc::fcntl(self.file.as_raw_fd(), libc::F_SETLEASE, kind) })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // Closing is not enough, since a child of a bare system call shares the open file. Such a child leaves the lease alone.
        if self.file.is_this_process() {
            let _ = self.set(libc::F_UNLCK);
        }
    }
}

impl Leases {
    /// Gives `lease` once the kernel has granted it. A file in memory has one lease at a time, since that names its version.
    fn take(&mut self, lease: &Arc<Lease>) -> io::Result<Arc<Lease>> {
        let in_memory = self.all.iter().filter(|_| lease.ticket.is_some());
        if let Some(same) =
            in_memory.filter_map(Weak::upgrade).find(|it| it.identity == lease.identity && it.stands())
        {
            return Ok(same);
        }
        let watcher = match self.watcher {
            Some(watcher) => watcher,
            // The error must not be of the kind that means a writer.
            None => *self.watcher.insert(start_watcher().map_err(io::Error::other)?),
        };
        // SAFETY: the descriptor is open, and the kernel only reads the two integers of a `struct f_owner_ex`.
        unsafe {
            checked(libc::fcntl(lease.file.as_raw_fd(), F_SETOWN_EX, [F_OWNER_TID, watcher].as_ptr()))?;
            checked(libc::fcntl(lease.file.as_raw_fd(), F_SETSIG, SIGNAL))?;
        }
        lease.set(libc::F_RDLCK)?;
        if self.all.len() == self.all.capacity() {
            self.all.retain(|lease| lease.strong_count() > 0);
        }
        self.all.push(Arc::downgrade(lease));
        Ok(lease.clone())
    }

    /// Gives back the leases that a writer waits for, and those kept in vain. Returns whether any are left.
    fn sweep(&mut self) -> bool {
        let has_a_name = |lease: &Lease| lease.file.metadata().is_ok_and(|facts| facts.nlink() > 0);
        self.kept.retain(|(lease, used_at, _)| {
            used_at.elapsed() < KEEP_FOR && lease.stands() && has_a_name(lease)
        });
        for broken in self.all.extract_if(.., |lease| !lease.upgrade().is_some_and(|lease| lease.stands())) {
            let _ = broken.upgrade().map(|lease| lease.set(libc::F_UNLCK));
        }
        self.watcher = self.watcher.filter(|_| !self.all.is_empty());
        self.watcher.is_some()
    }
}

/// Two kinds of file in memory are granted a lease though a map can write to them, and such a write moves no time.
fn why_no_writer_would_show(file: &File) -> Option<&'static str> {
    let is_a_memfd = || {
        std::fs::read_link(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))
            .is_ok_and(|path| path.as_os_str().as_encoded_bytes().starts_with(b"/memfd:"))
    };
    // An overlay reports the sizes of its upper file system. tmpfs counts in pages, reserves none, and has no extents.
    let is_over_tmpfs = |system: StatFs| {
        let mut extents = [0, 1, 0, 0_u64];
        system.f_type as u32 == OVERLAY
            && system.f_bsize as usize == rustix::param::page_size()
            && system.f_bfree == system.f_bavail
            // SAFETY: the array is a `struct fiemap` with room for no extents, so the kernel writes only within it.
            && checked(unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, extents.as_mut_ptr()) })
                .is_err_and(|error| error.raw_os_error() == Some(libc::EOPNOTSUPP))
    };
    if fcntl_get_seals(file).is_ok_and(|seals| !seals.contains(SealFlags::WRITE)) && is_a_memfd() {
        Some("it is a memfd, where no change would show; seal it with F_SEAL_WRITE, or push its buffer")
    } else if fstatfs(file).is_ok_and(is_over_tmpfs) {
        Some(
            "it is on an overlay over tmpfs, where no change would show; send it from a disk, or from /dev/shm",
        )
    } else {
        None
    }
}

fn start_watcher() -> io::Result<libc::pid_t> {
    let (started, is_started) = mpsc::channel();
    std::thread::Builder::new().name("lb-leases".into()).spawn(move || {
        // SAFETY: all zeros is a valid set of signals, and each pointer is to a local that outlives its call.
        unsafe {
            let mut signals = std::mem::zeroed();
            libc::sigemptyset(&raw mut signals);
            libc::sigaddset(&raw mut signals, SIGNAL);
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
            let _ = started.send(libc::gettid());
            let a_second = libc::timespec { tv_sec: 1, tv_nsec: 0 };
            loop {
                libc::sigtimedwait(&raw const signals, std::ptr::null_mut(), &raw const a_second);
                if !lock(LEASES.get()).sweep() {
                    return;
                }
            }
        }
    })?;
    is_started.recv().map_err(io::Error::other)
}

fn checked(result: libc::c_int) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
#[path = "lease_tests.rs"]
mod tests;
