//! What a plain host pays, in nanoseconds of a core unless said.
//!
//! The figures marked *measured* are from the `costs` example, on a Xeon under KVM with Linux 7.3 at 250 Hz.
//! `journal/decisions/late-hosts.md` has those runs, and the comparison with the lab.

use lanebreak_workload::{MS, US};

/// How long a sleeper takes to run on an idle core, at each quantile. Measured; the last two are of the worst run.
pub(super) const WAKING_NS: [(f64, u64); 7] = [
    (0.0, 24 * US),
    (0.1, 38 * US),
    (0.5, 57 * US),
    (0.9, 100 * US),
    (0.99, 168 * US),
    (0.999, 730 * US),
    (1.0, 4 * MS),
];
/// On crowded cores: all the time that a thread waits for a core between one sleep and the next. Measured with
/// `perf sched`, over the bulk threads of `pullers-2` on ten cores (`journal/decisions/why-the-simulator-flattered-a-controller.md`).
pub(super) const CROWDED_WAKING_NS: [(f64, u64); 8] = [
    (0.0, 5 * US),
    (0.1, 15 * US),
    (0.5, 54 * US),
    (0.9, 307 * US),
    (0.98, 921 * US),
    (0.99, 1_365 * US),
    (0.999, 11 * MS),
    (1.0, 42 * MS),
];
/// How many times as long all work takes there. The hosts of seven experiments used 2.3 to 4.3 times the simulator's time.
pub(super) const CROWDED_SLOWDOWN: f64 = 3.5;
/// A waking on a core that another thread has kept from going idle. Measured.
pub(super) const WARM_WAKING_NS: u64 = 12 * US;
/// What waking a thread costs its waker, and then the thread itself. The first is measured, and the second taken to
/// be the same.
pub(super) const WAKE_UP_NS: u64 = 20 * US;
/// The scheduler's tick. A thread that loses its core gets it back no sooner than the next one.
pub(super) const TICK_NS: u64 = 4 * MS;

/// A send and a read, beyond `packet_cost_ns`. Measured: the means of the slowest run.
pub(super) const SEND_NS: u64 = 3_700;
pub(super) const READ_NS: u64 = 1_000;
/// Copying and sealing or opening 1,000 bytes. One bulk thread receives 16 to 22 Gbit/s (`journal/runs/the-first-versions-figures.md`), and
/// the cipher alone takes 200 (`journal/decisions/the-cost-of-a-byte.md`).
pub(super) const SEND_KB_NS: u64 = 300;
pub(super) const READ_KB_NS: u64 = 400;
/// Spawning or resuming one of the application's tasks. An estimate.
pub(super) const TASK_NS: u64 = 2 * US;
/// How long a call holds its partition's lock, on either kind of host. It decides only how many partitions make calls.
pub(super) const LOCKED_CALL_NS: u64 = 2 * US;

/// A page's size, and what its first touch costs. Measured.
pub(super) const PAGE_BYTES: usize = 4 << 10;
pub(super) const PAGE_FAULT_NS: u64 = 2_100;

/// What Linux charges a socket for a batch beyond its bytes: an `sk_buff` and its shared info.
pub(super) const BATCH_OVERHEAD_BYTES: usize = 768;
