//! The connections that one of a lane's readers reads beside its UDP sockets.
//!
//! They make a descriptor readable that the reader waits on anyway. So the thread that waits for an answer reads it from TCP too,
//! and what a lane has no time for stays in the kernel, where its sender sees the queue.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};

use rustc_hash::FxHashMap;
use rustix::event::{Timespec, epoll};

use crate::connection::Connection;
use crate::{Frames, lock};

/// The most connections that one read visits.
const MAX_READ: usize = 32;

/// One reader's connections. While it has none it holds no descriptor, and a read asks the kernel nothing.
pub struct Inlet {
    has_any: AtomicBool,
    /// The epoll that the reader waits on.
    outer: Weak<OwnedFd>,
    members: Mutex<Option<Members>>,
    reads: AtomicUsize,
}

struct Members {
    epoll: Arc<OwnedFd>,
    by_descriptor: FxHashMap<RawFd, Arc<Connection>>,
}

impl Inlet {
    /// The data of the event by which it shows in its reader's epoll.
    pub const EVENT: u64 = u64::MAX;

    /// For the reader that waits on the epoll `outer`. With none, it takes no connection.
    pub fn within(outer: Option<Arc<OwnedFd>>) -> Arc<Self> {
        let outer = outer.as_ref().map(Arc::downgrade).unwrap_or_default();
        Arc::new(Self { has_any: false.into(), outer, members: Mutex::default(), reads: 0.into() })
    }

    /// Whether there is any connection to read.
    #[inline]
    pub fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }

    /// Replaces the contents of `frames` with some of what has arrived. Returns whether there may be more.
    pub fn read(&self, frames: &mut Frames) -> bool {
        frames.clear();
        let Some(epoll) = lock(&self.members).as_ref().map(|it| it.epoll.clone()) else { return false };
        let mut events = [MaybeUninit::uninit(); MAX_READ];
        let Ok((events, _)) = epoll::wait(&epoll, &mut events, Some(&Timespec::default())) else {
            return true;
        };
        // The kernel lists them in the same order each time, and the first may always have enough to fill a read.
        events.rotate_left(self.reads.fetch_add(1, Relaxed).checked_rem(events.len()).unwrap_or(0));
        let mut has_more = events.len() == MAX_READ;
        for descriptor in events.iter().map(|event| event.data.u64() as RawFd) {
            let connection =
                lock(&self.members).as_ref().and_then(|it| it.by_descriptor.get(&descriptor).cloned());
            has_more |= !frames.has_room() || connection.is_some_and(|it| it.read(frames));
        }
        has_more
    }

    pub(crate) fn add(&self, connection: &Arc<Connection>) -> io::Result<()> {
        let mut members = lock(&self.members);
        let Members { epoll, by_descriptor } = match &mut *members {
            Some(members) => members,
            none => {
                let (outer, epoll) = (self.outer.upgrade(), epoll::create(epoll::CreateFlags::CLOEXEC)?);
                let outer = outer.ok_or(io::ErrorKind::NotConnected)?;
                epoll::add(outer, &epoll, epoll::EventData::new_u64(Self::EVENT), epoll::EventFlags::IN)?;
                none.insert(Members { epoll: epoll.into(), by_descriptor: FxHashMap::default() })
            }
        };
        // A reader that is woken from here on must look.
        self.has_any.store(true, Relaxed);
        let descriptor = connection.as_fd().as_raw_fd();
        epoll::add(epoll, connection, epoll::EventData::new_u64(descriptor as u64), epoll::EventFlags::IN)?;
        by_descriptor.insert(descriptor, connection.clone());
        Ok(())
    }

    pub(crate) fn remove(&self, connection: &Connection) {
        let mut members = lock(&self.members);
        let Some(Members { epoll, by_descriptor }) = &mut *members else { return };
        _ = epoll::delete(&*epoll, connection);
        by_descriptor.remove(&connection.as_fd().as_raw_fd());
        if by_descriptor.is_empty() {
            // Closing it would not do that while a forked child still has it.
            self.outer.upgrade().map(|outer| epoll::delete(outer, &*epoll));
            self.has_any.store(false, Relaxed);
            *members = None;
        }
    }
}
