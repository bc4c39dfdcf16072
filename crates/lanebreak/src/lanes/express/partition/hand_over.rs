//! How a thread that leaves a partition makes sure that another will come: by the timer, by the lease, or by a call for help.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::reading::{self, Input};

use super::{DRIVE_TIME, Partition};
use crate::lanes::express::poller::Poller;

/// A background thread that has not come after this long has stopped, and does not only lack a core.
const HELP_WITHIN: Duration = Duration::from_millis(250);

impl Partition {
    /// Sets the timer for the state machine's next, and returns when that is.
    pub(super) fn follow_timer(&self, now: Time) -> Time {
        if !self.lanes.express.polls() {
            self.shared().timer.follow(now, || self.shared().due(), |at| self.arm(at));
        }
        self.shared().due()
    }

    pub(super) fn arm(&self, at: Time) {
        self.shared().alarm.get().inspect(|alarm| alarm.set(at - self.lanes.clock.now()));
    }

    /// Shortens or ends the application's lease, if the partition's calls or readers have changed so.
    pub fn review_lease(&self) {
        self.update_lease(self.lanes.clock.now(), Input::Shorten);
    }

    /// Advances the state by the `input` that is made from the length of lease that the partition now warrants.
    pub(super) fn update_lease(&self, now: Time, input: fn(Duration) -> Input) {
        let shared = self.shared();
        let current = || {
            let is_quiet = !self.serves() && !shared.has_input() && !shared.has_open_calls();
            let quiet_for = if is_quiet { shared.due() - now } else { Duration::ZERO };
            // Only its own tasks wait for the replies that a blocked runtime leaves unread.
            let gap = if self.serves() { shared.gaps.longest() } else { reading::LEASE };
            let lease = reading::lease(shared.readers.any(), shared.lag.mean(), gap, quiet_for);
            if shared.is_read_requested() || self.is_taken_over(now) {
                Input::Requested
            } else {
                input(lease)
            }
        };
        // Another thread may change the facts meanwhile, and see no reason to change the state as it was.
        let mut applied = None;
        while let Some(input) = Some(current()).filter(|&input| applied.replace(input) != Some(input)) {
            self.advance(now, input);
        }
    }

    pub fn advance(&self, now: Time, input: Input) {
        let (lane, shared) = (&self.lanes.express, self.shared());
        let set_alarm = || lane.set_alarm(lane.threads.owner(self.index), self.lanes.clock, now);
        shared.lease.apply(now, input, set_alarm, |is_watched| {
            lane.threads.poller(lane.threads.owner(self.index)).inspect(|it| self.watch_with(it, is_watched));
            // No descriptor shows a backlog, and no check is due any more.
            if is_watched && shared.has_backlog() {
                self.call_for_help();
            }
        });
    }

    pub fn watch_with(&self, poller: &Poller, is_watched: bool) {
        if let Some(descriptors) = self.shared().descriptors() {
            descriptors.iter().for_each(|descriptor| poller.watch(descriptor, self.index, is_watched));
        }
    }

    /// Whether the background thread does all of this partition's work for now. It does so while calls have been missing their
    /// deadlines, since a runtime that has little of a core needs all of it for the tasks that wait. It must itself be answering.
    /// With one core it would only take the runtime's.
    pub fn is_taken_over(&self, now: Time) -> bool {
        !self.serves()
            && self.lanes.settings.cores > 1
            && self.lanes.express.watchdog.is_alarmed(now)
            && now < Time(self.shared().called_for_help_at.load(SeqCst)) + HELP_WITHIN
    }

    /// Has the background thread [help](Self::help).
    pub fn call_for_help(&self) {
        let lane = &self.lanes.express;
        if !lane.polls()
            && self.shared().called_for_help_at.fetch_min(self.lanes.clock.now().0, SeqCst) == Time::NEVER.0
        {
            lane.threads.poller(lane.threads.owner(self.index)).inspect(|poller| poller.doorbell.ring());
        }
    }

    pub fn take_call_for_help(&self) -> bool {
        let if_called = |at| (at != Time::NEVER.0).then_some(Time::NEVER.0);
        self.shared().called_for_help_at.fetch_update(SeqCst, SeqCst, if_called).is_ok()
    }

    /// Does the work that others have left, and leaves the socket to its reader.
    pub fn help(&self) {
        self.send_shared();
        self.flush();
        // Here each request would need a task, and be answered in a packet of its own.
        if self.serves() && self.shared().readers.any() && !self.shared().lease.get().is_watched() {
            return if !self.shared().jobs.is_empty() {
                self.shared().readers.recall()
            };
        }
        // The reader may keep the queue full for good, and this thread has hellos to answer.
        self.run_jobs(self.lanes.clock.now() + DRIVE_TIME);
        if !self.shared().jobs.is_empty() {
            self.call_for_help();
        }
    }
}
