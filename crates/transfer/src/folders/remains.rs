//! Policy: whether what has a folder's name is surely a new version of it, or may be only what a removal or a missing mount has left.

use std::collections::HashSet;
use std::hash::Hash;
use std::path::Path;
use std::time::Duration;

use super::manifest::Entry;
use crate::source::SETTLING_TIME;

const FREED_BYTES_A_SECOND: u64 = 1 << 30;

/// A folder's entries in order, and for each something that changes with its contents.
pub type Contents<'a, T> = (&'a [Entry], &'a [T]);

/// They may be if a file with any bytes has gone, and was not renamed, or if some entry has gone and nothing is new.
pub fn are_remains<T: Eq + Hash>(
    (entries, stamps): Contents<'_, T>,
    (earlier, earlier_stamps): Contents<'_, T>,
) -> bool {
    let is_old = |&(entry, stamp): &(&Entry, &T)| {
        find(earlier, entry).is_some_and(|at| (&earlier[at], &earlier_stamps[at]) == (entry, stamp))
    };
    let new = entries.iter().zip(stamps).filter(|it| !is_old(it));
    let new: HashSet<_> = new.map(|(entry, stamp)| (entry.bytes, stamp)).collect();
    let mut gone = earlier.iter().zip(earlier_stamps).filter(|(entry, _)| find(entries, entry).is_none());
    gone.any(|(entry, stamp)| new.is_empty() || entry.bytes > Some(0) && !new.contains(&(entry.bytes, stamp)))
}

fn find(among: &[Entry], entry: &Entry) -> Option<usize> {
    among.binary_search_by(|it| it.path.cmp(&entry.path)).ok()
}

/// How long a removal that has taken so many bytes may show no further change. A file is freed after its name has gone.
pub fn longest_pause(lost_bytes: u64) -> Duration {
    2 * SETTLING_TIME + Duration::from_secs(lost_bytes / FREED_BYTES_A_SECOND)
}

/// Whether a folder is still there, but has none of the bytes that it had. So is a mount point of a file server's own.
pub fn has_an_emptied_folder(entries: &[Entry], earlier: &[Entry]) -> bool {
    let [filled, were_filled] = [entries, earlier].map(|entries| {
        let files = entries.iter().filter(|it| it.bytes > Some(0));
        files.flat_map(|it| Path::new(&it.path).ancestors().skip(1)).collect::<HashSet<_>>()
    });
    entries.iter().map(|it| Path::new(&it.path)).any(|it| were_filled.contains(it) && !filled.contains(it))
}
