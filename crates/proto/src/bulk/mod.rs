//! The bulk lane: it moves the long messages that the express lane has announced.
//!
//! The [`Receiver`] decides everything: which chunks, when, and at what priority. The [`Sender`] serves the
//! grants that it holds, and gives back those that it cannot. Neither keeps anything for a peer that has no
//! message under way, and neither decides a call's outcome.

mod capacity;
mod load;
#[cfg(test)]
mod load_tests;
mod memory;
mod pacer;
mod plan;
mod receiver;
mod sender;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use self::receiver::Receiver;
use self::sender::Sender;
use crate::config::Config;
use crate::counters::Counters;
use crate::crypto::{Cipher, Purpose};
use crate::handoff::{LongMessage, MessageId, Order, Report, ToBulk, ToExpress};
use crate::units::{GrantNumber, Tag, Time};
use crate::wire::bulk::{Grant, Header, Layout, Packet};
use crate::wire::{self, Dropped, MAX_BATCH_PACKETS, Transmit, kind};
use crate::{MAX_BATCH_BYTES, Stall, bulk_address};

pub use self::load::Load;
pub use self::memory::{Buffer, Heap, Memory};

/// What never changes about a long message, at either end.
struct Identity {
    id: MessageId,
    tag: Tag,
    /// The other end's express address.
    peer: SocketAddr,
    layout: Layout,
    deadline: Time,
    /// When the lane learned of it.
    began: Time,
    round_trip: Duration,
    data: Cipher,
    grants: Cipher,
}

impl Identity {
    fn new(now: Time, message: &LongMessage) -> Self {
        Self {
            id: message.id,
            tag: message.secret.tag(message.id),
            peer: message.peer,
            layout: Layout::of(message),
            deadline: message.deadline,
            began: now,
            round_trip: message.round_trip,
            data: message.secret.cipher(Purpose::Data(message.id)),
            grants: message.secret.cipher(Purpose::Grants(message.id)),
        }
    }
}

/// A sealed packet that carries no data.
struct Control {
    to: SocketAddr,
    packet: [u8; 64],
    bytes: usize,
}

/// What the receiver and the sender both use: settings, and the way out.
struct Shared {
    config: Config,
    memory: Box<dyn Memory>,
    siblings: Load,
    control: VecDeque<Control>,
    handoffs: VecDeque<ToExpress>,
    stalls: VecDeque<Stall>,
    counters: Counters,
}

impl Shared {
    fn report(&mut self, message: &Identity, report: Report) {
        self.handoffs.push_back(ToExpress { peer: message.peer, id: message.id, report });
    }

    fn send_grant(&mut self, message: &Identity, grant: &Grant) {
        self.counters.grants_sent += 1;
        self.send_control(message, |packet| grant.seal(message.tag, &message.grants, packet));
    }

    /// Sends `DONE`, `BUSY` or `READY`.
    fn send_bare(&mut self, message: &Identity, kind: u8, number: GrantNumber) {
        let cipher = if kind == kind::DONE { &message.grants } else { &message.data };
        self.send_control(message, |packet| {
            Header::bare(kind, message.tag, number).seal(cipher, &[], packet)
        });
    }

    fn send_control(&mut self, message: &Identity, write: impl FnOnce(&mut [u8]) -> usize) {
        let mut packet = [0; 64];
        let bytes = write(&mut packet);
        self.control.push_back(Control { to: bulk_address(message.peer), packet, bytes });
    }

    /// Writes the next control packet, and those behind it that can go in the same send.
    fn write_control(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let mut transmit = self.control.front().map(|first| Transmit::control(first.to, first.bytes))?;
        transmit.bytes = 0;
        while let Some(next) = self.control.front()
            && (next.to, next.bytes) == (transmit.to, transmit.segment_bytes)
            && transmit.packets() < MAX_BATCH_PACKETS
        {
            transmit.bytes += wire::put(&mut buffer[transmit.bytes..], &next.packet[..next.bytes]);
            self.control.pop_front();
        }
        Some(transmit)
    }
}

/// The bulk lane of one endpoint.
pub struct Bulk {
    receiver: Receiver,
    sender: Sender,
    shared: Shared,
}

impl Bulk {
    /// A lane that takes the buffers for arriving messages from `memory`.
    pub fn new(config: Config, memory: Box<dyn Memory>) -> Self {
        Self {
            receiver: Receiver::new(&config),
            sender: Sender::default(),
            shared: Shared {
                config,
                memory,
                siblings: Load::default(),
                control: VecDeque::new(),
                handoffs: VecDeque::new(),
                stalls: VecDeque::new(),
                counters: Counters::default(),
            },
        }
    }

    /// Takes an order from the express lane.
    pub fn handle_handoff(&mut self, now: Time, ToBulk(order): ToBulk) {
        let shared = &mut self.shared;
        match order {
            Order::Send(message, data) => self.sender.start(now, Identity::new(now, &message), data),
            Order::Receive { message, head, into } => {
                self.receiver.start(now, Identity::new(now, &message), &head, into, shared);
            }
            Order::StopSending(id) => self.sender.stop(id, shared),
            Order::StopReceiving(id) => self.receiver.stop(now, id, shared),
            Order::Discard(message) => shared.memory.release(message),
        }
    }

    /// Takes one UDP payload. `marked` is whether a switch set its ECN field to "congestion experienced".
    pub fn handle_packet(&mut self, now: Time, packet: &[u8], marked: bool) {
        self.handle_stale_packet(now, Duration::ZERO, packet, marked);
    }

    /// Takes one that has `waited` in the socket. That is a host's delay, which a smaller budget would not mend.
    pub fn handle_stale_packet(&mut self, now: Time, waited: Duration, packet: &[u8], marked: bool) {
        let shared = &mut self.shared;
        shared.counters.packets_received += 1;
        let handled = Packet::parse(packet).and_then(|packet| match packet.header.kind {
            kind::DATA => self.receiver.handle_data(now, &packet, (marked, waited), shared),
            kind::BUSY | kind::READY => self.receiver.handle_signal(now, &packet, shared),
            kind::GRANT => self.sender.handle_grant(now - waited, &packet, shared),
            kind::DONE => self.sender.handle_done(&packet, shared),
            _ => Err(Dropped::Malformed),
        });
        if let Err(dropped) = handled {
            dropped.count(&mut shared.counters);
        }
    }

    /// Learns that the express lane has just put `wire_bytes` on the link that bulk is paced to.
    pub fn handle_express_traffic(&mut self, now: Time, wire_bytes: usize) {
        self.sender.yield_link(now, wire_bytes, &self.shared);
    }

    /// Learns the sum of the [`load`](Self::load) of this endpoint's other bulk lanes, if it has any.
    pub fn handle_siblings(&mut self, load: Load) {
        self.shared.siblings = load;
    }

    /// Does a bounded amount of what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.receiver.handle_timeout(now, &mut self.shared);
        self.sender.handle_timeout(now, &mut self.shared);
    }

    /// When something will next be due. Call it after `poll_transmit` has given `None`.
    pub fn poll_timeout(&mut self) -> Option<Time> {
        Some(self.receiver.next_timeout().min(self.sender.next_timeout())).filter(|&at| at != Time::NEVER)
    }

    /// The next thing for the express lane.
    pub fn poll_handoff(&mut self) -> Option<ToExpress> {
        self.shared.handoffs.pop_front()
    }

    /// The next report of a message that was held up. They pile up until taken.
    pub fn poll_stall(&mut self) -> Option<Stall> {
        self.shared.stalls.pop_front()
    }

    /// Writes the next thing to send: grants first, then data as the pacer allows.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit> {
        let shared = &mut self.shared;
        if shared.control.is_empty() {
            self.receiver.grant(now, shared);
            self.sender.signal(now, shared);
        }
        let transmit =
            shared.write_control(buffer).or_else(|| self.sender.write_data(now, buffer, shared))?;
        shared.counters.packets_sent += transmit.packets() as u64;
        Some(transmit)
    }

    /// Totals so far.
    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// How much there is to do.
    pub fn load(&self) -> Load {
        Load {
            inbound: self.receiver.demand(),
            outbound: self.sender.demand(),
            received_bytes: self.shared.counters.bulk_bytes_received,
            contested_until: self.receiver.contested_until(),
        }
    }

    /// How many bytes may be granted at once, as learned so far.
    pub fn budget_bytes(&self) -> usize {
        self.receiver.budget_bytes()
    }

    /// The memory reserved for arriving messages.
    pub fn held_bytes(&self) -> usize {
        self.receiver.held_bytes()
    }

    /// Whether nothing is under way and nothing is left over.
    pub fn is_empty(&self) -> bool {
        self.receiver.is_empty() && self.sender.is_empty()
    }
}
