//! Drives a scheduler and one partition on one thread, as the library does on several.

use std::sync::Arc;
use std::time::Duration;

use crate::*;

pub struct Bulk {
    scheduler: Scheduler,
    partition: Partition,
    egress: Arc<Egress>,
}

impl Bulk {
    pub fn is_time_short(&self) -> bool {
        self.partition.is_time_short()
    }

    /// A lane that takes the buffers for arriving messages from `memory`.
    pub fn new(config: Config, memory: Box<dyn Memory>) -> Self {
        let egress = Arc::new(Egress::new(&config));
        Self {
            scheduler: Scheduler::new(&config, 1),
            partition: Partition::new(&config, memory, egress.clone()),
            egress,
        }
    }

    /// Takes an order from the express lane.
    pub fn handle_handoff(&mut self, now: Time, order: ToBulk) {
        self.partition.handle_handoff(now, order);
        self.tell_scheduler(now);
    }

    /// Takes one UDP payload. `marked` is whether a switch set its ECN field to "congestion experienced".
    pub fn handle_packet(&mut self, now: Time, addresses: Addresses, packet: &[u8], marked: bool) {
        self.partition.handle_packet(now, Duration::ZERO, addresses, packet, marked);
    }

    /// Does a bounded amount of what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        self.tell_scheduler(now);
        self.scheduler.handle_timeout(now);
        self.pass_on_refusals(now);
        self.partition.handle_timeout(now);
    }

    fn pass_on_refusals(&mut self, now: Time) {
        while let Some(refusal) = self.scheduler.poll_refusal() {
            self.handle_handoff(now, refusal);
        }
    }

    fn tell_scheduler(&mut self, now: Time) {
        self.partition.take_feedback().for_each(|feedback| self.scheduler.handle_feedback(now, feedback));
    }

    /// When something will next be due. Call it after `poll_transmit` has given `None`.
    pub fn poll_timeout(&mut self) -> Option<Time> {
        self.partition.poll_timeout().into_iter().chain(self.scheduler.poll_timeout()).min()
    }

    /// The next thing for the express lane.
    pub fn poll_handoff(&mut self) -> Option<ToExpress> {
        self.partition.poll_handoff()
    }

    /// The next report of a message that was held up. They pile up until taken.
    pub fn poll_stall(&mut self) -> Option<Stall> {
        self.partition.poll_stall()
    }

    /// Writes the next thing to send: grants first, then data as the link allows.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit> {
        self.tell_scheduler(now);
        let control = self.partition.poll_done(buffer).or_else(|| self.scheduler.poll_transmit(now, buffer));
        self.pass_on_refusals(now);
        control
            .inspect(|control| self.egress.handle_control_traffic(now, control.wire_bytes()))
            .or_else(|| self.partition.poll_transmit(now, buffer))
    }

    /// Totals so far.
    pub fn counters(&self) -> Counters {
        let mut total = self.scheduler.counters().clone();
        total += self.partition.counters();
        total
    }

    /// The memory reserved for arriving messages.
    pub fn held_bytes(&self) -> usize {
        self.scheduler.held_bytes()
    }

    /// Whether nothing is under way and nothing is left over.
    pub fn is_empty(&self) -> bool {
        self.scheduler.is_empty() && self.partition.is_empty()
    }
}
