//! One partition's packets between the port that they came in by and the port that they leave by.
//!
//! Only a switch with a limit on packets a second holds them here. Its partitions share one
//! [`Forwarder`](crate::model::Forwarder), whose turns never go backward, so each partition's queue stays in order.

use std::collections::VecDeque;

use super::flights::{Flights, Ticket};
use super::spin;
use crate::Counter;
use crate::model::Departure;
use crate::panel::Tally;
use crate::switch::Rack;

pub(super) struct Crossing<'a> {
    rack: &'a Rack,
    tally: Tally<'a>,
    /// Each with the time of its turn.
    queue: VecDeque<Departure<Ticket>>,
}

impl<'a> Crossing<'a> {
    pub(super) fn new(rack: &'a Rack, tally: Tally<'a>) -> Self {
        Self { rack, tally, queue: VecDeque::new() }
    }

    pub(super) fn offer(&mut self, arrivals: impl Iterator<Item = Departure<Ticket>>, flights: &mut Flights) {
        let Some(shared) = &self.rack.forwarder else { return self.queue.extend(arrivals) };
        let mut forwarder = None;
        for Departure { at_ns, packet } in arrivals {
            if let Some(at_ns) = forwarder.get_or_insert_with(|| spin::lock(shared)).admit(at_ns) {
                self.queue.push_back(Departure { at_ns, packet });
            } else {
                self.tally.add(Counter::ForwarderDrops, 1);
                flights.retire(packet.cargo, at_ns);
            }
        }
    }

    /// The next packet that has had its turn.
    pub(super) fn pop(&mut self, now_ns: u64) -> Option<Departure<Ticket>> {
        self.next_due().filter(|&due_ns| due_ns <= now_ns).and_then(|_| self.queue.pop_front())
    }

    pub(super) fn next_due(&self) -> Option<u64> {
        self.queue.front().map(|first| first.at_ns)
    }
}
