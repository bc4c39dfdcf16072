//! The background threads, which do whatever the application leaves undone.
//!
//! They answer hellos, read the partitions that have no reader, and take over from a reader that has stopped. So the promises hold
//! if a runtime is blocked, the GIL is held or a future is forgotten. They have no tick: a [`Reading`] says what wakes them.
//! If one of them ends, all do, and the endpoint closes.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_proto::reading::{self, Input, Reading};
use lanebreak_udp::Inbox;

use super::Lanes;
use super::partition::{Partition, Progress};
use super::poller::Poller;
use super::scaling::ThreadLoad;
use super::spinner::Spinner;
use crate::{Polling, Role};

/// A thread that polls looks for hellos only this often.
const POLL_HELLOS_EVERY: Duration = Duration::from_micros(25);
/// A thread that takes over from a late reader lets work gather for as long as that reader did, up to this. Waking for each packet would
/// make calls dearer just when cores are short.
const MAX_GATHERING: Duration = Duration::from_millis(16);
/// How many hellos are read at a time. A call that arrives at an idle thread waits for no more than these.
const HELLOS_PER_READ: usize = 8;

/// Starts the first thread, or all of those that poll.
pub(crate) fn start(lanes: &Arc<Lanes>) -> io::Result<()> {
    let threads = if lanes.express.polls() { lanes.settings.express_threads } else { 1 };
    (0..threads).try_for_each(|number| add_thread(lanes, number))
}

fn add_thread(lanes: &Arc<Lanes>, number: usize) -> io::Result<()> {
    let owned = lanes.clone();
    lanes.express.threads.add(number, move |poller| {
        let (lanes, hellos) = (owned, Inbox::eager(HELLOS_PER_READ));
        lanes.thread_group.enlist_this_thread();
        let mut thread = Thread { partitions: lanes.partitions().collect(), lanes, number, hellos };
        (thread.lanes.settings.on_thread_start)(Role::Express(number));
        match thread.lanes.settings.express_polling {
            Polling::Briefly | Polling::Busy => thread.run_sleeping(&poller),
            polling => thread.run_polling(polling),
        }
    })
}

struct Thread {
    lanes: Arc<Lanes>,
    number: usize,
    /// All of the lane's.
    partitions: Vec<Partition>,
    hellos: Inbox,
}

impl Thread {
    fn run_sleeping(&mut self, poller: &Poller) {
        // A short time slice gets a thread its core as soon as it wakes.
        lanebreak_udp::shorten_time_slice();
        let (lanes, hellos) = (self.lanes.clone(), self.partitions.len());
        if let Some(socket) = lanes.express.hellos.socket.get().filter(|_| self.number == 0) {
            poller.watch(socket.as_fd(), hellos, true);
        }
        // A bit for each partition.
        let (mut owned, mut unfinished, mut load) = (0, 0, ThreadLoad::default());
        let spinner = Spinner::default();
        while !lanes.is_closed() {
            let events = poller.wait(unfinished == 0 && !spinner.spin(lanes.clock));
            if events.is_none() && unfinished == 0 {
                continue;
            }
            let ready = events.unwrap_or(0) | std::mem::take(&mut unfinished);
            let began = lanes.clock.now();
            for (bit, partition) in (0..).map(|index| 1 << index).zip(&self.partitions) {
                if !self.owns(partition) {
                    if ready & bit != 0 {
                        partition.watch_with(poller, false);
                    }
                    owned &= !bit;
                    continue;
                }
                if owned & bit == 0 {
                    // A new owner knows nothing of the watch, so it takes over and starts afresh.
                    partition.advance(began, Input::Requested);
                    partition.watch_with(poller, true);
                    owned |= bit;
                }
                let Some(progress) = look_after(partition, poller, began, ready & bit != 0) else { continue };
                if !progress.is_finished {
                    unfinished |= bit;
                }
                if lanes.express.spinner.is_some() && progress.batches > 0 && has_only_background(partition) {
                    spinner.on_traffic(lanes.clock);
                }
            }
            if ready & 1 << hellos != 0 {
                self.answer_hellos(began);
            }
            let now = lanes.clock.now();
            lanes.express.set_alarm(self.number, lanes.clock, now);
            if load.is_too_much(began, now) {
                // Without another, those that there are go on.
                let _ = add_thread(&lanes, lanes.express.threads.running());
            }
            if unfinished == 0 && self.partitions[self.number].is_taken_over(now) {
                std::thread::sleep(self.partitions[self.number].shared().lag.mean().min(MAX_GATHERING));
            }
        }
    }

    /// The application never reads for a lane whose threads poll.
    fn run_polling(&mut self, polling: Polling) {
        let (lanes, mut hellos_due, mut has_hellos) = (self.lanes.clone(), Time(0), false);
        while !lanes.is_closed() {
            let began = lanes.clock.now();
            let own = self.partitions.iter().filter(|partition| self.owns(partition));
            let batches: usize = own.map(|partition| partition.read().batches).sum();
            let callers = &self.partitions[..lanes.express.callers_in_use()];
            callers.iter().for_each(Partition::send_shared);
            let now = lanes.clock.now();
            if self.number == 0 && (now >= hellos_due || has_hellos && batches == 0) {
                (hellos_due, has_hellos) = (now + POLL_HELLOS_EVERY, self.answer_hellos(began));
            }
            if polling == Polling::Yielding && batches == 0 {
                std::thread::yield_now();
            }
        }
    }

    fn owns(&self, partition: &Partition) -> bool {
        self.lanes.express.threads.owner(partition.index()) == self.number
    }

    /// Answers hellos for as long as the other work has taken since it `began`. With a fixed number each time, a server that slow
    /// handlers keep busy would take seconds to welcome its callers back. Returns whether there may be more.
    fn answer_hellos(&mut self, began: Time) -> bool {
        let (lanes, mut now) = (&self.lanes, self.lanes.clock.now());
        let until = now + (now - began);
        loop {
            let mut arrivals = lanes.express.hellos.read(lanes.clock, &mut self.hellos, now);
            if arrivals.batches() > 0 {
                Partition::answer_hellos(&self.partitions[lanes.express.each..], &mut arrivals);
            }
            let has_more = arrivals.batches() == HELLOS_PER_READ;
            now = lanes.clock.now();
            if !has_more || now >= until {
                return has_more;
            }
        }
    }
}

impl Drop for Thread {
    /// Calls must end rather than hang, however the thread ends.
    fn drop(&mut self) {
        self.lanes.express.threads.ask_to_stop();
        if self.number == 0 {
            self.lanes.close_express();
        }
    }
}

/// Whether requests or awaited replies are read by no other thread.
fn has_only_background(partition: &Partition) -> bool {
    partition.shared().is_read_requested() || partition.serves() && !partition.shared().readers.any()
}

/// Does what a partition needs of its background thread, if anything. Returns what came of it, if that was a read.
fn look_after(partition: &Partition, poller: &Poller, now: Time, is_ready: bool) -> Option<Progress> {
    let (shared, wants_help) = (partition.shared(), partition.take_call_for_help());
    let before = shared.lease.get();
    if is_ready && !before.is_watched() {
        // Either the lease is new, or a change of owner has left the watch on. That would keep this thread awake.
        partition.watch_with(poller, false);
        if shared.lease.get().is_watched() {
            partition.watch_with(poller, true);
        }
    }
    if is_ready && before == Reading::Idle || before.check_at() <= now {
        let is_readable = || shared.descriptors().is_some_and(|it| lanebreak_udp::any_readable(it.iter()));
        let found = match shared.readers.any() {
            false => Input::FoundNoReader,
            true if shared.has_backlog() || is_readable() => {
                Input::FoundWork(reading::grace(shared.lag.mean()))
            }
            true => Input::FoundNoWork,
        };
        partition.advance(now, found);
    }
    let is_ours = shared.lease.get() == Reading::Background;
    if is_ours && (is_ready || wants_help || before != Reading::Background) {
        let progress = partition.read();
        if !shared.is_read_requested() {
            shared.readers.recall();
        }
        return Some(progress);
    }
    if wants_help {
        partition.help();
    }
    None
}
