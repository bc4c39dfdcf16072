//! Policy: which files of a folder are live logs. A folder with one never rests, so it has no last version to wait for. Its
//! copy has each log as that stood at the survey, and later lines do not count as a change.
//!
//! Nothing that is being saved may pass for a log. So a log is text, is closed between its lines, only gains lines, gains few,
//! and is still gaining them [`SETTLING_TIME`] after it was first seen to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::manifest::{BLOCK_BYTES, Entry, Manifest};
use super::parallel::Stop;
use super::tree::Tree;
use crate::Source;
use crate::file_times::unwritten_for;
use crate::source::SETTLING_TIME;
use crate::writers::last_lines;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A file that gains more while it is watched is data that is being saved.
const MAX_GROWTH_BYTES: u64 = 256 << 10;

/// Their places among the folder's entries.
pub type Logs = BTreeSet<usize>;

/// A file as it was when it was first seen to have grown.
struct Sighting {
    at: Instant,
    bytes: u64,
    last_lines: Bytes,
}

/// Watches the files that have grown since `earlier`, until each has proved to be a log or has come to rest. Those that are
/// `known` need no second proof. It gives `None` unless there is a log, and at once if any other length or name has changed.
pub fn find(tree: &Tree, earlier: &[Entry], known: &Logs, stop: Stop<'_>) -> Option<Logs> {
    let mut sightings = BTreeMap::new();
    while !stop() {
        let (mut logs, mut is_decided) = (Logs::new(), true);
        for entry in grown(earlier, &tree.walk().ok()?)?.union(known).copied() {
            let file = tree.open(&earlier[entry].path).ok()?;
            let rest = unwritten_for(&file.metadata().ok()?);
            if rest >= SETTLING_TIME {
                continue;
            }
            let bytes = closed_length(tree, &earlier[entry].path)?;
            let now = Sighting { at: Instant::now(), bytes, last_lines: last_lines(&file, bytes)? };
            let (first, settled_bytes) = sightings.entry(entry).or_insert((now, None));
            if bytes.checked_sub(first.bytes)? > MAX_GROWTH_BYTES
                || last_lines(&file, first.bytes)? != first.last_lines
            {
                return None;
            }
            let watched = first.at.elapsed();
            if known.contains(&entry)
                || watched > SETTLING_TIME && bytes > *settled_bytes.get_or_insert(bytes)
            {
                logs.insert(entry);
            } else {
                // A file whose times are ahead of this clock never seems to rest.
                is_decided &= watched > 2 * SETTLING_TIME;
            }
        }
        if is_decided {
            return Some(logs).filter(|logs| !logs.is_empty());
        }
        std::thread::sleep(LOOK_EVERY);
    }
    None
}

/// A length that the file had while nobody had it open to write.
pub fn closed_length(tree: &Tree, path: &str) -> Option<u64> {
    let source = tree.open(path).and_then(Source::of).ok()?;
    (source.lease().is_some() && source.settles_at().is_none()).then_some(source.length)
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
