//! How a waiter gets its reply read: it polls, then sleeps on the socket as the [`Leader`], or else holds a [`ReadRequest`].

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::driver::POLL_FOR;
use lanebreak_udp::Doorbell;

use super::partition::Partition;
use super::polls::Polls;
use crate::Polling;

/// Reads the socket once for a waiter, if its `polls` are not over. Returns whether they go on. Where the background threads
/// poll, the waiter only stays awake.
pub(crate) fn poll_socket(partition: &Partition, polls: &mut Polls) -> bool {
    let (pollers, lanes) = (&partition.shared().readers.pollers, partition.lanes());
    if matches!(polls, Polls::Until(_)) && !lanebreak_udp::trial::on(6) {
        // Another step's thread, or a server on this host, may be waiting for this very core.
        partition.try_yield();
    }
    let now = lanes.clock.now();
    let has_no_time = partition.is_taken_over(now) || partition.shared().lag.is_far_behind();
    let goes_on = !(lanebreak_udp::trial::on(0) && *polls == Polls::NotBegun) && !has_no_time && pollers.go_on(polls, now, lanes.settings.cores);
    match lanes.settings.express_polling {
        Polling::Briefly | Polling::Busy if goes_on => read_in_passing(partition),
        Polling::Yielding => std::thread::yield_now(),
        _ => {}
    }
    goes_on
}

/// A waiter leaves as soon as its own call has ended, so it cannot be relied on to come back for the rest.
fn read_in_passing(partition: &Partition) {
    if !partition.attend() {
        partition.call_for_help();
    }
}

/// What a waiter was waiting for has come.
pub(crate) fn end_polls(partition: &Partition, polls: &mut Polls) {
    let (pollers, lanes) = (&partition.shared().readers.pollers, partition.lanes());
    // A task on a busy runtime finds its result whenever it next runs. That is no success of its polling.
    if matches!(*polls, Polls::Until(until) if lanes.clock.now() > until + POLL_FOR) {
        pollers.go_on(polls, Time::NEVER, lanes.settings.cores);
    }
    pollers.end(polls);
}

/// Whether an event loop polls this call, and reads the partition.
pub(crate) fn has_event_loop(partition: &Partition) -> bool {
    super::event_loops::IS_RELIED_ON.get() && partition.shared().readers.has_event_loop()
}

/// Has the background thread read a partition for as long as it is held.
pub(crate) struct ReadRequest(Partition);

impl ReadRequest {
    pub fn new(partition: &Partition) -> Self {
        partition.shared().readers.read_requests.fetch_add(1, SeqCst);
        partition.review_lease();
        Self(partition.clone())
    }
}

impl Drop for ReadRequest {
    fn drop(&mut self) {
        self.0.shared().readers.read_requests.fetch_sub(1, SeqCst);
    }
}

/// The blocking thread that sleeps on a partition's socket.
pub(crate) struct Leader<'a> {
    partition: &'a Partition,
    pub doorbell: Arc<Doorbell>,
}

impl<'a> Leader<'a> {
    /// `None` if there is a leader already, the background threads poll, or the partition has closed.
    pub fn new(partition: &'a Partition) -> Option<Self> {
        let readers = Some(&partition.shared().readers).filter(|_| !partition.lanes().express.polls())?;
        Some(Self { partition, doorbell: readers.lead()? })
    }

    /// Sleeps until there is something to read, a timer is due, the doorbell rings or `timeout` has passed.
    pub fn sleep(&self, timeout: Duration) {
        let shared = self.partition.shared();
        // Packets that lie unopened are waiting for the lock, so there is no use in hurrying.
        let timeout = if shared.unopened.is_empty() { timeout } else { timeout.min(POLL_FOR) };
        if !self.partition.lanes().spin()
            && let Some(descriptors) = shared.descriptors()
        {
            lanebreak_udp::wait_to_read(descriptors.iter(), &self.doorbell, Some(timeout));
        }
    }

    pub fn read(&self) {
        read_in_passing(self.partition);
    }
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        self.partition.shared().readers.resign();
        self.partition.review_lease();
    }
}
