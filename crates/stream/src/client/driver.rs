//! The task that moves a stream after its first call.
//!
//! One `Push` and one `Pull` are out at a time, which is what keeps the order. One that fails is sent again, as long or
//! as short as its [`Pace`] says, and the server knows a repeat by its offset. The handler has started by now, so no
//! failure here is "not executed", whatever became of the single call that met it.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanebreak::internal::EndpointExt;
use lanebreak::{Doubt, Failure, Fault, Refusal};
use tokio::time::{Instant, sleep};

use super::pace::Pace;
use super::{Client, Opened};
use crate::Receiver;
use crate::parts::{Incoming, Outgoing};
use crate::pipe::Pipe;
use crate::timing::{Deadline, HOLD, Heard, PING_AFTER, SILENCE};
use crate::wire::{self, Ask, Chunk, Lag, Wanted};

/// Before a failed call is sent again, unless the peer has said when.
const PAUSE: Duration = Duration::from_millis(20);
/// Between pings while none is answered.
const PING_AGAIN: Duration = Duration::from_millis(150);

pub struct Driver {
    stream: Opened,
    deadline: Deadline,
    /// When the server is last known to have heard us: when we made the last call that it has answered.
    heard: Heard,
    /// When its last answer came.
    answered: Heard,
    /// When that answer left the server, at the earliest.
    sent: Heard,
    /// What `answered` was at our last call, but at most a [`HOLD`] after `heard`. Pings count from this, so what either end
    /// knows of the other gets no older than both together, and an idle stream's `Pull`s leave no need for one.
    told: Heard,
}

/// Ends the responses when dropped, so that their reader does not hang if the driver's runtime shuts down.
struct Ender(Pipe);

impl Drop for Ender {
    fn drop(&mut self) {
        self.0.write(Chunk::failing(Failure::Unknown(Doubt::Closed)));
    }
}

impl Driver {
    /// For a stream whose `Open` was sent at `opened_at`, and has just been answered.
    pub(super) fn new(stream: Opened, opened_at: Instant, deadline: Deadline) -> Self {
        let (heard, sent, now) = (Heard::at(opened_at), Heard::at(opened_at), Instant::now());
        let (answered, told) = (Heard::at(now), Heard::at(now.min(opened_at + HOLD)));
        Self { stream, deadline, heard, answered, sent, told }
    }

    /// Runs until the responses have ended, or their reader has gone.
    pub fn spawn(self, unsent: Option<Receiver>, responses: Pipe) {
        let responses = Ender(responses);
        tokio::spawn(async move {
            let (responses, unsent) = (&{ responses }.0, unsent.as_ref().map(|requests| &requests.pipe));
            let failure = tokio::select! {
                biased;
                () = responses.closed() => return,
                () = self.deadline.passes() => Failure::Unknown(Doubt::TimedOut),
                () = cut_short(unsent) => Failure::Executed(Fault::Interrupted),
                Err(failure) = self.push_all(unsent) => failure,
                Err(failure) = self.pull_all(responses) => failure,
                Err(failure) = self.ping_when_idle() => failure,
                () = self.heard.not_for(SILENCE) => Failure::Unknown(Doubt::TimedOut),
            };
            responses.add([], Some(Err(self.stream.error(failure))));
        });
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
            let (mut offset, last) = (outgoing.end(), chunk.end.is_some());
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
                // The deadline is the reason, whichever end noticed first.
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
                pace.handle_answer(pushed_bytes.unwrap_or(answer.len()), began.elapsed(), Instant::now());
                Ok(Some(answer))
            }
            Err(failure) => {
                pause_after(&failure).await?;
                let bytes = pushed_bytes.unwrap_or(pace.part_bytes());
                pace.handle_failure(&failure, bytes, began.elapsed(), Instant::now()).map(|()| None)
            }
        }
    }

    /// For when the application is not reading, or the other calls are waiting their turn.
    ///
    /// In an overload a lost call's retry waits too. So a ping that is not answered is followed by others. Each is left to
    /// end by itself, since behind a long queue the answers to the later ones are what keeps the stream alive.
    async fn ping_when_idle(&self) -> Result<Infallible, Failure> {
        let (mut pings, mut has_just_pinged) = (FuturesUnordered::new(), false);
        loop {
            let is_due = async {
                if has_just_pinged {
                    sleep(PING_AGAIN).await;
                }
                self.told.not_for(PING_AFTER).await;
            };
            has_just_pinged = tokio::select! {
                biased;
                Some(ended) = pings.next() => Result::map(ended, |()| false)?,
                () = is_due => {
                    pings.push(self.ping());
                    true
                }
            };
        }
    }

    async fn ping(&self) -> Result<(), Failure> {
        let Err(failure) = self.ask(Ask::Ping).await else { return Ok(()) };
        pause_after(&failure).await
    }

    /// Makes one call.
    ///
    /// The server keeps the stream until the latest deadline of these calls, less its [`Lag`]. That moves only with an answer, so a
    /// client that cannot hear does not keep its handler alive by asking.
    async fn ask(&self, ask: Ask) -> Result<Bytes, Failure> {
        let Client { endpoint, peer, method, .. } = &self.stream.client;
        // In an overload at this caller the items wait, or are shed and sent again. The stream's life must not.
        let endpoint = if ask == Ask::Ping { &endpoint.urgent() } else { endpoint };
        let (heard_at, answered_at) = (self.heard.when(), self.answered.when());
        self.told.renew(answered_at.min(heard_at + HOLD));
        let (endpoint, asked_at) =
            (endpoint.with_metadata(Lag(answered_at - self.sent.when()).encode()), Instant::now());
        let endpoint = endpoint.with_timeout(answered_at + SILENCE - asked_at);
        let answer =
            endpoint.call(peer, *method, ask.encode(self.stream.id)).await.map_err(|error| error.failure)?;
        self.answered.renew(Instant::now());
        self.heard.renew(asked_at);
        // A `Pull` that brings nothing has been held to the end.
        let was_held = matches!(ask, Ask::Pull(_)) && answer.is_empty();
        self.sent.renew(if was_held { asked_at + HOLD } else { asked_at });
        Ok(answer)
    }
}

/// Waits until a call that has failed may be made again. If it is clear that none will be answered, the error ends the stream.
async fn pause_after(failure: &Failure) -> Result<(), Failure> {
    let pause = match failure {
        Failure::NotExecuted(Refusal::Closed) => return Err(Failure::Unknown(Doubt::Closed)),
        Failure::NotExecuted(Refusal::UnknownMethod | Refusal::Draining)
        | Failure::Executed(Fault::Handler(_)) => {
            return Err(Failure::Unknown(Doubt::SessionLost));
        }
        Failure::NotExecuted(Refusal::Overloaded { retry_after }) => PING_AFTER.min(*retry_after),
        _ => PAUSE,
    };
    sleep(pause).await;
    Ok(())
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
