//! A visit to the scheduler, and the grants that come of it.
//!
//! The scheduler is held only to decide, never across a send. The thread whose partition visited it last keeps its timer.

use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::driver::GRANTS_PER_PASS;
use lanebreak_proto::{GRANTS_BYTES, Partition, Scheduler, Transmit};
use lanebreak_udp::Socket;

use super::Shared;
use super::thread::send_control;

/// Runs of grants that have yet to be sent.
#[derive(Default)]
pub(super) struct Grants(Vec<(Transmit, [u8; GRANTS_BYTES])>);

impl Grants {
    /// Gives the scheduler the time and the feedback of a `thread`'s partition, takes its grants, and lets go of it.
    pub fn make(
        &mut self,
        shared: &Shared,
        mut scheduler: MutexGuard<'_, Scheduler>,
        thread: usize,
        partition: &mut Partition,
    ) {
        let (now, mut packet) = (shared.clock.now(), [0; GRANTS_BYTES]);
        partition.take_feedback().for_each(|feedback| scheduler.handle_feedback(now, feedback));
        scheduler.handle_timeout(now);
        let grants = std::iter::from_fn(|| Some((scheduler.poll_transmit(now, &mut packet)?, packet)));
        self.0.extend(grants.take(GRANTS_PER_PASS));
        let due = if self.0.len() == GRANTS_PER_PASS { Some(now) } else { scheduler.poll_timeout() };
        shared.timer.due.store(due.map_or(u64::MAX, |due| due.0), Relaxed);
        shared.timer.keeper.store(thread, Relaxed);
        shared.timer.is_cpu_limited.store(scheduler.is_cpu_limited(), Relaxed);
        shared.timer.messages.store(scheduler.messages(), Relaxed);
        let refusals = Vec::from_iter(std::iter::from_fn(|| scheduler.poll_refusal()));
        shared.publish(&scheduler);
        drop(scheduler);
        refusals.into_iter().for_each(|refusal| shared.post(refusal));
    }

    pub fn send(&mut self, shared: &Shared, control: &Socket) {
        for (grant, packet) in self.0.drain(..) {
            shared.egress.handle_control_traffic(shared.clock.now(), grant.wire_bytes());
            send_control(shared, control, &grant, &packet);
        }
    }
}
