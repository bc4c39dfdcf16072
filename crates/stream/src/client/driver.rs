//! The task that moves a stream after its first call.
//!
//! One `Push` and one `Pull` are out at a time, which is what keeps the order. Each is sent again until it is
//! answered, and the server knows a repeat by its turn. The handler has started by now, so no failure here is
//! "not executed", whatever became of the single call that met it.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use lanebreak::internal::EndpointExt;
use lanebreak::{Doubt, Failure, Fault, Refusal};
use tokio::time::{Instant, sleep};

use super::{Client, Opened};
use crate::Receiver;
use crate::pipe::Pipe;
use crate::timing::{Deadline, FIRST_HOLD, HOLD, Heard, PING_AFTER, SILENCE};
use crate::wire::{self, Ask, CHUNK_BYTES, Chunk, Turn};

/// Before a failed call is sent again, unless the peer has said when.
const PAUSE: Duration = Duration::from_millis(20);
/// Between pings while none is answered, and how many of those fit before the stream is given up.
const PING_AGAIN: Duration = Duration::from_millis(150);
const MAX_PINGS: u32 = (SILENCE.saturating_sub(PING_AFTER).as_millis() / PING_AGAIN.as_millis()) as u32;

pub struct Driver {
    stream: Opened,
    deadline: Deadline,
    /// When the server is last known to have heard us.
    heard: Heard,
    /// When its last answer came.
    answered: Heard,
    /// What `answered` was at our last call, and so the most that the server knows.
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
        let heard = Heard::at(opened_at);
        heard.renew_by_answer(opened_at, FIRST_HOLD);
        Self { stream, deadline, heard, answered: Heard::at(Instant::now()), told: Heard::at(Instant::now()) }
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
        let (mut turn, mut room) = (Turn::default(), true);
        loop {
            // While the server has no room, an empty chunk asks again.
            let mut chunk = Chunk::default();
            if room {
                requests.readable().await;
                chunk = requests.take(CHUNK_BYTES);
            }
            let last = chunk.end.is_some();
            room = wire::decode_room(self.insist(Ask::Push(turn, chunk)).await?)?;
            if last {
                return Ok(());
            }
            turn = turn.next();
        }
    }

    async fn pull_all(&self, responses: &Pipe) -> Result<(), Failure> {
        let mut turn = Turn::default();
        while !responses.is_closed() {
            responses.room().await;
            let chunk = self.stream.decode(self.insist(Ask::Pull(turn)).await?)?;
            if chunk.end.as_ref().is_some_and(Result::is_err) && self.deadline.time_left().is_zero() {
                // The deadline is the reason, whichever end noticed first.
                responses.add(chunk.pieces, None);
                return Err(Failure::Unknown(Doubt::TimedOut));
            }
            responses.write(chunk);
            turn = turn.next();
        }
        Ok(())
    }

    /// For when the application is not reading, or the other calls are waiting their turn.
    ///
    /// In an overload a lost call's retry waits too. So a ping that is not answered is followed by others, and the first
    /// answer to any of them will do.
    async fn ping_when_idle(&self) -> Result<Infallible, Failure> {
        loop {
            tokio::select! {
                () = self.heard.not_for(PING_AFTER) => {}
                () = self.told.not_for(PING_AFTER) => {}
            }
            let ping = |nth| {
                Box::pin(async move {
                    if nth > 0 {
                        sleep(PING_AGAIN * nth).await;
                    }
                    self.insist(Ask::Ping).await
                })
            };
            select_all((0..MAX_PINGS).map(ping)).await.0?;
        }
    }

    /// Asks until there is an answer, or it is clear that there will be none.
    ///
    /// The server keeps the stream until the latest deadline of these calls. That moves only with an answer, so a
    /// client that cannot hear does not keep its handler alive by asking.
    async fn insist(&self, ask: Ask) -> Result<Bytes, Failure> {
        let Client { endpoint, peer, method, .. } = &self.stream.client;
        // In an overload at this caller the items wait, or are shed and sent again. The stream's life must not.
        let endpoint = if ask == Ask::Ping { &endpoint.urgent() } else { endpoint };
        let request = { ask }.encode(self.stream.id);
        loop {
            let (asked_at, answered_at) = (Instant::now(), self.answered.when());
            self.told.renew(answered_at);
            let time_left = answered_at + SILENCE - asked_at;
            let failure = match endpoint.with_timeout(time_left).call(peer, *method, request.clone()).await {
                Ok(answer) => {
                    self.answered.renew(Instant::now());
                    self.heard.renew_by_answer(asked_at, HOLD);
                    return Ok(answer);
                }
                Err(error) => error.failure,
            };
            match failure {
                Failure::NotExecuted(Refusal::Closed) => return Err(Failure::Unknown(Doubt::Closed)),
                Failure::NotExecuted(Refusal::UnknownMethod | Refusal::Draining | Refusal::TooLarge)
                | Failure::Executed(Fault::Handler(_) | Fault::ResponseTooLarge) => {
                    return Err(Failure::Unknown(Doubt::SessionLost));
                }
                Failure::NotExecuted(Refusal::Overloaded { retry_after }) => {
                    sleep(retry_after.min(PING_AFTER)).await
                }
                _ => sleep(PAUSE).await,
            }
        }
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
