//! A call that has left: its request, kept for copies, and what its server has said so far (rules R1 to R6).
//!
//! A flight belongs to one session and one number in it, from launch to landing. It is charged to that session's
//! window for exactly as long as its reply is [`Reply::Silence`]. Whatever it has asked of the bulk lane is
//! finished or called off by the time it has landed.
//!
//! This file holds a flight's state, its start and its end. `replies` takes what the server says, `probes` asks
//! when it says nothing, and `events` finds the flight that each input concerns.

mod events;
mod probes;
mod replies;

use super::CallHandle;
use super::inquiry::Inquiry;
use super::session::Session;
use crate::bulk::Buffer;
use crate::express::head::{Incoming, Outgoing};
use crate::express::{NewCall, Shared, outbox};
use crate::failure::Refusal;
use crate::handoff::{Leg, Order};
use crate::parts::Parts;
use crate::units::{Method, Seq, SessionId, Time};
use crate::wire::frame::{Gap, Says};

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
    /// The caller's own buffer for the response.
    into: Option<Box<dyn Buffer>>,
    /// There was such a buffer, and the caller has taken it back.
    into_withdrawn: bool,
    /// How many probes have fallen due, sent or spared, since the server last showed progress.
    probes: u32,
    /// A probe is out, and the server has not said since that it is working.
    asked: bool,
    inquiry: Inquiry,
    /// Some of the request or of the response has had to be sent again.
    was_lost: bool,
    /// Set once we want the call stopped: what to report if it did not run.
    cancelled: Option<Refusal>,
    /// The server has said that the call has its answer, or sent some of that. It is then too late to cancel.
    is_answered: bool,
}

/// How far the server has got, for all we know.
enum Reply {
    /// Nothing shows that the server has the request's head.
    Silence,
    /// It has, and has not answered yet.
    Working,
    /// Its answer is due, but none of that has arrived.
    Overdue,
    /// Some of the response's head has.
    Arriving(Incoming),
    /// The bulk lane is fetching the rest of the response, or of the handler's error if that `failed`.
    InBulk { failed: bool },
}

impl Reply {
    fn response_has_begun(&self) -> bool {
        matches!(self, Self::Arriving(_) | Self::InBulk { .. })
    }
}

impl Flight {
    /// Numbers a call in `session`, and sends its request.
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
            is_answered: false,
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

    /// Queues the request's head: all of it for the first time, or again the part that the server is `lacking`.
    fn send_request<T>(&self, now: Time, lacking: Option<Gap>, session: &Session, shared: &mut Shared<T>) {
        let (floor, method, one_way, time_left) =
            (session.floor(), self.method, self.one_way, self.deadline - now);
        let frame = |piece| Says::Request { floor, method, time_left, one_way, piece };
        let due = lacking.is_none().then(|| outbox::due(now, self.fan_out));
        self.request.send(now, (self.seq, lacking), due, frame, &session.channel, shared);
    }

    /// Moves on from what the server had said before. Nothing else may end [`Reply::Silence`].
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
}
