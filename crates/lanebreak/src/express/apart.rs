//! Trial.
use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::AtomicU64;
use std::sync::{LazyLock, Mutex};

use lanebreak_udp::{affinity, set_affinity, this_core, turn};

use super::Partition;

static TAKEN: AtomicU64 = AtomicU64::new(0);
thread_local!(static IS_SEATED: Cell<bool> = const { Cell::new(false) });

pub struct Seat(u64);

pub fn seat() -> Option<Seat> {
    if IS_SEATED.replace(true) {
        return None;
    }
    let taken = TAKEN.load(SeqCst);
    if turn!("HOP") > 0 && taken & 1 << this_core() != 0 {
        let own = affinity();
        if own & !taken != 0 {
            let target = 1 << (own & !taken).trailing_zeros();
            TAKEN.fetch_or(target, SeqCst);
            set_affinity(target);
            set_affinity(own);
            return Some(Seat(target));
        }
    }
    let bit = 1 << this_core();
    Some(Seat(bit & !TAKEN.fetch_or(bit, SeqCst)))
}

impl Drop for Seat {
    fn drop(&mut self) {
        IS_SEATED.set(false);
        TAKEN.fetch_and(!self.0, SeqCst);
    }
}

static CALLED: AtomicU64 = AtomicU64::new(0);
static JOBS: [Mutex<Option<Partition>>; 64] = [const { Mutex::new(None) }; 64];
static POOL: LazyLock<Vec<(usize, std::thread::Thread)>> = LazyLock::new(|| {
    let own = affinity();
    let start = |core: usize| {
        let run = move || {
            set_affinity(own & 0x1111_1111_1111_1111 << core);
            let mut policy = 9;
 loop {
 let wanted = turn!("SBATCH"); if std::mem::replace(&mut policy, wanted) != wanted { lanebreak_udp::set_policy(3 * wanted, 100) }
                let job = JOBS[core].lock().unwrap().take();
                if let Some(partition) = job {
                    IS_SEATED.set(true);
                    partition.send_shared();
                    CALLED.fetch_and(!(1 << core), SeqCst);
                }
                std::thread::park();
            }
        };
        (core, std::thread::Builder::new().name("lb-send".into()).spawn(run).unwrap().thread().clone())
    };
    (0..4).rev().filter(|core| own & 0x1111_1111_1111_1111 << core != 0).map(start).collect()
});

pub fn call_pool(partition: &Partition, count: u64) {
    if count == 0 {
        return;
    }
    let busy = CALLED.load(SeqCst) | 1 << this_core() % 4;
    for (core, thread) in POOL.iter().filter(|(core, _)| busy & 1 << core == 0).take(1 + count as usize) {
        CALLED.fetch_or(1 << core, SeqCst);
        *JOBS[*core].lock().unwrap() = Some(partition.clone());
        thread.unpark();
    }
}
