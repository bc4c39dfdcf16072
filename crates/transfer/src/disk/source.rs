//! One version of an object, to read from. A read gives bytes of that version or fails, unless the source
//! [may change unseen](Source::may_change_unseen).

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::common::buffers::Buffers;
use crate::common::message::{Offer, Ticket, Unsettled, hash, hash_by_reading, length_of};
use crate::common::pages::fault_in_to_read;
use crate::disk::file_times::{unwritten_for, wait_out_tick};
use crate::disk::fingerprint::Fingerprint;
use crate::disk::lease::Lease;
use crate::disk::locality::{FUSE, has_sound_leases, is_local, kind_of};
use crate::disk::on_disk::Stamp;
use crate::disk::page_cache::{Direct, ends_at, fresh_metadata, hash_written_back};
use crate::disk::rights::mode::SourceMode;

/// Where no lease shows every writer, a file counts as finished once nobody has written to it for so long.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(5);
/// A write through a map moves no time while its page is dirty. By default Linux has written a page back within this time.
const DIRTY_FOR: Duration = Duration::from_secs(35);

/// What a transfer sends: a [file](Self::file), or bytes in memory. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Source {
    contents: Contents,
    pub(crate) length: u64,
    pub(crate) version: Ticket,
    pub(crate) keeps_its_place: bool,
}

#[derive(Clone, Debug)]
enum Contents {
    Memory { bytes: Bytes, may_change: bool, original: Option<Arc<Fingerprint>> },
    File(Arc<OpenFile>),
}

#[derive(Debug)]
struct OpenFile {
    file: Arc<File>,
    lease: Option<Arc<Lease>>,
    direct: Direct,
    /// Whether the lease is all the proof that it needs. One on an overlay, FUSE or 9P does not show every writer.
    is_guarded: bool,
    /// As it was opened.
    metadata: std::fs::Metadata,
    /// When its times alone will show that it has settled.
    settles_by: Option<Instant>,
}

impl Source {
    /// The file as it is now. If a program has it open to write, this waits for a second and then fails. If one opens it
    /// to write while it is being sent, the transfer fails.
    ///
    /// The kernel does not tell who has another user's file open, or one on a network file system or an overlay. Such a file is delivered only
    /// once nobody has written to it for five seconds.
    pub fn file(path: impl AsRef<Path>) -> io::Result<Self> {
        // Opening a named pipe would otherwise wait for a writer.
        Self::of(File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?)
    }

    /// For a command that is run again after a failure. If a push of this very file to the same name in a folder has not been
    /// seen to end, the new push keeps that one's place in the order of pushes.
    #[doc(hidden)]
    #[must_use]
    pub fn keeping_its_place(self) -> Self {
        Self { keeps_its_place: true, ..self }
    }

    /// For bindings, whose `bytes` may be memory that another language writes to. If it `may_change`, it is compared once
    /// more after it has been sent, so that a transfer delivers one version or fails.
    #[doc(hidden)]
    pub fn memory(bytes: Bytes, may_change: bool) -> Self {
        Self::in_memory(bytes, may_change, None)
    }

    /// Like [`memory`](Self::memory) that may change, but the one version that a transfer may deliver is the `original`.
    #[doc(hidden)]
    pub fn memory_as_it_was(bytes: Bytes, original: Arc<Fingerprint>) -> Self {
        Self::in_memory(bytes, true, Some(original))
    }

    fn in_memory(bytes: Bytes, may_change: bool, original: Option<Arc<Fingerprint>>) -> Self {
        let length = bytes.len() as u64;
        Self {
            length,
            version: Ticket::random(),
            keeps_its_place: false,
            contents: Contents::Memory { bytes, may_change, original },
        }
    }

    pub(crate) fn of(file: File) -> io::Result<Self> {
        if !file.metadata()?.is_file() {
            let reason =
                "only a regular file can be sent; a folder takes `cp -r`, `pull_folder` or `push_folder`";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        let file = Arc::new(file);
        let (lease, metadata) = (Lease::take(&file)?, fresh_metadata(&file)?);
        // A write, or another file in this inode, could otherwise hide in the tick of the last change.
        wait_out_tick(&file, metadata.ctime(), metadata.ctime_nsec());
        if !ends_at(&file, metadata.len())? && version(&fresh_metadata(&file)?) == version(&metadata) {
            let reason = "it does not end where its length says; send a copy of a file of /proc, or use the mount of NFS that wrote it";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        // Two images with fixed times may have files of the very same version.
        let is_guarded = lease.is_some() && is_local(&file) && metadata.ctime_nsec() != 0;
        let shows_writers = || is_guarded || lease.is_some() && has_sound_leases(&file);
        let dirty_for = if metadata.len() > 0 { DIRTY_FOR } else { Duration::ZERO };
        let settles_in =
            (dirty_for + SETTLING_TIME).checked_sub(unwritten_for(&metadata)).filter(|_| !shows_writers());
        Ok(Self {
            length: metadata.len(),
            version: version(&metadata),
            keeps_its_place: false,
            contents: Contents::File(Arc::new(OpenFile {
                file,
                lease,
                direct: Direct::default(),
                is_guarded,
                metadata,
                settles_by: settles_in.map(|time| Instant::now() + time),
            })),
        })
    }

    pub(crate) fn is_file(&self) -> bool {
        !matches!(self.contents, Contents::Memory { .. })
    }

    /// The same in every process that opens this file, until that is written to.
    pub(crate) fn lasting_id(&self) -> Option<Ticket> {
        let Contents::File(open) = &self.contents else { return None };
        let facts = &open.metadata;
        let words =
            [facts.ino(), facts.len(), facts.mtime().cast_unsigned(), facts.mtime_nsec().cast_unsigned()];
        Some(Ticket(xxhash_rust::xxh3::xxh3_64(&words.map(u64::to_le_bytes).concat())))
    }

    pub(crate) fn mode(&self) -> io::Result<SourceMode> {
        let Contents::File(open) = &self.contents else { return Ok(SourceMode::OF_MEMORY) };
        SourceMode::of(&open.metadata, || Ok(&*open.file))
    }

    /// The piece must lie within the length.
    pub(crate) fn read(&self, piece: &Range<u64>, buffers: &Buffers) -> io::Result<Bytes> {
        match &self.contents {
            Contents::Memory { bytes, .. } => {
                let bytes = bytes.slice(piece.start as usize..piece.end as usize);
                fault_in_to_read(&bytes);
                Ok(bytes)
            }
            Contents::File(open) => {
                let read =
                    buffers.filled(length_of(piece), |into| open.file.read_exact_at(into, piece.start));
                self.check_unchanged(open).and(read)
            }
        }
    }

    /// As for [`read`](Self::read). Where it can, it also makes later writes to the piece through a map fail the source.
    pub(crate) fn hash(&self, piece: &Range<u64>) -> io::Result<Bytes> {
        match &self.contents {
            Contents::Memory { bytes, original: None, .. } => {
                Ok(hash(&bytes[piece.start as usize..piece.end as usize]))
            }
            Contents::Memory { bytes, original: Some(original), .. } => {
                original.hash_if_unchanged(bytes, piece).ok_or(io::ErrorKind::StaleNetworkFileHandle.into())
            }
            Contents::File(open) => {
                let hash = if open.is_guarded || piece.is_empty() {
                    hash_by_reading(piece, |offset, into| open.file.read_exact_at(into, offset))
                } else {
                    hash_written_back(&open.file, &open.direct, piece, open.lease.is_some())
                };
                self.check_unchanged(open).and(hash)
            }
        }
    }

    /// Whether reads could give bytes of two versions, and not fail. A write through a map moves a file's times only at a
    /// page's first fault, and one long write only as it begins. Such a file is compared once more after it has been sent.
    #[doc(hidden)]
    pub fn may_change_unseen(&self) -> bool {
        match &self.contents {
            Contents::Memory { may_change, .. } => *may_change,
            Contents::File(open) => !open.is_guarded,
        }
    }

    /// Whether other contents would have another [ticket](Self::ticket). An image's times may be fixed, to a whole second, and a
    /// FUSE daemon may give the time of the last write for that of change.
    pub(crate) fn has_own_times(&self) -> bool {
        let Contents::File(open) = &self.contents else { return true };
        let OpenFile { file, metadata: facts, .. } = &**open;
        let has_one_time = (facts.ctime(), facts.ctime_nsec()) == (facts.mtime(), facts.mtime_nsec());
        facts.ctime_nsec() != 0 && !(has_one_time && !open.is_guarded && kind_of(file) == Some(FUSE))
    }

    /// Moves with every write that shows at all, and also with a new link or permission.
    pub(crate) fn version_now(&self) -> io::Result<Ticket> {
        let Contents::File(open) = &self.contents else { return Ok(self.version) };
        let now = fresh_metadata(&open.file)?;
        wait_out_tick(&open.file, now.ctime(), now.ctime_nsec());
        Ok(version(&now))
    }

    /// If it may have a writer that does not show, when it will have been left alone for [`SETTLING_TIME`]. That counts
    /// from now, and holds only once a piece has been [hashed](Self::hash).
    pub(crate) fn settles_at(&self) -> Option<Instant> {
        let (Contents::File(open), now) = (&self.contents, Instant::now()) else { return None };
        open.settles_by.map(|by| by.min(now + SETTLING_TIME))
    }

    /// Fails if the file has been written to. One that has only been replaced is still the version that it was.
    pub(crate) fn check_unwritten(&self) -> io::Result<()> {
        let Contents::File(open) = &self.contents else { return Ok(()) };
        let is_unwritten = Stamp::of(&open.file)? == Stamp::from(&open.metadata);
        if is_unwritten { Ok(()) } else { Err(io::ErrorKind::StaleNetworkFileHandle.into()) }
    }

    pub(crate) fn offer(&self) -> Offer {
        let unsettled = match &self.contents {
            Contents::Memory { .. } => None,
            Contents::File(open) => self.settles_at().map(|at| Unsettled {
                time_left: at.saturating_duration_since(Instant::now()),
                file: hash_of((open.metadata.ino(), open.metadata.created().ok())),
            }),
        };
        Offer {
            ticket: self.ticket(),
            bytes: self.length,
            may_change_unseen: self.may_change_unseen(),
            unsettled,
            ground: None,
            mode: SourceMode::default(),
        }
    }

    /// Names this version to a pull, for each of whose requests the file is opened anew.
    pub(crate) fn ticket(&self) -> Ticket {
        Ticket(self.version.0 ^ self.lease().and_then(|lease| lease.ticket).map_or(0, |ticket| ticket.0))
    }

    pub(crate) fn lease(&self) -> Option<&Arc<Lease>> {
        if let Contents::File(open) = &self.contents { open.lease.as_ref() } else { None }
    }

    fn check_unchanged(&self, open: &OpenFile) -> io::Result<()> {
        let now = fresh_metadata(&open.file)?;
        // New links and permissions move the time of change, as does a write whose time is then set back. A lease tells the two
        // apart, and without one a second reading does.
        let has_same_contents = || now.nlink() > 0 && Stamp::from(&now) == Stamp::from(&open.metadata);
        let is_unchanged = (version(&now) == self.version || has_same_contents())
            && self.lease().is_none_or(|lease| lease.stands());
        if is_unchanged { Ok(()) } else { Err(io::ErrorKind::StaleNetworkFileHandle.into()) }
    }
}

impl<B: Into<Bytes>> From<B> for Source {
    fn from(bytes: B) -> Self {
        Self::memory(bytes.into(), false)
    }
}

fn version(file: &std::fs::Metadata) -> Ticket {
    let facts = (file.ino(), file.len(), file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec());
    Ticket(hash_of(facts))
}

pub(crate) fn hash_of(facts: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(facts)
}
