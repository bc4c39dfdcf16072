//! How a call can fail. Every failure says what is known about whether the handler ran.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use crate::{MAX_MESSAGE_BYTES, bulk_address};

/// What is known about a call that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The handler did not run and never will. It is safe to send the call again.
    NotExecuted,
    /// The handler ran, once.
    Executed,
    /// The handler may have run, or may still run, once.
    Unknown,
}

/// Why a call has no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The handler did not run and never will.
    #[error("not executed: {0}")]
    NotExecuted(Refusal),
    /// The handler ran, once.
    #[error("executed, but {0}")]
    Executed(Fault),
    /// The handler may have run, or may still run, once.
    #[error("outcome unknown: {0}; send it again only if running twice does no harm")]
    Unknown(Doubt),
}

impl Failure {
    /// What is known, without the reason.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::NotExecuted(_) => Outcome::NotExecuted,
            Self::Executed(_) => Outcome::Executed,
            Self::Unknown(_) => Outcome::Unknown,
        }
    }
}

/// Why a handler did not run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Refusal {
    #[error("the peer's address is unusable ({0})")]
    Unresolved(String),
    #[error(
        "the peer does not answer; check that it runs, and that UDP reaches its port and the next, or else give it `tcp=True`"
    )]
    Unreachable,
    #[error(
        "the peer does not hold our key; give both ends the same LANEBREAK_KEY_FILE, or both certificates"
    )]
    KeyMismatch,
    #[error("no trust by certificates: {0}")]
    Untrusted(String),
    #[error(
        "the peer answers, but TLS with it has not finished; check its load, and that TCP reaches its port"
    )]
    TlsUnfinished,
    #[error("the peer does not know itself by this address; call the one that it binds, or give it an alias")]
    UnknownAddress,
    #[error("the peer speaks wire version {theirs} and we speak {}; upgrade the older end", crate::VERSION)]
    VersionMismatch { theirs: u8 },
    #[error("the peer's streams are of another release, which cannot talk to ours; upgrade the older end")]
    StreamsMismatch,
    #[error("the request is larger than {MAX_MESSAGE_BYTES} bytes or the peer's memory; use a transfer")]
    TooLarge,
    #[error("the peer has no handler for this method, or one end expects a stream and the other does not")]
    UnknownMethod,
    #[error("the peer's policy does not allow this method to the role of our key")]
    Forbidden,
    #[error("it could not have finished in time under the present load; retry in {retry_after:?}")]
    Overloaded { retry_after: Duration },
    #[error(
        "the peer answers, but nothing of a long request reaches it; check that UDP passes to its port {port}, and back, \
         or else give it `tcp=True`"
    )]
    Blocked { port: u16 },
    #[error("the peer is shutting down; try another")]
    Draining,
    #[error("its time ran out before it could start")]
    Expired,
    #[error("it was cancelled before it started")]
    Cancelled,
    #[error("this endpoint is closed")]
    Closed,
}

impl Refusal {
    /// Whether the peer takes no calls at all, so that another address may fare better.
    pub fn shows_peer_away(&self) -> bool {
        use Refusal::{Draining, TlsUnfinished, UnknownAddress, Unreachable, Unresolved, VersionMismatch};
        self.denies_credentials()
            || matches!(
                self,
                Unreachable
                    | Unresolved(_)
                    | Draining
                    | TlsUnfinished
                    | UnknownAddress
                    | VersionMismatch { .. }
            )
    }

    /// Whether one end does not accept the other's key or certificate, so that waiting will not help.
    pub fn denies_credentials(&self) -> bool {
        matches!(self, Self::KeyMismatch | Self::Untrusted(_))
    }
}

/// What went wrong after a handler had started.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Fault {
    #[error("the handler failed: {0}")]
    Handler(Status),
    #[error("the handler panicked or gave no answer")]
    Panicked,
    #[error("it was stopped by cancellation or its deadline")]
    Interrupted,
    #[error("the response could not have arrived in time under the present load")]
    ResponseRefused,
    #[error(
        "nothing of the long response arrives; check that UDP passes to the peer's port {port}, and back, or else give it \
         `tcp=True`"
    )]
    ResponseBlocked { port: u16 },
    #[error(
        "the response is larger than {MAX_MESSAGE_BYTES} bytes or this endpoint's memory; use a transfer"
    )]
    ResponseTooLarge,
    #[error("the response has {response_bytes} bytes, and the buffer given for it only {buffer_bytes}")]
    BufferTooSmall { response_bytes: usize, buffer_bytes: usize },
}

/// Why nobody knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Doubt {
    #[error("no answer came in time")]
    TimedOut,
    #[error("the peer restarted or forgot the session")]
    SessionLost,
    #[error("the peer fell silent, and may have got the request of this idempotent call")]
    Silent,
    #[error("one end no longer accepts the other's certificate; a new call says why")]
    Untrusted,
    #[error("this endpoint was closed")]
    Closed,
    #[error(
        "the peer answers, but no data has got through for a minute; check that the path carries full packets, to the \
         peer's port and the next, and that the peer's runtime is not blocked"
    )]
    Stalled,
    #[error(
        "the stream was broken off: its sender was dropped unfinished, or the server dropped its first call, as in a \
         shutdown"
    )]
    BrokenOff,
}

/// A server's last word on a call that gets no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Not executed: there is no such handler.
    UnknownMethod,
    /// Not executed: there is no time or room for it now.
    Overloaded {
        /// When there may be.
        retry_after: Duration,
    },
    /// Not executed: the server is shutting down.
    Draining,
    /// Not executed: its time ran out first.
    Expired,
    /// Not executed: it was cancelled first.
    Cancelled,
    /// Not executed: the server could never hold the request.
    TooLarge,
    /// Executed: the handler ended without an answer.
    Panicked,
    /// Executed: the handler was stopped.
    Interrupted,
    /// Executed: the response could not leave in time.
    ResponseRefused,
    /// Executed: the response is over the limit.
    ResponseTooLarge,
    /// Unknown: the number is recorded, but what became of it is no longer kept.
    Forgotten,
    /// Not executed: nothing came in the bulk lane.
    Blocked,
    /// Not executed: the caller's role may not call this method.
    Forbidden,
}

impl Failure {
    /// What the verdict of the server at `peer` means.
    pub fn of_verdict(verdict: Verdict, peer: SocketAddr) -> Self {
        match verdict {
            Verdict::UnknownMethod => Self::NotExecuted(Refusal::UnknownMethod),
            Verdict::Overloaded { retry_after } => Self::NotExecuted(Refusal::Overloaded { retry_after }),
            Verdict::Forbidden => Self::NotExecuted(Refusal::Forbidden),
            Verdict::Draining => Self::NotExecuted(Refusal::Draining),
            Verdict::Expired => Self::NotExecuted(Refusal::Expired),
            Verdict::Cancelled => Self::NotExecuted(Refusal::Cancelled),
            Verdict::TooLarge => Self::NotExecuted(Refusal::TooLarge),
            Verdict::Panicked => Self::Executed(Fault::Panicked),
            Verdict::Interrupted => Self::Executed(Fault::Interrupted),
            Verdict::ResponseRefused => Self::Executed(Fault::ResponseRefused),
            Verdict::ResponseTooLarge => Self::Executed(Fault::ResponseTooLarge),
            Verdict::Blocked => Self::NotExecuted(Refusal::Blocked { port: bulk_address(peer).port() }),
            Verdict::Forgotten => Self::Unknown(Doubt::TimedOut),
        }
    }
}

/// A handler's own error, as its caller gets it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}{}", if *code == 0 { String::new() } else { format!(" (code {code})") })]
pub struct Status {
    /// For programs to act on. Its meaning is the service's own: gRPC's and HTTP's numbers both fit. 0 is no code.
    pub code: u16,
    /// For people. Its first 1,024 bytes travel.
    pub message: String,
}

impl Status {
    const MAX_MESSAGE_BYTES: usize = 1_024;

    /// An error with a code, for a handler to return.
    pub fn new(code: u16, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// As it travels (rule M4).
    pub fn to_bytes(&self) -> Vec<u8> {
        self.code
            .to_be_bytes()
            .into_iter()
            .chain(self.message.bytes().take(Self::MAX_MESSAGE_BYTES))
            .collect()
    }

    /// Any bytes make a status.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (code, text) = bytes.split_first_chunk().unwrap_or((&[0; 2], &[]));
        let text = &text[..text.len().min(Self::MAX_MESSAGE_BYTES)];
        Self::new(u16::from_be_bytes(*code), String::from_utf8_lossy(text))
    }
}

impl From<&str> for Status {
    fn from(message: &str) -> Self {
        Self::new(0, message)
    }
}

impl From<Box<dyn Error + Send + Sync>> for Status {
    /// The error itself if it is a status, and otherwise its text with no code.
    fn from(error: Box<dyn Error + Send + Sync>) -> Self {
        error.downcast().map_or_else(|error| Self::new(0, error.to_string()), |status| *status)
    }
}
