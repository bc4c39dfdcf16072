//! Policy: which files of a folder are live logs. A folder with one never rests, so it has no last version to wait for. Its
//! copy has each log as that stood at the survey, and later lines do not count as a change.
//!
//! No bytes tell a log from a table that is being saved by appending. So a log must be [named like one](is_named_like_a_log). It
//! is also text, is closed between its lines, and has lately been written to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use super::manifest::{BLOCK_BYTES, Entry, Manifest};
use super::tree::{Tree, naming};
use crate::Source;
use crate::file_times::unwritten_for;
use crate::source::hash_of;
use crate::writers::{is_named_like_a_log, last_lines};

const LIVE_FOR: Duration = Duration::from_secs(600);

/// Their places among the folder's entries.
pub type Logs = BTreeSet<usize>;
/// The [`mark`] of each.
pub type Marks = BTreeMap<usize, u64>;

/// If `entry` is a live log, a length that it had while nobody had it open to write, and its [`mark`].
pub fn length_if_live(tree: &Tree, entry: &Entry) -> io::Result<Option<(u64, u64)>> {
    let named = entry.bytes.filter(|_| is_named_like_a_log(entry.path.as_ref()));
    let is_live = |file: &File| file.metadata().is_ok_and(|facts| unwritten_for(&facts) < LIVE_FOR);
    let Some(file) = named.and_then(|_| tree.open(&entry.path).ok()).filter(is_live) else { return Ok(None) };
    let source = file.try_clone().and_then(Source::of).map_err(naming(&entry.path))?;
    let is_closed = source.lease().is_some() && source.settles_at().is_none();
    Ok(mark(&file, source.length).filter(|_| is_closed).map(|mark| (source.length, mark)))
}

/// It stays the same while a log that had this `length` only gains lines.
pub fn mark(file: &File, length: u64) -> Option<u64> {
    Some(hash_of((file.metadata().ok()?.ino(), last_lines(file, length)?)))
}

/// Whether `now` is `earlier`, but for further lines in its `logs`.
pub fn only_adds_lines(now: &Manifest, logs: &Logs, earlier: &Manifest) -> bool {
    let Some(grown) = grown(&earlier.entries, &now.entries).filter(|grown| grown.is_subset(logs)) else {
        return false;
    };
    let hashes = earlier.hashes_by_entry().into_iter().zip(now.hashes_by_entry());
    hashes.zip(&earlier.entries).enumerate().all(|(entry, ((old, new), Entry { bytes, .. }))| {
        let whole_blocks = (bytes.unwrap_or(0) / BLOCK_BYTES) as usize;
        new.starts_with(if grown.contains(&entry) { &old[..whole_blocks] } else { old })
    })
}

/// The files that are longer now, if every other entry is as it was.
pub fn grown(earlier: &[Entry], now: &[Entry]) -> Option<Logs> {
    let changed = earlier.iter().zip(now).enumerate().filter(|(_, (old, new))| old != new);
    let grown =
        changed.map(|(entry, (old, new))| (old.path == new.path && old.bytes? < new.bytes?).then_some(entry));
    grown.collect::<Option<_>>().filter(|_| earlier.len() == now.len())
}
