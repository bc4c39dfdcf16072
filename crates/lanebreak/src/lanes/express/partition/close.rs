//! Closing an endpoint's partitions: their calls end, and their callers get goodbyes (rule S3).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lanebreak_proto::{Read, Time};
use lanebreak_udp::Inbox;

use super::Partition;
use crate::base::callbacks::{self, Deferral};
use crate::lanes::express::Lanes;
use crate::lanes::express::state::{Output, State};

/// How often a closed endpoint reads, while it owes goodbyes.
const READ_EVERY: Duration = Duration::from_micros(500);

impl Lanes {
    /// Ends every call, sends the goodbyes, and lets go of the handlers and the partitions' descriptors.
    pub(in crate::lanes::express) fn close_partitions(self: &Arc<Self>) {
        let mut states = Vec::from_iter(self.partitions().map(|partition| partition.say_goodbye()));
        self.linger(&mut states);
        self.partitions().for_each(|partition| partition.release());
    }

    /// Reads on until each caller that had just been welcomed has sent a packet, which its goodbye answers.
    fn linger(self: &Arc<Self>, states: &mut [Option<State>]) {
        let (mut inbox, mut read_at) = (None, Time::default());
        while states.iter().flatten().filter_map(State::lingers_until).any(|until| read_at < until) {
            let (inbox, mut is_quiet) = (inbox.get_or_insert_with(|| Inbox::eager(8)), true);
            read_at = self.clock.now();
            for partition in self.partitions().filter(Partition::serves) {
                let mut arrivals = partition.shared().port.read(self.clock, inbox, self.clock.now());
                is_quiet &= arrivals.emptied_socket();
                arrivals.for_each(&self.settings, |to, arrival, packet| {
                    self.partition(to.partition(self.express.each)).shared().unopened.push(arrival, packet);
                });
            }
            for (partition, state) in self.partitions().zip(&mut *states) {
                state.iter_mut().for_each(|state| partition.answer_closed(state));
            }
            if is_quiet {
                std::thread::sleep(READ_EVERY);
            }
        }
    }
}

impl Partition {
    /// Takes the state machine from every other thread, and closes it.
    fn say_goodbye(&self) -> Option<State> {
        let (shared, clock) = (self.shared(), self.lanes.clock);
        shared.jobs.clear();
        let (deferral, mut held) = (Deferral::begin(), self.wait_for_lock()?);
        shared.state.commands().for_each(|command| held.state().obey(clock.now(), command));
        let mut responses = Vec::new();
        shared.responses.take(&mut responses);
        held.state().respond(clock.now(), &mut responses);
        // The totals of a closed partition stay.
        shared.stats.write(|stats| held.state().write_stats(stats));
        shared.due.store(Time::NEVER.0, SeqCst);
        let mut state = shared.state.close(held);
        drop(deferral);
        callbacks::clear(&mut responses);
        state.close(clock.now());
        self.send_all(&mut state);
        shared.jobs.clear();
        shared.readers.dismiss();
        Some(state)
    }

    fn answer_closed(&self, state: &mut State) {
        let unopened = &self.shared().unopened;
        while !unopened.is_empty() {
            unopened
                .take()
                .for_each(|(arrival, packet)| state.receive(self.lanes.clock.now(), arrival, &packet));
            self.send_all(state);
        }
    }

    fn send_all(&self, state: &mut State) {
        let (now, mut output, mut more) = (self.lanes.clock.now(), Output::default(), true);
        while more {
            more = state.finish_pass(now, Read::Skipped, self, &mut output);
            self.deliver(&mut output);
        }
    }

    fn release(&self) {
        let shared = self.shared();
        shared.jobs.clear();
        shared.unopened.clear();
        shared.port.close(&self.lanes.inert);
        shared.alarm.close();
    }
}
