//! How calls, answers and other commands reach a partition: in a pass of their own, corked, or by way of another thread.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;

use lanebreak_proto::{Answer, NewCall, Read, Response, SHED, Timing};
#[cfg(feature = "tokio")]
use lanebreak_proto::{Time, reading::Input};

use super::drive::OUTPUT;
use super::{Partition, SERVING};
use crate::base::metadata::STREAM_ENVELOPE;
#[cfg(feature = "tokio")]
use crate::lanes::express::cork;
use crate::lanes::express::state::Command;
use crate::lanes::slot::Ending;

impl Partition {
    /// Starts a call to `peer`, or with `None` only opens the session.
    pub fn call(&self, peer: SocketAddr, call: Option<NewCall>, ending: Ending) {
        if let Some((peer, ending)) = self.lanes.address_call(peer, ending) {
            self.start(match call {
                Some(call) => Command::Call(NewCall { peer, ..call }, ending),
                None => Command::Connect(peer, ending),
            });
        }
    }

    /// Like [`Self::submit`], for a command that starts calls.
    pub fn start(&self, command: Command) {
        let (shared, now) = (self.shared(), self.lanes.clock.now());
        let (room, is_limited) = (&shared.room, shared.room.is_limited(now));
        let command = match command {
            Command::Call(call, ending) if is_limited && !call.is_urgent() && !room.take(1, call.inner) => {
                return self.refuse(vec![(call, ending)]);
            }
            Command::Step(calls)
                if is_limited
                    && !calls.iter().any(|(call, _)| call.is_urgent())
                    && !room.take(calls.len(), calls.iter().all(|(call, _)| call.inner)) =>
            {
                return self.refuse(calls);
            }
            command => command,
        };
        // With no call open, nobody may have read for a while. A server's goodbye must be read before a call is trusted to it.
        if !shared.has_open_calls() && !shared.has_input() && !self.lanes.express.polls() {
            self.read();
        }
        match &command {
            Command::Call(call, _)
                if shared.pages.are_full() && self.lanes.express.forecast.expects_page(call) =>
            {
                shared.state.push(command);
                std::sync::atomic::fence(SeqCst);
                if !shared.pages.are_full() {
                    self.flush();
                }
            }
            Command::Call(call, _) if self.lanes.bulk.will_queue(call) => self.post(command),
            _ => self.submit(command),
        }
        // Another partition would bring no more processor time, and would have to learn the limit anew.
        if !is_limited {
            self.lanes.balance_callers(now);
        }
        #[cfg(feature = "tokio")]
        self.shared().readers.task.on_call();
    }

    fn refuse(&self, calls: Vec<(NewCall, Ending)>) {
        let (now, is_measured) = (self.lanes.clock.now(), self.latencies().are_wanted());
        // What the caller has lent is dropped with its call, and so is back before it hears.
        let mut ended = Vec::from_iter(calls.into_iter().map(|(call, ending)| {
            if is_measured {
                ending.slot().timeline.measure(&call);
            }
            ending.slot().timeline.on_end(now, Timing::default());
            (ending, Err(SHED))
        }));
        self.latencies().count_calls(self.lanes.clock, &ended);
        Ending::end_all(&mut ended);
    }

    /// Carries out a command, and sends what comes of it.
    pub fn submit(&self, command: Command) {
        let is_of_stream =
            matches!(&command, Command::Call(call, _) if call.method == STREAM_ENVELOPE && !call.urgent);
        self.submit_as(command, is_of_stream && self.shared().has_open_calls());
    }

    #[cfg_attr(not(feature = "tokio"), expect(unused_variables))]
    fn submit_as(&self, command: Command, is_of_stream: bool) {
        if self.lanes.process.is_an_ancestor() {
            return;
        }
        // A thread's first pass maps memory, which can wait long for other threads. It must not hold the lock then.
        let _ = OUTPUT.try_with(|_| ());
        let (shared, is_answer) = (self.shared(), matches!(command, Command::Answer(..)));
        let may_wait = is_answer || matches!(command, Command::Call(..) | Command::Step(_));
        if is_answer && SERVING.get() == shared || may_wait && self.flushes_later() {
            return shared.state.push(command);
        }
        #[cfg(feature = "tokio")]
        let Some(command) = self.offer_to_task(command, is_of_stream) else { return };
        // Many tasks may answer at once. Their answers are cheaper in one pass than in one each.
        match if is_answer { shared.state.try_lock() } else { self.lock() } {
            // A pass may leave commands, and this one must not overtake those.
            Some(held) if shared.state.has_commands() => {
                shared.state.push(command);
                self.drive(held, Read::Skipped, |_, _, _| ());
            }
            Some(held) => _ = self.drive(held, Read::Skipped, |state, now, _| state.obey(now, command)),
            None => {
                shared.state.push(command);
                self.flush();
            }
        }
    }

    /// Like [`Self::submit`], for a short response.
    #[inline]
    pub fn respond(&self, response: Response, is_of_stream: bool) {
        if SERVING.get() == self.shared() {
            return self.shared().responses.push(response);
        }
        let answer = Answer::Response(self.lanes.guard_message(response.body.into()));
        self.submit_as(Command::Answer(response.id, response.queued, answer), is_of_stream);
    }

    /// Leaves a command to the background thread, for a thread that should not hold the lock.
    pub fn post(&self, command: Command) {
        if self.lanes.process.is_an_ancestor() {
            return;
        }
        self.queue(command);
        if self.lanes.is_closed() {
            self.flush();
        }
    }

    /// The same, for a command that may be lost at a close. It never makes a pass, so its thread may hold any lock.
    pub fn queue(&self, command: Command) {
        self.shared().state.push(command);
        self.call_for_help();
    }

    /// On the runtime that reads this partition, may [cork](cork) a command. Otherwise gives it back.
    #[cfg(feature = "tokio")]
    fn offer_to_task(&self, command: Command, is_of_stream: bool) -> Option<Command> {
        let (shared, clock) = (self.shared(), self.lanes.clock);
        let (task, is_answer) = (&shared.readers.task, matches!(command, Command::Answer(..)));
        let runtime = task.exists().then(tokio::runtime::Handle::try_current).and_then(Result::ok);
        let Some(runtime) = runtime.filter(|runtime| task.is_with(runtime)) else { return Some(command) };
        let now = clock.now();
        if self.is_taken_over(now) {
            self.review_lease();
            self.post(command);
            return None;
        }
        // A runtime that is working off requests will come back for more. A takeover would only move the queue from the socket,
        // where callers can see it, to the runtime's tasks.
        if is_answer && !shared.lease.get().is_watched() {
            self.update_lease(now, Input::Read);
        }
        let is_loaded = (is_answer || matches!(command, Command::Call(..) | Command::Step(_)))
            && (shared.lag.is_behind() || cork::this_thread_sends_much(clock.instant(now)))
            && (shared.lag.is_far_behind() || !cork::has_idle_worker(&runtime));
        let is_in_burst = is_of_stream && cork::this_thread_has_just_sent(clock.instant(now));
        let has_company = matches!(command, Command::Call(..) | Command::Step(_))
            && now < Time(shared.woke_several_at.load(SeqCst)) + cork::GATHER_FOR;
        let is_in_rush =
            matches!(command, Command::Step(_)) && (self.lanes.express.is_hot() && lanebreak_udp::trial::on(2) || lanebreak_udp::trial::on(3)) && shared.has_open_calls();
        if !(is_loaded || has_company || is_in_burst || is_in_rush) || tokio::task::try_id().is_none() {
            return Some(command);
        }
        shared.state.push(command);
        if !task.is_corked.swap(true, SeqCst) {
            self.update_lease(now, Input::Read);
            task.wake();
        }
        // Only under a lease will the background thread find the command if the task does not come.
        if shared.lease.get().is_watched() || self.lanes.is_closed() {
            self.flush();
        }
        None
    }

    /// Has a pass made for the commands, by this thread or by the one that holds the lock.
    pub(super) fn flush(&self) {
        if let Some(held) = self.shared().state.lock_or_ask() {
            self.drive(held, Read::Skipped, |_, _, _| ());
        }
    }

    /// Offers this thread's core to others, unless they have been keeping it for long, or the cores are the lane's own.
    pub fn try_yield(&self) {
        if !self.lanes.express.polls() {
            self.shared().yields.try_yield(self.lanes.clock);
        }
    }
}
