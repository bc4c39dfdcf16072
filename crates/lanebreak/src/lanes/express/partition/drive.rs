//! Driving a partition, which is the only code that holds its lock.
//!
//! A pass is bounded by its work, and holds the lock only to open and seal. Reading, sending, waking and handlers all come before
//! or after. So a thread that loses its core seldom has the lock, and what it has read or sealed is no worse than lost.
//!
//! What must stay true: when a thread leaves, the timer is set for the state machine's next, and any work that is left has been
//! passed to the lock's holder, to the reader or to the background thread.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Once;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use lanebreak_proto::driver::shares_sends;
use lanebreak_proto::reading::Input;
use lanebreak_proto::{Read, Time, take_each};

use super::{DRIVE_TIME, HAS_SENT_PAGES, Partition, SERVING, Shared};
use crate::base::callbacks::{self, Deferral};
use crate::lanes::express::Lanes;
use crate::lanes::express::combiner::Held;
use crate::lanes::express::state::{Output, State};
use crate::lanes::express::unopened::PACKETS_PER_PASS;
use crate::lanes::slot::Ending;

/// How long a thread spins for the lock before it leaves its work to the holder: about the time to seal a wide step.
const LOCK_SPIN: Duration = Duration::from_micros(40);
/// A calling partition's pass takes no more commands. Threads that call faster than one can start their calls would otherwise make
/// each pass longer than the last, and no answer would be read.
const COMMANDS_PER_PASS: usize = 1_024;

thread_local! {
    /// It is taken out while it is in use, since a waker may drive a partition itself.
    pub(super) static OUTPUT: Cell<Option<Box<Output>>> = Cell::new(Some(Box::default()));
}

#[cfg(test)]
thread_local! {
    /// Called once, with the lock held, in this thread's next pass that ends a call.
    pub(super) static IN_PASS: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
}

impl Partition {
    /// The one way into the state machine, for every thread. The first pass takes `input`, which is told how many packets it may
    /// open. Further passes follow while there is more to send, or others ask. Returns whether all is done. If not, a thread that
    /// came to `read` must come back, and any other has called for help.
    pub(super) fn drive(
        &self,
        held: Held<'_, State>,
        read: Read,
        input: impl FnOnce(&mut State, Time, usize),
    ) -> bool {
        let (shared, mut output) =
            (self.shared(), OUTPUT.try_with(Cell::take).ok().flatten().unwrap_or_default());
        let began = self.lanes.clock.now();
        let mut again = self.pass(held, (began, read), input, &mut output);
        // A reader comes back, and must not leave a step in its socket while it sends pages.
        let is_reader = !matches!(read, Read::Skipped) || SERVING.get() == shared;
        while again && !(is_reader && output.has_sent_pages) && self.lanes.clock.now() < began + DRIVE_TIME {
            let Some(held) = std::mem::take(&mut again).then(|| shared.state.lock_or_ask()).flatten() else {
                break;
            };
            again = self.pass(held, (self.lanes.clock.now(), Read::Skipped), |_, _, _| (), &mut output);
        }
        let (has_accepted, has_sent_pages) =
            (std::mem::take(&mut output.has_accepted), output.has_sent_pages);
        let _ = OUTPUT.try_with(|kept| kept.set(Some(output)));
        let (is_reader, is_done) = (
            !matches!(read, Read::Skipped) || is_reader && has_sent_pages,
            !again && shared.unopened.is_empty(),
        );
        if is_reader && has_sent_pages {
            HAS_SENT_PAGES.set(true);
        }
        // A thread that only came to call or to answer runs no handlers, though it may have opened requests.
        if !is_reader && (has_accepted || !is_done) {
            self.call_for_help();
        }
        // A reader does both itself, once it has read enough.
        if !is_reader {
            let now = self.lanes.clock.now();
            self.follow_timer(now);
            if !self.serves() {
                self.update_lease(now, Input::Shorten);
            }
        }
        is_done
    }

    /// Returns whether another pass is needed.
    fn pass(
        &self,
        held: Held<'_, State>,
        (now, read): (Time, Read),
        input: impl FnOnce(&mut State, Time, usize),
        output: &mut Output,
    ) -> bool {
        // In this order, so that the lock goes first however the pass ends.
        let (deferral, mut held) = (Deferral::begin(), held);
        let (shared, state) = (self.shared(), held.state());
        let (unwinding, mut budget) = (CloseOnPanic(&self.lanes), PACKETS_PER_PASS);
        // A route or a drain that was asked for before a packet was sent must apply to that packet, so a server's commands come first.
        let mut commands_left = if self.serves() { usize::MAX } else { COMMANDS_PER_PASS };
        let holds = !matches!(read, Read::Skipped) && now.0 < shared.gathers_until.load(Relaxed);
        let mut obey = |state: &mut State| {
            for command in shared.state.commands().take(if holds { 0 } else { commands_left }) {
                state.obey(now, command);
                commands_left -= 1;
            }
        };
        obey(state);
        shared.responses.take(&mut output.responses);
        state.respond(now, &mut output.responses);
        for (arrival, packet) in shared.unopened.take() {
            obey(state);
            state.receive(now, arrival, &packet);
            budget -= 1;
        }
        input(state, now, budget);
        let read = match read {
            // What seems lost may be among the packets that are left.
            Read::Emptied(at) if !shared.unopened.is_empty() => Read::Filled(at),
            read => read,
        };
        let more = state.finish_pass(now, read, self, output) || commands_left == 0;
        #[cfg(test)]
        output.ended.first().and_then(|_| IN_PASS.take()).into_iter().for_each(|hook| hook());
        if !self.serves() && !shared.pages.are_due() {
            self.count_busy(now);
        }
        let more = more
            | (shared.pages.publish(state.paging(), || state.open_calls()) && shared.state.has_commands());
        if state.has_open_calls() != shared.has_open_calls() {
            shared.has_open_calls.store(state.has_open_calls(), SeqCst);
        }
        shared.room.set(state.room_for_calls(now, shared.room.has_refused()));
        shared.due.store(if more { now } else { Time::NEVER }.min(state.next_timer()).0, SeqCst);
        shared.stats.write(|stats| state.write_stats(stats));
        std::mem::forget(unwinding);
        let asked = held.release();
        drop(deferral);
        self.deliver(output);
        more || asked
    }

    /// Counts the time since this thread `took` the lock, which it still holds.
    fn count_busy(&self, took: Time) {
        // A longer pass lost its core, which says nothing of the load.
        let (busy_ns, held_for) =
            (&self.shared().busy_ns, (self.lanes.clock.now() - took).min(8 * LOCK_SPIN));
        busy_ns.store(busy_ns.load(Relaxed) + held_for.as_nanos() as u64, Relaxed);
    }

    /// Does what a pass has left to be done without the lock.
    pub(super) fn deliver(&self, output: &mut Output) {
        if !output.ended.is_empty() {
            self.shared().latencies.count_calls(self.lanes.clock, &output.ended);
            if Ending::end_all(&mut output.ended) > 1 {
                self.shared().woke_several_at.store(self.lanes.clock.now().0, Relaxed);
            }
        }
        take_each(&mut output.cancelled, |(bundle, index)| bundle.cancel(index));
        output.has_sent_pages = output.sends.has_pages();
        let sends = output.sends.drain();
        if !output.has_sent_pages && self.shares_sends(sends.len()) {
            self.shared().awaited.on_sends(self.lanes.clock.now(), sends.len());
            sends.for_each(|(transmit, bytes)| self.shared().sender.shared.push((transmit, bytes.into())));
            self.call_senders();
            self.send_shared();
        } else if sends.len() > 0 {
            self.shared().sender.send(&self.lanes, &self.shared().port, sends);
        }
        callbacks::clear(&mut output.responses);
        take_each(&mut output.checks, crate::lanes::express::Check::ask);
        if std::mem::take(&mut output.other_paths_seem_closed) {
            warn_of_closed_paths(self.lanes.address);
        }
    }

    /// Calls the send threads to the shared sends, and the idle workers of this thread's runtime.
    fn call_senders(&self) {
        // A close sends its goodbyes itself, since it waits for no other thread before it closes the socket.
        if !self.lanes.express.polls() && !self.lanes.is_closed() {
            self.lanes.express.send_threads.wake(self);
        }
        #[cfg(feature = "tokio")]
        if let Some(runtime) =
            tokio::runtime::Handle::try_current().ok().filter(crate::lanes::express::cork::has_idle_worker)
        {
            let partition = self.clone();
            crate::lanes::express::cork::spawn_elsewhere(&runtime, async move { partition.send_shared() });
        }
        // The kernel often leaves a thread that has just been woken behind this one. While a woken worker waits Tokio wakes no
        // other, and further steps would queue for these sends. Whichever thread gets the core now goes on with them.
        self.try_yield();
    }

    fn shares_sends(&self, sends: usize) -> bool {
        let shared = self.shared();
        (shares_sends(sends, shared.sender.per_send(), self.lanes.express.polls()) || sends > 4 && !self.serves() && lanebreak_udp::trial::on(4))
            && self.lanes.settings.cores > 1
            && !shared.lag.is_behind()
    }

    /// Helps with the sends that have been shared so far. Whoever shares more comes here too.
    pub fn send_shared(&self) {
        let Shared { sender, port, .. } = self.shared();
        if !sender.shared.is_empty() {
            sender.send(&self.lanes, port, (0..sender.shared.len()).map_while(|_| sender.shared.pop()));
        }
    }

    /// The lock, unless its holder keeps it for longer than a pass takes.
    pub(super) fn lock(&self) -> Option<Held<'_, State>> {
        let (state, clock) = (&self.shared().state, self.lanes.clock);
        state.try_lock().or_else(|| {
            let until =
                (self.lanes.settings.cores > 1 && !state.is_closed()).then(|| clock.now() + LOCK_SPIN)?;
            let spins = std::iter::repeat_with(std::hint::spin_loop);
            spins.take_while(|()| clock.now() < until).find_map(|()| state.try_lock())
        })
    }

    /// Waits for the lock, which only a close does. `None` after the close.
    pub(super) fn wait_for_lock(&self) -> Option<Held<'_, State>> {
        while !self.shared().state.is_closed() {
            match self.lock() {
                Some(held) => return Some(held),
                None => std::thread::sleep(LOCK_SPIN),
            }
        }
        None
    }

    /// Holds the lock `meanwhile`, and makes no pass.
    #[cfg(test)]
    pub fn hold_lock<T>(&self, meanwhile: impl FnOnce() -> T) -> T {
        let (held, output) = (self.wait_for_lock(), meanwhile());
        if held.is_some_and(Held::release) {
            self.call_for_help();
        }
        output
    }
}

fn warn_of_closed_paths(endpoint: SocketAddr) {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        tracing::warn!(
            %endpoint,
            "peers seem to get nothing from any but this endpoint's own ports, which leaves no way round a dead path: \
             have firewalls admit any source port, and check with `lanebreak doctor`"
        );
    });
}

/// If the protocol panics, its state cannot be trusted. The endpoint then closes, so that its calls end.
struct CloseOnPanic<'a>(&'a Lanes);

impl Drop for CloseOnPanic<'_> {
    fn drop(&mut self) {
        self.0.express.threads.ask_to_stop();
    }
}

#[cfg(test)]
#[path = "drive_tests.rs"]
mod tests;
