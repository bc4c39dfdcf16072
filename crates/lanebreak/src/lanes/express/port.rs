//! The express port: a socket for each partition, and one for hellos, among which the kernel sorts by route.
//!
//! A hello costs several times what a call does, and after a restart every peer sends one at once. In a socket of
//! their own they can wait their turn, between the calls of peers that are in session already.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use lanebreak_proto::carrier::ECHO;
use lanebreak_proto::{Addresses, Destination, Route, Time};
use lanebreak_udp::{Inbox, Inert, Options, Socket, Sorting};
use rustix::event::epoll;

use crate::Lane;
use crate::base::clock::Clock;
use crate::base::closable::Closable;
use crate::lanes::settings::Settings;
use crate::lanes::source_ports::{SourcePort, SourcePorts};
use crate::lanes::tcp::{Frame, Frames, Inlet};

/// The wall clock counts as stepped once it has lost or gained this much against the monotonic one.
const MIN_STEP: Duration = Duration::from_millis(1);

thread_local! {
    /// It is taken out while it is in use, since a handler or a waker may read a port itself.
    static FRAMES: Cell<Option<Box<Frames>>> = const { Cell::new(None) };
}

/// One of the sockets.
pub(crate) struct Port {
    pub address: SocketAddr,
    pub socket: Closable<Socket>,
    /// A calling partition's ports for the other paths. They are read with the socket, and count as part of it.
    pub source_ports: Option<SourcePorts>,
    /// So are these TCP connections. A serving partition has no source ports, and so a descriptor to wait on for these alone.
    pub inlet: Arc<Inlet>,
    inlets_readiness: Closable<OwnedFd>,
    /// The last read was of a source port, so the socket has the next.
    has_read_other: AtomicBool,
    /// The next read need not ask the kernel about source ports or connections.
    pub(super) are_others_empty: AtomicBool,
    /// No packet that is in the socket arrived before this.
    emptied_at: AtomicU64,
    /// How far the wall clock was ahead of ours then, at least and at most, in nanoseconds.
    wall_ahead: [AtomicU64; 2],
    /// When the latest step forward was first seen, and how far ahead it left the wall clock, in nanoseconds.
    stepped_at: AtomicU64,
    stepped_to: AtomicU64,
}

/// Where a packet came from and went to, and when it reached this host.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub at: Time,
}

/// What one read brought.
pub(super) struct Arrivals<'a> {
    clock: Clock,
    port: &'a Port,
    /// `None` if it has been closed, and then `inbox` holds nothing new.
    socket: Option<Arc<Socket>>,
    /// The port that was read in its place.
    other: Option<Arc<SourcePort>>,
    /// Whether nothing is left in any of them.
    has_emptied: bool,
    inbox: &'a mut Inbox,
    frames: Option<Box<Frames>>,
    /// Between these two times.
    since: Time,
    now: Time,
    /// [`Port::wall_ahead`] at the first of them.
    wall_was_ahead: [Duration; 2],
}

impl Port {
    /// Binds `each` sockets that call, `each` that serve and one for hellos, in that order.
    pub fn bind_all(address: SocketAddr, each: usize, offloads: bool) -> io::Result<Vec<Self>> {
        let options =
            Options { offloads, local_addresses: address.ip().is_unspecified(), ..Options::default() };
        // The kernel's form of `Destination::partition`.
        let by_route = |first_byte, shift, first| Sorting {
            first_byte,
            offset: Route::OFFSET,
            shift,
            sockets: first..first + each,
        };
        let sorting = [
            Sorting { sockets: 2 * each..2 * each + 1, ..by_route(Some(Route::HELLO), 0, 0) },
            Sorting { sockets: 2 * each..2 * each + 1, ..by_route(Some(ECHO), 0, 0) },
            by_route(Some(Route::FROM_CALLER), Route::BITS, each),
            by_route(Some(Route::TEST), Route::BITS, each),
            by_route(None, 0, 0),
        ];
        let open = |(index, socket): (usize, Socket)| {
            // A refusal is among the socket's fallbacks.
            let _ = socket.stamp_arrivals();
            let (address, socket) = (socket.local_addr(), Closable::new(socket));
            let (emptied_at, wall_ahead, stepped_at, stepped_to) = Default::default();
            let source_ports =
                (index < each).then(|| SourcePorts::new(address, options.clone(), 1)).transpose()?;
            let (has_read_other, are_others_empty) = Default::default();
            Ok(Self {
                address,
                socket,
                inlet: Inlet::within(source_ports.as_ref().and_then(|ports| ports.readiness(0))),
                inlets_readiness: Closable::closed(),
                source_ports,
                has_read_other,
                are_others_empty,
                emptied_at,
                wall_ahead,
                stepped_at,
                stepped_to,
            })
        };
        Socket::bind_sorted(address, &options, &sorting)?.into_iter().enumerate().map(open).collect()
    }

    /// Those of [`Self::bind_all`]'s that serve.
    pub fn serving(all: &mut [Self]) -> &mut [Self] {
        let each = all.len() / 2;
        &mut all[each..2 * each]
    }

    /// Lets a port that serves be given TCP connections.
    pub fn expect_connections(&mut self) -> io::Result<()> {
        self.inlets_readiness = Closable::new(epoll::create(epoll::CreateFlags::CLOEXEC)?);
        self.inlet = Inlet::within(self.inlets_readiness.get());
        Ok(())
    }

    pub(super) fn kernel_drops(&self) -> u64 {
        self.socket.get().map_or(0, |socket| socket.kernel_drops())
            + self.source_ports.as_ref().map_or(0, SourcePorts::kernel_drops)
    }

    /// What to wait on beside the socket.
    pub(super) fn other_readiness(&self) -> Option<Arc<OwnedFd>> {
        self.source_ports.as_ref().map_or_else(|| self.inlets_readiness.get(), |ports| ports.readiness(0))
    }

    /// Frees the ports.
    pub(super) fn close(&self, inert: &Closable<Inert>) {
        self.socket.release(inert);
        self.inlets_readiness.close();
        self.source_ports.iter().for_each(|ports| ports.close(inert));
    }

    /// Reads once. `now` is a time just before.
    pub(super) fn read<'a>(&'a self, clock: Clock, inbox: &'a mut Inbox, now: Time) -> Arrivals<'a> {
        let since = Time(self.emptied_at.load(Relaxed));
        let bound = |nth: usize| Duration::from_nanos(self.wall_ahead[nth].load(Relaxed));
        let wall_was_ahead = [bound(0), bound(1)];
        // With a reading of ours on either side, a pause between two readings cannot pass for a step.
        let wall_clock = SystemTime::now();
        let ahead = [wall_ahead(wall_clock, clock.now()), wall_ahead(wall_clock, now)];
        let has_connections = self.inlet.has_any();
        let asks =
            (has_connections || self.source_ports.is_some()) && !self.are_others_empty.swap(false, Relaxed);
        let mut frames =
            (asks && has_connections).then(|| FRAMES.try_with(Cell::take).ok().flatten().unwrap_or_default());
        let has_more_frames = frames.as_mut().is_some_and(|frames| self.inlet.read(frames));
        let others = self.source_ports.as_ref().filter(|_| asks);
        let readable = others.and_then(|ports| ports.next_readable(0));
        let has_others = readable.is_some();
        let other = readable.filter(|_| !self.has_read_other.fetch_not(Relaxed));
        let socket = self.socket.get();
        // An error leaves the inbox empty.
        socket
            .as_ref()
            .inspect(|socket| _ = other.as_ref().map_or(&***socket, |port| port.socket(0)).receive(inbox));
        let has_emptied = inbox.emptied_socket() && !has_others && !has_more_frames;
        if has_emptied {
            self.emptied_at.store(now.0, Relaxed);
            for (bound, ahead) in self.wall_ahead.iter().zip(ahead) {
                bound.store(ahead.as_nanos() as u64, Relaxed);
            }
        }
        Arrivals { clock, port: self, socket, other, has_emptied, inbox, frames, since, now, wall_was_ahead }
    }

    /// The wall clock has stepped forward `since` the socket was last empty, and is `now` so far `ahead`. Returns how long
    /// ago that step was first seen.
    fn age_of_step(&self, ahead: Duration, since: Time, now: Time) -> Duration {
        let known_ahead = Duration::from_nanos(self.stepped_to.load(Acquire));
        let seen_at = Time(self.stepped_at.load(Relaxed));
        if seen_at > since && ahead < known_ahead + MIN_STEP {
            return now - seen_at.min(now);
        }
        self.stepped_at.fetch_max(now.0, Relaxed);
        self.stepped_to.store(ahead.as_nanos() as u64, Release);
        Duration::ZERO
    }
}

impl Arrivals<'_> {
    pub fn batches(&self) -> usize {
        if self.socket.is_some() {
            self.inbox.len() + self.frames.as_ref().map_or(0, |it| it.iter().len())
        } else {
            0
        }
    }

    pub fn emptied_socket(&self) -> bool {
        self.socket.is_none() || self.has_emptied
    }

    /// Gives each packet to `take`, with the partition that it is for.
    pub fn for_each(&mut self, settings: &Settings, mut take: impl FnMut(Destination, Arrival, &[u8])) {
        let Some(socket) = self.socket.as_ref().filter(|_| self.batches() > 0) else { return };
        let socket = self.other.as_ref().map_or(&**socket, |port| port.socket(0));
        let before = self.clock.now();
        let (wall_clock, now) = (SystemTime::now(), self.clock.now().max(self.now));
        let [least, most] = self.wall_was_ahead;
        let step_back = least.saturating_sub(wall_ahead(wall_clock, before));
        let ahead = wall_ahead(wall_clock, now);
        let mut step_forward = ahead.saturating_sub(most);
        if step_forward >= MIN_STEP {
            // A packet from before the step seems older by the time since then too, so later ones are not taken for such.
            step_forward += self.port.age_of_step(ahead, self.since, now);
        }
        let time_of = |stamp| arrival_across((step_back, step_forward), stamp, wall_clock, self.since..=now);
        for Frame { addresses: Addresses { from, to }, segment_bytes, arrived, bytes } in
            self.frames.iter().flat_map(|it| it.iter())
        {
            let Some(at) = time_of(arrived) else { continue };
            bytes
                .chunks(segment_bytes)
                .for_each(|packet| take(Destination::of(packet), Arrival { from, to, at }, packet));
        }
        for batch in self.inbox.iter_mut() {
            if settings.carrier.takes(socket, &batch) {
                continue;
            }
            settings.watch.see(Lane::Express, socket, &batch);
            // Only a forger sends to the wildcard. The protocol would take it that we cannot tell our address (rule V3).
            if batch.to.is_some_and(|to| to.is_unspecified()) {
                continue;
            }
            let Some(at) = time_of(batch.arrived) else { continue };
            let arrival = Arrival { from: batch.from, to: socket.destination_of(&batch), at };
            for packet in batch.bytes.chunks(batch.segment_bytes) {
                take(Destination::of(packet), arrival, packet);
            }
        }
    }
}

impl Drop for Arrivals<'_> {
    fn drop(&mut self) {
        self.frames.take().map(|frames| FRAMES.try_with(|kept| kept.set(Some(frames))));
    }
}

fn wall_ahead(wall_clock: SystemTime, now: Time) -> Duration {
    wall_clock.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().saturating_sub(now - Time(0))
}

/// Like [`arrival_time`], where the wall clock may have taken a step within that time. If the stamp could be
/// from before the step or after, the packet is best lost: a caller that still waits will send it again.
fn arrival_across(
    (step_back, step_forward): (Duration, Duration),
    stamp: Option<SystemTime>,
    wall_clock: SystemTime,
    within: RangeInclusive<Time>,
) -> Option<Time> {
    // It may seem older than it is. A request in it would then lose as much of its time (rule D1).
    if step_forward >= MIN_STEP && stamp.is_some_and(|stamp| stamp + step_forward <= wall_clock) {
        return None;
    }
    let Some(stamp) = stamp.filter(|_| step_back >= MIN_STEP) else {
        return Some(arrival_time(stamp, wall_clock, within));
    };
    let (unstepped, span) = (wall_clock + step_back, *within.end() - *within.start());
    let may_be_before = stamp + span + MIN_STEP >= unstepped;
    match (may_be_before, stamp <= wall_clock) {
        (true, true) => None,
        (true, false) => Some(arrival_time(Some(stamp), unstepped, within)),
        (false, true) => Some(arrival_time(Some(stamp), wall_clock, within)),
        // There has been more than one step.
        (false, false) => None,
    }
}

/// The kernel's `stamp` is by the wall clock, which can be stepped. So it counts only `within` the time from when the
/// socket was last empty until now.
fn arrival_time(stamp: Option<SystemTime>, wall_clock: SystemTime, within: RangeInclusive<Time>) -> Time {
    let (since, now) = within.into_inner();
    let waited = stamp.and_then(|stamp| wall_clock.duration_since(stamp).ok()).unwrap_or_default();
    now - waited.min(now - since.min(now))
}

#[cfg(test)]
#[path = "port_tests.rs"]
mod tests;
