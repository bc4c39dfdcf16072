//! A port that all the threads of a switch use at once.
//!
//! The port holds tickets, never bytes. Whichever thread comes by moves the port's time forward for everyone,
//! and sets aside the tickets that belong to others. So no thread depends on another to make progress, and
//! the lock is held only for arithmetic: never over a copy or a system call.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;

use super::flights::Ticket;
use super::spin;
use crate::config::Partition;
use crate::model::{Departure, Dice, Fabric, Jitter, PRIORITIES, Packet, Port};
use crate::{Panel, PortId};

/// A queue under this, a short call or two, is not worth a sample.
const SHALLOW_BYTES: u64 = 5_000;

pub(crate) struct SharedPort {
    pub(crate) id: PortId,
    state: CachePadded<Mutex<State>>,
    /// The deepest moment since the last sample. Outside the lock, so that the monitor never takes it.
    deepest_bytes: AtomicU64,
    deepest_by_priority: [AtomicU64; PRIORITIES],
}

struct State {
    port: Port<Ticket>,
    jitter: Jitter,
    /// For each partition, its packets that left while another was looking.
    set_aside: [Vec<Departure<Ticket>>; Partition::MAX],
}

impl SharedPort {
    pub(crate) fn new(id: PortId, fabric: &Fabric) -> Self {
        let port = Port::new(match id {
            PortId::HostLink(_) => fabric.host_link(),
            PortId::Downlink(_) => fabric.downlink(),
            PortId::UplinkOut(..) | PortId::UplinkIn(..) => fabric.uplink(),
        });
        Self {
            id,
            state: Mutex::new(State { port, jitter: Jitter::default(), set_aside: Default::default() })
                .into(),
            deepest_bytes: 0.into(),
            deepest_by_priority: Default::default(),
        }
    }

    /// Offers packets with their times of arrival, and adds those that do not fit to `dropped`.
    pub(super) fn offer(
        &self,
        packets: impl Iterator<Item = (u64, Packet<Ticket>)>,
        dropped: &mut Vec<Ticket>,
        panel: &Panel,
    ) {
        let mut state = spin::lock(&self.state);
        let old_peak = state.port.peak_bytes();
        dropped.extend(
            packets.filter_map(|(at_ns, packet)| Some(state.port.enqueue(at_ns, packet).err()?.cargo)),
        );
        self.note_depth(&state.port);
        let peak = state.port.peak_bytes();
        drop(state);
        if peak > old_peak {
            panel.raise_peak(self.id, peak);
        }
    }

    /// Adds the packets of `owner` that have left by `now_ns` to `departed`, in order. Each is dated later by
    /// up to `jitter_ns`. Returns when the next packet leaves, whoever owns it.
    pub(super) fn collect(
        &self,
        owner: u8,
        now_ns: u64,
        (jitter_ns, dice): (u64, &mut Dice),
        departed: &mut Vec<Departure<Ticket>>,
    ) -> Option<u64> {
        let mut state = spin::lock(&self.state);
        self.note_depth(&state.port);
        departed.append(&mut state.set_aside[usize::from(owner)]);
        state.jitter.set(jitter_ns);
        while let Some(mut departure) = state.port.dequeue(now_ns) {
            departure.at_ns += state.jitter.delay_ns(departure.at_ns, dice);
            match departure.packet.cargo.owner {
                other if other != owner => state.set_aside[usize::from(other)].push(departure),
                _ => departed.push(departure),
            }
        }
        state.port.next_departure()
    }

    /// The queues at their deepest since the last call, unless they stayed shallow.
    pub(crate) fn take_deepest(&self) -> Option<[u64; PRIORITIES]> {
        (self.deepest_bytes.load(Relaxed) > 0).then(|| {
            let depths = self.deepest_by_priority.each_ref().map(|depth| depth.load(Relaxed));
            self.deepest_bytes.store(0, Relaxed);
            depths
        })
    }

    fn note_depth(&self, port: &Port<Ticket>) {
        let depth = port.depth_bytes();
        if depth >= SHALLOW_BYTES && depth > self.deepest_bytes.load(Relaxed) {
            for (word, depth) in self.deepest_by_priority.iter().zip(port.depth_by_priority()) {
                word.store(depth, Relaxed);
            }
            self.deepest_bytes.store(depth, Relaxed);
        }
    }
}
