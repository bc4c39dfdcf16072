//! How a tuned host makes its calls: one thread issues each row, polls for its result, and notes the moment at which
//! it sees that. The thread never does anything that takes long.

use std::ops::Range;
use std::time::Duration;
use std::{hint, thread};

use bytes::Bytes;
use lanebreak_workload::MS;

use super::pending::Pending;
use super::schedule::Schedule;
use crate::placement::Waiting;
use crate::transport::Transport;

/// How long a call is polled for, where the issuer polls at all.
const POLL_A_CALL_FOR_NS: u64 = 2 * MS;
/// An issuer that shares a core leaves it to the others until this long before its next row.
const WAKE_AHEAD: Duration = Duration::from_micros(200);

struct Issuer<T: Transport> {
    schedule: &'static Schedule,
    transport: &'static T,
    waiting: Waiting,
    left: Range<usize>,
    pending: Pending<T::Call>,
    /// Responses that have been timed, by place. They are compared once all that have come are timed.
    responses: Vec<(usize, Bytes)>,
}

/// Returns when every row has been issued and every call has ended.
pub fn run<T: Transport>(schedule: &'static Schedule, transport: &'static T, waiting: Waiting) {
    let pending = Pending::new(if waiting == Waiting::Sleeps { 0 } else { POLL_A_CALL_FOR_NS });
    let (left, responses) = (schedule.places(), Vec::with_capacity(1024));
    let mut issuer = Issuer { schedule, transport, waiting, left, pending, responses };
    loop {
        if schedule.time_to_first(&issuer.left).is_zero() {
            issuer.issue();
        }
        issuer.collect();
        if issuer.left.is_empty() && issuer.pending.is_empty() {
            return;
        }
        issuer.wait();
    }
}

impl<T: Transport> Issuer<T> {
    fn issue(&mut self) {
        let Self { schedule, transport, left, pending, .. } = self;
        let (now_ns, places) = (schedule.clock.now_ns(), schedule.issue(left));
        if schedule.row(places.start).step.is_none() {
            return pending.add(places.start, now_ns, transport.call(schedule.request(places.start)));
        }
        let calls = transport.step(places.clone().map(|place| schedule.request(place)).collect());
        places.zip(calls).for_each(|(place, call)| pending.add(place, now_ns, call));
    }

    fn collect(&mut self) {
        let schedule = self.schedule;
        self.pending.collect(schedule.clock.now_ns(), |place, reply| {
            schedule.end(place, schedule.clock.now_ns(), &reply);
            self.responses.extend(reply.map(|response| (place, response)));
        });
        self.responses.drain(..).for_each(|(place, response)| schedule.compare(place, response));
    }

    fn wait(&self) {
        if self.waiting == Waiting::Polls {
            return hint::spin_loop();
        }
        match (self.waiting, self.schedule.time_to_first(&self.left)) {
            (_, Duration::ZERO) => {}
            (Waiting::Sleeps, idle) => thread::park_timeout(idle),
            (_, idle) if idle <= WAKE_AHEAD || self.pending.needs_polling() => thread::yield_now(),
            (_, idle) => thread::park_timeout(idle - WAKE_AHEAD),
        }
    }
}
