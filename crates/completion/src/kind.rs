//! The kinds of error, which have the same names in every language.

use lanebreak::{Doubt, Failure, Fault, Refusal};

/// Why something failed. The numbers never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub enum Kind {
    /// An argument or a setting is unusable.
    InvalidArgument = 1,
    /// The endpoint or service cannot start, or the system refused it a resource.
    Setup = 2,
    /// A bug in the library.
    Internal = 3,

    /// The handler did not run, for a reason that has no kind of its own.
    NotExecuted = 100,
    /// The peer's name has no usable address.
    Unresolved = 101,
    /// The peer does not answer.
    Unreachable = 102,
    /// The peer does not hold our key.
    KeyMismatch = 103,
    /// The peer does not know itself by the address that was called.
    UnknownAddress = 104,
    /// The peer speaks another version of the wire.
    VersionMismatch = 105,
    /// The request is over the limit.
    RequestTooLarge = 106,
    /// The peer's policy does not allow the method to our role.
    Forbidden = 107,
    /// The peer does not serve the method.
    UnknownMethod = 108,
    /// The call could not have finished in time under the present load.
    Overloaded = 109,
    /// The peer is shutting down.
    Draining = 110,
    /// The call's time ran out before it could start.
    Expired = 111,
    /// This endpoint is closed.
    Closed = 112,
    /// One end does not accept the other's certificate, or the peer has none.
    Untrusted = 113,

    /// The handler ran, and the call failed for a reason that has no kind of its own.
    Executed = 200,
    /// The handler returned an error, or gave no answer.
    HandlerFailed = 201,
    /// The handler was stopped by a cancellation or its deadline.
    Interrupted = 202,
    /// The response could not arrive in time.
    ResponseRefused = 203,
    /// The response is over the limit, or longer than the buffer that was given for it.
    ResponseTooLarge = 204,

    /// The handler may have run, and the reason has no kind of its own.
    OutcomeUnknown = 300,
    /// No answer came in time.
    TimedOut = 301,
    /// The peer restarted, or forgot the session.
    SessionLost = 302,
    /// This endpoint was closed while the call was under way.
    ClosedInFlight = 303,
    /// The caller cancelled the call.
    Cancelled = 304,
}

impl From<&Failure> for Kind {
    fn from(failure: &Failure) -> Self {
        match failure {
            Failure::NotExecuted(refusal) => match refusal {
                Refusal::Unresolved(_) => Self::Unresolved,
                Refusal::Unreachable | Refusal::Blocked { .. } | Refusal::TlsUnfinished => Self::Unreachable,
                Refusal::KeyMismatch => Self::KeyMismatch,
                Refusal::Untrusted(_) => Self::Untrusted,
                Refusal::UnknownAddress => Self::UnknownAddress,
                Refusal::VersionMismatch { .. } | Refusal::StreamsMismatch => Self::VersionMismatch,
                Refusal::TooLarge => Self::RequestTooLarge,
                Refusal::Forbidden => Self::Forbidden,
                Refusal::UnknownMethod => Self::UnknownMethod,
                Refusal::Overloaded { .. } => Self::Overloaded,
                Refusal::Draining => Self::Draining,
                Refusal::Expired => Self::Expired,
                Refusal::Closed => Self::Closed,
                _ => Self::NotExecuted,
            },
            Failure::Executed(fault) => match fault {
                Fault::Handler(_) | Fault::Panicked => Self::HandlerFailed,
                Fault::Interrupted => Self::Interrupted,
                Fault::ResponseRefused | Fault::ResponseBlocked { .. } => Self::ResponseRefused,
                Fault::ResponseTooLarge | Fault::BufferTooSmall { .. } => Self::ResponseTooLarge,
                _ => Self::Executed,
            },
            Failure::Unknown(doubt) => match doubt {
                Doubt::TimedOut | Doubt::Stalled | Doubt::Silent => Self::TimedOut,
                Doubt::SessionLost => Self::SessionLost,
                Doubt::Closed => Self::ClosedInFlight,
                _ => Self::OutcomeUnknown,
            },
        }
    }
}
