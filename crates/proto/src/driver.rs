//! Policy for whoever drives the lanes: how much a pass takes on, which thread takes it, and how late it may be.
//!
//! The library and the simulator both read it from here, so a change to it shows in both.

use std::time::Duration;

use crate::units::Time;

/// The most batches that one read takes from an express partition's socket.
pub const BATCHES_PER_READ: usize = 32;
/// The same while pages are due, whose batches are full.
pub const PAGE_BATCHES_PER_READ: usize = 4;
/// While a thread runs handlers, their answers wait this long at most for others that can leave with them.
pub const BATCH_TIME: Duration = Duration::from_micros(50);
/// How long a waiter polls. Waking a thread costs up to 100 us in a virtual machine, and a reply needs one waking
/// at its server.
pub const POLL_FOR: Duration = Duration::from_micros(200);
/// Sends that take longer than this are shared: twice what waking a thread takes in a virtual machine.
pub const SHARE_ABOVE: Duration = Duration::from_micros(150);
/// The same where the helpers are awake already.
const SHARE_ABOVE_IF_POLLING: Duration = Duration::from_micros(10);

/// A bulk pass reads and sends at most this many batches, so that neither direction waits long for the other.
pub const BULK_BATCHES_PER_PASS: usize = 2;
/// It makes at most this many grants, and leaves the rest for the next.
pub const GRANTS_PER_PASS: usize = 32;

/// Eight of each kind carry about 300,000 calls a second each way (`journal/decisions/the-hottest-host.md`).
pub const MAX_EXPRESS_PARTITIONS: usize = 8;
/// Most of a call's work is done without its partition's lock, so one partition keeps this many threads busy. With a partition for each,
/// a call costs 6 to 19% more (`journal/decisions/the-driver-of-bundles.md`).
pub const THREADS_PER_PARTITION: usize = 2;
/// Load is averaged over this long.
pub const LOAD_WINDOW: Duration = Duration::from_millis(10);
/// The part of the time for which a calling partition's lock should be held at most. Its one reader spends about as
/// much again in the kernel.
const MAX_LOCK_LOAD: f64 = 0.25;
/// A calling partition stays in use for this long after it was last needed, which keeps its sessions warm.
const KEEP_FOR: Duration = Duration::from_secs(5);

/// How many express partitions of each kind an endpoint has, if so many `threads` may want one.
pub fn express_partitions(threads: usize) -> usize {
    threads.next_power_of_two().min(MAX_EXPRESS_PARTITIONS)
}

/// Which of `each` calling partitions takes a call that is expected to move a page, given how many calls each has `open`.
///
/// Pages keep to the upper half, so that no step queues behind them. A `peer`'s stay together while that is not much less even,
/// since they then share sends.
pub fn page_partition(each: usize, peer: usize, open: impl Fn(usize) -> usize) -> usize {
    let upper = each / 2..each;
    let (home, least) =
        (upper.start + peer % upper.len(), upper.min_by_key(|&index| open(index)).unwrap_or(0));
    if open(home) <= 2 * open(least) { home } else { least }
}

/// Which of the endpoint's own `threads` looks after a partition, among `each` that call and `each` that serve.
/// A calling and a serving partition of the same rank go together.
pub fn thread_of(partition: usize, each: usize, threads: usize) -> usize {
    partition % each % threads
}

/// Whether other threads should help with a pass's `sends`, which take `per_send` each.
pub fn shares_sends(sends: usize, per_send: Duration, helpers_poll: bool) -> bool {
    per_send * sends.saturating_sub(1) as u32
        > if helpers_poll { SHARE_ABOVE_IF_POLLING } else { SHARE_ABOVE }
}

/// How many calling partitions take new calls.
///
/// One is the cheapest and learns the fastest, since all sessions and all replies are in one place. So more are used
/// only where one would be a queue.
#[derive(Default)]
pub struct CallerLoad {
    since: Time,
    busy_ns: u64,
    needed_at: Time,
    in_use: usize,
}

impl CallerLoad {
    /// Returns how many of `each` to use, if a window has ended. `busy_ns` is the time for which their locks have been
    /// held so far, added up.
    pub fn balance(&mut self, now: Time, each: usize, busy_ns: impl FnOnce() -> u64) -> Option<usize> {
        if now < self.since + LOAD_WINDOW {
            return None;
        }
        let busy_ns = busy_ns();
        let load = (busy_ns - self.busy_ns) as f64 / (now - self.since).as_nanos() as f64;
        (self.since, self.busy_ns) = (now, busy_ns);
        let needed = ((load / MAX_LOCK_LOAD).ceil() as usize).clamp(1, each);
        if needed >= self.in_use || now >= self.needed_at + KEEP_FOR {
            (self.needed_at, self.in_use) = (now, needed);
        }
        Some(self.in_use)
    }
}

#[cfg(test)]
#[path = "driver_tests.rs"]
mod tests;
