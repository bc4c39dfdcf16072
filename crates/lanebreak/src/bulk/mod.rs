//! The bulk lane's driver: its sockets, its threads and its memory.
//!
//! The express lane reaches it only through [`BulkLane`], and never waits for it.

mod mailbox;
mod staleness;
mod station;
mod thread;
mod wakefulness;
mod warmth;

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;

use crossbeam_utils::CachePadded;
use lanebreak_proto::{Load, ToBulk, ToExpress, bulk_address};
use lanebreak_udp::{Options, Socket};

use self::mailbox::Mailbox;
use self::thread::Thread;
use crate::builder::Settings;
use crate::clock::Clock;
use crate::memory::{Pool, Shelves};
use crate::workers::Workers;
use crate::{BindError, Role, Stats};

/// Small, so that a full NIC pushes back on the bulk lane before short calls have much to wait behind.
const SEND_BUFFER_BYTES: usize = 128 << 10;

type Report = Arc<dyn Fn(ToExpress) + Send + Sync>;

/// The bulk port, bound but not yet served.
pub(crate) struct BulkPort(Vec<Socket>);

/// The running lane. It stops when it is closed or dropped, or if one of its threads fails.
pub(crate) struct BulkLane {
    shared: Arc<Shared>,
    handles: Mutex<Vec<JoinHandle<()>>>,
}

struct Shared {
    settings: Settings,
    clock: Clock,
    workers: Workers,
    shelves: Arc<Shelves>,
    shards: Vec<Shard>,
    /// All that the express lane has put on the link, for bulk to yield to.
    express_wire_bytes: CachePadded<AtomicU64>,
}

/// The way to one thread.
struct Shard {
    mailbox: Mailbox<ToBulk>,
    /// The thread's load, for its siblings.
    load: CachePadded<[AtomicU64; Load::WORDS]>,
    /// The thread never waits for this lock. If it is held, the thread publishes its numbers later.
    stats: Mutex<Stats>,
}

impl BulkPort {
    /// Binds the port after that of the express lane's `address`.
    pub fn bind(address: SocketAddr, settings: &Settings) -> Result<Self, BindError> {
        let address = bulk_address(address);
        let options = Options {
            send_buffer_bytes: SEND_BUFFER_BYTES,
            offloads: settings.offloads,
            ..Options::default()
        };
        Socket::bind_group(address, &options, settings.bulk_threads, 1)
            .and_then(|sockets| sockets.iter().try_for_each(Socket::stamp_arrivals).map(|()| Self(sockets)))
            .map_err(|reason| BindError::Socket { address, reason })
    }
}

impl BulkLane {
    /// Starts the threads. They call `report` with all that is for the express lane, and drop it when they have ended.
    pub fn start(
        BulkPort(sockets): BulkPort,
        settings: &Settings,
        clock: Clock,
        workers: Workers,
        report: impl Fn(ToExpress) + Send + Sync + 'static,
    ) -> Result<Self, BindError> {
        /// If one thread fails, all stop.
        struct CloseAfter(Arc<Shared>);
        impl Drop for CloseAfter {
            fn drop(&mut self) {
                self.0.close();
            }
        }
        let shard =
            |_| Ok(Shard { mailbox: Mailbox::new()?, load: Default::default(), stats: Mutex::default() });
        let shared = Arc::new(Shared {
            settings: settings.clone(),
            clock,
            workers,
            shelves: Arc::new(Shelves::new(settings.config.memory_bytes / 2, settings.reserve_bytes)),
            shards: sockets.iter().map(shard).collect::<Result<_, _>>().map_err(BindError::Threads)?,
            express_wire_bytes: CachePadded::default(),
        });
        let (mut lane, report) =
            (Self { shared: shared.clone(), handles: Mutex::default() }, Arc::new(report));
        for (index, socket) in sockets.into_iter().enumerate() {
            let pool = Pool::new(shared.shelves.clone(), shared.workers.clone());
            let thread = Thread::new(shared.clone(), report.clone(), index, socket, pool);
            let shared = CloseAfter(shared.clone());
            let handle = std::thread::Builder::new().name("lb-bulk".into()).spawn(move || {
                (shared.0.settings.on_thread_start)(Role::Bulk(index));
                lanebreak_udp::tighten_timers();
                thread.run();
                drop(shared);
            });
            lane.handles
                .get_mut()
                .unwrap_or_else(PoisonError::into_inner)
                .push(handle.map_err(BindError::Threads)?);
        }
        Ok(lane)
    }

    /// Takes an order from the express lane. Orders for one message are carried out in the order of their posting.
    pub fn post(&self, order: ToBulk) {
        let shards = &self.shared.shards;
        shards[order.peer().map_or(0, |peer| lanebreak_udp::shard_of(peer, shards.len()))]
            .mailbox
            .post(order);
    }

    /// Learns that the express lane has put `wire_bytes` more on the link. It costs one atomic addition.
    pub fn count_express_sent(&self, wire_bytes: usize) {
        self.shared.express_wire_bytes.fetch_add(wire_bytes as u64, Relaxed);
    }

    /// What the lane has done, up to a millisecond ago.
    pub fn stats(&self) -> Stats {
        let mut sum = Stats::default();
        for shard in &self.shared.shards {
            sum += &shard.stats.lock().unwrap_or_else(PoisonError::into_inner);
        }
        sum
    }

    /// Returns once the threads have ended and the port is free. A bulk thread that calls this does not wait for itself.
    pub fn close(&self) {
        self.shared.close();
        let handles = std::mem::take(&mut *self.handles.lock().unwrap_or_else(PoisonError::into_inner));
        for handle in handles.into_iter().filter(|handle| handle.thread().id() != std::thread::current().id())
        {
            // A thread that panicked has said so already.
            let _ = handle.join();
        }
    }
}

impl Drop for BulkLane {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn close(&self) {
        self.shards.iter().for_each(|shard| shard.mailbox.close());
    }
}
