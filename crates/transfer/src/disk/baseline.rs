//! Notices a write that leaves a file's [version](crate::disk::file_version) as it was, since its writer sets the time back.
//!
//! This is the rule of Git's index. Such a write moves the file's time of change (ctime), but so does a link or a `chmod`, which
//! should fail no push. So the old file is read while the new one arrives. If its ctime has moved by the commit, it is read again,
//! and must have the same checksum. If the ctime moves before the first reading has ended, nothing can tell, and the push fails.
//!
//! A write through a memory map moves no time while its page is dirty. On a local disk a sync makes the next such write fault, and
//! so move the times. Everywhere else, and after a draft has been reopened, the file is read again whatever its ctime.
//!
//! The ctime and the checksum outlast the server: the pusher keeps the ctime beside its claim, and the checksum is stored beside the draft.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::{Arc, OnceLock};

use cap_std::fs::{OpenOptions, OpenOptionsExt as _};
use serde::{Deserialize, Serialize};

use crate::common::descriptors::{if_any, is_shortage, patiently};
use crate::common::error::Rewritten;
use crate::common::fence::Version;
use crate::common::message::{decode, encode};
use crate::disk::checksum::Checksum;
use crate::disk::commit::{is_withdrawn, start_again};
use crate::disk::drafts::Drafts;
use crate::disk::file_times::wait_out_tick;
use crate::disk::file_version::version_of;
use crate::disk::locality::is_on_a_local_disk;
use crate::disk::page_cache::fresh_metadata;
use crate::disk::parallel::{Stop, hashing_threads};
use crate::disk::store::again_if_gone;
use crate::disk::turn::TRY_EVERY;
use crate::disk::workload::as_a_commit;

/// The name of the [`Record`] in the hidden folder.
pub(crate) const RECORD: &str = "checksum";
const MAX_RECORD_BYTES: u64 = 64;
/// A file of up to this length is read before the draft is handed out, and always read again. That takes about as long as the
/// 20 ms for which a longer one may have to wait, so that no write can share the tick of its ctime.
const SHORT_BYTES: u64 = 16 << 20;

// These go with the thread, so that they pass through any stores that are wrapped around a folder.
thread_local!(static SIGHTING: Cell<Option<Sighting>> = const { Cell::new(None) });
thread_local!(static CLAIMED: Cell<Option<Sighting>> = const { Cell::new(None) });

/// A file's ctime in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct Ctime(pub u64);

impl Ctime {
    /// There was no file.
    pub const UNKNOWN: Self = Self(0);

    pub fn of(sighting: Option<Sighting>) -> Self {
        sighting.map_or(Self::UNKNOWN, |sighting| sighting.ctime)
    }

    pub fn parse(bytes: &[u8]) -> Self {
        decode(bytes).map_or(Self::UNKNOWN, |(ctime, _)| ctime)
    }
}

/// A file as it was at one moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Sighting {
    pub version: Version,
    pub ctime: Ctime,
}

impl Sighting {
    fn of(file: &File) -> io::Result<Self> {
        let facts = again_if_gone(file.metadata())?;
        let ctime = facts.ctime().wrapping_mul(1_000_000_000).wrapping_add(facts.ctime_nsec());
        Ok(Self { version: version_of(file)?, ctime: Ctime(ctime.cast_unsigned()) })
    }

    /// Gives the version of `file`, and reports the file to an enclosing [`during`](Self::during).
    pub fn report(file: &File) -> io::Result<Version> {
        let sighting = Self::of(file)?;
        SIGHTING.set(Some(sighting));
        Ok(sighting.version)
    }

    /// Runs `ask`, and also gives the last file that it has [reported](Self::report).
    pub fn during<T>(ask: impl FnOnce() -> T) -> (T, Option<Self>) {
        SIGHTING.set(None);
        (ask(), SIGHTING.take())
    }
}

/// Runs `open`, whose draft then guards the old file from when it was `claimed`, and not only from now.
pub(crate) fn since<T>(claimed: Option<Sighting>, open: impl FnOnce() -> T) -> T {
    let (outer, draft) = (CLAIMED.replace(claimed), open());
    CLAIMED.set(outer);
    draft
}

/// The file that a draft may replace, as it was when its push began.
pub(crate) struct Baseline {
    first_seen: Sighting,
    /// Set when the first reading has ended, to `None` if that has failed. The reading stops once this is dropped.
    checksum: Arc<OnceLock<Option<Checksum>>>,
    /// At this ctime the file is known to have had its first contents.
    checked: Cell<Option<Ctime>>,
}

impl Baseline {
    /// It is `None` unless the object is a regular file. The hidden folder must exist.
    pub fn take(drafts: Drafts<'_>) -> io::Result<Option<Self>> {
        let Some((file, now)) = look(drafts)? else { return Ok(None) };
        let record = Record::load(drafts)?.filter(|record| record.version == now.version.0);
        let ctime = match CLAIMED.get().filter(|claimed| claimed.version == now.version) {
            Some(Sighting { ctime: Ctime::UNKNOWN, .. }) => record.as_ref().map_or(now.ctime, |it| it.ctime),
            claimed => claimed.unwrap_or(now).ctime,
        };
        let recorded = record.filter(|record| record.ctime == ctime).map(|record| record.checksum);
        let is_short = again_if_gone(file.metadata())?.len() <= SHORT_BYTES;
        let (checksum, mut checked) = (Arc::new(OnceLock::new()), None);
        if ctime != now.ctime || !is_short && recorded.is_some() {
            let _ = checksum.set(Some(recorded.ok_or(Rewritten)?));
        } else if is_short {
            let first = read(&file, now, 1, &|| false)?.inspect(|&first| Record::store(drafts, now, first));
            let _ = checksum.set(first.or(recorded));
        } else {
            wait_out_ctime(&file)?;
            checked = make_mapped_writes_show(&file).then_some(ctime);
            let (wanted, place) = (Arc::downgrade(&checksum), drafts.place.clone());
            std::thread::Builder::new().name("lb-old-file".into()).spawn(move || {
                let first = patiently(|| read(&file, now, 1, &|| wanted.strong_count() == 0)).unwrap_or(None);
                drop(file);
                if let Some((first, folder)) = first.zip(patiently(|| place.folder()).ok()) {
                    Record::store(Drafts { folder: &folder, place: &place }, now, first);
                }
                wanted.upgrade().inspect(|checksum| _ = checksum.set(first));
            })?;
        }
        Ok(Some(Self { first_seen: Sighting { ctime, ..now }, checksum, checked: checked.into() }))
    }

    /// Fails if the file may have been rewritten. A file that has gone, or has another version, is the fence's concern.
    ///
    /// This waits for the first reading. A commit's own link moves the ctime, so the next attempt would need the checksum.
    pub fn check(&self, drafts: Drafts<'_>) -> io::Result<()> {
        let look =
            || Ok::<_, io::Error>(look(drafts)?.filter(|(_, now)| now.version == self.first_seen.version));
        while self.checksum.get().is_none() {
            if is_withdrawn() {
                return Err(start_again());
            }
            std::thread::sleep(TRY_EVERY);
        }
        let Some((file, now)) = look()?.filter(|(_, now)| self.checked.get() != Some(now.ctime)) else {
            return Ok(());
        };
        let Some(&Some(first)) = self.checksum.get() else {
            return if now == self.first_seen { Ok(()) } else { Err(Rewritten.into()) };
        };
        if again_if_gone(file.metadata())?.len() > SHORT_BYTES {
            wait_out_ctime(&file)?;
        }
        // The first reading had the whole upload to run in, but the commit waits for all of this one.
        match read(&file, now, hashing_threads(), &is_withdrawn)? {
            Some(again) if again == first => self.checked.set(Some(now.ctime)),
            None if is_withdrawn() || look()?.is_none_or(|(_, later)| later != now) => {
                return Err(start_again());
            }
            _ => return Err(Rewritten.into()),
        }
        Ok(())
    }

    /// For a commit that has [checked](Self::check) the file and then linked to it. If this fails, the next check reads the file.
    pub fn note_own_link(&self, drafts: Drafts<'_>) {
        if let Ok(Some((_, now))) = look(drafts) {
            self.checked.set(Some(now.ctime));
        }
    }
}

fn look(drafts: Drafts<'_>) -> io::Result<Option<(File, Sighting)>> {
    let Some(file) = drafts.place.occupant(drafts.folder)? else { return Ok(None) };
    let is_regular = again_if_gone(file.metadata())?.is_file();
    is_regular.then(|| Sighting::of(&file).map(|now| (file, now))).transpose()
}

/// After this, any write gives the file another ctime than it has now.
fn wait_out_ctime(file: &File) -> io::Result<()> {
    again_if_gone(file.metadata()).map(|facts| wait_out_tick(file, facts.ctime(), facts.ctime_nsec()))
}

/// Whether the next write to `file` through any map will move its times.
fn make_mapped_writes_show(file: &File) -> bool {
    is_on_a_local_disk(file) && as_a_commit(|| opened_to_read(file)?.sync_data()).is_ok()
}

/// The checksum of `file` as it was `seen`. It is `None` if the file cannot be read, or has changed since.
fn read(file: &File, seen: Sighting, threads: usize, stop: Stop<'_>) -> io::Result<Option<Checksum>> {
    let checksum = || {
        let file = opened_to_read(file)?;
        let checksum = Checksum::afresh(&file, threads, stop)?;
        fresh_metadata(&file)?;
        Ok(Some(checksum).filter(|_| Sighting::of(&file).is_ok_and(|now| now == seen)))
    };
    checksum().or_else(|error: io::Error| {
        if is_shortage(&error) || error.kind() == io::ErrorKind::WouldBlock { Err(error) } else { Ok(None) }
    })
}

/// `file` need not be open to read. This does not wait for another's lease.
pub(crate) fn opened_to_read(file: &File) -> io::Result<File> {
    let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)
}

/// The checksum that a version had at one ctime. It is not synced, since its loss can only fail a push.
#[derive(Serialize, Deserialize)]
struct Record {
    version: u64,
    ctime: Ctime,
    checksum: Checksum,
}

impl Record {
    fn load(drafts: Drafts<'_>) -> io::Result<Option<Self>> {
        let (path, mut bytes) = (drafts.path(RECORD), Vec::new());
        let file = drafts.refresh(&path).and_then(|()| drafts.open_plain(&path, false));
        if_any(file.and_then(|file| file.take(MAX_RECORD_BYTES).read_to_end(&mut bytes)))?;
        Ok(decode(&bytes).ok().map(|(record, _)| record))
    }

    /// The file is private, since a checksum gives away a short object.
    fn store(drafts: Drafts<'_>, seen: Sighting, checksum: Checksum) {
        let (path, record) =
            (drafts.path(RECORD), Self { version: seen.version.0, ctime: seen.ctime, checksum });
        let options = OpenOptions::new().write(true).create_new(true).mode(0o600).clone();
        let _ = drafts.folder.remove_file(&path);
        let _ = patiently(|| drafts.folder.open_with(&path, &options)?.write_all(&encode(&record)));
    }
}
