//! A call that has left: what its server has said so far, and what to ask next (rules R1 to R5).

mod events;

use std::time::Duration;

use bytes::Bytes;

use super::inquiry::Inquiry;
use super::patience::{Lesson, restart_if_stale};
use super::session::Session;
use super::{CallHandle, CallResult};
use crate::bulk::Buffer;
use crate::express::head::{Incoming, Outgoing};
use crate::express::{NewCall, Shared, outbox};
use crate::failure::{Failure, Fault, Refusal, Verdict};
use crate::handoff::{Leg, Order};
use crate::parts::Parts;
use crate::rtt::drift_over;
use crate::units::{Method, Seq, SessionId, Time};
use crate::wire::Dropped;
use crate::wire::frame::{Frame, Gap, Piece, Says};

/// Sending a head this small again costs no more than asking whether it arrived, and saves a round trip.
const RESEND_UNASKED_BYTES: usize = 512;

/// How long before its deadline an unfinished request is withdrawn, at most.
const MAX_LAST_CHANCE: Duration = Duration::from_millis(12);

pub(super) struct Flight {
    pub session: SessionId,
    seq: Seq,
    method: Method,
    one_way: bool,
    fan_out: u16,
    deadline: Time,
    sent_at: Time,
    request: Outgoing,
    /// What it takes of its session's window until the server is heard from.
    charge_bytes: usize,
    /// The bulk lane has the rest of the request.
    sending: bool,
    reply: Reply,
    into: Option<Box<dyn Buffer>>,
    /// There was such a buffer, and the caller has taken it back.
    into_withdrawn: bool,
    /// Since the server last showed progress.
    probes: u32,
    /// A probe is out, and the server has not said since that it is working.
    asked: bool,
    inquiry: Inquiry,
    /// Some of the request or of the response has had to be sent again.
    was_lost: bool,
    /// Set once we want the call stopped: what to report if it did not run.
    cancelled: Option<Refusal>,
}

enum Reply {
    /// Nothing shows that the server has the request's head.
    Silence,
    /// It has, and has not answered yet.
    Working,
    /// Its answer is due, but none of that has arrived.
    Overdue,
    Arriving(Incoming),
    /// The bulk lane is fetching the rest.
    InBulk {
        failed: bool,
    },
}

impl Flight {
    pub fn launch<T>(
        now: Time,
        handle: CallHandle,
        call: NewCall,
        deadline: Time,
        session: &mut Session,
        shared: &mut Shared<T>,
    ) -> Self {
        let seq = session.number(handle);
        let parts = Parts { preface: call.preface, body: call.body };
        let request =
            Outgoing::new(now, parts, (seq, Leg::Request), (call.issued, deadline), &session.channel, shared);
        let flight = Self {
            session: session.channel.id,
            seq,
            method: call.method,
            one_way: call.one_way,
            fan_out: call.fan_out,
            deadline,
            sent_at: now,
            charge_bytes: session.window.charge(seq, request.bytes(), now - call.issued),
            sending: request.is_long(),
            request,
            reply: Reply::Silence,
            into: call.into,
            into_withdrawn: false,
            probes: 0,
            asked: false,
            inquiry: Inquiry::default(),
            was_lost: false,
            cancelled: None,
        };
        flight.send_request(now, None, session, shared);
        flight
    }

    /// Cleans up after a call that has ended.
    pub fn land<T>(mut self, session: &mut Session, ok: bool, shared: &mut Shared<T>) {
        let receiving = matches!(self.reply, Reply::InBulk { .. });
        self.stop_sending(session, shared);
        if receiving && !ok {
            shared.order(Order::StopReceiving(session.channel.message(self.seq, Leg::Response)));
        }
        if receiving || !ok {
            // The server may be holding something large, or still running the handler.
            shared.outbox.say(&session.channel, self.seq, Says::Ack { end: self.seq.next() });
        }
        self.refund_if_silent(session);
        session.close(self.seq, &mut shared.outbox);
    }

    /// Lets go of the caller's memory without waiting for the server's verdict, which may never come.
    pub fn let_go<T>(&mut self, session: &Session, shared: &mut Shared<T>) {
        self.stop_sending(session, shared);
        self.into_withdrawn |= self.into.take().is_some();
    }

    fn stop_sending<T>(&mut self, session: &Session, shared: &mut Shared<T>) {
        if std::mem::take(&mut self.sending) {
            shared.order(Order::StopSending(session.channel.message(self.seq, Leg::Request)));
        }
    }

    fn send_request<T>(&self, now: Time, lacking: Option<Gap>, session: &Session, shared: &mut Shared<T>) {
        let (floor, method, one_way, time_left) =
            (session.floor(), self.method, self.one_way, self.deadline - now);
        let frame = |piece| Says::Request { floor, method, time_left, one_way, piece };
        let due = lacking.is_none().then(|| outbox::due(now, self.fan_out));
        self.request.send(now, (self.seq, lacking), due, frame, &session.channel, shared);
    }

    fn probe<T>(&mut self, now: Time, session: &Session, shared: &mut Shared<T>) {
        self.probes += 1;
        self.asked = true;
        shared.counters.probes_sent += 1;
        let (round, may_copy) = self.inquiry.ask(now);
        let says = match &self.reply {
            _ if self.cancelled.is_some() => Says::Cancel,
            _ if !may_copy => Says::Probe(Gap::NONE, round),
            Reply::Silence if self.request.bytes() <= RESEND_UNASKED_BYTES => {
                return self.send_request(now, Some(Gap::ALL), session, shared);
            }
            Reply::Silence | Reply::Working | Reply::Overdue => Says::Probe(Gap::ALL, round),
            Reply::Arriving(head) => Says::Probe(head.gap(), round),
            Reply::InBulk { .. } => Says::Probe(Gap::NONE, round),
        };
        if let (Reply::Silence, Says::Probe(..)) = (&self.reply, says) {
            self.request.follow(now, Frame { seq: self.seq, says }, &session.channel, shared);
        } else {
            shared.outbox.say(&session.channel, self.seq, says);
        }
    }

    /// Moves on from what the server had said before.
    fn advance(&mut self, reply: Reply, session: &mut Session) {
        self.refund_if_silent(session);
        self.reply = reply;
    }

    /// Gives the window its charge back, unless an earlier reply has done that.
    fn refund_if_silent(&self, session: &mut Session) {
        if let Reply::Silence = self.reply {
            session.window.refund(self.charge_bytes);
        }
    }

    /// Takes anything that a server says but a response.
    fn hear<T>(
        &mut self,
        now: Time,
        says: Says,
        session: &mut Session,
        shared: &mut Shared<T>,
    ) -> Option<CallResult> {
        match (says, &self.reply) {
            (Says::Missing(gap, round), Reply::Silence) if self.cancelled.is_none() => {
                if let Some(took) = self.inquiry.end_round(now, round) {
                    restart_if_stale(&mut session.rtt, took);
                    self.send_request(now, Some(gap), session, shared);
                }
            }
            (Says::Working, Reply::Silence | Reply::Working | Reply::Overdue) => {
                self.asked = false;
                self.inquiry.allow_copy();
                self.advance(Reply::Working, session);
            }
            (Says::Answered(_), Reply::Working) => {
                self.inquiry.allow_copy();
                (self.reply, self.probes) = (Reply::Overdue, 0);
                self.probe(now, session, shared);
            }
            (Says::Answered(round), Reply::Silence | Reply::Overdue | Reply::Arriving(_)) => {
                if let Some(took) = self.inquiry.end_round(now, round) {
                    restart_if_stale(&mut session.rtt, took);
                    if let Reply::Silence = self.reply {
                        self.advance(Reply::Overdue, session);
                    }
                    self.probe(now, session, shared);
                }
            }
            (Says::Verdict(Verdict::Cancelled), _) => {
                return Some(Err(Failure::NotExecuted(self.cancelled.take().unwrap_or(Refusal::Cancelled))));
            }
            (Says::Verdict(verdict), _) => return Some(Err(verdict.into())),
            _ => {}
        }
        None
    }

    /// What the first piece of a response shows about the path and our probing of it.
    fn time_round_trip(
        &self,
        now: Time,
        held: Duration,
        piece: Piece,
        session: &mut Session,
    ) -> Option<Lesson> {
        if !matches!(self.reply, Reply::Silence | Reply::Working | Reply::Overdue) {
            return piece.again.then_some(Lesson::Loss);
        }
        if piece.again {
            return Some(Lesson::Loss);
        }
        let round_trip = (now - self.sent_at).saturating_sub(held);
        session.rtt.sample(round_trip);
        session.channel.on_round_trip(round_trip + drift_over(held));
        let standing = round_trip.min(session.rtt.smoothed());
        session.window.on_round_trip(self.seq, standing, session.channel.least_round_trip());
        match self.probes {
            0 => Some(Lesson::NoProbe),
            // Waiting longer would not have spared a slow handler its probe.
            _ => (held < round_trip).then_some(Lesson::NeedlessProbe),
        }
    }

    fn add_response<T>(
        &mut self,
        now: Time,
        (piece, data, failed): (Piece, &[u8], bool),
        session: &mut Session,
        shared: &mut Shared<T>,
    ) -> Result<Option<CallResult>, Dropped> {
        if matches!(self.reply, Reply::Silence | Reply::Working | Reply::Overdue) {
            self.advance(Reply::Arriving(Incoming::new(now, piece, &session.channel.ours)), session);
        }
        let Reply::Arriving(incoming) = &mut self.reply else { return Ok(None) };
        let progress = incoming.add(now, piece, data, &mut shared.pool)?;
        shared.stalled(session.channel.peer, progress.waited);
        let Some(head) = progress.whole_head else { return Ok(None) };

        if self.into_withdrawn && !failed {
            return Ok(Some(Err(Failure::Executed(Fault::Interrupted))));
        }
        let into = self.into.take().filter(|_| !failed);
        if into.as_ref().is_some_and(|buffer| buffer.capacity() < piece.length) {
            return Ok(Some(Err(Failure::Executed(Fault::ResponseTooLarge))));
        }
        if head.len() == piece.length {
            return Ok(Some(conclude(into.map_or(head.clone(), |buffer| fill(buffer, &head)), failed)));
        }
        if self.cancelled.is_some() {
            return Ok(Some(Err(Failure::Executed(Fault::Interrupted))));
        }
        let message = session.channel.long_message(self.seq, Leg::Response, piece.length, self.deadline);
        shared.order(Order::Receive { message, head, into });
        self.reply = Reply::InBulk { failed };
        Ok(None)
    }

    /// When to withdraw a request that is still being sent. It can hardly succeed by then, and the server's verdict
    /// lets it end "not executed" rather than in doubt (rule D1).
    fn last_chance(&self) -> Time {
        let margin = ((self.deadline - self.sent_at) / 128).min(MAX_LAST_CHANCE);
        if self.sending && self.cancelled.is_none() { self.deadline - margin } else { Time::NEVER }
    }

    /// Whether nothing is expected for a while, so that silence does not suggest loss.
    fn is_patient(&self) -> bool {
        matches!(self.reply, Reply::Working | Reply::InBulk { .. })
            && (self.cancelled.is_none() || !self.asked)
    }
}

fn fill(mut buffer: Box<dyn Buffer>, message: &[u8]) -> Bytes {
    buffer.window(0..message.len()).copy_from_slice(message);
    buffer.finish(message.len())
}

fn conclude(response: Bytes, failed: bool) -> CallResult {
    if failed { Err(Failure::Executed(Fault::handler(&response))) } else { Ok(response) }
}
