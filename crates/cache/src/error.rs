//! What can go wrong.

use lanebreak::{BindError, CallError, ServiceError};

use crate::MAX_KEY_BYTES;
use crate::ownership::MAX_SERVERS;

/// Why one key got no answer. Whoever can do without the value should take this for a miss.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("a key of {0} bytes is too long: use at most {MAX_KEY_BYTES}, or a hash of it")]
    KeyTooLong(usize),
    #[error("an empty value cannot be cached: give at least one byte")]
    EmptyValue,
    #[error(
        "{0} does not answer as a cache does; check that `lanebreak cache` of this version listens there"
    )]
    NotACache(String),
    #[error(
        "the key is moving, since the cache's servers have changed or its clients disagree on them; try again in two seconds"
    )]
    Moving,
    #[error("a cache of {0} servers is too large: use at most {MAX_SERVERS}")]
    TooManyServers(usize),
    #[error("the cache's client cannot start its thread: {0}")]
    NoThread(String),
}

/// A client that could not be made.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum SetupError {
    #[error("no cache servers: name at least one, as HOST:PORT")]
    NoServers,
    #[error(transparent)]
    Service(#[from] ServiceError),
    #[error(transparent)]
    Bind(#[from] BindError),
}
