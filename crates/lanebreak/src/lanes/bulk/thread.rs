//! A bulk thread: it opens and seals the bytes of one partition, and takes the scheduler whenever it has feedback for it.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, SystemTime};

use lanebreak_proto::driver::BULK_BATCHES_PER_PASS;
use lanebreak_proto::{
    Addresses, GRANT_BYTES, GRANTS_BYTES, MAX_BATCH_BYTES, Partition, Path, Time, ToExpress, Transmit,
    partition_of,
};
use lanebreak_udp::{Ecn, Envelope, Inbox, Socket};

use super::backlog::{Backlog, SendQueues};
use super::grants::Grants;
use super::mailbox::Command;
use super::moderation::Moderation;
use super::outlets::DataSockets;
use super::parking::Owned;
use super::reports::Reports;
use super::spin::Spin;
use super::{Shard, Shared};
use crate::base::yield_budget::YieldBudget;
use crate::lanes::source_ports::SourcePort;
use crate::lanes::tcp::{Frame, Frames};
use crate::{Lane, Polling};

/// On busy cores, giving way after each pass costs bulk one part in this many.
const YIELD_PARTS: u32 = 32;
/// On busy cores a thread that polls is late by a time slice, so it finds that out only for one part in this many of the time.
const SPIN_YIELD_PARTS: u32 = 256;
/// A pass goes on reading until it has most of a batch, since a pass costs more than a lone packet does.
const PASS_BYTES: usize = MAX_BATCH_BYTES * 3 / 4;
/// While more waits in its sockets, a thread grants and reports only once in so many passes. So the further behind it is,
/// the more messages share each send of grants and each waking of their callers.
const PASSES_TO_SCHEDULE: usize = 4;
/// A short packet counts as so long.
const LEAST_COST_BYTES: usize = 1 << 10;
/// How often an outlet's socket that could not be opened is tried again.
const REOPEN_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Thread {
    shared: Arc<Shared>,
    reports: Arc<Reports<ToExpress>>,
    /// When the reports that it has left there are due.
    report_at: Option<Time>,
    index: usize,
    partition: Owned,
    sockets: Arc<[Socket]>,
    /// The one to read next.
    next: usize,
    /// Grants leave by a socket of their own, so that they never wait for room behind data.
    control: Arc<Socket>,
    grants: Grants,
    data_sockets: Arc<DataSockets>,
    outlets: Vec<Outlet>,
    /// When the sockets were last known to hold nothing.
    emptied_at: Time,
    moderation: Moderation,
    spin: Spin,
    spin_yields: YieldBudget<SPIN_YIELD_PARTS>,
}

/// What a thread is sending by one interface.
struct Outlet {
    buffer: Box<[u8; MAX_BATCH_BYTES]>,
    /// In the buffer, waiting for room in the socket.
    blocked: Option<Transmit>,
    backlog: Backlog,
    /// When to look next whether it has its own socket.
    open_at: Time,
}

impl Outlet {
    fn new() -> Self {
        Self {
            buffer: Box::new([0; MAX_BATCH_BYTES]),
            blocked: None,
            backlog: Backlog::default(),
            open_at: Time(0),
        }
    }

    /// Sends what is in the buffer, or else keeps it as blocked. Returns whether all of it has gone.
    fn send(&mut self, sockets: &OutletSockets<'_>, mut transmit: Transmit, limit_bytes: usize) -> bool {
        let (path, shared) = (transmit.source(), sockets.shared);
        let has_gone = self.backlog.admit(sockets, path, limit_bytes) && {
            shared.shards[sockets.thread].latest_paths[sockets.outlet].store(path);
            sockets.with(path, |socket| send_data(shared, socket, &mut transmit, &mut *self.buffer))
        };
        self.blocked = (!has_gone).then_some(transmit);
        has_gone
    }
}

/// The sockets by which a thread sends data to an outlet: those of the source ports, or else the lane's own.
struct OutletSockets<'a> {
    shared: &'a Shared,
    own: &'a DataSockets,
    thread: usize,
    outlet: usize,
}

impl OutletSockets<'_> {
    fn with<T>(&self, path: Path, act: impl FnOnce(&Socket) -> T) -> T {
        let port = self.shared.source_ports.current(path);
        act(self.shared.data_socket(port.as_deref(), self.own, (self.thread, self.outlet)))
    }
}

impl SendQueues for OutletSockets<'_> {
    fn queued_bytes(&self, path: Path) -> usize {
        self.with(path, Socket::queued_bytes)
    }

    fn limit(&self, path: Path, bytes: usize) {
        self.with(path, |socket| socket.limit_queue(bytes));
    }
}

impl Thread {
    pub fn new(
        shared: Arc<Shared>,
        reports: Arc<Reports<ToExpress>>,
        index: usize,
        (sockets, data_sockets): (Arc<[Socket]>, Arc<DataSockets>),
        control: Arc<Socket>,
    ) -> Self {
        let memory = Box::new(shared.memory.clone());
        let (partition, outlets) =
            (Partition::new(&shared.settings.config, memory, shared.egress.clone()), shared.outlets.clone());
        let outlet_of = Box::new(move |now, peer, local| outlets.toward(now, peer, local));
        Self {
            partition: Owned::new(partition.with_outlets(outlet_of)),
            emptied_at: shared.clock.now(),
            shared,
            reports,
            report_at: None,
            index,
            sockets,
            next: 0,
            control,
            grants: Grants::default(),
            data_sockets,
            outlets: vec![Outlet::new()],
            moderation: Moderation::default(),
            spin: Spin::default(),
            spin_yields: YieldBudget::default(),
        }
    }

    pub fn run(mut self) {
        let (shared, mut inbox) = (self.shared.clone(), Inbox::new(BULK_BATCHES_PER_PASS));
        let (sockets, mut frames) = (self.sockets.clone(), Frames::default());
        let shard = &shared.shards[self.index];
        let (mut has_usual_slice, mut passes_behind) = (false, 0);
        // A thread that wakes on this core may wait out our time slice, whatever slice either has asked for.
        let yield_budget = YieldBudget::<YIELD_PARTS>::default();
        while !shard.mailbox.is_closed() {
            // Giving way keeps short calls quick, but a host that is behind would fail long ones for it.
            let is_cpu_limited = shared.timer.is_cpu_limited.load(Relaxed);
            let gives_way = !shared.settings.bulk_polling.never_sleeps() && !is_cpu_limited;
            // A short slice gets the core back sooner, for a caller that has lent memory or a message that is short of time.
            // A sender that has long waited for grants often seems short of time, so it goes on yielding.
            let wants_usual_slice =
                gives_way && !shared.has_loans.load(Relaxed) && !self.partition.is_time_short();
            match (std::mem::replace(&mut has_usual_slice, wants_usual_slice), wants_usual_slice) {
                (false, true) => lanebreak_udp::restore_time_slice(),
                (true, false) => lanebreak_udp::shorten_time_slice(),
                _ => {}
            }
            let began = shared.clock.now();
            let has_read = self.receive_by_tcp(&mut frames) | self.receive(&shared, &sockets, &mut inbox);
            if !has_read {
                self.emptied_at = began;
            }
            self.partition.handle_timeout(shared.clock.now());
            if self.partition.poll_stale_ports(shared.clock.now()) {
                shared.source_ports.renew_unanswered();
            }
            passes_behind = if has_read { (passes_behind + 1) % PASSES_TO_SCHEDULE } else { 0 };
            if passes_behind == 0 {
                self.report();
                self.schedule();
            }
            let has_sent = self.send();
            shard.counters.set(self.partition.counters().clone());
            if !has_read && !has_sent {
                self.rest();
            } else if gives_way {
                self.partition.parked_in(&shard.parking, || yield_budget.try_yield(shared.clock));
            }
        }
        self.reports.add(shared.clock.now(), Vec::new(), 0);
    }

    /// Takes commands and packets, from one socket after another. Returns whether they may have more.
    fn receive(&mut self, shared: &Shared, sockets: &[Socket], inbox: &mut Inbox) -> bool {
        let mut bytes = 0;
        // The source ports take their turn as one more socket.
        for _ in 0..=self.sockets.len() {
            let index = self.next;
            self.next = (index + 1) % (self.sockets.len() + 1);
            loop {
                let is_own = index < self.sockets.len();
                let other = if is_own { None } else { self.shared.source_ports.next_readable(self.index) };
                if !is_own && other.is_none() {
                    break;
                }
                let socket = other.as_ref().map_or_else(|| &sockets[index], |port| port.socket(self.index));
                bytes += self.read(shared, socket, inbox).max(LEAST_COST_BYTES);
                if is_own && inbox.emptied_socket() {
                    break;
                } else if bytes >= PASS_BYTES {
                    return true;
                }
            }
        }
        false
    }

    /// Reads a socket once. Returns how much of a pass that was.
    fn read(&mut self, shared: &Shared, socket: &Socket, inbox: &mut Inbox) -> usize {
        let mut bytes = 0;
        let batches = socket.receive(inbox).unwrap_or(0);
        let (now, wall_now) = (shared.clock.now(), (batches > 0).then(SystemTime::now));
        self.obey(now);
        for batch in inbox.iter_mut() {
            bytes += batch.bytes.len().max(LEAST_COST_BYTES);
            if shared.settings.carrier.takes(socket, &batch) {
                continue;
            }
            shared.settings.watch.see(Lane::Bulk, socket, &batch);
            // Only a forger sends to the wildcard. The protocol would take it that we cannot tell our address (rule V3).
            if batch.to.is_some_and(|to| to.is_unspecified()) {
                continue;
            }
            let addresses = Addresses { from: batch.from, to: socket.destination_of(&batch) };
            let waited = self.waited(batch.arrived, (now, wall_now));
            if (GRANT_BYTES + 1..=batch.segment_bytes).contains(&batch.bytes.len()) {
                self.moderation.on_lone_chunk(now);
            }
            self.open((now, waited), addresses, (batch.bytes, batch.segment_bytes), batch.ecn == Ecn::Ce);
        }
        bytes
    }

    /// Reads this thread's TCP connections once. Returns whether they may have more.
    fn receive_by_tcp(&mut self, frames: &mut Frames) -> bool {
        let inlet = &self.shared.shards[self.index].inlet;
        if !inlet.has_any() {
            return false;
        }
        let (has_more, now) = (inlet.read(frames), self.shared.clock.now());
        self.obey(now);
        let wall_now = (frames.iter().len() > 0).then(SystemTime::now);
        for Frame { addresses, segment_bytes, arrived, bytes } in frames.iter() {
            self.open((now, self.waited(arrived, (now, wall_now))), addresses, (bytes, segment_bytes), false);
        }
        has_more
    }

    /// The kernel's `stamp` is by the wall clock, which can be stepped.
    fn waited(&self, stamp: Option<SystemTime>, (now, wall_now): (Time, Option<SystemTime>)) -> Duration {
        stamp
            .and_then(|stamp| wall_now?.duration_since(stamp).ok())
            .unwrap_or_default()
            .min(now - self.emptied_at)
    }

    /// This comes between a read and its packets: the order to send a message was posted before any grant for it could be made.
    fn obey(&mut self, now: Time) {
        let Self { shared, partition, .. } = self;
        for command in shared.shards[self.index].mailbox.take() {
            match command {
                Command::Order(order) => partition.handle_handoff(now, order),
                Command::Alert => self.spin.begin(now, &shared.seat),
                Command::Packets { bytes, segment_bytes, addresses, arrived, marked } => {
                    bytes.chunks(segment_bytes).for_each(|packet| {
                        partition.handle_packet(now, now - arrived, addresses, packet, marked)
                    })
                }
            }
        }
    }

    /// Opens the packets of a batch that are this partition's, and posts each run of another's to its thread.
    fn open(
        &mut self,
        (now, waited): (Time, Duration),
        addresses: Addresses,
        (mut bytes, segment_bytes): (&[u8], usize),
        marked: bool,
    ) {
        let Self { shared, partition, .. } = self;
        self.spin.on_packets(now, &shared.seat);
        shared.settings.carrier.on_bulk_heard(addresses.from);
        let owner_of = |packet| partition_of(packet, shared.shards.len());
        while let Some(packet) = bytes.chunks(segment_bytes).next() {
            let (owner, mut length) = (owner_of(packet), packet.len());
            if owner == self.index {
                partition.handle_packet(now, waited, addresses, packet, marked);
            } else {
                length =
                    bytes.chunks(segment_bytes).take_while(|it| owner_of(it) == owner).map(<[u8]>::len).sum();
                let (bytes, arrived) = (bytes[..length].into(), now - waited);
                shared.shards[owner].mailbox.post(Command::Packets {
                    bytes,
                    segment_bytes,
                    addresses,
                    arrived,
                    marked,
                });
            }
            bytes = &bytes[length..];
        }
    }

    /// Gives the scheduler this partition's feedback and the time, if it needs either, and sends its grants.
    fn schedule(&mut self) {
        let shared = &*self.shared;
        if !self.partition.has_feedback() && shared.clock.now().0 < shared.timer.due.load(Relaxed) {
            return;
        }
        let scheduler = shared.scheduler.lock().unwrap_or_else(PoisonError::into_inner);
        self.grants.make(shared, scheduler, self.index, &mut self.partition);
        self.grants.send(shared, &self.control);
    }

    /// Returns whether it stopped with more to send.
    fn send(&mut self) -> bool {
        let (shared, mut packet) = (&*self.shared, [0; GRANTS_BYTES]);
        while let Some(done) = self.partition.poll_done(&mut packet) {
            send_control(shared, &self.control, &done, &packet);
        }
        self.outlets.resize_with(self.partition.outlets(), Outlet::new);
        (0..self.outlets.len()).fold(false, |has_more, outlet| self.send_by(outlet) | has_more)
    }

    /// The same, for the data of one outlet.
    fn send_by(&mut self, index: usize) -> bool {
        let (shared, outlet) = (&*self.shared, &mut self.outlets[index]);
        let sockets = OutletSockets { shared, own: &self.data_sockets, thread: self.index, outlet: index };
        if let Some(transmit) = outlet.blocked {
            if !outlet.backlog.has_room(&sockets) {
                return false;
            }
            let ran_dry = outlet.backlog.measure(&sockets) == 0 && shared.is_link_idle(index);
            if !outlet.send(&sockets, transmit, self.partition.queue_limit_bytes(index)) {
                return false;
            }
            self.partition.handle_room(index, shared.clock.now(), ran_dry);
        }
        if shared.express_wire_bytes.load(Relaxed) > 0 {
            let wire_bytes = shared.express_wire_bytes.swap(0, Relaxed);
            shared.egress.handle_express_traffic(shared.clock.now(), wire_bytes);
        }
        for _ in 0..BULK_BATCHES_PER_PASS {
            let now = shared.clock.now();
            let Some(transmit) = self.partition.poll_transmit_by(index, now, &mut outlet.buffer) else {
                return false;
            };
            if index > 0 && now >= outlet.open_at {
                self.data_sockets.open(index);
                outlet.open_at = now + REOPEN_EVERY;
            }
            shared.source_ports.for_sending(now, transmit.source());
            if !outlet.send(&sockets, transmit, self.partition.queue_limit_bytes(index)) {
                self.partition.handle_full(index);
                return false;
            }
        }
        true
    }

    fn report(&mut self) {
        let reports = Vec::from_iter(std::iter::from_fn(|| self.partition.poll_handoff()));
        if !reports.is_empty() || self.report_at.is_some_and(|at| self.shared.clock.now() >= at) {
            let can_wait = reports.iter().all(ToExpress::can_wait);
            let arriving = if can_wait { self.shared.timer.messages.load(Relaxed) } else { 0 };
            self.report_at = self.reports.add(self.shared.clock.now(), reports, arriving);
        }
        // Only the simulator has a use for these.
        while self.partition.poll_stall().is_some() {}
    }

    /// Spins, yields or sleeps, as the endpoint is set to.
    fn rest(&mut self) {
        let (shared, now) = (&*self.shared, self.shared.clock.now());
        match shared.settings.bulk_polling {
            Polling::Forever => {}
            Polling::Yielding => std::thread::yield_now(),
            Polling::Briefly | Polling::Busy => {
                let Shard { mailbox, parking, .. } = &shared.shards[self.index];
                if self.spin.goes_on(now, &shared.seat, shared.timer.messages.load(Relaxed) == 1)
                    && self.partition.parked_in(parking, || self.spin_yields.try_yield(shared.clock))
                {
                    return;
                }
                let keeps_timer = shared.timer.keeper.load(Relaxed) == self.index;
                let of_scheduler = keeps_timer.then(|| Time(shared.timer.due.load(Relaxed)));
                let of_ports = self.partition.stale_ports_timeout();
                let poll_at = self
                    .moderation
                    .poll_at(now)
                    .filter(|_| self.outlets.iter().all(|outlet| outlet.blocked.is_none()));
                let due = [self.partition.poll_timeout(), of_ports, of_scheduler, self.report_at, poll_at]
                    .into_iter()
                    .flatten()
                    .min();
                if due.is_none_or(|due| due > now) && !self.partition.has_feedback() {
                    let blocked = self.outlets.iter().enumerate().filter_map(|(index, outlet)| {
                        outlet.blocked.map(|_| (index, shared.source_ports.current(outlet.backlog.awaited())))
                    });
                    let blocked = Vec::from_iter(blocked);
                    let full = blocked.iter().map(|(index, port)| {
                        shared.data_socket(port.as_deref(), &self.data_sockets, (self.index, *index))
                    });
                    let others = shared.source_ports.readiness(self.index);
                    let watched = self.sockets.iter().map(AsFd::as_fd).chain(others.iter().map(AsFd::as_fd));
                    let watched = watched.filter(|_| poll_at.is_none());
                    self.partition
                        .parked_in(parking, || mailbox.sleep(watched, full, due.map(|due| due - now)));
                }
            }
        }
    }
}

impl Shared {
    /// Whether the latest data of every thread has left an `outlet`.
    fn is_link_idle(&self, outlet: usize) -> bool {
        self.shards.iter().enumerate().all(|(thread, shard)| {
            shard.data_sockets.upgrade().is_none_or(|own| {
                let sockets = OutletSockets { shared: self, own: &own, thread, outlet };
                sockets.queued_bytes(shard.latest_paths[outlet].load()) == 0
            })
        })
    }

    /// The socket by which a `thread` sends data to an `outlet`: from a source `port`, or else from the lane's own.
    fn data_socket<'a>(
        &self,
        port: Option<&'a SourcePort>,
        own: &'a DataSockets,
        (thread, outlet): (usize, usize),
    ) -> &'a Socket {
        port.map_or(own.get(outlet), |port| self.source_ports.data_socket(port, thread, outlet))
    }
}

/// Sends what must never wait for room behind data. `own` is the socket for that at the lane's own port.
pub(super) fn send_control(shared: &Shared, own: &Socket, transmit: &Transmit, buffer: &[u8]) {
    let port = shared.source_ports.for_sending(shared.clock.now(), transmit.source());
    send(shared, port.as_deref().map_or(own, SourcePort::spare), transmit, buffer);
}

/// Like [`send`]. If the socket fills midway, `transmit` and `buffer` are left with only what has not gone.
fn send_data(shared: &Shared, socket: &Socket, transmit: &mut Transmit, buffer: &mut [u8]) -> bool {
    let step = socket.max_segments() * transmit.segment_bytes;
    for sent in (0..transmit.bytes).step_by(step) {
        let mut part = *transmit;
        part.bytes = step.min(transmit.bytes - sent);
        if !send(shared, socket, &part, &buffer[sent..]) {
            buffer.copy_within(sent..transmit.bytes, 0);
            transmit.bytes -= sent;
            return false;
        }
    }
    true
}

/// Returns `false` if the socket is full. Any other failure is as good as a loss.
fn send(shared: &Shared, socket: &Socket, transmit: &Transmit, buffer: &[u8]) -> bool {
    let carrier = &shared.settings.carrier;
    if transmit.from.is_none() {
        carrier.on_bulk_sent(shared.clock.now(), transmit.to);
    }
    if carrier.send(transmit, &buffer[..transmit.bytes], None) {
        return true;
    }
    let envelope = Envelope {
        to: transmit.to,
        from: transmit.from.filter(|_| socket.local_addr().ip().is_unspecified()),
        segment_bytes: transmit.segment_bytes,
        dscp: transmit.dscp(&shared.settings.dscp),
        ecn: if transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct },
    };
    match socket.send(&envelope, &buffer[..transmit.bytes]) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
        Err(_) => _ = shared.failed_sends.fetch_add(1, Relaxed),
        Ok(()) => {}
    }
    true
}
