//! The calls of one session, at their server.
//!
//! A number is recorded before anything is done or said about its call (rule O2), and a call has an entry only
//! if this was the first that was heard of it. Entries come and go; records stay.
//!
//! This file keeps the entries and frees them. `requests` takes a call from its first frame to the
//! application, `answers` sends what became of it, and `probes` tells a caller who asks how it stands.

mod answers;
mod probes;
mod requests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Common;
use super::duplicates::DuplicateTable;
use super::served::{Asked, Served, Stage, Tally, Target};
use crate::express::channel::Channel;
use crate::express::head::Incoming;
use crate::express::{Event, RequestId, Shared};
use crate::failure::Verdict;
use crate::handoff::{Leg, Order, Report};
use crate::units::{Seq, Time};
use crate::wire::Dropped;
use crate::wire::frame::{Frame, Says};

/// The time, and everything outside a session that the session may change.
pub(super) struct Turn<'a, T> {
    pub now: Time,
    pub shared: &'a mut Shared<T>,
    pub common: &'a mut Common,
}

pub(super) struct Session {
    pub channel: Channel,
    pub heard_at: Time,
    /// When its timer fires.
    pub due: Time,
    /// Of the hello that opened it.
    pub hello_nonce: [u8; 16],
    /// A frame has shown that the hello was no replay.
    pub is_confirmed: bool,
    seen: DuplicateTable,
    /// In order of number. Throughout this module, `at` is an index into it.
    calls: VecDeque<Served>,
    tally: Tally,
}

impl Session {
    pub fn new(now: Time, channel: Channel, hello_nonce: [u8; 16]) -> Self {
        Self {
            channel,
            heard_at: now,
            due: Time::NEVER,
            hello_nonce,
            is_confirmed: false,
            seen: DuplicateTable::default(),
            calls: VecDeque::new(),
            tally: Tally::default(),
        }
    }

    pub fn handle_frame<T>(
        &mut self,
        frame: Frame,
        data: &[u8],
        waited: Duration,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        let Frame { seq, says } = frame;
        let asked = Asked { stamp: says.stamp().unwrap_or_default(), waited, read_at: turn.now };
        if let Some(at) = says.stamp().and_then(|_| self.position(seq)) {
            self.calls[at].asked = asked;
        }
        match says {
            Says::Request { floor, method, time_left, one_way, piece, .. } => {
                if floor > self.seen.floor() {
                    self.seen.raise_floor(floor);
                    self.release(Seq(0)..floor, turn);
                }
                if !self.seen.is_recorded(seq) {
                    let head = Incoming::new(piece, &self.channel.ours);
                    let stage = match turn.common.draining {
                        true => Stage::Judged(Verdict::Draining),
                        false => Stage::Arriving(Target { method, one_way }, head),
                    };
                    self.admit(seq, asked, time_left, stage, turn)?;
                }
                self.add_request(seq, piece, data, turn)?;
            }
            Says::Probe(gap, _) => match self.lacks(seq) {
                Some(lacking) => {
                    turn.shared.outbox.say(&self.channel, seq, Says::Missing(lacking, asked.echo(turn.now)))
                }
                None => self.answer_probe(seq, gap, turn),
            },
            Says::Fetch(gap, _) => self.tell(seq, gap, turn),
            Says::Cancel(_) => self.cancel(seq, asked, turn)?,
            Says::Ack { end } => {
                self.seen.record(seq..end)?;
                self.release(seq..end, turn);
            }
            _ => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// Takes the bulk lane's report on a long request or response. Gives it back if it no longer matters.
    pub fn handle_report<T>(&mut self, seq: Seq, report: Report, turn: &mut Turn<'_, T>) -> Option<Report> {
        let Some(at) = self.position(seq) else { return Some(report) };
        match (report, &mut self.calls[at].stage) {
            (Report::Received(body), &mut Stage::InBulk(target)) => self.dispatch(at, target, body, turn),
            (Report::Refused { retry_after }, Stage::InBulk(_)) => {
                self.judge(at, Verdict::Overloaded { retry_after }, turn);
            }
            (Report::TooLarge, Stage::InBulk(_)) => self.judge(at, Verdict::TooLarge, turn),
            (Report::Withdrawn { .. }, Stage::Responded { .. }) => {
                self.judge(at, Verdict::ResponseRefused, turn)
            }
            (Report::Sent, Stage::Responded { sending: sending @ true, .. }) => {
                *sending = false;
                self.tally -= Tally::of_being_unfinished(&self.channel);
                turn.common.tally -= Tally::of_being_unfinished(&self.channel);
            }
            (report, _) => return Some(report),
        }
        None
    }

    /// Frees the calls whose deadline is not after `time`.
    pub fn sweep<T>(&mut self, time: Time, turn: &mut Turn<'_, T>) {
        let mut calls = std::mem::take(&mut self.calls);
        calls.retain(|call| {
            if call.deadline <= time {
                self.free(call, turn);
            }
            call.deadline > time
        });
        self.calls = calls;
    }

    /// The first deadline among the unfinished calls.
    pub fn first_unfinished_deadline(&self) -> Time {
        let unfinished = self.calls.iter().filter(|call| call.stage.tally(&self.channel).unfinished > 0);
        unfinished.map(|call| call.deadline).min().unwrap_or(Time::NEVER)
    }

    /// Frees calls that have ended at the caller.
    fn release<T>(&mut self, numbers: Range<Seq>, turn: &mut Turn<'_, T>) {
        let mut calls = std::mem::take(&mut self.calls);
        let [from, to] = [numbers.start, numbers.end].map(|seq| calls.partition_point(|call| call.seq < seq));
        calls.drain(from..to).for_each(|call| self.free(&call, turn));
        self.calls = calls;
    }

    /// Stops whatever still works for a call whose entry is being removed.
    fn free<T>(&mut self, call: &Served, turn: &mut Turn<'_, T>) {
        self.stop_bulk(call, turn);
        if let Stage::Running { cancelled: false } = call.stage {
            turn.shared.events.push_back(Event::Cancelled(self.request_id(call.seq)));
        }
        self.tally -= call.stage.tally(&self.channel);
        turn.common.tally -= call.stage.tally(&self.channel);
    }

    fn stop_bulk<T>(&self, call: &Served, turn: &mut Turn<'_, T>) {
        let id = |leg| self.channel.message(call.seq, leg);
        match call.stage {
            Stage::InBulk(_) => turn.shared.order(Order::StopReceiving(id(Leg::Request))),
            Stage::Responded { sending: true, .. } => {
                turn.shared.order(Order::StopSending(id(Leg::Response)))
            }
            _ => {}
        }
    }

    /// Moves a call on, and keeps the tallies in step.
    fn set_stage<T>(&mut self, at: usize, stage: Stage, turn: &mut Turn<'_, T>) {
        let new = stage.tally(&self.channel);
        let old = std::mem::replace(&mut self.calls[at].stage, stage).tally(&self.channel);
        for tally in [&mut self.tally, &mut turn.common.tally] {
            *tally += new;
            *tally -= old;
        }
    }

    /// Gives up spare memory.
    pub fn rest(&mut self) {
        self.calls.shrink_to_fit();
    }

    fn position(&self, seq: Seq) -> Option<usize> {
        self.calls.binary_search_by_key(&seq, |call| call.seq).ok()
    }

    fn request_id(&self, seq: Seq) -> RequestId {
        RequestId { session: self.channel.id, seq }
    }
}
