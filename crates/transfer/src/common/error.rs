//! How a transfer can fail, and what a server can say against one of its calls.

use std::io;
use std::net::SocketAddr;

use lanebreak::{CallError, Doubt, Failure, Refusal, Status};

use crate::common::descriptors::is_shortage;
use crate::common::folder_id::FolderId;
use bytes::Bytes;
use lanebreak::{HandlerError, Request};

/// A transfer that did not finish. Its destination holds what it held before, or the whole object, and never
/// a part. It holds the whole object only after [`Unsynced`](Self::Unsynced) or [`Displaced`](Self::Displaced), or if a push's last answer never came.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum TransferError {
    #[error("{peer} has fallen silent; once it is back, the same transfer goes on from where this stopped")]
    Silent { peer: SocketAddr },
    #[error(
        "{peer} answers, but no data gets through; check {}, and the path with `lanebreak doctor {peer}`",
        blocked_port.map_or("its disk".into(), |port| format!("that UDP passes to its port {port} and back"))
    )]
    Stalled { peer: SocketAddr, blocked_port: Option<u16> },
    #[error("{peer} loses the draft again and again before it gets any further; check why it restarts")]
    Restarting { peer: SocketAddr },
    #[error("{peer} has no object named {name:?}")]
    NotFound { peer: SocketAddr, name: String },
    #[error("{peer} refuses {name:?}: {reason}")]
    Refused { peer: SocketAddr, name: String, reason: String },
    #[error("the object changed while it was being sent; start again once it is complete")]
    Changed,
    /// The checkpoint contradicts itself. `file` is the object's name, or a path within the folder.
    #[error(
        "the checkpoint is incomplete: {file:?} {flaw}; try again once its save has finished, or take it anyway with --as-is (in a program, as_is)"
    )]
    Incomplete { file: String, flaw: String },
    #[error(
        "the folder is version {found}, not {wanted}; it has changed since that ID was taken, or other files were excluded then"
    )]
    OtherVersion { wanted: FolderId, found: FolderId },
    #[error("another push of the same name has taken over, or the object was replaced after this push began")]
    Superseded,
    #[error(
        "the new contents are in place, but may not be on disk: {reason}; check the disk, and send them again"
    )]
    Unsynced { reason: String },
    #[error("the new contents may not be at their path: {reason}; look there, and send them again")]
    Displaced { reason: String },
    #[error("the transfer was cancelled")]
    Cancelled,
    /// A wrong key or address, a peer that goes on shutting down, or an endpoint that is closed. It is "not executed" only
    /// if no commit had been asked for.
    #[error(transparent)]
    Call(CallError),
    /// This end's file or buffer failed.
    #[error(transparent)]
    Local(#[from] io::Error),
}

impl TransferError {
    /// Whether the peer may only be cut off, paused or restarting.
    pub(crate) fn is_an_outage(&self) -> bool {
        matches!(
            self,
            Self::Silent { .. }
                | Self::Call(CallError { failure: Failure::NotExecuted(Refusal::Draining), .. })
        )
    }

    /// Whether a certificate was refused. A server that has moved may have left its address to another.
    pub(crate) fn is_untrusted(&self) -> bool {
        matches!(self, Self::Call(CallError { failure: Failure::NotExecuted(Refusal::Untrusted(_)), .. }))
    }

    /// For a push that has asked to commit. That its last call was not executed says nothing of the commit.
    pub(crate) fn after_a_commit(mut self) -> Self {
        if let Self::Call(CallError { failure, .. }) = &mut self
            && let Failure::NotExecuted(refusal) = failure
        {
            *failure = Failure::Unknown(if *refusal == Refusal::Closed {
                Doubt::Closed
            } else {
                Doubt::SessionLost
            });
        }
        self
    }
}

/// A commit has renamed its draft, and has then not seen it at the object's path.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Displaced(pub String);

impl Displaced {
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<Displaced> for io::Error {
    fn from(displaced: Displaced) -> Self {
        Self::other(displaced)
    }
}

/// The file that a draft was to replace has been written to, or [may have been](crate::disk::baseline).
#[derive(Debug, thiserror::Error)]
#[error("the file that it was to replace may have been rewritten meanwhile; push again to replace that")]
pub(crate) struct Rewritten;

impl Rewritten {
    fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<Rewritten> for io::Error {
    fn from(rewritten: Rewritten) -> Self {
        Self::other(rewritten)
    }
}

/// Why a server did not do what a call asked. It travels as a [`Status`], with HTTP's codes.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ServerError {
    #[error("not found")]
    NotFound,
    /// The ticket is for a version that has been replaced, or a push that the server has forgotten.
    #[error("stale ticket")]
    Stale,
    #[error("superseded")]
    Superseded,
    /// An object in memory is no longer what it was inserted as.
    #[error("it has changed since it was inserted")]
    Changed,
    #[error("busy")]
    Busy,
    /// The commit failed after the object had been replaced.
    #[error("{0}")]
    Unsynced(String),
    #[error("{0}")]
    Displaced(String),
    #[error("{0}")]
    Other(String),
}

impl ServerError {
    /// For a push's draft that has failed, and is closed. The push begins again after a failure that may pass.
    pub fn of_draft(error: impl Into<TransferError>) -> Self {
        use io::ErrorKind::{Interrupted, StaleNetworkFileHandle, WouldBlock};
        match error.into() {
            TransferError::Unsynced { reason } => Self::Unsynced(reason),
            TransferError::Displaced { reason } => Self::Displaced(reason),
            TransferError::Local(error) if Rewritten::is(&error) => Self::Superseded,
            TransferError::Local(error)
                if is_shortage(&error)
                    || matches!(error.kind(), StaleNetworkFileHandle | WouldBlock | Interrupted) =>
            {
                Self::Stale
            }
            error => Self::Other(error.to_string()),
        }
    }

    fn code(&self) -> u16 {
        match self {
            Self::NotFound => 404,
            Self::Superseded => 409,
            Self::Displaced(_) => 410,
            Self::Stale => 412,
            Self::Changed => 417,
            Self::Busy => 429,
            Self::Other(_) => 500,
            Self::Unsynced(_) => 507,
        }
    }
}

impl From<ServerError> for Status {
    fn from(error: ServerError) -> Self {
        Self::new(error.code(), error.to_string())
    }
}

impl From<&Status> for ServerError {
    fn from(status: &Status) -> Self {
        use ServerError::{Busy, Changed, Displaced, NotFound, Stale, Superseded, Unsynced};
        let reason = || status.message.clone();
        [NotFound, Superseded, Stale, Changed, Busy, Unsynced(reason()), Displaced(reason())]
            .into_iter()
            .find(|known| known.code() == status.code)
            .unwrap_or_else(|| Self::Other(reason()))
    }
}

impl From<io::Error> for ServerError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if is_shortage(&error) => Self::Busy,
            _ if Rewritten::is(&error) => Self::Superseded,
            io::ErrorKind::NotFound => Self::NotFound,
            io::ErrorKind::StaleNetworkFileHandle => Self::Stale,
            io::ErrorKind::WouldBlock => Self::Busy,
            _ => Self::Other(error.to_string()),
        }
    }
}

/// Why one attempt at a transfer ended early.
pub(crate) enum AttemptError {
    /// Another attempt, with a new ticket, may succeed.
    Stale,
    /// The same, if this process has descriptors to spare by then.
    Short(io::Error),
    Failed(TransferError),
}

impl AttemptError {
    /// For an error of a pull's draft, which may only have to be opened anew.
    pub fn of_draft(error: impl Into<TransferError>) -> Self {
        match error.into() {
            TransferError::Local(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle => {
                Self::Stale
            }
            TransferError::Local(error) if is_shortage(&error) => Self::Short(error),
            error => error.into(),
        }
    }
}

impl From<TransferError> for AttemptError {
    fn from(error: TransferError) -> Self {
        Self::Failed(error)
    }
}

impl From<io::Error> for AttemptError {
    fn from(error: io::Error) -> Self {
        Self::Failed(match error.kind() {
            io::ErrorKind::StaleNetworkFileHandle => TransferError::Changed,
            _ => TransferError::Local(error),
        })
    }
}

pub(crate) fn at_path(path: &std::path::Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn malformed() -> ServerError {
    ServerError::Other("the request is malformed; run the same version at both ends".into())
}

pub(crate) fn answering(
    answer: impl Fn(&Request) -> Result<Bytes, ServerError>,
) -> impl Fn(Request) -> Result<Bytes, HandlerError> {
    move |request| Ok(answer(&request).map_err(Status::from)?)
}
