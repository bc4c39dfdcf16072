//! Reading a partition's socket, and giving the requests to their handlers.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::driver::{BATCH_TIME, BATCHES_PER_READ, PAGE_BATCHES_PER_READ};
use lanebreak_proto::reading::{Input, LEASE};
use lanebreak_proto::{Read, Route, Time};
use lanebreak_udp::Inbox;

use super::{DRIVE_TIME, HAS_SENT_PAGES, Partition, SERVING};
use crate::lanes::express::port::{Arrival, Arrivals};
use crate::lanes::serve::Runner;

/// A reader that finds a timer due and the lock held comes back after this long.
const LOCK_RETRY: Duration = Duration::from_millis(1);
/// A reader lets its runtime's other tasks run once it has started so many requests. One read starts twice as many at most.
const READER_BUDGET: usize = 128;
/// A round takes no further packets once it has so many requests.
const ROUND_REQUESTS: usize = 1_024;
/// How long answers wait for others that can leave with them, while the reader is behind.
const BATCH_TIME_IF_BEHIND: Duration = Duration::from_millis(1);
/// A reader leaves its requests for the socket once packets may have lain there this long. The socket is first come, first
/// served, so one peer's slow requests would shut out all others. Callers still see a queue of this length, and heed it.
const MAX_SOCKET_WAIT: Duration = Duration::from_millis(50);

thread_local! {
    /// It is taken out while it is in use, since a handler or a waker may drive a partition itself.
    static INBOX: Cell<Option<Inbox>> = const { Cell::new(None) };
    static PAGE_INBOX: Cell<Option<Inbox>> = const { Cell::new(None) };
}

/// What one read has done.
#[derive(Default)]
pub(crate) struct Progress {
    pub batches: usize,
    requests: usize,
    /// How long its first packet had waited.
    lag: Option<Duration>,
    /// Whether it has moved pages. Its thread then lets other work have a turn.
    has_pages: bool,
    /// Whether the reader may sleep.
    pub is_finished: bool,
}

impl Partition {
    /// Reads on behalf of the application, within a budget, and renews its lease. Returns whether the reader may sleep.
    pub fn attend(&self) -> bool {
        let (shared, mut spent, mut now) = (self.shared(), 0, self.lanes.clock.now());
        let until = now + DRIVE_TIME;
 lanebreak_udp::trial::worker(self.serves());
        let is_finished = loop {
            let progress = self.read_from(&mut now);
            if let Some(waited) = progress.lag {
                shared.lag.on_read(waited);
                self.lanes.express.spinner.as_ref().inspect(|spinner| spinner.on_traffic(self.lanes.clock));
            }
            spent += progress.requests;
            // Requests that would only wait for their handlers are better left in the socket, where their callers see the queue.
            if progress.is_finished
                || progress.has_pages
                || spent >= READER_BUDGET
                || now > until
                || self.serves() && self.lanes.accounting.waiting_in(self.index) > 0
            {
                break progress.is_finished;
            }
        };
        let is_lone = self.serves() && shared.gaps.on_read(now) > LEASE;
        match is_lone && is_finished && !shared.lag.is_behind() {
            true => self.update_lease(now, |_| Input::LoneRead),
            false => self.update_lease(now, Input::Read),
        }
        is_finished
    }

    /// Reads the socket once, fires the timers that are due, and starts the handlers of what has arrived.
    pub fn read(&self) -> Progress {
        let mut now = self.lanes.clock.now();
        let progress = self.read_from(&mut now);
        if !self.serves() {
            self.update_lease(now, Input::Shorten);
        }
        progress
    }

    /// The same, for a thread that knows the `time`, which this moves on. It leaves the lease to its caller.
    fn read_from(&self, time: &mut Time) -> Progress {
        if self.lanes.process.is_an_ancestor() {
            return Progress { is_finished: true, ..Progress::default() };
        }
        self.send_shared();
        let (shared, clock) = (self.shared(), self.lanes.clock);
        let (began, mut progress) = (*time, Progress::default());
        let (mut reads, mut was_locked, mut now) = (self.reads_before_jobs(began), false, began);
        // Each read makes a pass and its sends, however dear those are.
        while reads > 0 && !progress.is_finished && !was_locked && now < began + DRIVE_TIME {
            was_locked = self.read_socket(now, &mut progress);
            now = clock.now();
            progress.has_pages |= HAS_SENT_PAGES.take();
            reads = if shared.jobs.len() < ROUND_REQUESTS && !progress.has_pages { reads - 1 } else { 0 };
        }
        progress.requests = self.run_jobs(Time(shared.read_through.load(Relaxed)) + MAX_SOCKET_WAIT);
        progress.is_finished &= shared.jobs.is_empty();
        progress.has_pages |= HAS_SENT_PAGES.take();
        let now = if progress.requests > 0 { clock.now() } else { now };
        *time = now;
        if shared.due() <= now && was_locked {
            shared.timer.set(now + LOCK_RETRY, |at| self.arm(at));
        } else {
            progress.is_finished &= self.follow_timer(now) > now;
        }
        progress
    }

    /// A backlog of quick requests is served in rounds: all of it is read, and then each peer is answered in one send. So the longer
    /// the backlog, the less a request costs. Slow requests stay in the socket, where their callers see the queue.
    fn reads_before_jobs(&self, now: Time) -> usize {
        let shared = self.shared();
        match shared.jobs.are_quick() && self.lanes.accounting.waiting_in(self.index) == 0 {
            true if shared.jobs.is_empty() => ROUND_REQUESTS / BATCHES_PER_READ,
            true if now < Time(shared.read_through.load(Relaxed)) + MAX_SOCKET_WAIT => 0,
            _ => 1,
        }
    }

    /// Returns whether there was work and the lock stayed held. Its holder then has the packets.
    fn read_socket(&self, began: Time, progress: &mut Progress) -> bool {
        let (shared, lanes) = (self.shared(), &self.lanes);
        if let Some(held) = shared.unopened.fill_a_pass().then(|| shared.state.try_lock()).flatten() {
            self.drive(held, Read::Filled(began), |_, _, _| ());
            return false;
        }
        // Batches of pages are full. A pass opens all of a few, rather than put most of many aside.
        let has_pages = shared.pages.are_due();
        let (home, batches) =
            if has_pages { (&PAGE_INBOX, PAGE_BATCHES_PER_READ) } else { (&INBOX, BATCHES_PER_READ) };
        let mut inbox = home.try_with(Cell::take).ok().flatten().unwrap_or_else(|| Inbox::eager(batches));
        progress.has_pages |= has_pages;
        let mut arrivals = shared.port.read(lanes.clock, &mut inbox, began);
        (progress.batches, progress.is_finished) =
            (progress.batches + arrivals.batches(), arrivals.emptied_socket());
        let read = if progress.is_finished { Read::Emptied(began) } else { Read::Filled(began) };
        let has_work = arrivals.batches() > 0 || shared.due() <= began || shared.has_input();
        shared.awaited.on_read(arrivals.batches());
        let (mut lag, mut others) = (None, 0_u32);
        // Opens so many of the packets, and puts the rest aside.
        let mut sort = |mut budget: usize, open: &mut dyn FnMut(Arrival, &[u8])| {
            arrivals.for_each(&lanes.settings, |to, arrival, packet| {
                lag.get_or_insert(began - arrival.at);
                match to.partition(lanes.express.each) {
                    // Receive offload joins packets by their addresses, whatever their routes, and so does a TCP connection.
                    owner if owner != self.index => {
                        lanes.express.partitions[owner].unopened.push(arrival, packet);
                        others |= 1 << owner;
                    }
                    _ if budget == 0 => shared.unopened.push(arrival, packet),
                    _ => {
                        budget -= 1;
                        open(arrival, packet);
                    }
                }
            });
        };
        let held = has_work.then(|| self.lock()).flatten();
        let was_locked = has_work && held.is_none();
        if let Some(held) = held {
            progress.is_finished &= self.drive(held, read, |state, now, budget| {
                sort(
                    if has_pages && shared.unopened.is_empty() { usize::MAX } else { budget },
                    &mut |arrival, packet| state.receive(now, arrival, packet),
                );
            });
        } else if has_work {
            sort(0, &mut |_, _| ());
            self.flush();
        }
        drop(arrivals);
        let _ = home.try_with(|kept| kept.set(Some(inbox)));
        while others != 0 {
            let owner = lanes.partition(others.trailing_zeros() as usize);
            // Requests need their partition's reader in any case. Answers can wake their waiters from here.
            if owner.serves() {
                owner.call_for_help()
            } else {
                owner.flush()
            }
            others &= others - 1;
        }
        progress.lag = progress.lag.or(lag);
        let unread_for = lag.filter(|_| !progress.is_finished).unwrap_or_default();
        shared.read_through.store((began - unread_for).0, Relaxed);
        was_locked
    }

    /// Answers what has come by the socket for hellos, in one pass. Any serving partition can, since all share their sessions. So one
    /// that is busy with calls is left alone.
    pub(in crate::lanes::express) fn answer_hellos(servers: &[Self], arrivals: &mut Arrivals<'_>) {
        let (first, lanes) = (&servers[0], &servers[0].lanes);
        let mut sort = |answer: &mut dyn FnMut(Arrival, &[u8])| {
            arrivals.for_each(&lanes.settings, |to, arrival, packet| match packet.first() {
                Some(&Route::HELLO) => answer(arrival, packet),
                // Receive offload joins packets by their addresses, whatever their kinds.
                _ => lanes.partition(to.partition(lanes.express.each)).post_packet(arrival, packet),
            });
        };
        let free = servers.iter().find_map(|server| Some((server, server.shared().state.try_lock()?)));
        match free.or_else(|| Some((first, first.lock()?))) {
            Some((server, held)) => {
                server.drive(held, Read::Skipped, |state, now, _| {
                    sort(&mut |arrival, packet| state.receive(now, arrival, packet));
                });
            }
            None => sort(&mut |arrival, packet| first.post_packet(arrival, packet)),
        }
    }

    /// The TCP connections that are read with its socket.
    pub fn inlet(&self) -> std::sync::Arc<crate::lanes::tcp::Inlet> {
        self.shared().port.inlet.clone()
    }

    pub(in crate::lanes::express) fn post_packet(&self, arrival: Arrival, packet: &[u8]) {
        self.shared().unopened.push(arrival, packet);
        self.call_for_help();
    }

    /// Gives requests to their handlers, and returns how many. Answers that come at once leave together. Both the requests and
    /// the answers wait where the background thread finds them, in case a handler does not return. Only the first batch may
    /// begin after `stop_at`.
    pub(super) fn run_jobs(&self, stop_at: Time) -> usize {
        let (shared, clock, mut count) = (self.shared(), self.lanes.clock, 0);
        let (mut runner, mut yield_at) = (Runner::default(), Time::NEVER);
        while !shared.jobs.is_empty() && count < 2 * READER_BUDGET {
            shared.jobs.watch_backlog();
            let batch_time = if shared.lag.is_behind() { BATCH_TIME_IF_BEHIND } else { BATCH_TIME * if lanebreak_udp::trial::on(13) { 5 } else { 1 } };
            // A peer's turn ends with the first request of the next batch.
            let (mut now, first) = (clock.now(), count);
            let (outer, until) = (SERVING.replace(shared), now + batch_time);
            yield_at = yield_at.min(now + DRIVE_TIME);
            let finishes = lanebreak_udp::trial::on(27);
            while (now < until || finishes && runner.is_midway && now < until + 3 * BATCH_TIME)
                && count < 2 * READER_BUDGET
                && let Some(after) = shared.jobs.start_next(&mut runner, count > first, now)
            {
                (now, count) = (after, count + 1);
            }
            SERVING.set(outer);
            #[cfg(feature = "tokio")]
            if !shared.jobs.is_empty() && !lanebreak_udp::trial::on(20) {
                crate::lanes::express::task::Helper::call(self);
            }
            if shared.has_commands() {
                self.flush();
            }
            // A crowd's requests wait in the socket, where their callers see the queue. Here each would be polled instead.
            let stops = if shared.jobs.are_quick() {
                now >= yield_at
            } else {
                until >= stop_at && !shared.jobs.is_crowded()
            };
            if stops {
                break;
            }
        }
        count
    }
}
