//! One partition of a switch: it reads batches, walks their packets through the model, and sends what comes out.
//!
//! The partition that reads a batch is the one that sends it. Partitions meet only inside a [`SharedPort`], and in
//! the switch's forwarder if it has one. A [`Worker`] is a thread that drives them.

mod cable;
mod crossing;
mod flights;
mod shared_port;
mod spin;
mod stage;
mod worker;

use std::io;
use std::time::Duration;

use crossing::Crossing;
use flights::{Flights, Outgoing, Ticket};
use lanebreak_udp::Doorbell;
pub(crate) use shared_port::SharedPort;
use stage::Stage;
pub(crate) use worker::{SharedRelay, Worker};

use crate::capture::Capture;
use crate::clock::now_ns;
use crate::config::Partition;
use crate::medium::{Arrival, Medium, Received, Run};
use crate::model::{Departure, Dice, Flow, Packet, Priority};
use crate::panel::{Delay, Tally};
use crate::switch::Rack;
use crate::{Config, Counter, Delivery, DeliverySampler, Lane, Waiting};

/// How often a polling bulk thread looks at a busy port. It leaves the lock free nearly all the time.
const BULK_STRIDE_NS: u64 = 4_000;

/// The same for a sleeping one, which could not wake much more often.
const SLEEPING_BULK_STRIDE_NS: u64 = 50_000;

/// How long a batch's first packet waits for the rest. A full batch takes 55 us of a 10 Gbit/s link.
const BULK_HOLD_NS: u64 = 60_000;
const EXPRESS_HOLD_NS: u64 = 25_000;

/// An express thread keeps its core for a packet that is due this soon. Getting it back would take longer.
const IMMINENT_NS: u64 = 5_000;

/// A partition that has found a batch waiting so many times in a row, for 100 us or so, can use another thread.
const READS_WHEN_BEHIND: u32 = 16;

pub(crate) struct Relay<'a, M> {
    rack: &'a Rack,
    partition: Partition,
    tally: Tally<'a>,
    medium: M,
    reads_in_a_row: u32,
    flights: Flights,
    sampler: DeliverySampler,
    ingress: Stage<'a>,
    crossing: Crossing<'a>,
    egress: Stage<'a>,
    /// Packets on their way from `crossing` to `egress`. Empty between turns.
    crossed: Vec<Departure<Ticket>>,
}

impl<'a, M: Medium> Relay<'a, M> {
    pub(crate) fn new(rack: &'a Rack, config: &Config, partition: Partition, medium: M) -> io::Result<Self> {
        let (stride_ns, hold_ns) = match (partition.lane, config.threads(partition.lane).waiting) {
            (Lane::Bulk, Waiting::Sleep) => (SLEEPING_BULK_STRIDE_NS, BULK_HOLD_NS),
            (Lane::Bulk, _) => (BULK_STRIDE_NS, BULK_HOLD_NS),
            (Lane::Express, _) => (0, EXPRESS_HOLD_NS),
        };
        let stream = 2 * (rack.number * Partition::MAX + partition.index()) as u64;
        let dice = |stream: u64| Dice::new(config.seed ^ stream.reverse_bits());
        let tally = rack.panel.tally(partition);
        Ok(Self {
            rack,
            partition,
            tally,
            medium,
            reads_in_a_row: 0,
            flights: Flights::new(hold_ns)?,
            ingress: Stage::new(rack, partition, stride_ns, dice(stream)),
            crossing: Crossing::new(rack, tally),
            egress: Stage::new(rack, partition, stride_ns, dice(stream + 1)),
            sampler: DeliverySampler::default(),
            crossed: vec![],
        })
    }

    /// Reads one batch and sends one run at most, and says whether there was either. So the model is never left for
    /// long, and an express thread that comes to a port finds little of the bulk threads' arithmetic undone.
    fn turn(&mut self) -> io::Result<bool> {
        let read = self.read()?;
        self.reads_in_a_row = if read { self.reads_in_a_row.saturating_add(1) } else { 0 };
        let now_ns = now_ns();
        self.advance(now_ns);
        Ok(self.send(now_ns) || read)
    }

    fn is_behind(&self) -> bool {
        self.reads_in_a_row >= READS_WHEN_BEHIND
    }

    fn read(&mut self) -> io::Result<bool> {
        let Some(frame) = self.flights.vacant_frame() else { return Ok(false) };
        match self.medium.receive(frame)? {
            Received::Nothing => return Ok(false),
            Received::Stray => self.tally.add(Counter::Strays, 1),
            Received::Batch(arrival) => self.admit(arrival),
        }
        Ok(true)
    }

    /// A batch enters the model at the time the kernel got it, so that a late read does not make a burst.
    fn admit(&mut self, mut arrival: Arrival) {
        let flaws = &self.rack.flaws;
        let Some(ingress) = self.rack.ingress(arrival.flow).filter(|_| !flaws.blocks(arrival.flow)) else {
            return self.tally.add(Counter::Strays, 1);
        };
        if flaws.clears_dscp {
            arrival.dscp = 0;
        }
        if self.rack.holds(arrival.flow.source) {
            self.tally.add(Counter::FromHosts, arrival.packets() as u64);
        }
        let ip_bytes =
            |packet: usize| (arrival.header_bytes + arrival.payload_of(packet..packet + 1).len()) as u32;
        if ip_bytes(0) > self.rack.fabric.mtu {
            return self.tally.add(Counter::OversizeDrops, arrival.packets() as u64);
        }
        let age_ns = arrival.stamp.and_then(|stamp| stamp.elapsed().ok()).map(|age| age.as_nanos() as u64);
        let now_ns = now_ns();
        if let Some(age_ns) = age_ns.filter(|_| self.rack.panel.measures_lag(now_ns)) {
            self.tally.record(Delay::Reading, age_ns);
        }
        let at_ns = now_ns.saturating_sub(age_ns.unwrap_or(0));
        let (owner, flight) = (self.partition.index() as u8, self.flights.begin(arrival.clone()));
        let egress = self.rack.egress(arrival.flow).index(&self.rack.fabric) as u32;
        let packets = (0..arrival.packets()).map(|index| {
            let cargo = Ticket { owner, flight, packet: index as u16, egress, flip: None };
            let priority = Priority::of_dscp(arrival.dscp);
            (at_ns, Packet { ip_bytes: ip_bytes(index), priority, ecn: arrival.ecn, cargo })
        });
        self.ingress.offer(ingress.index(&self.rack.fabric), packets, &mut self.flights, now_ns);
    }

    fn advance(&mut self, now_ns: u64) {
        self.ingress.advance(&mut self.flights, now_ns);
        self.crossing.offer(std::iter::from_fn(|| self.ingress.pop(now_ns)), &mut self.flights);
        self.crossed.extend(std::iter::from_fn(|| self.crossing.pop(now_ns)));
        for bound_alike in self.crossed.chunk_by(|a, b| a.packet.cargo.egress == b.packet.cargo.egress) {
            let port = bound_alike[0].packet.cargo.egress as usize;
            let packets = bound_alike.iter().map(|departure| (departure.at_ns, departure.packet));
            self.egress.offer(port, packets, &mut self.flights, now_ns);
        }
        self.crossed.clear();
        self.egress.advance(&mut self.flights, now_ns);
        while let Some(departure) = self.egress.pop(now_ns) {
            self.flights.deliver(departure);
        }
    }

    fn send(&mut self, due_by_ns: u64) -> bool {
        self.flights.send_next(due_by_ns, |arrival, frame, Outgoing { run, due_ns, .. }| {
            if self.rack.panel.measures_lag(due_by_ns) {
                self.tally.record(Delay::Sending, now_ns() - due_ns);
            }
            let packets = run.packets.len() as u64;
            self.tally.add(Counter::Forwarded, packets);
            self.tally.add(Counter::ForwardedBatches, 1);
            self.tally.add(Counter::Marked, if run.ecn == arrival.ecn { 0 } else { packets });
            if let Some(capture) =
                self.rack.capture.as_ref().filter(|_| self.rack.holds(arrival.flow.destination))
            {
                self.tally.add(Counter::Uncaptured, record(capture, &self.medium, arrival, frame, run));
            }
            if self.medium.send(arrival, frame, run).is_err() {
                self.tally.add(Counter::KernelDrops, 1);
            }
            let Flow { source, destination, .. } = arrival.flow;
            let delivery = Delivery { source, destination, at_ns: due_by_ns };
            if self.partition.lane == Lane::Bulk
                && self.rack.holds(destination)
                && arrival.payload_of(run.packets.clone()).len() >= Delivery::LEAST_PAYLOAD_BYTES
                && self.sampler.keeps(delivery)
            {
                self.rack.panel.note_delivery(delivery);
            }
        })
    }

    /// Gives up the core until there may be work, for a thread that does not poll.
    fn idle(&self, waiting: Waiting, doorbell: &Doorbell) {
        let now_ns = now_ns();
        let due_ns = [
            self.ingress.next_due(),
            self.crossing.next_due(),
            self.egress.next_due(),
            self.flights.next_due(),
        ];
        let left_ns = due_ns.into_iter().flatten().min().map(|due_ns| due_ns.saturating_sub(now_ns));
        match (waiting, left_ns) {
            (_, Some(..IMMINENT_NS)) if self.partition.lane == Lane::Express => {}
            (Waiting::Sleep, _) => self.medium.wait(doorbell, left_ns.map(Duration::from_nanos)),
            _ => std::thread::yield_now(),
        }
    }
}

/// Captures each packet of `run`, and returns how many there was no room for.
fn record(capture: &Capture, medium: &impl Medium, arrival: &Arrival, frame: &[u8], run: &Run) -> u64 {
    let missed = |&packet: &usize| {
        let single = Run { packets: packet..packet + 1, ..*run };
        !capture.record(&medium.headers(arrival, frame, &single), &frame[arrival.payload_of(single.packets)])
    };
    run.packets.clone().filter(missed).count() as u64
}
