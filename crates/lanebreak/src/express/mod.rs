//! The express lane's driver. The thread that waits does the work.
//!
//! The lane's state is in a fixed number of [partitions](partition), half of which call and half of which serve. The
//! kernel [sorts](port) packets to them by session. A thread that has a call to make or an answer to give takes a
//! partition for a turn and sends there and then, and a thread that waits for a reply [reads](readers) it. So a call
//! wakes one thread at its server and at most one at its caller. The endpoint's [own thread](own_thread) does whatever
//! the application leaves undone.

#[cfg(feature = "tokio")]
mod cork;
mod deadlines;
mod drain;
mod event_loops;
mod figures;
#[cfg(feature = "tokio")]
mod io_driver;
mod looks;
mod neighbours;
mod own_thread;
mod partition;
mod polls;
mod port;
mod presence;
mod readers;
#[cfg(feature = "tokio")]
mod relay;
#[cfg(feature = "tokio")]
mod runtimes;
mod scaling;
mod sender;
mod state;
mod threads;
mod turn_lock;
mod unopened;
mod watchdog;

/// What the hand-over is built from. Its model check puts other types here.
mod sync {
    pub(super) use std::sync::atomic::AtomicU8;
    pub(super) use std::sync::{Mutex, MutexGuard};
}

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use lanebreak_proto::{Config, Express, Key, Keys, Reserve, ToExpress, driver};

pub use self::event_loops::Reader;
pub(crate) use self::partition::Partition;
pub(crate) use self::polls::Polls;
pub(crate) use self::port::Port;
pub(crate) use self::readers::Summons;
#[cfg(feature = "tokio")]
pub(crate) use self::relay::Relay;
pub(crate) use self::state::Command;
use self::{looks::Looks, partition::Shared, state::State, threads::Threads};
use crate::builder::Settings;
use crate::clock::Clock;
use crate::lanes::Lanes;
use crate::meter::{Latencies, Meter};
use crate::serve::{Accounting, Dispatcher, Routes};
use crate::slot::Slot;
use crate::{Polling, Stats};

pub(crate) struct ExpressLane {
    /// `each` that call, and then `each` that serve.
    partitions: Box<[CachePadded<Shared>]>,
    each: usize,
    /// How many of the calling partitions take new calls.
    callers_in_use: AtomicUsize,
    /// Its socket is also the first path's [reserve](neighbours).
    hellos: Port,
    neighbours: neighbours::Neighbours,
    pub threads: Threads,
    looks: Looks,
    /// Until when a runtime counts as full, since it has lately had to [cork](cork) its sends.
    full_until: AtomicU64,
    #[cfg(feature = "tokio")]
    relays: relay::Relays,
    cores: usize,
    polls: bool,
}

impl ExpressLane {
    /// How many partitions of each kind an endpoint has: enough for each thread that may want one.
    pub fn partitions_for(settings: &Settings) -> usize {
        let polls = settings.express_polling != Polling::Briefly;
        let threads = if polls { settings.express_threads } else { settings.cores };
        if lanebreak_udp::can_sort() { driver::express_partitions(threads) } else { 1 }
    }

    pub fn fallbacks(&self) -> impl Iterator<Item = lanebreak_udp::Fallback> {
        self.partitions
            .iter()
            .filter_map(|partition| partition.port.socket.get())
            .flat_map(|socket| socket.fallbacks())
    }

    /// `ports` are those of [`Port::bind_all`].
    pub fn new(
        mut ports: Vec<Port>,
        settings: &Settings,
        keys: &Keys,
        (routes, accounting): (&Routes, &Arc<Accounting>),
        clock: Clock,
    ) -> Self {
        let (each, hellos) = (ports.len() / 2, ports.pop().expect("the last is for hellos"));
        let reserve = Reserve::default();
        let partition = |(index, port)| {
            let config =
                Config { partition: (index % each) as u8, partitions: each, ..settings.config.clone() };
            let latencies = Arc::<Latencies>::default();
            let mut express = Express::new(config, keys.clone(), Key::generate().into());
            express.share_reserve(&reserve);
            let state = State::new(
                express,
                Dispatcher::new(
                    if index < each { Routes::default() } else { routes.clone() },
                    accounting.clone(),
                ),
                Meter::new(latencies.clone(), clock),
            );
            Shared::new(port, state, latencies).into()
        };
        let polls = settings.express_polling != Polling::Briefly;
        Self {
            partitions: ports.into_iter().enumerate().map(partition).collect(),
            each,
            callers_in_use: 1.into(),
            hellos,
            neighbours: Default::default(),
            threads: Threads::new(each, if polls { settings.express_threads.min(each) } else { 1 }, polls),
            looks: Looks::new(),
            full_until: 0.into(),
            #[cfg(feature = "tokio")]
            relays: relay::Relays::default(),
            cores: settings.cores,
            polls,
        }
    }

    /// Whether the lane's own threads never sleep. They then do all of the reading.
    pub fn polls(&self) -> bool {
        self.polls
    }

    pub fn latencies(&self) -> impl Iterator<Item = &Latencies> + Clone {
        self.partitions.iter().map(|partition| &*partition.latencies)
    }

    fn thread_of(&self, partition: usize, threads: usize) -> usize {
        driver::thread_of(partition, self.each, threads)
    }
}

impl Lanes {
    fn partition(self: &Arc<Self>, index: usize) -> Partition {
        Partition::new(self.clone(), index)
    }

    pub fn partitions(self: &Arc<Self>) -> impl Iterator<Item = Partition> {
        (0..self.express.partitions.len()).map(|index| self.partition(index))
    }

    pub fn callers(self: &Arc<Self>) -> impl Iterator<Item = Partition> {
        self.partitions().take(self.express.each)
    }

    pub fn servers(self: &Arc<Self>) -> impl Iterator<Item = Partition> {
        self.partitions().skip(self.express.each)
    }

    /// The partition for this thread's calls. A step goes whole to one, which can so admit or shed all of it.
    pub fn caller(self: &Arc<Self>) -> Partition {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static ORDINAL: usize = THREADS.fetch_add(1, Relaxed));
        self.partition(ORDINAL.with(|ordinal| *ordinal) % self.express.callers_in_use.load(Relaxed))
    }

    /// Passes on what the bulk lane has to say. A bulk thread gives way to any other, so it takes no turn itself.
    pub fn report(self: &Arc<Self>, report: ToExpress) {
        self.partition(report.destination().partition(self.express.each)).post(Command::FromBulk(report));
    }

    pub fn express_stats(self: &Arc<Self>) -> Stats {
        let mut sum = Stats { kernel_drops: self.express.hellos.kernel_drops(), ..Stats::default() };
        self.partitions().for_each(|partition| sum += &partition.stats());
        sum
    }

    /// Has so many calling partitions take new calls. Those that join are told which peers are suspect.
    pub fn use_callers(self: &Arc<Self>, count: usize) {
        if self.express.callers_in_use.swap(count, Relaxed) < count {
            self.partition(0).post(Command::RepeatSuspects);
        }
    }

    /// The calling partitions that take new calls.
    fn callers_in_use(self: &Arc<Self>) -> impl Iterator<Item = Partition> {
        self.partitions().take(self.express.callers_in_use.load(Relaxed))
    }

    pub fn suspects(self: &Arc<Self>) -> Vec<SocketAddr> {
        Vec::from_iter(BTreeSet::from_iter(self.callers_in_use().flat_map(|partition| partition.suspects())))
    }

    fn close_express(self: &Arc<Self>) {
        self.partitions().for_each(|partition| partition.close());
        self.express.hellos.socket.release(&self.inert);
        self.express.looks.alarm.close();
        #[cfg(feature = "tokio")]
        self.express.relays.dismiss();
        self.express.threads.watchdog.stop();
    }
}

impl Partition {
    /// Has the endpoint's own thread see to it that this call ends in time.
    pub fn watch_deadline(&self, slot: &Arc<Slot>) {
        let deadlines = &self.shared().deadlines;
        deadlines.watch(Arc::downgrade(slot));
        self.lanes().express.threads.watchdog.on_deadline(deadlines.overdue_at(slot));
        self.leave_signs(presence::VISITED);
    }

    /// Whether this call is to be ended without waiting for the protocol any longer.
    pub fn is_overdue(&self, slot: &Slot) -> bool {
        self.lanes().clock.now() >= self.shared().deadlines.overdue_at(slot)
    }
}
