//! Where a server keeps its objects.

use std::io;
use std::ops::Range;

use bytes::Bytes;

pub use crate::common::fence::Version;
use crate::common::message::hash_by_reading;
use crate::disk::commit::start_again;
use crate::disk::folder::Folder;
use crate::disk::source::Source;

/// Objects by name. [`Folder`](crate::Folder) and [`MemoryStore`](crate::MemoryStore) are the usual ones.
///
/// Names come from peers. The methods run on worker threads and may block. An error of the kind `WouldBlock`
/// makes the transfer wait and ask again; any other ends it.
pub trait Store: Send + Sync + 'static {
    /// The object as it is now. It is asked for again for every piece.
    fn source(&self, name: &str) -> io::Result<Source>;

    /// Which version of the object there is now, if any. A push replaces only the version that it found when it
    /// began, so that one which stalls cannot undo a later one.
    ///
    /// The default is the version of [`source`](Self::source), which outlasts a restart only if that is a file.
    /// A store that cannot be read, or that keeps its objects in some other lasting form, must give its own.
    fn version(&self, name: &str) -> io::Result<Option<Version>> {
        Ok(if_found(self.source(name))?.map(|source| Version(source.version.0)))
    }

    /// Room for a new object of `length` bytes, holding whatever an earlier attempt left.
    ///
    /// A store that wraps a [`Folder`] must open the folder's draft within this call and on its thread, since the terms of
    /// the push go with the thread.
    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>>;

    /// Where whole folders are copied from and to, past the other methods. By default they are refused.
    fn folder(&self) -> Option<Folder> {
        None
    }
}

/// An object that is arriving, in any order, and that nobody can see yet.
pub trait Draft: Send {
    /// How many bytes from the start may have been written. They may be wrong: they will be compared.
    fn held(&self) -> u64;

    /// Reads from within what is held.
    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Writes within the object's length.
    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()>;

    /// The version that a commit will give it, unless it is written to first. By that, a role that may not pull knows its own
    /// object if the server restarts before it answers.
    fn seal(&mut self) -> io::Result<Option<Version>> {
        Ok(None)
    }

    /// Makes the object visible, all at once. That step belongs in [`publish`](crate::publish). Without it a push that
    /// is waiting for this one cannot tell whose object it finds, and fails as superseded.
    ///
    /// After `WouldBlock` the push begins again, with a new draft.
    fn commit(self: Box<Self>) -> io::Result<()>;
}

impl dyn Draft + '_ {
    pub(crate) fn hash(&mut self, piece: &Range<u64>) -> io::Result<Bytes> {
        hash_by_reading(piece, |offset, into| self.read_at(offset, into))
    }
}

/// A FUSE daemon that works by paths cannot find even an open file, once another host has removed or replaced it.
pub(crate) fn again_if_gone<T>(result: io::Result<T>) -> io::Result<T> {
    if_found(result)?.ok_or_else(start_again)
}

pub(crate) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
