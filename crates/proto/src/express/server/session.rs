//! The calls of one session, at their server.
//!
//! A number is marked before anything is done or said about its call (rule O2), and a call has an entry only if
//! this was the first that was heard of it. Entries come and go; marks stay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::Common;
use super::marks::Marks;
use super::served::{Served, Stage, Tally, Target};
use crate::express::channel::Channel;
use crate::express::head::{Incoming, Outgoing};
use crate::express::outbox::Outbox;
use crate::express::{Answer, Event, Request, RequestId, Shared};
use crate::failure::{MAX_ERROR_BYTES, Verdict};
use crate::handoff::{Leg, Order, Report};
use crate::units::{Round, Seq, Time};
use crate::wire::Dropped;
use crate::wire::frame::{Frame, Gap, Piece, Says};
use crate::{MAX_MESSAGE_BYTES, MAX_TIMEOUT};

/// The most that all sessions, and that one, may hold. Beyond it new calls are ignored, and come again.
const MAX_HELD_BYTES: usize = 1 << 30;
const MAX_SESSION_BYTES: usize = MAX_HELD_BYTES / 4;
/// Probes that waited in the socket together get one copy of the response between them.
const RESEND_GAP: Duration = Duration::from_micros(50);
/// How long after a slow call's answer its caller is told that there has been one (rule R4).
const NOTICE_AFTER: Duration = Duration::from_micros(150);

/// The time, and all outside a session that it may touch.
pub(super) struct Turn<'a, T> {
    pub now: Time,
    pub shared: &'a mut Shared<T>,
    pub common: &'a mut Common,
}

pub(super) struct Session {
    pub channel: Channel,
    pub heard_at: Time,
    pub due: Time,
    pub hello_nonce: [u8; 16],
    /// A frame has shown that the hello was no replay.
    pub is_confirmed: bool,
    marks: Marks,
    /// In order of number.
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
            marks: Marks::default(),
            calls: VecDeque::new(),
            tally: Tally::default(),
        }
    }

    pub fn handle_frame<T>(
        &mut self,
        frame: Frame,
        data: &[u8],
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        let Frame { seq, says } = frame;
        match says {
            Says::Request { floor, method, time_left, one_way, piece } => {
                if floor > self.marks.floor() {
                    self.marks.raise_floor(floor);
                    self.release(Seq(0)..floor, turn);
                }
                if !self.marks.is_marked(seq) {
                    let head = Incoming::new(turn.now, piece, &self.channel.ours);
                    let stage = match turn.common.draining {
                        true => Stage::Judged(Verdict::Draining),
                        false => Stage::Arriving(Target { method, one_way }, head),
                    };
                    self.admit(seq, time_left, stage, turn)?;
                }
                self.add_request(seq, piece, data, turn)?;
            }
            Says::Probe(gap, round) => self.answer_probe(seq, gap, round, turn),
            Says::Cancel => self.cancel(seq, turn)?,
            Says::Ack { end } => {
                self.marks.mark(seq..end)?;
                self.release(seq..end, turn);
            }
            _ => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// Marks a new number and gives its call an entry.
    fn admit<T>(
        &mut self,
        seq: Seq,
        time_left: Duration,
        stage: Stage,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        if self.tally.bytes > MAX_SESSION_BYTES || turn.common.tally.bytes > MAX_HELD_BYTES {
            return Err(Dropped::NoRoom);
        }
        self.marks.mark(seq..seq.next())?;
        self.tally += stage.tally();
        turn.common.tally += stage.tally();
        let (arrived, deadline) = (turn.now, turn.now + time_left);
        let served = Served { seq, arrived, deadline, again: false, told_working: false, stage };
        self.calls.insert(self.calls.partition_point(|call| call.seq < seq), served);
        Ok(())
    }

    fn add_request<T>(
        &mut self,
        seq: Seq,
        piece: Piece,
        data: &[u8],
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        let at = self.position(seq);
        let Some((at, Stage::Arriving(target, incoming))) = at.map(|at| (at, &mut self.calls[at].stage))
        else {
            if piece.offset == 0 {
                turn.shared.counters.requests_repeated += u64::from(piece.again);
                self.answer_probe(seq, Gap::ALL, Round::default(), turn);
            }
            return Ok(());
        };
        let target = *target;
        let progress = incoming.add(turn.now, piece, data, &mut turn.shared.pool)?;
        turn.shared.stalled(self.channel.peer, progress.waited);
        let Some(head) = progress.whole_head else { return Ok(()) };

        (self.calls[at].arrived, self.calls[at].again) = (turn.now, piece.again);
        if piece.again {
            turn.common.invitations.close_one(turn.now);
        }
        if head.len() == piece.length {
            self.dispatch(at, target, head, turn);
        } else {
            let message = self.channel.long_message(seq, Leg::Request, piece.length, self.calls[at].deadline);
            turn.shared.order(Order::Receive { message, head, into: None });
            let (id, method) = (self.request_id(seq), target.method);
            turn.shared.events.push_back(Event::Announced { id, method, bytes: piece.length });
            self.set_stage(at, Stage::InBulk(target), turn);
            self.tell(seq, Gap::NONE, turn);
        }
        Ok(())
    }

    /// Hands a whole request to the application, unless its time has run out (rule D2).
    fn dispatch<T>(
        &mut self,
        at: usize,
        Target { method, one_way }: Target,
        body: Bytes,
        turn: &mut Turn<'_, T>,
    ) {
        let Served { seq, deadline, .. } = self.calls[at];
        if turn.now >= deadline {
            turn.shared.discard(body);
            return self.judge(at, Verdict::Expired, turn);
        }
        // The caller of a long request learns from the bulk lane that its patience can end.
        self.calls[at].told_working = false;
        self.set_stage(at, Stage::Running { cancelled: false }, turn);
        let request =
            Request { id: self.request_id(seq), peer: self.channel.peer, method, body, deadline, one_way };
        turn.shared.events.push_back(Event::Request(request));
        turn.shared.counters.requests_dispatched += 1;
    }

    /// Gives back an answer that is no longer wanted.
    pub fn answer<T>(&mut self, seq: Seq, answer: Answer, turn: &mut Turn<'_, T>) -> Option<Answer> {
        let Some(at) = self.position(seq) else { return Some(answer) };
        let (message, failed) = match (answer, &self.calls[at].stage) {
            (Answer::Verdict(verdict), Stage::Running { .. } | Stage::InBulk(_)) => {
                self.judge(at, verdict, turn);
                return None;
            }
            (Answer::Response(response), Stage::Running { .. }) if response.len() > MAX_MESSAGE_BYTES => {
                self.judge(at, Verdict::ResponseTooLarge, turn);
                return Some(Answer::Response(response));
            }
            (Answer::Response(response), Stage::Running { .. }) => (response, false),
            (Answer::Error(text), Stage::Running { .. }) => {
                (turn.shared.pool.copy(&text.as_bytes()[..text.len().min(MAX_ERROR_BYTES)]), true)
            }
            (answer, _) => return Some(answer),
        };
        let times = (turn.now, self.calls[at].deadline);
        let response =
            Outgoing::new(turn.now, message.into(), (seq, Leg::Response), times, &self.channel, turn.shared);
        let stage = Stage::Responded { sending: response.is_long(), response, failed, sent_at: turn.now };
        self.conclude(at, stage, turn);
        self.send_response(at, None, turn);
        None
    }

    /// Gives back a report that no longer matters.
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
                self.tally.unfinished -= 1;
                turn.common.tally.unfinished -= 1;
            }
            (report, _) => return Some(report),
        }
        None
    }

    /// A cancellation may overtake its request, so it marks the number as the request would have (rule O4).
    fn cancel<T>(&mut self, seq: Seq, turn: &mut Turn<'_, T>) -> Result<(), Dropped> {
        if !self.marks.is_marked(seq) {
            self.admit(seq, MAX_TIMEOUT, Stage::Judged(Verdict::Cancelled), turn)?;
            turn.shared.counters.cancels_early += 1;
        }
        match self.position(seq).map(|at| (at, &mut self.calls[at].stage)) {
            Some((at, Stage::Arriving(..) | Stage::InBulk(_))) => self.judge(at, Verdict::Cancelled, turn),
            Some((at, Stage::Responded { sending: true, .. })) => self.judge(at, Verdict::Interrupted, turn),
            Some((_, Stage::Running { cancelled: cancelled @ false })) => {
                // Only the application knows whether the handler has started.
                *cancelled = true;
                turn.shared.events.push_back(Event::Cancelled(self.request_id(seq)));
                self.tell(seq, Gap::ALL, turn);
            }
            _ => self.tell(seq, Gap::ALL, turn),
        }
        Ok(())
    }

    /// The two answers that can lead to a copy of a head repeat the probe's round (rule R3).
    fn answer_probe<T>(&mut self, seq: Seq, gap: Gap, round: Round, turn: &mut Turn<'_, T>) {
        let only_asks = |at: usize| self.calls[at].stage.withholds_copy(gap, round);
        if self.lacks(seq).is_some() {
            turn.common.invitations.wait(self.request_id(seq), round);
        } else if self.position(seq).is_some_and(only_asks) {
            turn.shared.outbox.say(&self.channel, seq, Says::Answered(round));
        } else {
            self.tell(seq, gap, turn);
        }
    }

    /// Tells the caller how a marked call stands. It lacks `gap` of the response's head.
    fn tell<T>(&mut self, seq: Seq, gap: Gap, turn: &mut Turn<'_, T>) {
        let says = match self.position(seq).map(|at| (at, &self.calls[at].stage)) {
            None => Says::Verdict(Verdict::Forgotten),
            Some((_, Stage::Arriving(..))) => return,
            Some((at, Stage::InBulk(_) | Stage::Running { .. })) => {
                self.calls[at].told_working = true;
                Says::Working
            }
            Some((at, Stage::Responded { sent_at, .. })) => {
                if turn.now >= *sent_at + RESEND_GAP {
                    self.send_response(at, Some(gap), turn);
                }
                return;
            }
            Some((_, Stage::Judged(verdict))) => Says::Verdict(*verdict),
        };
        turn.shared.outbox.say(&self.channel, seq, says);
    }

    /// What has yet to come of a request's head, if anything.
    pub fn lacks(&self, seq: Seq) -> Option<Gap> {
        match self.position(seq).map(|at| &self.calls[at].stage) {
            Some(Stage::Arriving(_, head)) => Some(head.gap()),
            _ => (!self.marks.is_marked(seq)).then_some(Gap::ALL),
        }
    }

    fn send_response<T>(&mut self, at: usize, lacking: Option<Gap>, turn: &mut Turn<'_, T>) {
        let Served { seq, arrived, again, stage, .. } = &mut self.calls[at];
        let Stage::Responded { response, failed, sent_at, .. } = stage else { return };
        *sent_at = turn.now;
        let (held, failed) = (response.ready_at() - *arrived, *failed);
        let frame = |piece: Piece| Says::Response {
            held,
            failed,
            piece: Piece { again: piece.again || *again, ..piece },
        };
        response.send(turn.now, (*seq, lacking), None, frame, &self.channel, turn.shared);
    }

    fn judge<T>(&mut self, at: usize, verdict: Verdict, turn: &mut Turn<'_, T>) {
        self.stop_bulk(&self.calls[at], turn);
        self.conclude(at, Stage::Judged(verdict), turn);
        self.tell(self.calls[at].seq, Gap::NONE, turn);
    }

    fn conclude<T>(&mut self, at: usize, stage: Stage, turn: &mut Turn<'_, T>) {
        self.set_stage(at, stage, turn);
        if self.calls[at].told_working {
            turn.common.notices.push_back((turn.now + NOTICE_AFTER, self.request_id(self.calls[at].seq)));
        }
    }

    pub fn give_notice(&self, seq: Seq, outbox: &mut Outbox) {
        if self.position(seq).is_some() {
            outbox.say(&self.channel, seq, Says::Answered(Round::default()));
        }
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

    /// The first deadline among the calls that have a handler, or may get one.
    pub fn first_running_deadline(&self) -> Time {
        let unfinished = self.calls.iter().filter(|call| call.stage.tally().unfinished > 0);
        unfinished.map(|call| call.deadline).min().unwrap_or(Time::NEVER)
    }

    /// Frees calls that have ended at the caller.
    fn release<T>(&mut self, numbers: Range<Seq>, turn: &mut Turn<'_, T>) {
        let mut calls = std::mem::take(&mut self.calls);
        let [from, to] = [numbers.start, numbers.end].map(|seq| calls.partition_point(|call| call.seq < seq));
        calls.drain(from..to).for_each(|call| self.free(&call, turn));
        self.calls = calls;
    }

    fn free<T>(&mut self, call: &Served, turn: &mut Turn<'_, T>) {
        self.stop_bulk(call, turn);
        if let Stage::Running { cancelled: false } = call.stage {
            turn.shared.events.push_back(Event::Cancelled(self.request_id(call.seq)));
        }
        self.tally -= call.stage.tally();
        turn.common.tally -= call.stage.tally();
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

    fn set_stage<T>(&mut self, at: usize, stage: Stage, turn: &mut Turn<'_, T>) {
        let new = stage.tally();
        let old = std::mem::replace(&mut self.calls[at].stage, stage).tally();
        for tally in [&mut self.tally, &mut turn.common.tally] {
            *tally += new;
            *tally -= old;
        }
    }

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
