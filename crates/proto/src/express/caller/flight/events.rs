//! Brings each frame, report, cancellation and timer to the flight that it concerns, and ends the call if it is over.
//!
//! After any of them a call that goes on has its timer set, for its next probe or its deadline.

use super::Reply;
use super::probes::Probe;
use super::replies::conclude;
use crate::express::Shared;
use crate::express::caller::news::PROBES_PER_ANSWER;
use crate::express::caller::{CallHandle, Caller, MAX_BACKOFF, Stage, Timer};
use crate::failure::{Failure, Fault, Refusal};
use crate::handoff::{MessageId, Report};
use crate::units::{SessionId, Time};
use crate::wire::frame::Frame;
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
        match flight.handle_frame(now, (says, data), session, &mut self.patience, shared)? {
            Some(result) => self.end(now, handle, result, shared),
            None => {
                let peer = call.peer;
                self.set_timer(now, handle);
                self.launch_waiting(now, peer, shared);
            }
        }
        self.release_probes(now, id, shared);
        Ok(())
    }

    /// Takes the bulk lane's word on a long request or response.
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
                return self.set_timer(now, handle);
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

    /// Asks the server to stop a call, which ends as `why` says if it did not run. One whose response is already in
    /// the bulk lane has run, and ends at once.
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

    /// Has a call probe, unless its session can spare that, and sets its timer again.
    pub fn probe(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) {
        let mut is_behind_queue = false;
        if let Stage::Sent(flight) = &mut self.calls[handle].stage
            && let Some(session) = self.sessions.get_mut(&flight.session)
        {
            is_behind_queue = flight.probe(now, session, &mut self.patience, shared) == Probe::BehindQueue;
        }
        self.set_timer(now, handle);
        if is_behind_queue {
            // Looking costs no packet, so a long wait need not pass twice after the queue has stopped.
            self.timers.advance(Timer::Call(handle), &mut self.calls[handle].due, now + MAX_BACKOFF);
        }
    }

    /// Sets a call's timer for its next probe, or its deadline.
    fn set_timer(&mut self, now: Time, handle: CallHandle) {
        let call = &mut self.calls[handle];
        let mut at = call.deadline;
        if let Stage::Sent(flight) = &call.stage
            && let Some(session) = self.sessions.get(&flight.session)
        {
            at = at.min(flight.next_probe_at(now, session.rtt, &mut self.patience));
        }
        self.timers.set(Timer::Call(handle), &mut call.due, at);
    }
}
