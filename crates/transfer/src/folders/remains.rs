//! Policy: whether what has a folder's name is a new version of it, or only what a removal or a missing mount has left.

use super::manifest::{Entry, total_bytes};

/// A folder's entries in order, and for each something that changes with its contents.
pub type Contents<'a, T> = (&'a [Entry], &'a [T]);

/// They are if some of the `earlier` entries have gone, and either nothing is new or most bytes have gone too.
pub fn are_remains<T: PartialEq>(
    (entries, stamps): Contents<'_, T>,
    (earlier, earlier_stamps): Contents<'_, T>,
) -> bool {
    let find = |among: &[Entry], entry: &Entry| among.binary_search_by(|it| it.path.cmp(&entry.path)).ok();
    let is_old = |(entry, stamp)| {
        find(earlier, entry).is_some_and(|at| (&earlier[at], &earlier_stamps[at]) == (entry, stamp))
    };
    earlier.iter().any(|entry| find(entries, entry).is_none())
        && (entries.iter().zip(stamps).all(is_old)
            || has_lost_most(total_bytes(entries), total_bytes(earlier)))
}

pub fn has_lost_most(bytes: u64, earlier_bytes: u64) -> bool {
    bytes < earlier_bytes / 2
}
