//! The fault `busy`: an ordinary thread on each of a host's cores, which wants a share of that core.
//!
//! A core that several hosts may use still has one such thread, which wants the largest of their shares.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::placement::{Seat, Waiting};

/// A thread works for its share of this, and then sleeps for the rest, if any is left.
const PERIOD: Duration = Duration::from_millis(10);
/// A longer gap between two looks at the clock means that the thread did not have the core.
const LONGEST_LOOK: Duration = Duration::from_micros(10);
/// In place of the work that a thread wants, tells it to end.
const END: u64 = u64::MAX;

pub struct BusyCores {
    /// For each host that a fault will hit, its cores and the percentage in force.
    hosts: BTreeMap<usize, (Vec<usize>, f64)>,
    workers: BTreeMap<usize, Worker>,
}

impl BusyCores {
    /// Starts a thread, asleep, on each core of these hosts.
    pub fn start(cores_by_host: impl Iterator<Item = (usize, Vec<usize>)>) -> io::Result<Self> {
        let hosts = BTreeMap::from_iter(cores_by_host.map(|(host, cores)| (host, (cores, 0.0))));
        let cores = BTreeSet::from_iter(hosts.values().flat_map(|(cores, _)| cores.clone()));
        let workers = cores.into_iter().map(|core| Ok((core, Worker::start(core)?)));
        Ok(Self { hosts, workers: workers.collect::<io::Result<_>>()? })
    }

    /// Has others want so many percent of the cores of each of these hosts.
    pub fn set(&mut self, percents: &[(usize, f64)]) {
        for (host, percent) in percents {
            self.hosts.get_mut(host).expect("the faults were known at the start").1 = *percent;
        }
        for (core, worker) in &self.workers {
            let percents = self.hosts.values().filter(|(cores, _)| cores.contains(core));
            let percent = percents.map(|&(_, percent)| percent).fold(0.0, f64::max);
            worker.tell(PERIOD.mul_f64(percent / 100.0).as_nanos() as u64);
        }
    }
}

/// One core's thread. It ends when this is dropped.
struct Worker {
    /// How long it wants to work in each period.
    wanted_ns: Arc<AtomicU64>,
    thread: JoinHandle<()>,
}

impl Worker {
    fn start(core: usize) -> io::Result<Self> {
        let wanted_ns = Arc::<AtomicU64>::default();
        let told = Arc::clone(&wanted_ns);
        let thread = thread::Builder::new().name(format!("busy {core}")).spawn(move || {
            Seat { cores: vec![core], waiting: Waiting::Sleeps }.take();
            // Cores that all worked at the same moments would leave a woken thread nowhere to go.
            let mut period = PERIOD.mul_f64((core as f64 * 0.618).fract());
            loop {
                match told.load(Relaxed) {
                    END => return,
                    0 => thread::park(),
                    ns => {
                        let began = Instant::now();
                        work(Duration::from_nanos(ns), || told.load(Relaxed) == ns);
                        if let Some(rest) = period.checked_sub(began.elapsed()) {
                            thread::sleep(rest);
                        }
                        period = PERIOD;
                    }
                }
            }
        })?;
        Ok(Self { wanted_ns, thread })
    }

    fn tell(&self, wanted_ns: u64) {
        self.wanted_ns.store(wanted_ns, Relaxed);
        self.thread.thread().unpark();
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.tell(END);
    }
}

/// Uses `amount` of processor time, with no system call: asking the kernel for the thread's own clock would let the
/// scheduler preempt it between ticks, as it cannot a thread that computes.
fn work(mut amount: Duration, is_wanted: impl Fn() -> bool) {
    let mut looked = Instant::now();
    while !amount.is_zero() && is_wanted() {
        let now = Instant::now();
        amount = amount.saturating_sub((now - looked).min(LONGEST_LOOK));
        looked = now;
    }
}

#[cfg(test)]
#[path = "busy_tests.rs"]
mod tests;
