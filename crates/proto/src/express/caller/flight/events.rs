//! Brings each frame, report, cancellation and timer to the flight that it concerns, and ends the call if it is over.
//!
//! After any of them a call that goes on has its timer set, for its next probe or its deadline.

use super::{Reply, conclude};
use crate::express::Shared;
use crate::express::caller::news::{Cause, PROBES_PER_ANSWER};
use crate::express::caller::patience::Patience;
use crate::express::caller::{CallHandle, Caller, MAX_BACKOFF, Stage, Timer};
use crate::failure::{Failure, Fault, Refusal};
use crate::handoff::{MessageId, Report};
use crate::units::{SessionId, Time};
use crate::wire::frame::{Frame, Piece, Says};
use crate::wire::{Dropped, Sealed, SessionHeader};

impl<T> Caller<T> {
    pub fn handle_frames(
        &mut self,
        now: Time,
        packet: &[u8],
        scratch: &mut [u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let packet = Sealed::<SessionHeader>::parse(packet)?;
        let id = SessionId(packet.header.session.get());
        let mut body = self.sessions.get_mut(&id).ok_or(Dropped::Stray)?.channel.open(&packet, scratch)?;
        while let Some((frame, data)) = Frame::read(&mut body)? {
            self.handle_frame(now, id, frame, data, shared)?;
        }
        Ok(())
    }

    /// The server is answering, so some of the calls that held their probes back may send them.
    fn release_probes(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        for _ in 0..PROBES_PER_ANSWER {
            let Some(handle) = self.sessions.get_mut(&id).and_then(|session| session.release_probe()) else {
                return;
            };
            self.probe(now, handle, shared);
        }
    }

    fn handle_frame(
        &mut self,
        now: Time,
        id: SessionId,
        Frame { seq, says }: Frame,
        data: &[u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        let Some(handle) = session.find(seq) else { return Ok(()) };
        let call = &mut self.calls[handle];
        let Stage::Sent(flight) = &mut call.stage else { return Ok(()) };
        session.prove(flight.sent_at);
        if matches!(says, Says::Missing(..) | Says::Response { piece: Piece { again: true, .. }, .. }) {
            flight.was_lost = true;
            session.window.on_loss(seq, session.channel.least_round_trip());
        }
        // Only a response tells whether it answers the first copy or a probe.
        let may_answer_probe = flight.asked && !matches!(says, Says::Response { .. });
        let cause = if flight.was_lost || may_answer_probe { Cause::Recovery } else { Cause::FirstCopy };
        session.news.hear(now, seq, cause);
        let result = if let Says::Response { held, failed, piece } = says {
            if let Some(lesson) = flight.time_round_trip(now, held, piece, session) {
                self.patience.learn(lesson);
            }
            flight.probes = 0;
            session.window.response_bytes = piece.length;
            flight.add_response(now, (piece, data, failed), session, shared)?
        } else {
            flight.hear(now, says, session, shared)
        };
        match result {
            Some(result) => self.end(now, handle, result, shared),
            None => {
                let peer = call.peer;
                self.await_news(now, handle);
                self.launch_waiting(now, peer, shared);
            }
        }
        self.release_probes(now, id, shared);
        Ok(())
    }

    pub fn handle_report(&mut self, now: Time, id: MessageId, report: Report, shared: &mut Shared<T>) {
        let handle = self.sessions.get(&id.session).and_then(|session| session.find(id.seq));
        let Some((handle, Stage::Sent(flight))) =
            handle.map(|handle| (handle, &mut self.calls[handle].stage))
        else {
            if let Report::Received(response) = report {
                shared.discard(response);
            }
            return;
        };
        let result = match report {
            Report::Sent => {
                // The server has the whole request, so from here on the call is like a short one.
                flight.sending = false;
                if let Reply::Working = flight.reply {
                    (flight.reply, flight.probes) = (Reply::Overdue, 0);
                }
                return self.await_news(now, handle);
            }
            Report::Withdrawn { retry_after } => {
                // The server may have had all of it. Only the server can say "not executed" (rule O4).
                flight.sending = false;
                return self.cancel_flight(now, handle, Refusal::Overloaded { retry_after }, shared);
            }
            Report::Received(response) => {
                conclude(response, matches!(flight.reply, Reply::InBulk { failed: true }))
            }
            Report::Refused { .. } => Err(Failure::Executed(Fault::ResponseRefused)),
            Report::TooLarge => Err(Failure::Executed(Fault::ResponseTooLarge)),
        };
        self.end(now, handle, result, shared);
    }

    pub fn cancel_flight(&mut self, now: Time, handle: CallHandle, why: Refusal, shared: &mut Shared<T>) {
        let Stage::Sent(flight) = &mut self.calls[handle].stage else { return };
        if matches!(flight.reply, Reply::InBulk { .. }) {
            return self.end(now, handle, Err(Failure::Executed(Fault::Interrupted)), shared);
        }
        if flight.cancelled.is_none() {
            flight.cancelled = Some(why);
            flight.probes = 0;
            self.probe(now, handle, shared);
        }
    }

    pub fn probe(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) {
        if let Stage::Sent(flight) = &mut self.calls[handle].stage
            && let Some(session) = self.sessions.get_mut(&flight.session)
        {
            if now >= flight.last_chance() {
                (flight.cancelled, flight.probes) = (Some(Refusal::Expired), 0);
                flight.stop_sending(session, shared);
            }
            let is_first_cancel = flight.cancelled.is_some() && flight.probes == 0;
            let waited = self.patience.before_probe(session.rtt, flight.probes);
            let is_due = is_first_cancel || flight.is_patient();
            if !is_due && session.news.is_queued(now, flight.seq, waited) {
                // Nothing has been tried in vain, so the wait does not go on growing.
                flight.probes = flight.probes.max(1);
                shared.counters.probes_spared += 1;
                self.await_news(now, handle);
                // Looking costs no packet, so a long wait need not pass twice after the queue has stopped.
                return self.timers.advance(
                    Timer::Call(handle),
                    &mut self.calls[handle].due,
                    now + MAX_BACKOFF,
                );
            } else if is_due || session.news.allow_probe(now, flight.seq, waited) {
                flight.probe(now, session, shared);
            } else {
                flight.probes += 1;
                shared.counters.probes_spared += 1;
            }
        }
        self.await_news(now, handle);
    }

    /// Sets a call's timer for its next probe, or its deadline.
    fn await_news(&mut self, now: Time, handle: CallHandle) {
        let call = &mut self.calls[handle];
        let mut at = call.deadline;
        if let Stage::Sent(flight) = &call.stage
            && let Some(session) = self.sessions.get(&flight.session)
        {
            let in_bulk = flight.sending || matches!(flight.reply, Reply::InBulk { .. });
            at = at.min(flight.last_chance()).min(match flight.is_patient() {
                true if in_bulk => Patience::while_in_bulk(now, flight.session),
                true => now + self.patience.while_working(session.rtt, now - flight.sent_at),
                false => now + self.patience.before_probe(session.rtt, flight.probes),
            });
        }
        self.timers.set(Timer::Call(handle), &mut call.due, at);
    }
}
