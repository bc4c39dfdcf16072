//! How a transfer can fail, and what a server can say against one of its calls.

use std::io;
use std::net::SocketAddr;

use lanebreak::CallError;

/// A transfer that did not finish. Its destination holds what it held before, or the whole object, and never
/// a part.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum TransferError {
    #[error("{peer} has fallen silent; once it is back, the same transfer goes on from where this stopped")]
    Silent { peer: SocketAddr },
    #[error(
        "{peer} answers, but no data gets through; check its disk, and the path with `lanebreak doctor {peer}`"
    )]
    Stalled { peer: SocketAddr },
    #[error("{peer} has no object named {name:?}")]
    NotFound { peer: SocketAddr, name: String },
    #[error("{peer} refuses {name:?}: {reason}")]
    Refused { peer: SocketAddr, name: String, reason: String },
    #[error("the object changed while it was being sent; start again once it is complete")]
    Changed,
    #[error("another push of the same name has taken over, or the object was replaced after this push began")]
    Superseded,
    #[error("the transfer was cancelled")]
    Cancelled,
    /// A wrong key or address, a peer that goes on shutting down, or an endpoint that is closed.
    #[error(transparent)]
    Call(CallError),
    /// This end's file or buffer failed.
    #[error(transparent)]
    Local(#[from] io::Error),
}

/// It travels as the text of a handler's error.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Objection {
    #[error("not found")]
    NotFound,
    /// The ticket is for a version that has been replaced, or a push that the server has forgotten.
    #[error("stale ticket")]
    Stale,
    #[error("superseded")]
    Superseded,
    #[error("busy")]
    Busy,
    #[error("{0}")]
    Other(String),
}

impl Objection {
    pub fn parse(text: &str) -> Self {
        [Self::NotFound, Self::Stale, Self::Superseded, Self::Busy]
            .into_iter()
            .find(|objection| objection.to_string() == text)
            .unwrap_or_else(|| Self::Other(text.into()))
    }
}

impl From<io::Error> for Objection {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::NotFound,
            io::ErrorKind::StaleNetworkFileHandle => Self::Stale,
            io::ErrorKind::WouldBlock => Self::Busy,
            _ => Self::Other(error.to_string()),
        }
    }
}

/// Why one attempt at a transfer ended early.
pub(crate) enum Setback {
    /// Another attempt, with a new ticket, may succeed.
    Stale,
    Failed(TransferError),
}

impl From<TransferError> for Setback {
    fn from(error: TransferError) -> Self {
        Self::Failed(error)
    }
}

impl From<io::Error> for Setback {
    fn from(error: io::Error) -> Self {
        Self::Failed(match error.kind() {
            io::ErrorKind::StaleNetworkFileHandle => TransferError::Changed,
            _ => TransferError::Local(error),
        })
    }
}
