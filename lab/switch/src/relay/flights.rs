//! The batches that one partition has read and not yet finished sending.
//!
//! A batch stays where the kernel put it while a ticket for each of its packets crosses the model. Tickets
//! that come out are gathered back into runs, as a NIC's receive offload would, so that what arrived in one
//! system call leaves in few. A flight's memory is reused once it has no ticket out and no run unsent.

use std::collections::VecDeque;
use std::io;

use memmap2::{MmapMut, MmapOptions};

use crate::medium::{Arrival, MAX_FRAME_BYTES, Run};
use crate::model::{BitFlip, Departure};

/// Enough for five full ports of 100-byte packets. When all are in use, the thread stops reading.
const MAX_FLIGHTS: usize = 1 << 15;

/// Not a power of two, or the start of every frame would compete for the same few cache lines.
const FRAME_STRIDE: usize = MAX_FRAME_BYTES + 256;

const TOUCHED_FRAMES: FlightId = 128;
const TOUCHED_BYTES: usize = 4_096;

type FlightId = u16;

/// Stands for one packet inside the model.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    /// The partition whose flight this is.
    pub(super) owner: u8,
    pub(super) flight: FlightId,
    pub(super) packet: u16,
    /// The index of the port that the packet leaves the switch by.
    pub(super) egress: u32,
    pub(super) flip: Option<BitFlip>,
}

#[derive(Default)]
struct Flight {
    arrival: Arrival,
    tickets_out: usize,
    runs_ready: usize,
    gathering: Option<Outgoing>,
}

/// A run, and when it is due to be sent.
pub(super) struct Outgoing {
    flight: FlightId,
    pub(super) run: Run,
    pub(super) due_ns: u64,
}

pub(super) struct Flights {
    /// Address space only, until a frame is first used.
    frames: MmapMut,
    flights: Vec<Flight>,
    /// Last in, first out, so that few frames are ever touched and those stay in the cache.
    free: Vec<FlightId>,
    /// The flights that have a run `gathering`.
    gathering: Vec<FlightId>,
    ready: VecDeque<Outgoing>,
    /// The longest that a packet which has left its last port waits for the rest of its batch.
    hold_ns: u64,
}

impl Flights {
    pub(super) fn new(hold_ns: u64) -> io::Result<Self> {
        let frames = MmapOptions::new().len(MAX_FLIGHTS * FRAME_STRIDE).no_reserve_swap().map_anon()?;
        Ok(Self { frames, flights: vec![], free: vec![], gathering: vec![], ready: VecDeque::new(), hold_ns })
    }

    /// Takes the page faults of the first frames now, so that a burst of short packets does not wait for them.
    pub(super) fn touch(&mut self) {
        (0..TOUCHED_FRAMES).for_each(|id| frame(&mut self.frames, id)[..TOUCHED_BYTES].fill(1));
    }

    /// The frame that the next flight will have, unless all are in use.
    pub(super) fn vacant_frame(&mut self) -> Option<&mut [u8]> {
        if self.free.is_empty() && self.flights.len() < MAX_FLIGHTS {
            self.free.push(self.flights.len() as FlightId);
            self.flights.push(Flight::default());
        }
        Some(frame(&mut self.frames, *self.free.last()?))
    }

    /// Begins a flight for the batch in the vacant frame, with a ticket out for each packet.
    pub(super) fn begin(&mut self, arrival: Arrival) -> FlightId {
        let id = self.free.pop().expect("the batch was read into a vacant frame");
        self.flights[usize::from(id)] =
            Flight { tickets_out: arrival.packets(), arrival, ..Flight::default() };
        id
    }

    /// One more copy of `ticket` will come back.
    pub(super) fn duplicate(&mut self, ticket: Ticket) {
        self.flights[usize::from(ticket.flight)].tickets_out += 1;
    }

    /// Takes back a ticket, whose packet was dropped or has joined a run.
    pub(super) fn retire(&mut self, ticket: Ticket, at_ns: u64) {
        let flight = &mut self.flights[usize::from(ticket.flight)];
        flight.tickets_out -= 1;
        if flight.tickets_out == 0 {
            self.close_run(ticket.flight, at_ns);
            self.free_if_done(ticket.flight);
        }
    }

    /// Takes back a ticket that has crossed the whole switch.
    pub(super) fn deliver(&mut self, Departure { at_ns, packet }: Departure<Ticket>) {
        let Ticket { flight: id, flip, .. } = packet.cargo;
        let index = usize::from(packet.cargo.packet);
        let next = Run { packets: index..index + 1, ecn: packet.ecn, flip };
        match &mut self.flights[usize::from(id)].gathering {
            Some(Outgoing { run, .. }) if continues(run, &next) => run.packets.end += 1,
            _ => {
                self.close_run(id, at_ns);
                let outgoing = Outgoing { flight: id, run: next, due_ns: at_ns + self.hold_ns };
                self.flights[usize::from(id)].gathering = Some(outgoing);
                self.gathering.push(id);
            }
        }
        self.retire(packet.cargo, at_ns);
    }

    /// When the first run that is still gathering must leave as it is.
    pub(super) fn next_due(&self) -> Option<u64> {
        Some(self.flights[usize::from(*self.gathering.first()?)].gathering.as_ref()?.due_ns)
    }

    /// Hands the next run that is complete, or has waited long enough, to `send`. Says whether there was one.
    ///
    /// While older runs wait to be sent, younger ones go on gathering. So a thread that falls behind sends
    /// longer runs, and catches up.
    pub(super) fn send_next(
        &mut self,
        now_ns: u64,
        send: impl FnOnce(&Arrival, &mut [u8], &Outgoing),
    ) -> bool {
        let reached_ns = self.ready.front().map_or(now_ns, |first| first.due_ns);
        if self.next_due().is_some_and(|due_ns| due_ns <= reached_ns) {
            self.close_run(self.gathering[0], now_ns);
        }
        let Some(outgoing) = self.ready.pop_front() else { return false };
        let flight = &mut self.flights[usize::from(outgoing.flight)];
        send(&flight.arrival, frame(&mut self.frames, outgoing.flight), &outgoing);
        flight.runs_ready -= 1;
        self.free_if_done(outgoing.flight);
        true
    }

    fn close_run(&mut self, id: FlightId, at_ns: u64) {
        let flight = &mut self.flights[usize::from(id)];
        if let Some(outgoing) = flight.gathering.take() {
            flight.runs_ready += 1;
            self.gathering.retain(|&other| other != id);
            self.ready.push_back(Outgoing { due_ns: outgoing.due_ns.min(at_ns), ..outgoing });
        }
    }

    fn free_if_done(&mut self, id: FlightId) {
        if let Flight { tickets_out: 0, runs_ready: 0, .. } = self.flights[usize::from(id)] {
            self.free.push(id);
        }
    }
}

fn frame(frames: &mut [u8], id: FlightId) -> &mut [u8] {
    &mut frames[usize::from(id) * FRAME_STRIDE..][..MAX_FRAME_BYTES]
}

fn continues(run: &Run, next: &Run) -> bool {
    run.packets.end == next.packets.start && run.ecn == next.ecn && run.flip.is_none() && next.flip.is_none()
}
