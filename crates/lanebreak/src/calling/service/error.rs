//! What can go wrong in making a service, or in changing its members.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fmt, io};

use super::list::MAX_MEMBERS;

/// A [`Service`](crate::Service) that could not be made or changed.
#[derive(thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ServiceError {
    #[error("{0:?} is not a server's address: give HOST:PORT, such as 10.0.0.1:7400 or [fd00::1]:7400")]
    Address(String),
    #[error(
        "{name:?} is not one server: it has the addresses {} and {}, so callers would disagree on where a key is; \
         list each server by an address or a name of its own, or use the service dns:{name}",
        addresses[0],
        addresses[1]
    )]
    SeveralAddresses { name: String, addresses: [SocketAddr; 2] },
    #[error(
        "{0:?} is no name of SRV records: give one without a port, such as _tokens._udp.workers.default.svc"
    )]
    SrvName(String),
    #[error("a service may have at most {MAX_MEMBERS} members")]
    TooMany,
    #[error("cannot use the list of members {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("the members come from {0}, so they cannot be set; make the service from a list instead")]
    HasSource(String),
    #[error("cannot start the service's threads: {0}")]
    Threads(io::Error),
}

impl fmt::Debug for ServiceError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
