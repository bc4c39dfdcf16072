//! Policy: whether what has a folder's name is a new version of it, or only what a removal or a missing mount has left.

use std::collections::HashSet;
use std::hash::Hash;

use super::manifest::{Entry, total_bytes};

/// A folder's entries in order, and for each something that changes with its contents.
pub type Contents<'a, T> = (&'a [Entry], &'a [T]);

/// They are if some of the `earlier` entries have gone, and nothing is new, or most bytes have gone too, or a subfolder is bare.
pub fn are_remains<T: Eq + Hash>(
    (entries, stamps): Contents<'_, T>,
    (earlier, earlier_stamps): Contents<'_, T>,
) -> bool {
    let is_old = |(entry, stamp)| {
        find(earlier, entry).is_some_and(|at| (&earlier[at], &earlier_stamps[at]) == (entry, stamp))
    };
    earlier.iter().any(|entry| find(entries, entry).is_none())
        && (entries.iter().zip(stamps).all(is_old)
            || has_lost_most(total_bytes(entries), total_bytes(earlier))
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

pub fn has_lost_most(bytes: u64, earlier_bytes: u64) -> bool {
    bytes < earlier_bytes / 2
}
