//! Objects of any size, moved as a sequence of calls.
//!
//! One end [serves](Builder::serve) a [`Store`]; the other [pushes](Endpoint::push) and
//! [pulls](Endpoint::pull). Pieces collect in a [`Draft`] that nobody else can see until it is whole. A draft
//! that is left over is never trusted: each piece of it is compared with the source by its hash, so resuming
//! needs no journal and cannot mix two versions.
//!
//! All of it stands on the public calls. `docs/transfers.md` is the guide.

mod destination;
mod error;
mod fence;
mod folder;
mod handle;
mod link;
mod message;
mod pace;
mod pass;
mod pull;
mod push;
mod service;
mod shelf;
mod source;
mod store;

use std::path::PathBuf;

use bytes::Bytes;

pub use self::error::TransferError;
pub use self::folder::Folder;
pub use self::handle::{Progress, Transfer};
pub use self::shelf::Shelf;
pub use self::source::Source;
pub use self::store::{Draft, Store, Version};
use crate::{Builder, Endpoint, ToPeer};

impl Builder {
    /// Lets peers push objects into `store` and pull them from it.
    pub fn serve(self, store: impl Store) -> Self {
        self.handle(message::METHOD, service::handler(store))
    }
}

impl Endpoint {
    /// Like [`Builder::serve`], from now on.
    pub fn serve(&self, store: impl Store) {
        self.handle(message::METHOD, service::handler(store));
    }

    /// Puts `source` into the store of `peer` as `name`, in place of the object that has that name now.
    /// It fails as [`Superseded`](TransferError::Superseded) rather than replace a newer one.
    pub fn push(&self, peer: impl ToPeer, name: &str, source: impl Into<Source>) -> Transfer<()> {
        let mut push = push::Push::new(source.into());
        Transfer::start(self, peer.to_peer(), name, move |link| push.run(link))
    }

    /// Fetches the object `name` from `peer`, into memory.
    pub fn pull(&self, peer: impl ToPeer, name: &str) -> Transfer<Bytes> {
        let mut memory = destination::NewMemory::default();
        Transfer::start(self, peer.to_peer(), name, move |link| pull::run(link, &mut memory))
    }

    /// Fetches an object into the start of `buffer`, which comes back with the object's length.
    pub fn pull_into<B>(&self, peer: impl ToPeer, name: &str, buffer: B) -> Transfer<(B, usize)>
    where
        B: AsMut<[u8]> + Send + 'static,
    {
        let mut buffer = destination::GivenMemory::new(buffer);
        Transfer::start(self, peer.to_peer(), name, move |link| pull::run(link, &mut buffer))
    }

    /// Fetches an object into a file, which appears, or is replaced, only once it is whole and on disk.
    pub fn pull_to_file(&self, peer: impl ToPeer, name: &str, path: impl Into<PathBuf>) -> Transfer<()> {
        let path = path.into();
        Transfer::start(self, peer.to_peer(), name, move |link| {
            pull::run(link, &mut destination::File::new(&path))
        })
    }
}
