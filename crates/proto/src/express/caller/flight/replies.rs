//! What a flight makes of its server's frames: a response, a verdict, or word of how the call stands (rule R3).
//!
//! Frames may come twice and in any order, so each is judged against the [`Reply`] so far. That never returns to
//! silence, and once a response has begun only the response moves it on. A result ends the call.

use std::time::Duration;

use bytes::Bytes;

use super::{Flight, Reply};
use crate::bulk::Buffer;
use crate::express::Shared;
use crate::express::caller::CallResult;
use crate::express::caller::news::Cause;
use crate::express::caller::patience::{Lesson, Patience, restart_if_stale};
use crate::express::caller::session::Session;
use crate::express::head::Incoming;
use crate::failure::{Failure, Fault, Refusal, Verdict};
use crate::handoff::{Leg, Order};
use crate::rtt::drift_over;
use crate::units::Time;
use crate::wire::Dropped;
use crate::wire::frame::{Piece, Says};

impl Flight {
    /// Takes one frame about this call. Returns the call's result if that is now known.
    pub(super) fn handle_frame<T>(
        &mut self,
        now: Time,
        (says, data): (Says, &[u8]),
        session: &mut Session,
        patience: &mut Patience,
        shared: &mut Shared<T>,
    ) -> Result<Option<CallResult>, Dropped> {
        self.inform_session(now, says, session);
        self.is_answered |= matches!(says, Says::Answered(_) | Says::Response { .. });
        let Says::Response { held, failed, piece } = says else {
            return Ok(self.handle_status(now, says, session, shared));
        };
        if let Some(lesson) = self.time_round_trip(now, held, piece, session) {
            patience.learn(lesson);
        }
        self.probes = 0;
        session.window.response_bytes = piece.length;
        self.add_response(now, (piece, data, failed), session, shared)
    }

    /// Passes on what a frame shows beyond this call: that the session lives, and of losses and queues on its path.
    fn inform_session(&mut self, now: Time, says: Says, session: &mut Session) {
        session.prove(self.sent_at);
        if matches!(says, Says::Missing(..) | Says::Response { piece: Piece { again: true, .. }, .. }) {
            self.was_lost = true;
            session.window.on_loss(self.seq, session.channel.least_round_trip());
        }
        // Only a response tells whether it answers the first copy or a probe.
        let may_answer_probe = self.asked && !matches!(says, Says::Response { .. });
        let cause = if self.was_lost || may_answer_probe { Cause::Recovery } else { Cause::FirstCopy };
        session.news.hear(now, self.seq, cause);
    }

    /// Takes anything that a server says but a response.
    fn handle_status<T>(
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
                self.send_probe(now, session, shared);
            }
            (Says::Answered(round), Reply::Silence | Reply::Overdue | Reply::Arriving(_)) => {
                if let Some(took) = self.inquiry.end_round(now, round) {
                    restart_if_stale(&mut session.rtt, took);
                    if let Reply::Silence = self.reply {
                        self.advance(Reply::Overdue, session);
                    }
                    self.send_probe(now, session, shared);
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

    /// Times the path by a response's first piece, unless that is a copy. Returns what a piece shows of our probing.
    fn time_round_trip(
        &self,
        now: Time,
        held: Duration,
        piece: Piece,
        session: &mut Session,
    ) -> Option<Lesson> {
        if piece.again {
            return Some(Lesson::Loss);
        }
        if self.reply.response_has_begun() {
            return None;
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

    /// Adds a piece to the response's head.
    fn add_response<T>(
        &mut self,
        now: Time,
        (piece, data, failed): (Piece, &[u8], bool),
        session: &mut Session,
        shared: &mut Shared<T>,
    ) -> Result<Option<CallResult>, Dropped> {
        if !self.reply.response_has_begun() {
            self.advance(Reply::Arriving(Incoming::new(now, piece, &session.channel.ours)), session);
        }
        let Reply::Arriving(incoming) = &mut self.reply else { return Ok(None) };
        let progress = incoming.add(now, piece, data, &mut shared.pool)?;
        shared.stalled(session.channel.peer, progress.waited);
        let Some(head) = progress.whole_head else { return Ok(None) };
        Ok(self.take_head(head, (piece.length, failed), session, shared))
    }

    /// Ends the call with a whole head, or has the bulk lane fetch the rest of a response of this `length`.
    fn take_head<T>(
        &mut self,
        head: Bytes,
        (length, failed): (usize, bool),
        session: &Session,
        shared: &mut Shared<T>,
    ) -> Option<CallResult> {
        if self.into_withdrawn && !failed {
            return Some(Err(Failure::Executed(Fault::Interrupted)));
        }
        let into = self.into.take().filter(|_| !failed);
        if into.as_ref().is_some_and(|buffer| buffer.capacity() < length) {
            return Some(Err(Failure::Executed(Fault::ResponseTooLarge)));
        }
        if head.len() == length {
            let response = if let Some(buffer) = into { fill(buffer, &head) } else { head };
            return Some(conclude(response, failed));
        }
        if self.cancelled.is_some() {
            return Some(Err(Failure::Executed(Fault::Interrupted)));
        }
        let message = session.channel.long_message(self.seq, Leg::Response, length, self.deadline);
        shared.order(Order::Receive { message, head, into });
        self.reply = Reply::InBulk { failed };
        None
    }
}

fn fill(mut buffer: Box<dyn Buffer>, message: &[u8]) -> Bytes {
    buffer.window(0..message.len()).copy_from_slice(message);
    buffer.finish(message.len())
}

/// A whole response is the handler's error if that `failed`.
pub(super) fn conclude(response: Bytes, failed: bool) -> CallResult {
    if failed { Err(Failure::Executed(Fault::handler(&response))) } else { Ok(response) }
}
