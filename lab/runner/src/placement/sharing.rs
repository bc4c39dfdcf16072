//! Who shares a core with whom.
//!
//! A visit that needs a yielding thread waits for the other threads on its core to take their turns, so a core
//! costs its visits times its threads. Keeping the sum of that small leaves busy threads alone and crowds the
//! light ones together.
//!
//! But a step waits for its slowest call, and so for the most crowded core. Where hundreds of light threads would
//! be left with a few cores, the busy ones move closer together to make room.

/// More threads than this on one core are a crowd.
const CROWD: usize = 12;
/// A visit to a thread in a crowd costs about this many to a busy one, in cold caches and in waiting for its turn.
const CROWDED_VISIT_COST: u64 = 6;

/// Like [`share`], but if that leaves a crowd, the threads that are light get cores in proportion to their work.
pub fn share_with_crowd<T: Copy>(
    threads: &[(T, u64)],
    is_light: impl Fn(&(T, u64)) -> bool,
    cores: usize,
) -> Vec<Vec<T>> {
    let groups = share(threads, cores);
    let crowded_cores = groups.iter().filter(|sharers| sharers.len() > CROWD).count();
    let (light, busy): (Vec<_>, Vec<_>) = threads.iter().copied().partition(is_light);
    let visits = |threads: &[(T, u64)]| threads.iter().map(|&(_, visits)| visits).sum::<u64>();
    let light_work = CROWDED_VISIT_COST * visits(&light);
    let deserved = (cores as f64 * light_work as f64 / (light_work + visits(&busy)) as f64).round() as usize;
    let light_cores = deserved.min(light.len().div_ceil(CROWD)).min(cores.saturating_sub(1));
    if crowded_cores == 0 || light_cores <= crowded_cores {
        return groups;
    }
    let mut groups = share(&busy, cores - light_cores);
    groups.extend(share(&light, cores - groups.len()));
    groups
}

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
