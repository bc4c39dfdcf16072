//! Who shares a core with whom.
//!
//! A visit that needs a yielding thread waits for the other threads on its core to take their turns, so a core
//! costs its visits times its threads. Keeping the sum of that small leaves busy threads alone and crowds the
//! light ones together.

/// Splits threads, given with their visits and busiest first, into at most `cores` groups.
pub fn share<T: Copy>(threads: &[(T, u64)], cores: usize) -> Vec<Vec<T>> {
    let mut groups = vec![(0, Vec::new()); cores.min(threads.len())];
    for &(thread, visits) in threads {
        let added_cost =
            |(visits_there, sharers): &(u64, Vec<T>)| visits_there + visits * sharers.len() as u64;
        if let Some((visits_there, sharers)) = groups.iter_mut().min_by_key(|group| added_cost(group)) {
            *visits_there += visits;
            sharers.push(thread);
        }
    }
    groups.into_iter().map(|(_, sharers)| sharers).collect()
}
