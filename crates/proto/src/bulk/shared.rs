//! What the receiver and the sender both use: the settings, the memory, and the queues that lead out of the lane.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use super::{Identity, Load, Memory};
use crate::config::Config;
use crate::counters::Counters;
use crate::handoff::{Report, ToExpress};
use crate::units::GrantNumber;
use crate::wire::bulk::{Grant, Header};
use crate::wire::{self, MAX_BATCH_PACKETS, Transmit, kind};
use crate::{Stall, bulk_address};

/// Room for a `GRANT`, which is the longest packet without data.
const MAX_CONTROL_BYTES: usize = 64;

/// A sealed packet that carries no data.
struct Control {
    from: Option<IpAddr>,
    to: SocketAddr,
    packet: [u8; MAX_CONTROL_BYTES],
    bytes: usize,
}

pub(super) struct Shared {
    pub config: Config,
    pub memory: Box<dyn Memory>,
    /// The sum of the loads of this endpoint's other bulk lanes.
    pub siblings: Load,
    pub handoffs: VecDeque<ToExpress>,
    pub stalls: VecDeque<Stall>,
    pub counters: Counters,
    control: VecDeque<Control>,
}

impl Shared {
    pub fn new(config: Config, memory: Box<dyn Memory>) -> Self {
        Self {
            config,
            memory,
            siblings: Load::default(),
            handoffs: VecDeque::new(),
            stalls: VecDeque::new(),
            counters: Counters::default(),
            control: VecDeque::new(),
        }
    }

    /// Tells the express lane what became of a message.
    pub fn report(&mut self, message: &Identity, report: Report) {
        self.handoffs.push_back(ToExpress { peer: message.peer, id: message.id, report });
    }

    pub fn send_grant(&mut self, message: &Identity, grant: &Grant) {
        self.counters.grants_sent += 1;
        self.send_control(message, |packet| grant.seal(message.tag, &message.grants, packet));
    }

    /// Sends `DONE`, `BUSY` or `READY`.
    pub fn send_bare(&mut self, message: &Identity, kind: u8, number: GrantNumber) {
        let cipher = if kind == kind::DONE { &message.grants } else { &message.data };
        self.send_control(message, |packet| {
            Header::bare(kind, message.tag, number).seal(cipher, &[], packet)
        });
    }

    fn send_control(&mut self, message: &Identity, write: impl FnOnce(&mut [u8]) -> usize) {
        let mut packet = [0; MAX_CONTROL_BYTES];
        let bytes = write(&mut packet);
        self.control.push_back(Control {
            from: message.local,
            to: bulk_address(message.peer),
            packet,
            bytes,
        });
    }

    /// Whether control packets are waiting to be written.
    pub fn has_control(&self) -> bool {
        !self.control.is_empty()
    }

    /// Writes the next control packet, and those behind it that can go in the same send.
    pub fn write_control(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let mut transmit =
            self.control.front().map(|first| Transmit::control(first.from, first.to, first.bytes))?;
        transmit.bytes = 0;
        while let Some(next) = self.control.front()
            && (next.from, next.to, next.bytes) == (transmit.from, transmit.to, transmit.segment_bytes)
            && transmit.packets() < MAX_BATCH_PACKETS
        {
            transmit.bytes += wire::put(&mut buffer[transmit.bytes..], &next.packet[..next.bytes]);
            self.control.pop_front();
        }
        Some(transmit)
    }
}
