//! The bulk lane: it moves the long messages that the express lane has announced.
//!
//! The [`Receiver`] decides everything: which chunks, when, and at what priority. The [`Sender`] serves the
//! grants that it holds, and gives back those that it cannot. Neither keeps anything for a peer that has no
//! message under way, and neither decides a call's outcome.

mod capacity;
mod identity;
mod load;
#[cfg(test)]
mod load_tests;
mod memory;
mod pacer;
mod plan;
mod receiver;
mod sender;
mod shared;

use std::time::Duration;

use self::identity::Identity;
use self::receiver::Receiver;
use self::sender::Sender;
use self::shared::Shared;
use crate::config::Config;
use crate::counters::Counters;
use crate::handoff::{Order, ToBulk, ToExpress};
use crate::units::Time;
use crate::wire::bulk::Packet;
use crate::wire::{Dropped, Transmit, kind};
use crate::{MAX_BATCH_BYTES, Stall};

pub use self::load::Load;
pub use self::memory::{Buffer, Heap, Memory};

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
            shared: Shared::new(config, memory),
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

    /// Takes a payload that has `waited` in the socket. The wait is left out of the round trips that are measured,
    /// since it is this host's own delay and a smaller budget would not shorten it.
    pub fn handle_stale_packet(&mut self, now: Time, waited: Duration, packet: &[u8], marked: bool) {
        let shared = &mut self.shared;
        shared.counters.packets_received += 1;
        let handled = Packet::parse(packet).and_then(|packet| match packet.header.kind {
            kind::DATA => self.receiver.handle_data(now, &packet, marked, waited, shared),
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
        if !shared.has_control() {
            self.receiver.grant(now, shared);
            self.sender.signal(now, shared);
        }
        let control = shared.write_control(buffer);
        if let Some(control) = &control {
            self.sender.count_control(now, control.wire_bytes(), shared);
        }
        let transmit = control.or_else(|| self.sender.write_data(now, buffer, shared))?;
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
            ceiling: self.receiver.ceiling(),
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
