//! The task that moves a stream after its first call.
//!
//! One `Push` and one `Pull` are out at a time, which is what keeps the order. Each is sent again until it is
//! answered, and the server knows a repeat by its turn. The handler has started by now, so no failure here is
//! "not executed", whatever became of the single call that met it.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use lanebreak::{Failure, Fault, Refusal};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::{Channel, Opened};
use crate::pipe::{CHUNK_BYTES, Pipe};
use crate::status;
use crate::timing::{Deadline, FIRST_HOLD, HOLD, Heard, PING_AFTER, SILENCE};
use crate::wire::{self, Ask, Chunk, Turn};

/// Before a failed call is sent again, unless the peer has said when.
const PAUSE: Duration = Duration::from_millis(20);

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

/// Ends the response when dropped, so that its reader does not hang if the driver's runtime shuts down.
struct Ender(Pipe);

impl Drop for Ender {
    fn drop(&mut self) {
        self.0.write(Chunk::failing(status::unknown("the runtime that moved the stream has shut down")));
    }
}

impl Driver {
    /// For a stream whose `Open` was sent at `opened_at`, and has just been answered.
    pub(super) fn new(stream: Opened, opened_at: Instant, deadline: Deadline) -> Self {
        let heard = Heard::at(opened_at);
        heard.renew_by_answer(opened_at, FIRST_HOLD);
        Self { stream, deadline, heard, answered: Heard::at(Instant::now()), told: Heard::at(Instant::now()) }
    }

    /// Runs until the response has ended, or the result is dropped. `filling` writes the rest of the request
    /// into `unsent`, and returns only if it fails.
    pub fn spawn(
        self,
        filling: impl Future<Output = Status> + Send + 'static,
        unsent: Option<Pipe>,
        responses: &Pipe,
    ) -> oneshot::Receiver<()> {
        let ((mut wanted, keeping), responses) = (oneshot::channel(), Ender(responses.clone()));
        tokio::spawn(async move {
            let responses = &{ responses }.0;
            let failure = tokio::select! {
                biased;
                () = wanted.closed() => return,
                () = self.deadline.passes() => status::deadline_exceeded(),
                status = filling => status,
                Err(status) = self.push_all(unsent) => status,
                pulled = self.pull_all(responses) => match pulled {
                    Ok(()) => return,
                    Err(status) => status,
                },
                Err(status) = self.ping_when_idle() => status,
                () = self.heard.not_for(SILENCE) => self.lost("it has been silent for two seconds"),
            };
            responses.write(judged(Chunk::failing(failure), self.deadline));
        });
        keeping
    }

    async fn push_all(&self, unsent: Option<Pipe>) -> Result<(), Status> {
        let Some(requests) = unsent else { return Ok(()) };
        let (mut turn, mut room) = (Turn::default(), true);
        loop {
            // While the server has no room, an empty chunk asks again.
            let mut chunk = Chunk::default();
            if room {
                requests.sendable().await;
                chunk = requests.take(CHUNK_BYTES);
            }
            let last = chunk.end.is_some();
            room = wire::decode_room(self.insist(Ask::Push(turn, chunk)).await?).map_err(status::unknown)?;
            if last {
                return Ok(());
            }
            turn = turn.next();
        }
    }

    async fn pull_all(&self, responses: &Pipe) -> Result<(), Status> {
        let mut turn = Turn::default();
        loop {
            responses.room().await;
            let chunk = Chunk::decode(self.insist(Ask::Pull(turn)).await?).map_err(status::unknown)?;
            let last = chunk.end.is_some();
            responses.write(judged(chunk, self.deadline));
            if last {
                return Ok(());
            }
            turn = turn.next();
        }
    }

    /// For when the application is not reading, or a long chunk is waiting its turn.
    async fn ping_when_idle(&self) -> Result<Infallible, Status> {
        loop {
            tokio::select! {
                () = self.heard.not_for(PING_AFTER) => {}
                () = self.told.not_for(PING_AFTER) => {}
            }
            self.insist(Ask::Ping).await?;
        }
    }

    /// Asks until there is an answer, or it is clear that there will be none.
    ///
    /// The server keeps the stream until the latest deadline of these calls. That moves only with an answer, so a
    /// client that cannot hear does not keep its handler alive by asking.
    async fn insist(&self, ask: Ask) -> Result<Bytes, Status> {
        let Channel { endpoint, peer, method } = &self.stream.channel;
        let request = { ask }.encode(self.stream.id);
        loop {
            let (asked_at, answered_at) = (Instant::now(), self.answered.when());
            self.told.renew(answered_at);
            let time_left = answered_at + SILENCE - asked_at;
            match endpoint.with_timeout(time_left).call(peer, *method, request.clone()).await {
                Ok(answer) => {
                    self.answered.renew(Instant::now());
                    self.heard.renew_by_answer(asked_at, HOLD);
                    return Ok(answer);
                }
                Err(error) => match &error.failure {
                    Failure::Executed(Fault::Handler(why)) => return Err(self.lost(why)),
                    Failure::NotExecuted(
                        why @ (Refusal::UnknownMethod
                        | Refusal::Draining
                        | Refusal::TooLarge
                        | Refusal::Closed),
                    ) => return Err(self.lost(why)),
                    Failure::Executed(why @ Fault::ResponseTooLarge) => return Err(self.lost(why)),
                    _ => {
                        sleep(status::retry_after(&error).map_or(PAUSE, |pause| pause.min(PING_AFTER))).await
                    }
                },
            }
        }
    }

    fn lost(&self, why: impl std::fmt::Display) -> Status {
        status::unknown(format_args!("the call to {} broke off: {why}", self.stream.channel.peer))
    }
}

/// Once the deadline has passed it is the reason for any failure, whichever end noticed first.
pub fn judged(mut chunk: Chunk, deadline: Deadline) -> Chunk {
    if let Some(Err(status)) = &mut chunk.end
        && deadline.time_left().is_zero()
    {
        *status = status::deadline_exceeded();
    }
    chunk
}
