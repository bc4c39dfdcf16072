//! What all of a host's threads have in common: a place on the agenda, and the time that reading and sending take.
//!
//! Each batch read or sent costs `packet_cost_ns`. On a tuned host all else is free, and a plain one also pays the
//! [`costs`](super::costs). A thread stops after each cost, so a kill or a pause can land in mid-pass.

use lanebreak_workload::Host;

use super::Context;
use super::costs::{READ_KB_NS, READ_NS, SEND_KB_NS, SEND_NS};
use super::processor::Schedule;
use super::socket::Arrival;
use crate::agenda::{Agenda, Event};
use crate::network::Batch;

/// A pass fires a few dozen timers, and no lane has this many passes' worth.
const MAX_EMPTY_PASSES: u32 = 100_000;

/// One thread of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ThreadId {
    pub host: Host,
    pub(super) role: Role,
    pub(super) index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// One of the application's, such as Tokio's.
    Worker,
    /// One that the endpoint has for its express lane.
    Background,
    Bulk,
}

pub(super) struct Thread {
    pub id: ThreadId,
    pub schedule: Schedule,
    /// Whether it has to be told of new work. Otherwise it finds that by itself.
    pub is_resting: bool,
    /// The one wake on the agenda that counts.
    wake_ns: Option<u64>,
    empty_passes: u32,
}

impl Thread {
    pub fn new(host: Host, role: Role, index: usize) -> Self {
        let (id, schedule) = (ThreadId { host, role, index: index as u8 }, Schedule::new(role == Role::Bulk));
        Self { id, schedule, is_resting: true, wake_ns: None, empty_passes: 0 }
    }

    /// Brings its next wake forward to `at_ns`. The event that was on the agenda stays there, and no longer counts.
    /// Returns whether that takes it out of its sleep now.
    pub fn wake_by(&mut self, at_ns: u64, agenda: &mut Agenda) -> bool {
        let now_ns = agenda.now_ns();
        let at_ns = at_ns.max(now_ns).max(self.schedule.ready_ns);
        if self.wakes_by(at_ns) {
            return false;
        }
        self.wake_ns = Some(at_ns);
        agenda.add(at_ns, Event::Wake(self.id));
        at_ns == now_ns && self.schedule.is_asleep(now_ns)
    }

    pub fn wakes_by(&self, at_ns: u64) -> bool {
        self.wake_ns.is_some_and(|planned_ns| planned_ns <= at_ns)
    }

    /// Takes a wake off its plan. Returns `false` if that one has been superseded.
    pub fn take_wake(&mut self, now_ns: u64) -> bool {
        self.wake_ns.take_if(|at_ns| *at_ns == now_ns).is_some()
    }

    /// Spends what a read costs, and returns when that is over. One that brings nothing takes a nanosecond, so that a
    /// timer which is due already gets another pass, but not for ever.
    pub fn read(&mut self, arrivals: &[Arrival], context: &mut Context) -> u64 {
        self.empty_passes = if arrivals.is_empty() { self.empty_passes + 1 } else { 0 };
        assert!(self.empty_passes < MAX_EMPTY_PASSES, "a timer stays due, so a real lane would spin");
        let batches = arrivals.iter().filter(|arrival| arrival.packet.cargo.opens_batch).count() as u64;
        let bytes: u64 = arrivals.iter().map(|arrival| u64::from(arrival.packet.ip_bytes)).sum();
        let work_ns = batches * context.batch_ns(READ_NS) + context.if_plain(bytes * READ_KB_NS / 1_000);
        context.spend(&mut self.schedule, work_ns.max(arrivals.is_empty().into()))
    }

    /// Spends what a send costs, and returns when the batch reaches the link.
    pub fn send(&mut self, batch: &Batch, context: &mut Context) -> u64 {
        self.empty_passes = 0;
        context.spend(&mut self.schedule, send_ns(batch, context))
    }

    /// It is out of work, and polls for `poll_ns` before it sleeps.
    pub fn rest(&mut self, poll_ns: u64, context: &Context) {
        (self.is_resting, self.empty_passes) = (true, 0);
        context
            .processor
            .iter()
            .for_each(|processor| processor.rest(&mut self.schedule, context.now_ns, poll_ns));
    }
}

pub(super) fn send_ns(batch: &Batch, context: &Context) -> u64 {
    context.batch_ns(SEND_NS + batch.wire_bytes() as u64 * SEND_KB_NS / 1_000)
}
