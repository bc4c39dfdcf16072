//! The further ports from which an endpoint calls, on paths other than the first. The kernel chooses them.
//!
//! Each is opened when it is first needed, for all peers, and gets the answers to what it sends. One that gets none for long
//! is replaced, since a router may have tied its flows to a server that has gone (rule P6).

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Once, OnceLock, PoisonError, RwLock};
use std::time::Duration;

use lanebreak_proto::{PARTITION_BYTE, Path, Time};
use lanebreak_udp::{Inert, Options, Socket, Sorting};
use rustix::event::{Timespec, epoll};

use crate::base::closable::Closable;

/// So many interfaces have a socket each. Further ones share the last.
pub(crate) const MAX_OUTLETS: usize = 16;
/// Longer than any ordinary round trip or pause. A port that could not be opened is tried again after as long.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// More than the sockets of all of an endpoint's source ports.
const RESERVED_DESCRIPTORS: RawFd = 256;

/// Those of one calling partition, or of the bulk lane.
pub(crate) struct SourcePorts {
    /// With port 0.
    address: SocketAddr,
    options: Options,
    /// For each reader, a descriptor that is readable while any of its sockets is.
    readiness: Vec<Closable<OwnedFd>>,
    slots: [RwLock<Slot>; Path::COUNT],
    has_opened: AtomicBool,
    told_of_failure: Once,
}

#[derive(Default)]
struct Slot {
    port: Option<Arc<SourcePort>>,
    /// No port is opened before this.
    open_at: Time,
}

/// One of the ports.
pub(crate) struct SourcePort {
    /// One for each reader, among which the kernel sorts bulk packets. Then one that only sends.
    sockets: Vec<Socket>,
    /// For the bulk lane's interfaces other than the first.
    outlets: [OnceLock<Option<Socket>>; MAX_OUTLETS],
    /// Whether the latest send has had no answer. One alone may have needed none.
    is_unanswered: AtomicBool,
    /// When the port is to be replaced, unless something arrives first.
    renew_at: AtomicU64,
}

impl SourcePorts {
    /// Ports on the IP address of the endpoint at `address`, for so many `readers`.
    pub fn new(mut address: SocketAddr, options: Options, readers: usize) -> io::Result<Self> {
        address.set_port(0);
        reserve_descriptors();
        let readiness = (0..readers).map(|_| Ok(Closable::new(epoll::create(epoll::CreateFlags::CLOEXEC)?)));
        let (readiness, slots) = (readiness.collect::<io::Result<_>>()?, Default::default());
        Ok(Self {
            address,
            options,
            readiness,
            slots,
            has_opened: false.into(),
            told_of_failure: Once::new(),
        })
    }

    /// The port to send by on `path`. There is none for the first path, or if the kernel refuses one: the lane's own then serves.
    pub fn for_sending(&self, now: Time, path: Path) -> Option<Arc<SourcePort>> {
        if path == Path::FIRST {
            return None;
        }
        let port = self
            .current(path)
            .filter(|port| now.0 < port.renew_at.load(Relaxed))
            .or_else(|| self.renew(now, path))?;
        if port.is_unanswered.swap(true, Relaxed) {
            port.renew_at.fetch_min((now + RENEW_AFTER).0, Relaxed);
        }
        Some(port)
    }

    /// Has each port that awaits an answer replaced at its next send, unless the answer comes first.
    pub fn renew_unanswered(&self) {
        let ports = Path::all().filter_map(|path| self.current(path));
        ports
            .filter(|port| port.is_unanswered.load(Relaxed))
            .for_each(|port| port.renew_at.store(0, Relaxed));
    }

    /// The port that `path` has now, if any.
    pub fn current(&self, path: Path) -> Option<Arc<SourcePort>> {
        let slot = (path != Path::FIRST).then(|| &self.slots[path.index()])?;
        slot.read().unwrap_or_else(PoisonError::into_inner).port.clone()
    }

    fn renew(&self, now: Time, path: Path) -> Option<Arc<SourcePort>> {
        let mut slot = self.slots[path.index()].write().unwrap_or_else(PoisonError::into_inner);
        if now >= slot.open_at {
            slot.open_at = now + RENEW_AFTER;
            match self.open(path) {
                Ok(port) => slot.port.replace(port.into()).into_iter().for_each(|old| self.unwatch(&old)),
                Err(reason) => self.told_of_failure.call_once(|| {
                    tracing::warn!(%reason, "a source port cannot be opened, which leaves fewer ways round a dead path");
                }),
            }
        }
        slot.port.clone()
    }

    fn open(&self, path: Path) -> io::Result<SourcePort> {
        let readers = self.readiness.len();
        // The first rule takes every packet, so the socket of the second gets none.
        let rules = [0..readers, readers..readers + 1].map(|sockets| Sorting {
            first_byte: None,
            offset: PARTITION_BYTE,
            shift: 0,
            sockets,
        });
        let sockets = Socket::bind_sorted(self.address, &self.options, &rules)?;
        for (readiness, socket) in self.readiness.iter().zip(&sockets) {
            // A refusal is among the fallbacks of the lane's own port.
            let _ = socket.stamp_arrivals();
            let (readiness, data) = (readiness.get(), epoll::EventData::new_u64(path.index() as u64));
            epoll::add(readiness.ok_or(io::ErrorKind::NotConnected)?, socket, data, epoll::EventFlags::IN)?;
        }
        self.has_opened.store(true, Release);
        Ok(SourcePort {
            sockets,
            outlets: Default::default(),
            is_unanswered: false.into(),
            renew_at: u64::MAX.into(),
        })
    }

    /// Closing the sockets would not do that while a forked child still has them.
    fn unwatch(&self, port: &SourcePort) {
        for (readiness, socket) in self.readiness.iter().zip(&port.sockets) {
            readiness.get().map(|readiness| epoll::delete(readiness, socket));
        }
    }

    /// What `reader` waits on. `None` once the ports are closed.
    pub fn readiness(&self, reader: usize) -> Option<Arc<OwnedFd>> {
        self.readiness[reader].get()
    }

    /// A port that has something for `reader`. Such ports come in turn. Until a port has been opened, this asks the kernel nothing.
    pub fn next_readable(&self, reader: usize) -> Option<Arc<SourcePort>> {
        let readiness = self.has_opened.load(Acquire).then(|| self.readiness(reader))??;
        let next = || {
            let mut event = [MaybeUninit::uninit()];
            Some(epoll::wait(&readiness, &mut event, Some(&Timespec::default())).ok()?.0.first()?.data.u64())
        };
        // The reader's TCP connections take their turn in the same epoll.
        let index = next()
            .and_then(|event| if event == crate::lanes::tcp::Inlet::EVENT { next() } else { Some(event) })?;
        let port = self.current(Path::all().nth(index as usize)?)?;
        port.is_unanswered.store(false, Relaxed);
        port.renew_at.store(u64::MAX, Relaxed);
        Some(port)
    }

    /// How often the kernel has dropped something for the ports that are open now.
    pub fn kernel_drops(&self) -> u64 {
        let ports = Path::all().filter_map(|path| self.current(path));
        ports
            .map(|port| port.sockets[..self.readiness.len()].iter().map(Socket::kernel_drops).sum::<u64>())
            .sum()
    }

    /// Frees the ports, and opens no more.
    pub fn close(&self, inert: &Closable<Inert>) {
        for slot in &self.slots {
            let closed = Slot { port: None, open_at: Time::NEVER };
            let old = std::mem::replace(&mut *slot.write().unwrap_or_else(PoisonError::into_inner), closed);
            if let Some((port, inert)) = old.port.zip(inert.get()) {
                let outlets = port.outlets.iter().filter_map(|outlet| outlet.get()?.as_ref());
                port.sockets.iter().chain(outlets).for_each(|socket| socket.release_to(&inert));
            }
        }
        self.readiness.iter().for_each(Closable::close);
    }

    /// The socket by which the bulk thread `reader` sends data to an `outlet`.
    pub fn data_socket<'a>(&self, port: &'a SourcePort, reader: usize, outlet: usize) -> &'a Socket {
        let own = (outlet > 0)
            .then(|| port.outlets[outlet].get_or_init(|| port.spare().bind_beside(&self.options).ok()));
        own.and_then(Option::as_ref).unwrap_or(port.socket(reader))
    }
}

/// Has the kernel enlarge the process's table of descriptors now. That waits 10 to 40 ms for an RCU grace period, which a
/// lane would otherwise spend in the midst of its calls, when it opens a port. A refusal costs only that time.
fn reserve_descriptors() {
    if let Ok(next) = epoll::create(epoll::CreateFlags::CLOEXEC) {
        let _ = rustix::io::fcntl_dupfd_cloexec(&next, next.as_raw_fd() + RESERVED_DESCRIPTORS);
    }
}

impl SourcePort {
    pub fn socket(&self, reader: usize) -> &Socket {
        &self.sockets[reader]
    }

    /// A socket with a send buffer of its own, for what must not wait for room behind the readers' packets.
    pub fn spare(&self) -> &Socket {
        &self.sockets[self.sockets.len() - 1]
    }
}

#[cfg(test)]
#[path = "source_ports_tests.rs"]
mod tests;
