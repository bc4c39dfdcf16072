//! The ports above an endpoint's two, from which it sends on paths other than the first.
//!
//! Each is opened when it is first needed, only sends, and is shared by all threads. It is only borrowed: an endpoint
//! that binds it later gets it, and everything that arrives there. One that cannot be had costs a path, and only
//! until it is free: any program may hold a port for a moment.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Once, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use lanebreak_proto::{Express, Path, bulk_address};
use lanebreak_udp::{Inert, Options, Socket};

use crate::bulk::MAX_OUTLETS;
use crate::closable::Closable;

/// How often a port that is taken is tried again. A try costs some ten system calls.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// Finding out whether its holders are only borrowers costs a millisecond, which short calls would wait for. So the
/// express lane does that only once in so many tries.
const LIST_HOLDERS_EVERY: u8 = 32;

/// What a socket sends. Grants have their own on each port, so that they never wait for room behind data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Traffic {
    Express,
    /// What finds the express socket full of packets for dead neighbours.
    Reserve,
    Grants,
    /// By an outlet.
    Data(usize),
}

impl Traffic {
    const COUNT: usize = Self::Data(MAX_OUTLETS).index();

    const fn index(self) -> usize {
        match self {
            Self::Express => 0,
            Self::Reserve => 1,
            Self::Grants => 2,
            Self::Data(outlet) => 3 + outlet,
        }
    }
}

#[derive(Default)]
struct Slot {
    socket: OnceLock<Closable<Socket>>,
    /// When the port was last found taken. Whoever sets `socket` holds this.
    failed_at: Mutex<Option<Instant>>,
    tries: AtomicU8,
}

pub(crate) struct SourcePorts {
    address: SocketAddr,
    offloads: bool,
    /// By traffic, then by path.
    slots: [[Slot; Path::COUNT]; Traffic::COUNT],
    /// A bit for each path whose express port could not be had.
    lacking: AtomicU8,
    told_of_taken: Once,
    told_of_closed: Once,
}

impl SourcePorts {
    /// Those of the endpoint at `address`.
    pub fn new(address: SocketAddr, offloads: bool) -> Self {
        let (slots, lacking) = Default::default();
        Self { address, offloads, slots, lacking, told_of_taken: Once::new(), told_of_closed: Once::new() }
    }

    /// Whether the endpoint that has bound `address` can have all its source ports, and is on none of a neighbour's.
    ///
    /// Of two that bind side by side at the same moment, at least one sees the other.
    pub fn have_room(address: SocketAddr) -> bool {
        let (port, span) = (address.port(), 2 * Path::COUNT as u16);
        let (Some(below), Some(end)) = (port.checked_sub(span), port.checked_add(span)) else { return false };
        (below + 1..port).chain(port + 2..end).all(|port| {
            let mut nearby = address;
            nearby.set_port(port);
            Socket::borrow_port(nearby, &Options::default()).is_ok()
        })
    }

    /// The socket for `path`, unless that is the first path or its port cannot be had.
    pub fn get(&self, traffic: Traffic, path: Path) -> Option<Arc<Socket>> {
        if path == Path::FIRST {
            return None;
        }
        let slot = &self.slots[traffic.index()][path.index()];
        slot.socket.get().map_or_else(|| self.open_if_due(traffic, path, Instant::now()), Closable::get)
    }

    fn open_if_due(&self, traffic: Traffic, path: Path, now: Instant) -> Option<Arc<Socket>> {
        let Slot { socket, failed_at, tries } = &self.slots[traffic.index()][path.index()];
        let mut failed_at = failed_at.lock().unwrap_or_else(PoisonError::into_inner);
        if socket.get().is_none() && failed_at.is_none_or(|at| now >= at + RETRY_EVERY) {
            let lists_holders =
                traffic != Traffic::Express || tries.fetch_add(1, Relaxed).is_multiple_of(LIST_HOLDERS_EVERY);
            match self.open(traffic, path, lists_holders) {
                Some(opened) => _ = socket.set(Closable::new(opened)),
                None => *failed_at = Some(now),
            }
        }
        socket.get()?.get()
    }

    fn open(&self, traffic: Traffic, path: Path, lists_holders: bool) -> Option<Socket> {
        let lane = if matches!(traffic, Traffic::Express | Traffic::Reserve) {
            self.address
        } else {
            bulk_address(self.address)
        };
        let options = Options { offloads: self.offloads, ..Options::default() };
        let source = path.source(lane).ok_or_else(|| std::io::ErrorKind::AddrNotAvailable.into());
        let borrow = if lists_holders { Socket::borrow_port } else { Socket::borrow_free_port };
        let opened = source.and_then(|source| borrow(source, &options));
        let bit = u8::from(traffic == Traffic::Express) << path.index();
        if let Err(reason) = &opened {
            self.lacking.fetch_or(bit, Relaxed);
            self.told_of_taken.call_once(|| {
                tracing::warn!(
                    endpoint = %self.address, path = path.index(), %reason,
                    "a source port cannot be opened, which leaves fewer ways round a dead path: keep the 16 ports \
                     from the endpoint's own free"
                );
            });
        } else {
            self.lacking.fetch_and(!bit, Relaxed);
        }
        opened.ok()
    }

    /// Tells a partition which paths not to draw, and returns whether the rest seem closed to it.
    pub fn confer<T>(&self, express: &mut Express<T>) -> bool {
        let lacking = self.lacking.load(Relaxed);
        if lacking != 0 {
            // Nothing else would ask for a path that is not drawn.
            let paths = Path::all().filter(|path| lacking & 1 << path.index() != 0);
            paths.for_each(|path| _ = self.get(Traffic::Express, path));
        }
        express.exclude_paths(lacking);
        express.other_paths_seem_closed()
    }

    pub fn warn_of_closed_paths(&self) {
        self.told_of_closed.call_once(|| {
            tracing::warn!(
                endpoint = %self.address,
                "peers seem to get nothing from any but the first two ports, which leaves no way round a dead path: \
                 have firewalls admit 16 source ports, and check with `lanebreak doctor`"
            );
        });
    }

    /// Frees the ports, and opens no more.
    pub fn close(&self, inert: &Closable<Inert>) {
        for Slot { socket, failed_at, .. } in self.slots.iter().flatten() {
            let _not_opening = failed_at.lock().unwrap_or_else(PoisonError::into_inner);
            socket.get_or_init(Closable::closed).release(inert);
        }
    }
}

#[cfg(test)]
#[path = "source_ports_tests.rs"]
mod tests;
