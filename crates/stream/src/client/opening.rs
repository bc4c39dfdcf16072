//! A stream's first call, which is the only one whose outcome is that of the stream.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use lanebreak::{Call, CallError, Doubt, Endpoint, Failure, Fault, MAX_TIMEOUT, Outcome, Payload, Refusal};
use tokio::time::Instant;

use super::trunk::{Joining, Stream};
use super::trunks::{News, Trunks};
use super::{Client, Target};
use crate::flow::{Flow, Incoming, Outgoing};
use crate::frame::{End, Malformed, Piece, Writer};
use crate::pipe::{Pipe, Wakes};
use crate::timing::{Deadline, SILENCE, Terms};
use crate::wire::{self, Chore, Header, Open, StreamId, TRUNK_METHOD};
use crate::{Receiver, lock};

pub struct Opening {
    client: Client,
    trunks: Arc<Trunks>,
    opened_at: Instant,
    deadline: Deadline,
    requests: Receiver,
    outgoing: Outgoing,
    /// The frame of the first requests.
    first: Payload,
    responses: Pipe,
}

/// What the answer to an `Open` had.
#[derive(Default)]
struct Answer {
    incoming: Incoming,
    pieces: Vec<Piece>,
    end: Option<End>,
}

impl Opening {
    pub(super) fn new(mut client: Client, trunks: Arc<Trunks>, requests: Receiver, responses: Pipe) -> Self {
        // A stream that is over before any silence could end it needs no patience.
        if client.timeout.is_some_and(|timeout| timeout <= SILENCE) {
            client.terms = Terms::USUAL;
        }
        let (mut outgoing, mut out) = (Outgoing::of_requests(requests.pipe.clone()), Writer::default());
        outgoing.write_first(&mut out, &mut Wakes::default());
        // A server that has the stream has these.
        outgoing.settle(true);
        let opened_at = Instant::now();
        let deadline = Deadline::after(client.timeout, opened_at);
        Self { client, trunks, opened_at, deadline, requests, outgoing, first: out.finish(), responses }
    }

    /// Gives the server's address, once the responses have their first pieces and a trunk has the stream if it goes on.
    pub async fn finish(mut self) -> Result<Option<SocketAddr>, CallError> {
        loop {
            let mut attempt = self.attempt();
            let answer = attempt.answer(self.client.terms).await.map_err(|error| self.explain(error))?;
            let refusal = answer
                .as_ref()
                .and_then(|answer| answer.end.as_ref()?.as_ref().err().filter(|_| answer.pieces.is_empty()));
            let Some(error) = refusal.filter(|error| error.outcome() == Outcome::NotExecuted) else {
                return Ok(self.go_on(attempt, answer));
            };
            if !self.move_on(error) {
                return Err(error.clone());
            }
        }
    }

    fn explain(&self, error: CallError) -> CallError {
        match error.outcome() {
            Outcome::Unknown => CallError { failure: self.deadline.explain(error.failure), ..error },
            _ => error,
        }
    }

    fn attempt(&self) -> Attempt {
        let Client { endpoint, peer, method, timeout, terms } = &self.client;
        let (id, timeout) =
            (StreamId(self.trunks.numbers.next()), timeout.map(|_| self.deadline.time_left()));
        let header = Bytes::from(Open { stream: id, timeout, terms: *terms }.header());
        let request = Payload::from_iter([header].into_iter().chain(self.first.pieces().iter().cloned()));
        let (endpoint, sent_at) = (endpoint.in_role_of(peer), Instant::now());
        let call = endpoint.with_timeout(timeout.unwrap_or(MAX_TIMEOUT)).call(peer, *method, request);
        if let Some(server) = call.peer() {
            lock(&self.trunks.opens).insert(id, (endpoint.in_role_of_call(&call), server));
        }
        let (trunks, server) = (self.trunks.clone(), peer.address());
        Attempt { endpoint, trunks, id, call: Some(call), server, sent_at, must_close: true }
    }

    /// Returns whether the stream may be opened again. A server of streams says that it is draining or full in a response, since its
    /// endpoint must go on serving the streams that it has. So no name or service can know of that by itself.
    fn move_on(&mut self, error: &CallError) -> bool {
        let Client { endpoint, peer, .. } = &mut self.client;
        let may_move = match (peer, &error.failure, error.peer) {
            (Target::Name(name), ..) => {
                endpoint.report_to_name(name, error);
                false
            }
            (Target::Service(choice), Failure::NotExecuted(Refusal::Draining), _) => {
                choice.avoid(endpoint, error);
                true
            }
            (
                Target::Service(choice),
                Failure::NotExecuted(full @ Refusal::Overloaded { .. }),
                Some(peer),
            ) => choice.move_from(peer, full),
            _ => false,
        };
        may_move && self.opened_at.elapsed() < MAX_TIMEOUT
    }

    /// `answer` is `None` if it was lost.
    fn go_on(self, mut attempt: Attempt, answer: Option<Answer>) -> Option<SocketAddr> {
        let chore = if answer.is_some() { Chore::Join } else { Chore::JoinUnanswered };
        let (Answer { incoming, pieces, end }, terms) = (answer.unwrap_or_default(), self.client.terms);
        let (has_ended, server) = (end.is_some(), attempt.server?);
        self.responses.add(pieces, end.map(|end| end.map_err(|error| self.explain(error))));
        if !std::mem::take(&mut attempt.must_close) {
            return Some(server);
        }
        let news = if has_ended {
            News::Received(attempt.id)
        } else {
            let load =
                if let Target::Service(choice) = &self.client.peer { choice.load_at(server) } else { None };
            let stream = Stream::new(self.requests, self.responses.clone(), server, self.deadline, load);
            let flow = Flow::new(self.outgoing, incoming, self.responses);
            News::Opened(Box::new(Joining { id: attempt.id, chore, sent_at: attempt.sent_at, flow, stream }))
        };
        self.trunks.post(&attempt.endpoint, server, terms, news);
        Some(server)
    }
}

/// An `Open` that has been sent. Dropping this tells the server not to keep the stream.
struct Attempt {
    endpoint: Endpoint,
    trunks: Arc<Trunks>,
    id: StreamId,
    /// Until it has ended.
    call: Option<Call>,
    server: Option<SocketAddr>,
    /// When the call left. Until then, the server's silence says nothing of the stream.
    sent_at: Instant,
    /// The server may be keeping the stream.
    must_close: bool,
}

impl Attempt {
    /// `None` if the call may have run, and the stream's `terms` let it find out on a trunk.
    async fn answer(&mut self, terms: Terms) -> Result<Option<Answer>, CallError> {
        let answer = self.call.as_mut().expect("it is answered once").await;
        self.tie_to_server();
        let bytes = match answer {
            Ok(bytes) => bytes,
            Err(error) if terms.outlast_a_call() && self.server.is_some() && was_too_slow(&error.failure) => {
                return Ok(None);
            }
            Err(error) => {
                let failure = of_stream(error.failure);
                self.must_close = failure.outcome() != Outcome::NotExecuted;
                return Err(CallError { failure, ..error });
            }
        };
        let mut incoming = Incoming::default();
        let read = wire::decode_first(&bytes)
            .and_then(|mut frame| Ok((incoming.accept(&mut frame, self.server)?, frame)));
        let (end, frame) = read.map_err(|malformed| CallError::new(self.server, malformed.into()))?;
        self.must_close = end.is_none() || terms.outlast_a_call();
        Ok(Some(Answer { incoming, pieces: frame.pieces, end }))
    }

    /// Lets go of the call, and ties the stream to the address that it went to, and to its role there. A name or a service could
    /// lead the next call elsewhere.
    fn tie_to_server(&mut self) {
        let Some(call) = self.call.take() else { return };
        self.sent_at = call.left_at().map_or(self.sent_at, |at| self.sent_at.max(at.into()));
        if let Some(address) = call.peer() {
            (self.server, self.endpoint) = (Some(address), self.endpoint.in_role_of_call(&call));
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let _dropped_last = lock(&self.trunks.opens).remove(&self.id);
        self.tie_to_server();
        if let Some(server) = self.server.filter(|_| self.must_close) {
            let close = Header::default().tell(&[(Chore::Close, self.id)]).finish();
            self.endpoint.with_metadata("").urgent().call(server, TRUNK_METHOD, close).detached();
        }
    }
}

/// Whether a call may have run, and only lacked the time for its answer.
fn was_too_slow(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::Unknown(Doubt::TimedOut) | Failure::Executed(Fault::Interrupted | Fault::ResponseRefused)
    )
}

/// That an `Open` has run does not show that its stream's handler has. An answer that was refused does, since only a handler
/// makes one that is long enough (rule O7).
fn of_stream(failure_of_open: Failure) -> Failure {
    match failure_of_open {
        Failure::Executed(Fault::Interrupted | Fault::Panicked) => Failure::Unknown(Doubt::BrokenOff),
        unread if unread == Malformed.into() => Failure::NotExecuted(Refusal::StreamsMismatch),
        other => other,
    }
}
