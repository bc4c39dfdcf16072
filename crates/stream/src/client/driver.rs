//! The task that moves a stream after its first call.
//!
//! One `Push` and one `Pull` are out at a time, which is what keeps the order. One that fails is sent again, as long or
//! as short as its [`Pace`] says, and the server knows a repeat by its offset. The handler may have started by now, so no
//! failure here is "not executed", whatever became of the single call that met it.

use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use lanebreak::{Doubt, Failure};
use tokio::time::{Instant, sleep};

use super::contact::Contact;
use super::pace::Pace;
use super::{Client, Opened, aside, pinger, retry_after};
use crate::Receiver;
use crate::parts::{Incoming, Outgoing};
use crate::pipe::Pipe;
use crate::task::{Tied, is_shutting_down};
use crate::timing::{Deadline, HOLD, clients_silence};
use crate::wire::{self, Ask, Chunk, Wanted};

pub struct Driver {
    stream: Opened,
    deadline: Deadline,
    contact: Arc<Contact>,
}

/// Ends the responses when dropped, so that their reader does not hang if the driver's runtime shuts down.
struct Ender(Pipe);

impl Drop for Ender {
    fn drop(&mut self) {
        self.0.write(Chunk::failing(Failure::Unknown(Doubt::Closed)));
    }
}

impl Driver {
    /// For a stream whose `Open` has just been answered.
    pub(super) fn new(stream: Opened, deadline: Deadline) -> Self {
        Self { contact: Arc::new(Contact::new(stream.sent_at)), stream, deadline }
    }

    /// Runs until the responses have ended, or their reader has gone.
    pub fn spawn(self, unsent: Option<Receiver>, responses: Pipe) {
        let requests = unsent.as_ref().map(|requests| requests.pipe.clone());
        let (pings, responses) = (self.ping_when_idle(requests, responses.clone()), Ender(responses));
        let silence = clients_silence(self.stream.client.is_patient);
        tokio::spawn(async move {
            let (responses, unsent) = (&{ responses }.0, unsent.as_ref().map(|requests| &requests.pipe));
            let failure = tokio::select! {
                biased;
                () = responses.closed() => return,
                () = self.deadline.passes() => Failure::Unknown(Doubt::TimedOut),
                // The server answers an `Open` before its handler's task has run.
                () = cut_short(unsent) => Failure::Unknown(Doubt::BrokenOff),
                Err(failure) = self.push_all(unsent) => failure,
                Err(failure) = self.pull_all(responses) => failure,
                failure = pings.join() => failure.unwrap_or(Failure::Unknown(Doubt::Closed)),
                () = self.contact.heard.not_for(silence) => Failure::Unknown(Doubt::TimedOut),
            };
            responses.add([], Some(Err(self.stream.error(self.reason_for(failure)))));
        });
    }

    /// Once the deadline has passed it is the reason, whichever end noticed first: the server forgets the stream then.
    fn reason_for(&self, failure: Failure) -> Failure {
        if self.deadline.time_left().is_zero() { Failure::Unknown(Doubt::TimedOut) } else { failure }
    }

    async fn push_all(&self, unsent: Option<&Pipe>) -> Result<(), Failure> {
        let Some(requests) = unsent else { return Ok(()) };
        let (mut outgoing, mut pace, mut room) = (Outgoing::default(), self.pace(), true);
        loop {
            // While the server has no room, an empty part asks again.
            let mut chunk = Chunk::default();
            if room {
                requests.readable().await;
                chunk = requests.take(Outgoing::room_in(pace.part_bytes()));
            }
            let last = match chunk.end {
                // If this were pushed, a handler that stops with its requests could end the stream cleanly.
                Some(Err(_)) => return Err(Failure::Unknown(Doubt::BrokenOff)),
                Some(Ok(_)) if is_shutting_down() => return Err(Failure::Unknown(Doubt::Closed)),
                ref end => end.is_some(),
            };
            let mut offset = outgoing.end();
            outgoing.replace(&{ chunk });
            room = loop {
                let part = outgoing.part(offset, pace.part_bytes()).expect("it lies within the chunk");
                let (bytes, push) = (part.len(), Ask::Push(offset, part));
                let Some(answer) = self.carry(push, &mut pace).await? else { continue };
                offset = offset.plus(bytes);
                if offset == outgoing.end() {
                    break wire::decode_room(answer)?;
                }
            };
            if last {
                return Ok(());
            }
            outgoing.replace(&Chunk::default());
        }
    }

    async fn pull_all(&self, responses: &Pipe) -> Result<(), Failure> {
        let (mut incoming, mut pace) = (Incoming::default(), self.pace());
        while !responses.is_closed() {
            responses.room().await;
            let pull = Ask::Pull(Wanted { offset: incoming.end(), most_bytes: pace.part_bytes() as u32 });
            let Some(part) = self.carry(pull, &mut pace).await? else { continue };
            let chunk = self.stream.with_peer(incoming.add(&part)?);
            if chunk.end.as_ref().is_some_and(Result::is_err) && self.deadline.time_left().is_zero() {
                // As in `reason_for`.
                responses.add(chunk.pieces, None);
                return Err(Failure::Unknown(Doubt::TimedOut));
            }
            responses.write(chunk);
        }
        Ok(())
    }

    fn pace(&self) -> Pace {
        Pace::new(self.stream.client.stall_limit)
    }

    /// Makes one `Push` or `Pull`, and tells its direction's `pace` how that went. `None` if it is worth another try.
    async fn carry(&self, ask: Ask, pace: &mut Pace) -> Result<Option<Bytes>, Failure> {
        let (began, pushed_bytes) =
            (Instant::now(), if let Ask::Push(_, part) = &ask { Some(part.len()) } else { None });
        match self.ask(ask).await {
            Ok(answer) => {
                match pushed_bytes {
                    Some(bytes) => pace.handle_answer(bytes, began.elapsed(), Instant::now()),
                    None => pace.handle_pulled(answer.len(), began.elapsed(), Instant::now()),
                }
                Ok(Some(answer))
            }
            Err(failure) => {
                sleep(retry_after(&failure)?).await;
                let bytes = pushed_bytes.unwrap_or(pace.part_bytes());
                pace.handle_failure(&failure, bytes, began.elapsed(), Instant::now()).map(|()| None)
            }
        }
    }

    fn ping_when_idle(&self, unsent: Option<Pipe>, responses: Pipe) -> Tied<Failure> {
        let (client, id, contact) = (self.stream.client.clone(), self.stream.id, self.contact.clone());
        Tied::spawn_on(&aside::runtime(&client.endpoint), async move {
            tokio::select! {
                biased;
                () = responses.closed() => Failure::Unknown(Doubt::Closed),
                () = cut_short(unsent.as_ref()) => Failure::Unknown(Doubt::BrokenOff),
                failure = pinger::ping_for(&client, id, &contact) => failure,
            }
        })
    }

    /// Makes one call.
    async fn ask(&self, ask: Ask) -> Result<Bytes, Failure> {
        let (client @ Client { peer, method, .. }, asked_at) = (&self.stream.client, Instant::now());
        let call = self.contact.tell().on(client, asked_at).call(peer, *method, ask.encode(self.stream.id));
        let answer = call.await.map_err(|error| error.failure)?;
        // A `Pull` that brings nothing has been held to the end.
        let was_held = matches!(ask, Ask::Pull(_)) && answer.is_empty();
        self.contact.handle_answer(asked_at, if was_held { asked_at + HOLD } else { asked_at });
        Ok(answer)
    }
}

/// Returns if the requests' sender is dropped before it has finished, however many of them are still to be sent.
async fn cut_short(unsent: Option<&Pipe>) {
    if let Some(requests) = unsent {
        requests.closed().await;
        if requests.end().is_some_and(|(end, _)| end.is_err()) {
            return;
        }
    }
    pending().await
}

#[cfg(test)]
#[path = "driver_tests.rs"]
mod tests;
