//! What only this project's lab and tests need.
//!
//! None of this is part of the public API. It may change in any release.

use std::io;

pub use lanebreak_proto::{Path, Tuning};
pub use lanebreak_udp::Process;

pub use crate::express::Reader;
pub use crate::per_process::PerProcess;
pub use crate::wait::block_for;
use crate::{Builder, Endpoint};

/// The settings that only this project's crates vary.
pub trait BuilderExt {
    /// Changes the protocol's policies.
    fn tuning(self, tuning: Tuning) -> Self;
}

impl BuilderExt for Builder {
    fn tuning(mut self, tuning: Tuning) -> Self {
        self.settings.config.tuning = tuning;
        self
    }
}

/// The hooks of an endpoint.
pub trait EndpointExt {
    /// Lets the event loop on this thread read the replies to calls. Calls that are polled on this thread then count
    /// on it to do so.
    fn reply_reader(&self) -> io::Result<Reader>;

    /// Lets the event loop or the threads behind a [`Handler::queued`](crate::Handler::queued) read the requests.
    fn request_reader(&self) -> io::Result<Reader>;
}

impl EndpointExt for Endpoint {
    fn reply_reader(&self) -> io::Result<Reader> {
        Reader::new(self.lanes().callers().collect())
    }

    fn request_reader(&self) -> io::Result<Reader> {
        Reader::new(self.lanes().servers().collect())
    }
}
