//! The threads that drive the protocol. Each lane divides the peers among its threads, by address.
//!
//! A thread owns its sockets and its state machine outright. All that others can reach of it is in its shard:
//! a mailbox and a few published numbers. No lane ever waits for a lock that the other holds.

mod bulk;
mod express;
mod hellos;
mod mailbox;
mod sockets;
mod staleness;
mod wakefulness;
mod warmth;
mod wire;

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use crossbeam_utils::CachePadded;
use lanebreak_proto::{Keys, Load, NewCall, ToBulk};

use self::bulk::BulkLane;
pub(crate) use self::express::Command;
use self::express::ExpressLane;
pub(crate) use self::mailbox::Mailbox;
use crate::builder::Settings;
use crate::clock::Clock;
use crate::memory::{Pool, Shelves};
use crate::metrics::Latencies;
use crate::names::unresolved;
use crate::serve::{Queue, Routes};
use crate::slot::{Ending, Slot};
use crate::workers::Workers;
use crate::{BindError, Role, Stats};

/// What the lanes' threads and the application's share.
///
/// Every call counts a reference to it. The alignment keeps that count off the cache lines that polling lanes read.
#[repr(align(128))]
pub(crate) struct Lanes {
    pub address: SocketAddr,
    pub settings: Settings,
    pub clock: Clock,
    pub express: Vec<ExpressShard>,
    /// As many, or a whole fraction of that. So all the peers of one express thread have the same bulk thread.
    bulk: Vec<BulkShard>,
    pub workers: Workers,
    pub queue: Arc<Queue>,
}

/// The way to one express thread.
pub(crate) struct ExpressShard {
    mailbox: Arc<Mailbox<Command>>,
    /// All that the thread has put on the link, for bulk to yield to.
    wire_bytes: CachePadded<AtomicU64>,
    /// The thread only ever tries this lock.
    stats: Mutex<Stats>,
    pub latencies: Arc<Latencies>,
}

/// The way to one bulk thread.
struct BulkShard {
    mailbox: Mailbox<ToBulk>,
    /// The thread's load, for its siblings.
    load: CachePadded<[AtomicU64; Load::WORDS]>,
    /// The thread only ever tries this lock.
    stats: Mutex<Stats>,
}

impl ExpressShard {
    fn new() -> io::Result<Self> {
        let (wire_bytes, stats, latencies) = Default::default();
        Ok(Self { mailbox: Arc::new(Mailbox::new()?), wire_bytes, stats, latencies })
    }
}

impl BulkShard {
    fn new() -> io::Result<Self> {
        Ok(Self { mailbox: Mailbox::new()?, load: CachePadded::default(), stats: Mutex::default() })
    }
}

impl Lanes {
    /// Hands a call, or with `None` the wish for a session, to the thread that serves `peer`.
    pub fn submit(&self, peer: SocketAddr, call: Option<NewCall>, ending: Ending) {
        if let Some((shard, command)) = self.prepare(peer, call, ending) {
            self.command(shard, command);
        }
    }

    /// What [`Self::submit`] would say, and to which shard. `None` if the call has failed already.
    pub fn prepare(
        &self,
        mut peer: SocketAddr,
        call: Option<NewCall>,
        ending: Ending,
    ) -> Option<(usize, Command)> {
        peer.set_ip(peer.ip().to_canonical());
        let ending = ending.addressed_to(peer);
        if !self.can_reach(peer) {
            ending.end(Err(unresolved(
                &peer.to_string(),
                &format!("it cannot be called from {}", self.address),
            )));
            return None;
        }
        let command = match call {
            Some(call) => Command::Call(NewCall { peer, ..call }, ending),
            None => Command::Connect(peer, ending),
        };
        Some((self.shard_of(peer), command))
    }

    /// Asks that a call stop. One that waits for its peer's name is stopped by whoever looks that up.
    pub fn cancel(&self, slot: &Arc<Slot>) {
        if let Some(peer) = slot.cancel() {
            self.command(self.shard_of(peer), Command::Cancel(slot.clone()));
        }
    }

    /// Which express thread serves `peer`.
    fn shard_of(&self, peer: SocketAddr) -> usize {
        lanebreak_udp::shard_of(peer, self.express.len())
    }

    pub fn can_reach(&self, peer: SocketAddr) -> bool {
        let dual_stack = self.address.is_ipv6() && self.address.ip().is_unspecified();
        (dual_stack || peer.is_ipv4() == self.address.is_ipv4()) && (1..u16::MAX).contains(&peer.port())
    }

    pub fn command(&self, shard: usize, command: Command) {
        self.express[shard].mailbox.post(command);
    }

    pub fn command_all(&self, command: impl Fn() -> Command) {
        self.express.iter().for_each(|shard| shard.mailbox.post(command()));
    }

    pub fn stats(&self) -> Stats {
        let mut sum = Stats::default();
        let of_bulk = self.bulk.iter().map(|shard| &shard.stats);
        for stats in self.express.iter().map(|shard| &shard.stats).chain(of_bulk) {
            sum += &stats.lock().unwrap_or_else(PoisonError::into_inner);
        }
        sum
    }

    fn express_wire_bytes(&self) -> u64 {
        self.express.iter().map(|shard| shard.wire_bytes.load(Relaxed)).sum()
    }

    fn close(&self) {
        self.express.iter().for_each(|shard| shard.mailbox.close());
        self.bulk.iter().for_each(|shard| shard.mailbox.close());
    }
}

/// The running threads. They stop when this is dropped.
pub(crate) struct Threads {
    lanes: Arc<Lanes>,
    handles: Mutex<Vec<JoinHandle<()>>>,
}

impl Threads {
    /// Returns once the ports are free, unless it is a lane that asks.
    pub fn stop(&self) {
        self.lanes.close();
        let handles = std::mem::take(&mut *self.handles.lock().unwrap_or_else(PoisonError::into_inner));
        for handle in handles.into_iter().filter(|handle| handle.thread().id() != thread::current().id()) {
            // A lane that panicked has said so already.
            let _ = handle.join();
        }
    }

    fn spawn(
        &mut self,
        name: &str,
        role: Role,
        run: impl FnOnce() + Send + 'static,
    ) -> Result<(), BindError> {
        /// If one lane fails, the endpoint closes: its calls end, rather than hang.
        struct CloseAfter(Arc<Lanes>);
        impl Drop for CloseAfter {
            fn drop(&mut self) {
                self.0.close();
            }
        }
        let lanes = CloseAfter(self.lanes.clone());
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            (lanes.0.settings.on_thread_start)(role);
            lanebreak_udp::tighten_timers();
            run();
            drop(lanes);
        });
        self.handles
            .get_mut()
            .unwrap_or_else(PoisonError::into_inner)
            .push(handle.map_err(BindError::Threads)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Binds the sockets and starts the threads.
pub(crate) fn start(
    address: SocketAddr,
    settings: Settings,
    keys: &Keys,
    routes: &Routes,
) -> Result<(Arc<Lanes>, Threads), BindError> {
    let sockets = sockets::bind(address, &settings)?;
    let shelves = Arc::new(Shelves::new(settings.config.memory_bytes / 2, settings.reserve_bytes));
    let to_trim = shelves.clone();
    let workers = Workers::start(settings.on_thread_start.clone(), move || to_trim.trim())
        .map_err(BindError::Threads)?;
    let lanes = Arc::new(Lanes {
        address: sockets.express[0].0.local_addr(),
        express: shards(settings.express_threads, ExpressShard::new)?,
        bulk: shards(settings.bulk_threads, BulkShard::new)?,
        settings,
        clock: Clock::start(),
        workers,
        queue: Arc::default(),
    });
    let mut threads = Threads { lanes: lanes.clone(), handles: Mutex::default() };
    for (index, sockets) in sockets.express.into_iter().enumerate() {
        let express = ExpressLane::new(lanes.clone(), index, sockets, keys.clone(), routes.clone());
        threads.spawn("lb-express", Role::Express(index), move || express.run())?;
    }
    for (index, socket) in sockets.bulk.into_iter().enumerate() {
        let pool = Pool::new(shelves.clone(), lanes.workers.clone());
        let bulk = BulkLane::new(lanes.clone(), index, socket, pool);
        threads.spawn("lb-bulk", Role::Bulk(index), move || bulk.run())?;
    }
    Ok((lanes, threads))
}

fn shards<T>(count: usize, new: fn() -> io::Result<T>) -> Result<Vec<T>, BindError> {
    (0..count).map(|_| new().map_err(BindError::Threads)).collect()
}
