//! Who shares a core with whom.
//!
//! A call that needs a yielding thread waits for the other threads on its core to take their turns, so a core
//! costs its calls times its threads. Keeping the sum of that small leaves busy threads alone and crowds the
//! light ones together.

/// Splits threads, given with their calls and busiest first, into at most `cores` groups.
pub fn share<T: Copy>(threads: &[(T, u64)], cores: usize) -> Vec<Vec<T>> {
    let mut groups = vec![(0, Vec::new()); cores.min(threads.len())];
    for &(thread, calls) in threads {
        let added_cost = |(calls_there, sharers): &(u64, Vec<T>)| calls_there + calls * sharers.len() as u64;
        if let Some((calls_there, sharers)) = groups.iter_mut().min_by_key(|group| added_cost(group)) {
            *calls_there += calls;
            sharers.push(thread);
        }
    }
    groups.into_iter().map(|(_, sharers)| sharers).collect()
}
