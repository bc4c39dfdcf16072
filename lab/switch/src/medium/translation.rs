//! Lets a host on loopback send from ports that the kernel chose, as a NAT would.
//!
//! A switch has no socket for such a port. So the host's own switch gives it one of the host's *slots*, the ports that
//! follow the [`HOST_PORTS`] fixed ones. Other switches and the peer see the slot, and the answer finds its way back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicUsize};

use crate::Lane;
use crate::addresses::{HOST_PORTS, SLOTS_A_LANE};

const FREE: u16 = 0;

/// One host's slots.
#[derive(Default)]
pub(super) struct Translation([Slots; Lane::ALL.len()]);

struct Slots {
    ports: [AtomicU16; SLOTS_A_LANE],
    /// How many ports have lost their slots. That picks the next to go, once none is free.
    evicted: AtomicUsize,
}

impl Default for Slots {
    fn default() -> Self {
        Self { ports: [const { AtomicU16::new(FREE) }; SLOTS_A_LANE], evicted: 0.into() }
    }
}

impl Translation {
    /// The slot of `port`, counted from the host's first port. The same threads relay it as relay `lane`.
    ///
    /// The search begins at a slot that depends on `port` alone, so most ports keep theirs across a switch's restart.
    pub(super) fn slot_of(&self, port: u16, lane: Lane) -> u16 {
        let Slots { ports, evicted } = &self.0[lane as usize];
        let takes = |&index: &usize| match ports[index].load(Relaxed) {
            FREE => {
                ports[index].compare_exchange(FREE, port, Relaxed, Relaxed).err().is_none_or(|it| it == port)
            }
            holder => holder == port,
        };
        let mut in_turn = (0..SLOTS_A_LANE).map(|step| (usize::from(port) + step) % SLOTS_A_LANE);
        let index = in_turn.find(takes).unwrap_or_else(|| {
            let index = evicted.fetch_add(1, Relaxed) % SLOTS_A_LANE;
            ports[index].store(port, Relaxed);
            index
        });
        let slot = HOST_PORTS + 2 * index as u16;
        slot + u16::from(Lane::of_port(slot) != lane)
    }

    /// The port that has `slot`, if one does.
    pub(super) fn port_in(&self, slot: u16) -> Option<u16> {
        let index = usize::from(slot - HOST_PORTS) / 2;
        Some(self.0[Lane::of_port(slot) as usize].ports[index].load(Relaxed)).filter(|&port| port != FREE)
    }
}
