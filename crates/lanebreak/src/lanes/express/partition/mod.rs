//! A partition: one state machine, its socket and its timer. State never moves, and any thread may [drive](Partition::drive) it.

mod close;
mod drive;
mod hand_over;
mod read;
mod submit;
pub(super) mod together;

use std::cell::Cell;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_udp::{Alarm, Socket};

pub(super) use self::read::Progress;
use super::Lanes;
use super::awaited::Awaited;
use super::combiner::Combiner;
use super::lag::{Gaps, Lag};
use super::lease::Lease;
use super::pages::Pages;
use super::port::Port;
use super::readers::Readers;
use super::room::Room;
use super::sender::Sender;
use super::state::{Command, State};
use super::timer::Timer;
use super::unopened::Unopened;
use crate::Stats;
use crate::base::closable::Closable;
use crate::base::latest::Latest;
use crate::base::yield_budget::YieldBudget;
use crate::lanes::meter::Latencies;
use crate::lanes::serve::{Jobs, Responses};
use crate::lanes::slow_steps::TimedCall;

/// After this long a thread begins no further pass or read. It may have only a tenth of a core, and other tasks with deadlines.
const DRIVE_TIME: Duration = Duration::from_millis(2);
/// On busy cores a step that yields is late by a time slice. That must happen to far fewer than one in a hundred.
const YIELD_PARTS: u32 = 128;

thread_local! {
    /// The partition whose handlers this thread is running.
    static SERVING: Cell<*const Shared> = const { Cell::new(std::ptr::null()) };
    /// Whether this thread's present read has sent pages.
    static HAS_SENT_PAGES: Cell<bool> = const { Cell::new(false) };
}

/// A handle to one partition.
#[derive(Clone)]
pub(crate) struct Partition {
    lanes: Arc<Lanes>,
    index: usize,
}

/// The partition itself.
pub(super) struct Shared {
    pub port: Port,
    state: Combiner<State, Command>,
    pub unopened: Unopened,
    /// Requests that have yet to be given to their handlers. Only a reader or the background thread does that.
    pub jobs: Jobs,
    pub responses: Responses,
    sender: Sender,
    pub awaited: Awaited,
    yields: YieldBudget<YIELD_PARTS>,
    /// Readable when the state machine's next timer is due.
    alarm: Closable<Alarm>,
    timer: Timer,
    pub lease: Lease,
    pub readers: Readers,
    pub lag: Lag,
    gaps: Gaps,
    /// All that had arrived by this time has been read.
    read_through: AtomicU64,
    /// [`Time::NEVER`] once the background thread has come.
    called_for_help_at: AtomicU64,
    room: Room,
    pub pages: Pages,
    /// Each pass leaves its totals here before anybody is told of a result. So nobody who asks waits for a pass, nor a pass for them.
    pub stats: Latest<Stats>,
    pub latencies: Arc<Latencies>,
    /// As of the last pass: the next timer, the time spent in passes, and whether any call is open.
    due: AtomicU64,
    pub busy_ns: AtomicU64,
    has_open_calls: AtomicBool,
    /// Until then a pass that reads leaves the corked calls to a later one.
    pub gathers_until: AtomicU64,
    /// When a pass last woke several waiters. Each is likely to make another step at once.
    woke_several_at: AtomicU64,
}

/// What a partition's reader sleeps on. One of them is readable whenever there is a packet or a timer is due.
pub(super) struct Descriptors(Arc<Socket>, Arc<Alarm>, Option<Arc<OwnedFd>>);

impl Descriptors {
    /// The bit for the first of them.
    #[cfg(feature = "tokio")]
    pub const SOCKET: u8 = 1;

    pub fn iter(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        [self.0.as_fd(), self.1.as_fd()].into_iter().chain(self.2.iter().map(AsFd::as_fd))
    }
}

impl Shared {
    pub fn new(port: Port, alarm: Alarm, state: State, jobs: Jobs, latencies: Arc<Latencies>) -> Self {
        Self {
            port,
            state: Combiner::new(state),
            unopened: Unopened::default(),
            jobs,
            responses: Responses::default(),
            sender: Sender::default(),
            awaited: Awaited::default(),
            yields: YieldBudget::default(),
            alarm: Closable::new(alarm),
            timer: Timer::new(),
            lease: Lease::new(),
            readers: Readers::default(),
            lag: Lag::default(),
            gaps: Gaps::default(),
            read_through: 0.into(),
            called_for_help_at: Time::NEVER.0.into(),
            room: Room::default(),
            pages: Pages::default(),
            stats: Latest::default(),
            latencies,
            due: Time::NEVER.0.into(),
            busy_ns: 0.into(),
            has_open_calls: false.into(),
            gathers_until: 0.into(),
            woke_several_at: 0.into(),
        }
    }

    /// `None` once the partition has closed.
    pub fn descriptors(&self) -> Option<Descriptors> {
        Some(Descriptors(self.port.socket.get()?, self.alarm.get()?, self.port.other_readiness()))
    }

    fn due(&self) -> Time {
        Time(self.due.load(SeqCst))
    }

    pub fn has_open_calls(&self) -> bool {
        self.has_open_calls.load(SeqCst)
    }

    pub fn is_read_requested(&self) -> bool {
        self.readers.read_requests.load(SeqCst) > 0
    }

    /// Whether work lies here that no pass has taken up.
    pub fn has_backlog(&self) -> bool {
        self.has_input() || !self.jobs.is_empty() || !self.sender.shared.is_empty()
    }

    fn has_input(&self) -> bool {
        self.has_commands() || !self.unopened.is_empty()
    }

    #[cfg(feature = "tokio")]
    pub fn count_commands(&self) -> usize {
        self.state.count_commands()
    }

    fn has_commands(&self) -> bool {
        !self.responses.is_empty() || self.state.has_commands()
    }
}

impl Partition {
    pub(super) fn new(lanes: Arc<Lanes>, index: usize) -> Self {
        Self { lanes, index }
    }

    pub fn lanes(&self) -> &Arc<Lanes> {
        &self.lanes
    }

    /// Times a step that has ended.
    pub fn observe_step<'a>(&self, calls: impl Iterator<Item = TimedCall<'a>> + Clone) {
        self.lanes.slow_steps.observe(self.lanes.clock, &self.shared().latencies, calls);
    }

    pub fn is(&self, other: &Self) -> bool {
        std::ptr::eq(self.shared(), other.shared())
    }

    pub(super) fn index(&self) -> usize {
        self.index
    }

    /// Whether it is one of those that serve, and not of those that call.
    pub(super) fn serves(&self) -> bool {
        self.index >= self.lanes.express.each
    }

    /// Whether it has more calls for pages than credit, so that packets keep coming and its reader with them.
    pub fn is_full_of_pages(&self) -> bool {
        self.shared().pages.are_full()
    }

    /// Whether its runtime's task is [gathering](super::cork) calls. A waiter that polled would send them early, and has no time to spare.
    #[cfg(feature = "tokio")]
    pub fn is_corked(&self) -> bool {
        self.shared().readers.task.is_corked.load(Relaxed)
    }

    pub(super) fn shared(&self) -> &Shared {
        &self.lanes.express.partitions[self.index]
    }

    #[inline]
    pub fn jobs(&self) -> &Jobs {
        &self.shared().jobs
    }

    #[inline]
    pub fn latencies(&self) -> &Latencies {
        &self.shared().latencies
    }

    pub(super) fn stats(&self) -> Stats {
        let (shared, mut stats) = (self.shared(), self.shared().stats.get());
        shared.room.count_in(&mut stats.counters);
        Stats {
            kernel_drops: shared.port.kernel_drops(),
            failed_sends: shared.sender.failed_sends.load(Relaxed),
            ..stats
        }
    }
}

#[cfg(test)]
mod stats_tests;
