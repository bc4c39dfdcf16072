//! The streams of `neighbour` faults. Each comes from a host of its own in the target's rack, outside the trace, and so
//! shares only the switch and the target's port with the transport.
//!
//! Each packet is late by a random part of its own time on the link (Floyd and Jacobson, "On traffic phase effects").
//! An exact stream would refill a full port at the very instant that a packet left, lose nothing, and lock all else out.

use std::collections::BTreeMap;

use fastrand::Rng;
use lanebreak_switch::model::{ETHERNET_BYTES, Fabric};
use lanebreak_workload::{Host, MS, SECOND, US};
use slotmap::SlotMap;

use super::cubic::Cubic;
use super::datagram::{Datagram, Packet};
use crate::agenda::{Agenda, Event};

/// IP and TCP, with timestamps.
const HEADER_BYTES: u32 = 52;
/// Linux's largest send buffer by default.
const SEND_BUFFER_BYTES: f64 = (4 << 20) as f64;
/// What a round trip spends in the two kernels.
const HOSTS_NS: u64 = 30 * US;
/// What the streams deliver is counted in slots of this length.
pub(crate) const SLOT_NS: u64 = MS;

slotmap::new_key_type! {
    pub(crate) struct StreamId;
}

struct Stream {
    to: Host,
    cubic: Cubic,
    /// The one event on the agenda that counts.
    wake_ns: u64,
    /// When its link has sent the last packet, and when the next may reach the switch.
    free_ns: u64,
    ready_ns: u64,
    rng: Rng,
}

pub(super) struct Neighbours {
    fabric: Fabric,
    /// The most packets that a stream sends as one batch.
    most_packets: u16,
    seed: u64,
    streams: SlotMap<StreamId, Stream>,
    /// Payload bytes, by slot of the trace's time.
    pub delivered: BTreeMap<u64, u64>,
}

impl Neighbours {
    pub fn new(fabric: Fabric, has_kernel_ports: bool, seed: u64) -> Self {
        let most_packets = if has_kernel_ports { (u32::from(u16::MAX) / fabric.mtu) as u16 } else { 1 };
        Self { fabric, most_packets, seed, streams: SlotMap::with_key(), delivered: BTreeMap::new() }
    }

    /// Starts or stops streams until `count` of them go to `to`.
    pub fn set(&mut self, to: Host, count: usize, agenda: &mut Agenda) {
        let running =
            Vec::from_iter(self.streams.iter().filter(|(_, stream)| stream.to == to).map(|(id, _)| id));
        running.iter().skip(count).for_each(|&id| _ = self.streams.remove(id));
        for nth in running.len()..count {
            let now_ns = agenda.now_ns();
            let cubic = Cubic::new(now_ns, SEND_BUFFER_BYTES / f64::from(self.fabric.mtu));
            let rng = Rng::with_seed(self.seed ^ u64::from(to.0) << 32 ^ (nth as u64) << 16);
            let id = self.streams.insert(Stream {
                to,
                cubic,
                wake_ns: now_ns,
                free_ns: now_ns,
                ready_ns: now_ns,
                rng,
            });
            agenda.add(now_ns, Event::Stream(id));
        }
    }

    /// The packet of this stream that reaches the switch now, if any.
    pub fn poll_transmit(&mut self, id: StreamId, agenda: &mut Agenda) -> Option<Packet> {
        let now_ns = agenda.now_ns();
        let stream = self.streams.get_mut(id).filter(|stream| stream.wake_ns == now_ns)?;
        let number = stream.cubic.poll_transmit(now_ns, self.most_packets);
        if let Ok((_, packets)) = number {
            let bits = 8 * u64::from(packets) * u64::from(self.fabric.mtu + ETHERNET_BYTES);
            let packet_ns = (bits * SECOND).div_ceil(self.fabric.link_bits_per_second);
            // Lateness does not add up, so the stream keeps its link's rate.
            stream.free_ns = now_ns.max(stream.free_ns + packet_ns);
            stream.ready_ns = stream.free_ns + stream.rng.u64(1..=packet_ns);
        }
        stream.wake_ns = number.err().unwrap_or(stream.ready_ns);
        agenda.add(stream.wake_ns, Event::Stream(id));
        let (first, packets) = number.ok()?;
        Some(Datagram::segments(stream.to, (id, first), packets, self.fabric.mtu))
    }

    /// A stream's packet has reached its host, `trace_ns` after the trace's zero.
    pub fn receive(
        &mut self,
        (id, first): (StreamId, u64),
        packets: u16,
        trace_ns: u64,
        agenda: &mut Agenda,
    ) {
        let Some(stream) = self.streams.get_mut(id) else { return };
        *self.delivered.entry(trace_ns / SLOT_NS).or_default() +=
            u64::from(packets) * u64::from(self.fabric.mtu - HEADER_BYTES);
        // The acknowledgement crosses two cables, and the packet that it lets out one more.
        let at_ns = agenda.now_ns() + HOSTS_NS + 3 * self.fabric.delay_ns;
        (first..first + u64::from(packets)).for_each(|number| stream.cubic.expect_ack(at_ns, number));
        if at_ns.max(stream.ready_ns) < stream.wake_ns {
            stream.wake_ns = at_ns.max(stream.ready_ns);
            agenda.add(stream.wake_ns, Event::Stream(id));
        }
    }
}
