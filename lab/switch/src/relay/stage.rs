//! One partition's tickets in one rank of ports, and on the cables behind them.
//!
//! Every packet crosses two stages of a switch: a host link or the uplink in, then a downlink or the uplink
//! out. Times are the model's throughout, so a thread that comes late delays only the real sending.

use super::cable::Cable;
use super::flights::{Flights, Ticket};
use super::shared_port::SharedPort;
use crate::config::Partition;
use crate::model::{Departure, Dice, Fate, Packet};
use crate::panel::Tally;
use crate::switch::Rack;
use crate::{Counter, PortId};

pub(super) struct Stage<'a> {
    rack: &'a Rack,
    tally: Tally<'a>,
    owner: u8,
    /// The least time between two looks at a port that has got nothing new.
    stride_ns: u64,
    dice: Dice,
    visits: Vec<Visit<'a>>,
    cable: Cable,
    /// Empty between calls, and kept for their memory.
    dropped: Vec<Ticket>,
    departed: Vec<Departure<Ticket>>,
}

/// A port that holds tickets of this partition.
struct Visit<'a> {
    port: &'a SharedPort,
    tickets: usize,
    due_ns: u64,
}

impl<'a> Stage<'a> {
    pub(super) fn new(rack: &'a Rack, partition: Partition, stride_ns: u64, dice: Dice) -> Self {
        Self {
            rack,
            tally: rack.panel.tally(partition),
            owner: partition.index() as u8,
            stride_ns,
            dice,
            visits: vec![],
            cable: Cable::default(),
            dropped: vec![],
            departed: vec![],
        }
    }

    /// Offers packets to the port with this index, each with its time of arrival.
    pub(super) fn offer(
        &mut self,
        port: usize,
        packets: impl ExactSizeIterator<Item = (u64, Packet<Ticket>)>,
        flights: &mut Flights,
        now_ns: u64,
    ) {
        let (offered, port) = (packets.len(), self.rack.port(port));
        port.offer(packets, &mut self.dropped, &self.rack.panel);
        let tickets = offered - self.dropped.len();
        match self.visits.iter_mut().find(|visit| visit.port.id == port.id) {
            Some(visit) => *visit = Visit { port, tickets: visit.tickets + tickets, due_ns: now_ns },
            None => self.visits.push(Visit { port, tickets, due_ns: now_ns }),
        }
        self.tally.add(overflow_counter(port.id), self.dropped.len() as u64);
        self.dropped.drain(..).for_each(|ticket| flights.retire(ticket, now_ns));
    }

    /// Moves the packets that have left their ports onto the cable.
    pub(super) fn advance(&mut self, flights: &mut Flights, now_ns: u64) {
        let mut visits = std::mem::take(&mut self.visits);
        visits.retain_mut(|visit| {
            if visit.due_ns <= now_ns {
                let jitter = (self.rack.panel.jitter_ns(visit.port.id), &mut self.dice);
                let next = visit.port.collect(self.owner, now_ns, jitter, &mut self.departed);
                visit.tickets -= self.departed.len();
                visit.due_ns = next.unwrap_or(0).max(now_ns + self.stride_ns);
                self.pass_on(visit.port.id, flights);
            }
            visit.tickets > 0
        });
        self.visits = visits;
    }

    /// The next packet that has reached the end of its cable.
    pub(super) fn pop(&mut self, now_ns: u64) -> Option<Departure<Ticket>> {
        self.cable.pop(now_ns)
    }

    pub(super) fn next_due(&self) -> Option<u64> {
        self.visits.iter().map(|visit| visit.due_ns).chain(self.cable.next_due()).min()
    }

    fn pass_on(&mut self, port: PortId, flights: &mut Flights) {
        let faults = self.rack.panel.faults(port);
        for Departure { at_ns, mut packet } in self.departed.drain(..) {
            let fate = faults.judge(&mut self.dice);
            count(self.tally, fate);
            let Fate::Passed { duplicated, delay_ns, flip } = fate else {
                flights.retire(packet.cargo, at_ns);
                continue;
            };
            packet.cargo.flip = flip.or(packet.cargo.flip);
            let departure = Departure { at_ns: at_ns + self.rack.fabric.delay_ns + delay_ns, packet };
            self.cable.push(departure);
            if duplicated {
                flights.duplicate(packet.cargo);
                self.cable.push(departure);
            }
        }
    }
}

fn overflow_counter(port: PortId) -> Counter {
    match port {
        PortId::HostLink(_) => Counter::HostLinkDrops,
        PortId::Downlink(_) => Counter::DownlinkDrops,
        PortId::UplinkOut(..) | PortId::UplinkIn(..) => Counter::UplinkDrops,
    }
}

fn count(tally: Tally, fate: Fate) {
    match fate {
        Fate::Isolated => tally.add(Counter::Isolated, 1),
        Fate::Lost => tally.add(Counter::Lost, 1),
        Fate::Passed { duplicated: false, delay_ns: 0, flip: None } => {}
        Fate::Passed { duplicated, delay_ns, flip } => {
            tally.add(Counter::Duplicated, duplicated.into());
            tally.add(Counter::Reordered, (delay_ns > 0).into());
            tally.add(Counter::Corrupted, flip.is_some().into());
        }
    }
}
