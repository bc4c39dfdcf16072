//! Switches for trials, which all processes of a machine draw alike every 40 ms. `lab/timeline/trials.py` names them.
#![allow(missing_docs, clippy::all, clippy::undocumented_unsafe_blocks)]
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub fn on(bit: u32) -> bool {
    static MASKS: OnceLock<[u64; 2]> = OnceLock::new();
    let [random, fixed] = *MASKS.get_or_init(|| {
        ["TRIAL_RANDOM", "TRIAL_ON"].map(|it| std::env::var(it).map_or(0, |it| it.parse().unwrap()))
    });
    if random >> bit & 1 == 0 {
        return fixed >> bit & 1 == 1;
    }
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &raw mut time) };
    let mut x = (time.tv_sec as u64 * 25 + time.tv_nsec as u64 / 40_000_000).wrapping_mul(0x9e3779b97f4a7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
    (x ^ x >> 31) >> bit & 1 == 1
}

/// Keeps this thread to the part of its cores that `choose` gives, whenever `mode` changes.
pub fn place(mode: u8, choose: impl FnOnce(&[usize], usize) -> Vec<usize>) {
    thread_local!(static MODE: Cell<u8> = const { Cell::new(0) });
    thread_local!(static NTH: Cell<Option<usize>> = const { Cell::new(None) });
    static THREADS: [AtomicUsize; 2] = [AtomicUsize::new(0), AtomicUsize::new(0)];
    if MODE.replace(mode) == mode {
        return;
    }
    let is_bulk = std::thread::current().name() == Some("lb-bulk");
    let nth = NTH.get().unwrap_or_else(|| THREADS[is_bulk as usize].fetch_add(1, Relaxed));
    NTH.set(Some(nth));
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        libc::sched_getaffinity(libc::getpid(), size_of_val(&set), &raw mut set);
        let all = Vec::from_iter((0..1024).filter(|&core| libc::CPU_ISSET(core, &set)));
        if mode != 0 {
            libc::CPU_ZERO(&mut set);
            choose(&all, nth).into_iter().for_each(|core| libc::CPU_SET(core, &mut set));
        }
        libc::sched_setaffinity(0, size_of_val(&set), &raw const set);
    }
}

pub fn worker(serves: bool) {
    thread_local!(static IS_WORKER: bool = std::thread::current().name() == Some("tokio-rt-worker"));
    thread_local!(static SHORT: Cell<bool> = const { Cell::new(false) });
    if IS_WORKER.with(|it| *it) {
        place(on(if serves { 8 } else { 7 }) as u8, |all, nth| vec![all[nth % all.len()]]);
        let short = on(if serves { 12 } else { 11 });
        match (SHORT.replace(short), short) {
            (false, true) => crate::shorten_time_slice(),
            (true, false) => crate::restore_time_slice(),
            _ => {}
        }
    }
}

pub fn preempt(does: bool) {
    thread_local!(static DOES: Cell<bool> = const { Cell::new(false) });
    if DOES.replace(does) != does {
        let mut it: libc::sched_attr = unsafe { std::mem::zeroed() };
        (it.size, it.sched_runtime) = (size_of_val(&it) as u32, 100_000);
        it.sched_policy = if does { libc::SCHED_OTHER } else { libc::SCHED_BATCH } as u32;
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const it, 0) };
    }
}

static LOG: std::sync::Mutex<Vec<[u64; 3]>> = std::sync::Mutex::new(Vec::new());
fn clock(id: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(id, &raw mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
pub fn record(took: std::time::Duration) {
    LOG.lock().unwrap().push([0, clock(libc::CLOCK_MONOTONIC), took.as_nanos() as u64]);
}
pub fn sample() {
    LOG.lock().unwrap().reserve(1 << 20);
    std::thread::spawn(|| loop {
        std::thread::sleep(std::time::Duration::from_nanos(40_000_000 - clock(libc::CLOCK_MONOTONIC) % 40_000_000));
        LOG.lock().unwrap().push([1, clock(libc::CLOCK_MONOTONIC), clock(libc::CLOCK_PROCESS_CPUTIME_ID)]);
    });
}
pub fn dump() {
    use zerocopy::IntoBytes;
    let _ = std::fs::write(format!("/dev/shm/slots/{}", std::process::id()), LOG.lock().unwrap().as_bytes());
}
