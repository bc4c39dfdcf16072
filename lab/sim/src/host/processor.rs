//! A plain host's cores, and what keeps a thread from running on them. A tuned host has no such thing.
//!
//! - A thread that has gone to sleep takes a while to wake.
//! - On crowded cores that has a long tail, and all work is slower. A quota stops every thread at once.
//! - A piece of work takes the core that is free first, and is not interrupted. A bulk thread gives way, so only other
//!   bulk threads wait for it, and for as much longer as others have used its core meanwhile.
//! - Beside the other threads of a `busy` fault, a thread gets its fair share as in Linux's EEVDF. Running makes its
//!   *lag* negative. A thread with negative lag, on waking or at a tick, waits for the next tick, and that wait is
//!   credited to its lag.

use fastrand::Rng;
use lanebreak_workload::Quota;

use super::costs::{CROWDED_SLOWDOWN, CROWDED_WAKING_NS, TICK_NS, WAKE_UP_NS, WAKING_NS, WARM_WAKING_NS};

pub(super) struct Processor {
    cores: Vec<Core>,
    /// How much of each core other threads want, from 0 to 1.
    pub busy_share: f64,
    pub is_crowded: bool,
    pub quota: Option<Quota>,
    /// By the host's own threads.
    pub spent_ns: u64,
    /// Hosts do not tick together.
    tick_phase_ns: u64,
    rng: Rng,
}

/// When a core has finished the work that it has been given.
#[derive(Clone, Copy, Default)]
struct Core {
    free_ns: u64,
    /// But for that of threads which give way.
    offered_ns: u64,
}

/// What the scheduler knows of one thread.
#[derive(Default)]
pub(super) struct Schedule {
    /// It cannot go on before this.
    pub ready_ns: u64,
    /// While it has no work: since when, and until when it polls. After that it is asleep.
    resting_ns: Option<(u64, u64)>,
    /// When the scheduler next looks at its lag.
    review_ns: u64,
    /// `None` until it has met a busy core.
    lag_ns: Option<i64>,
    gives_way: bool,
}

impl Schedule {
    pub fn new(gives_way: bool) -> Self {
        Self { gives_way, ..Self::default() }
    }

    pub fn is_asleep(&self, now_ns: u64) -> bool {
        self.resting_ns.is_some_and(|(_, polls_until_ns)| now_ns > polls_until_ns)
    }
}

impl Processor {
    pub fn new(cores: usize, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        Self {
            cores: vec![Core::default(); cores],
            busy_share: 0.0,
            is_crowded: false,
            quota: None,
            spent_ns: 0,
            tick_phase_ns: rng.u64(..TICK_NS),
            rng,
        }
    }

    /// The thread has work. Returns when to ask again, unless it may run now.
    pub fn delay(&mut self, thread: &mut Schedule, now_ns: u64) -> Option<u64> {
        if let Some(until_ns) = self.quota.as_mut().and_then(|quota| quota.stops_until(now_ns, self.spent_ns))
        {
            thread.ready_ns = thread.ready_ns.max(until_ns);
        }
        if now_ns >= thread.ready_ns {
            let was_asleep = thread.is_asleep(now_ns);
            if let Some((since_ns, polls_until_ns)) = thread.resting_ns.take() {
                self.spent_ns += polls_until_ns.min(now_ns).saturating_sub(since_ns);
            }
            if was_asleep {
                self.wake(thread, now_ns);
            } else if self.busy_share > 0.0 && now_ns >= thread.review_ns {
                self.review(thread, now_ns);
            }
        }
        Some(thread.ready_ns).filter(|&ready_ns| ready_ns > now_ns)
    }

    /// The thread does a piece of work, once it has a core. Returns when it has finished.
    pub fn spend(&mut self, thread: &mut Schedule, now_ns: u64, work_ns: u64) -> u64 {
        let work_ns = if self.is_crowded { (work_ns as f64 * CROWDED_SLOWDOWN) as u64 } else { work_ns };
        let wanted_ns = now_ns.max(thread.ready_ns);
        let start_ns =
            |core: &Core| wanted_ns.max(if thread.gives_way { core.free_ns } else { core.offered_ns });
        let core = self.cores.iter_mut().min_by_key(|core| (start_ns(core), core.free_ns));
        let core = core.expect("a host has a core");
        let began_ns = start_ns(core);
        thread.ready_ns = began_ns + work_ns;
        core.free_ns = core.free_ns.max(began_ns) + work_ns;
        if !thread.gives_way {
            core.offered_ns = thread.ready_ns;
        }
        thread.lag_ns.iter_mut().for_each(|lag_ns| *lag_ns -= (work_ns as f64 * self.busy_share) as i64);
        self.spent_ns += work_ns;
        thread.ready_ns
    }

    /// The thread is out of work. It polls for `poll_ns` if it can have a core to itself, and then sleeps.
    pub fn rest(&self, thread: &mut Schedule, now_ns: u64, poll_ns: u64) {
        let may_poll = self.busy_share == 0.0 && self.cores.len() > 1;
        let since_ns = now_ns.max(thread.ready_ns);
        thread.resting_ns = Some((since_ns, since_ns + if may_poll { poll_ns } else { 0 }));
    }

    fn wake(&mut self, thread: &mut Schedule, now_ns: u64) {
        let is_warm = self.rng.f64() < self.busy_share || self.cores.iter().all(|core| core.free_ns > now_ns);
        let waking_ns = if is_warm { WARM_WAKING_NS } else { self.draw_waking_ns() };
        let work_ns = waking_ns.min(WAKE_UP_NS);
        self.spend(thread, now_ns, work_ns);
        thread.ready_ns = thread.ready_ns.max(now_ns + waking_ns);
        thread.review_ns = 0;
    }

    fn review(&mut self, thread: &mut Schedule, now_ns: u64) {
        let to_tick_ns = TICK_NS - (now_ns + self.tick_phase_ns) % TICK_NS;
        thread.review_ns = now_ns + to_tick_ns;
        let lag_ns = thread.lag_ns.get_or_insert_with(|| self.rng.i64(0..TICK_NS as i64));
        if *lag_ns < 0 {
            *lag_ns += to_tick_ns as i64;
            thread.ready_ns = thread.review_ns;
        }
    }

    /// Interpolates in logarithm between the measured quantiles.
    fn draw_waking_ns(&mut self) -> u64 {
        let quantile = self.rng.f64();
        let table = if self.is_crowded { &CROWDED_WAKING_NS[..] } else { &WAKING_NS };
        let above = table.partition_point(|&(at, _)| at <= quantile);
        let [(from, least_ns), (to, most_ns)] = [table[above - 1], table[above]];
        (least_ns as f64 * (most_ns as f64 / least_ns as f64).powf((quantile - from) / (to - from))) as u64
    }
}

#[cfg(test)]
#[path = "processor_tests.rs"]
mod tests;
