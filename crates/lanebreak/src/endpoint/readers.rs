//! Gives an endpoint's sockets to an event loop's [`Reader`].

use std::io;

use crate::{Endpoint, Reader};

impl Reader {
    /// A reader of the replies to an endpoint's calls.
    pub fn of_replies(endpoint: &Endpoint) -> io::Result<Self> {
        Self::new(endpoint.lanes().callers().collect())
    }

    /// A reader of an endpoint's requests, for whoever is behind a [`Handler::queued`](crate::Handler::queued).
    pub fn of_requests(endpoint: &Endpoint) -> io::Result<Self> {
        Self::new(endpoint.lanes().servers().collect())
    }
}
