//! One port: eight strict-priority queues that share a buffer, drained at a fixed rate.
//!
//! A port keeps a timeline of its own. Each packet starts the instant that the one before it ends, however
//! late the caller comes to ask, so a port with a backlog is exactly full. A packet holds its share of the
//! buffer until its last bit has left, and is never interrupted.

use std::collections::VecDeque;

use super::{Ecn, PRIORITIES, Packet};

/// Binary places kept of a nanosecond. At 400 Gbit/s a small packet takes under three.
const FRACTION_BITS: u32 = 32;

/// What a [`Port`] is built with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortConfig {
    /// The rate on the wire. Must not be 0.
    pub bits_per_second: u64,
    /// The buffer that all priorities share.
    pub buffer_bytes: u64,
    /// An ECN-capable packet is marked if it finds more than this queued. `None` marks nothing.
    pub ecn_threshold_bytes: Option<u64>,
    /// Whether higher priorities go first. If not, the port is one FIFO.
    pub priorities: bool,
}

/// A packet whose last bit has left the port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departure<T> {
    /// When it left, on the port's timeline.
    pub at_ns: u64,
    /// The packet, with any mark that it got.
    pub packet: Packet<T>,
}

/// A switch port or a host's link. It allocates nothing until packets have to wait.
#[derive(Debug)]
pub struct Port<T> {
    config: PortConfig,
    /// In fractions of a nanosecond, as is `free_at`.
    time_per_byte: u128,
    /// When the last packet that was started ends.
    free_at: u128,
    sending: Option<Departure<T>>,
    /// Bit `i` is set while `queues[i]` is not empty.
    backlogged: u8,
    depth_bytes: u64,
    peak_bytes: u64,
    depth_by_priority: [u64; PRIORITIES],
    queues: [VecDeque<Packet<T>>; PRIORITIES],
    /// Packets that left before a later arrival, and have not been taken yet.
    departed: VecDeque<Departure<T>>,
}

impl<T> Port<T> {
    /// An idle port.
    pub fn new(config: PortConfig) -> Self {
        Self {
            config,
            time_per_byte: (8_000_000_000_u128 << FRACTION_BITS) / u128::from(config.bits_per_second),
            free_at: 0,
            sending: None,
            backlogged: 0,
            depth_bytes: 0,
            peak_bytes: 0,
            depth_by_priority: [0; PRIORITIES],
            queues: Default::default(),
            departed: VecDeque::new(),
        }
    }

    /// Offers a packet that arrived at `at_ns`, and hands it back if it does not fit.
    ///
    /// The time may lie in the port's past. The packet then starts as early as it can without changing
    /// anything that the port has already begun to send.
    pub fn enqueue(&mut self, at_ns: u64, mut packet: Packet<T>) -> Result<(), Packet<T>> {
        while let Some(departure) = self.finish(at_ns) {
            self.departed.push_back(departure);
        }
        let bytes = u64::from(packet.wire_bytes());
        if self.depth_bytes + bytes > self.config.buffer_bytes {
            return Err(packet);
        }
        let congested = self.config.ecn_threshold_bytes.is_some_and(|threshold| self.depth_bytes > threshold);
        if congested && packet.ecn != Ecn::NotEct {
            packet.ecn = Ecn::Ce;
        }
        self.depth_bytes += bytes;
        self.depth_by_priority[packet.priority.index()] += bytes;
        self.peak_bytes = self.peak_bytes.max(self.depth_bytes);
        if self.sending.is_none() {
            self.free_at = self.free_at.max(u128::from(at_ns) << FRACTION_BITS);
            self.start(packet);
        } else {
            let queue = if self.config.priorities { packet.priority.index() } else { 0 };
            self.queues[queue].push_back(packet);
            self.backlogged |= 1 << queue;
        }
        Ok(())
    }

    /// When [`Port::dequeue`] next has a packet. Once it is `Some`, no arrival changes it.
    pub fn next_departure(&self) -> Option<u64> {
        self.departed.front().or(self.sending.as_ref()).map(|departure| departure.at_ns)
    }

    /// Takes the next packet that has left by `now_ns`.
    pub fn dequeue(&mut self, now_ns: u64) -> Option<Departure<T>> {
        match self.departed.front() {
            Some(first) if first.at_ns > now_ns => None,
            Some(_) => self.departed.pop_front(),
            None => self.finish(now_ns),
        }
    }

    /// The bytes in the buffer.
    pub fn depth_bytes(&self) -> u64 {
        self.depth_bytes
    }

    /// The bytes in the buffer by the priority that they asked for, in a FIFO too.
    pub fn depth_by_priority(&self) -> [u64; PRIORITIES] {
        self.depth_by_priority
    }

    /// The most that the buffer has ever held.
    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes
    }

    /// Ends the packet on the wire if its time has come, and starts the next.
    fn finish(&mut self, now_ns: u64) -> Option<Departure<T>> {
        let departure = self.sending.take_if(|sending| sending.at_ns <= now_ns)?;
        let bytes = u64::from(departure.packet.wire_bytes());
        self.depth_bytes -= bytes;
        self.depth_by_priority[departure.packet.priority.index()] -= bytes;
        if let Some(next) = self.pop_highest() {
            self.start(next);
        }
        Some(departure)
    }

    fn pop_highest(&mut self) -> Option<Packet<T>> {
        let highest = self.backlogged.checked_ilog2()? as usize;
        let packet = self.queues[highest].pop_front();
        if self.queues[highest].is_empty() {
            self.backlogged &= !(1 << highest);
        }
        packet
    }

    fn start(&mut self, packet: Packet<T>) {
        self.free_at += self.time_per_byte * u128::from(packet.wire_bytes());
        self.sending = Some(Departure { at_ns: self.free_at.div_ceil(1 << FRACTION_BITS) as u64, packet });
    }
}
