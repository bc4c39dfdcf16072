//! Policy: whether what has a folder's name is surely a new version of it, or may be only what a removal or a missing mount has left.

use std::collections::HashSet;
use std::hash::Hash;
use std::time::Duration;

use super::manifest::{Entry, total_bytes};
use crate::source::SETTLING_TIME;

const FREED_BYTES_A_SECOND: u64 = 1 << 30;

/// A folder's entries in order, and for each something that changes with its contents.
pub type Contents<'a, T> = (&'a [Entry], &'a [T]);

/// They may be if some of the `earlier` entries have gone, and nothing is new, or most bytes have gone too, or a subfolder is bare.
pub fn are_remains<T: Eq + Hash>(
    (entries, stamps): Contents<'_, T>,
    (earlier, earlier_stamps): Contents<'_, T>,
) -> bool {
    let is_old = |(entry, stamp)| {
        find(earlier, entry).is_some_and(|at| (&earlier[at], &earlier_stamps[at]) == (entry, stamp))
    };
    earlier.iter().any(|entry| find(entries, entry).is_none())
        && (entries.iter().zip(stamps).all(is_old)
            || total_bytes(entries) < total_bytes(earlier) / 2
            || has_a_bare_subfolder((entries, stamps), (earlier, earlier_stamps)))
}

/// Whether a subfolder is still there, as a mount point would be, but has lost every file that it had. A renamed file is not lost.
fn has_a_bare_subfolder<T: Eq + Hash>(
    (entries, stamps): Contents<'_, T>,
    (earlier, earlier_stamps): Contents<'_, T>,
) -> bool {
    // Empty files are all alike, so they show no renaming.
    let added =
        entries.iter().zip(stamps).filter(|(it, _)| it.bytes > Some(0) && find(earlier, it).is_none());
    let added: HashSet<_> = added.map(|(file, stamp)| (file.bytes, stamp)).collect();
    let (mut losing, mut keeping) = (HashSet::new(), HashSet::new());
    for (file, stamp) in earlier.iter().zip(earlier_stamps).filter(|(it, _)| it.bytes.is_some()) {
        let is_kept = find(entries, file).is_some() || added.contains(&(file.bytes, stamp));
        let folders = file.path.match_indices('/').map(|(end, _)| &file.path[..end]);
        if is_kept { &mut keeping } else { &mut losing }.extend(folders);
    }
    entries.iter().any(|it| it.bytes.is_none() && losing.contains(&*it.path) && !keeping.contains(&*it.path))
}

fn find(among: &[Entry], entry: &Entry) -> Option<usize> {
    among.binary_search_by(|it| it.path.cmp(&entry.path)).ok()
}

/// How long a removal that has taken so many bytes may show no further change. A file is freed after its name has gone.
pub fn longest_pause(lost_bytes: u64) -> Duration {
    2 * SETTLING_TIME + Duration::from_secs(lost_bytes / FREED_BYTES_A_SECOND)
}
