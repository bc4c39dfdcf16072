//! A trial's stopwatch.
#![allow(missing_docs)]
use std::{cell::Cell, sync::{Arc, Mutex, LazyLock, atomic::{AtomicU64, Ordering::Relaxed}}, time::Instant};
type Log = Arc<Mutex<Vec<(&'static str, u64)>>>;
static ALL: Mutex<Vec<Log>> = Mutex::new(Vec::new());
static ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);
pub static LATEST: AtomicU64 = AtomicU64::new(0);
thread_local! { static LOG: Log = { let l = Arc::new(Mutex::new(Vec::with_capacity(1 << 20))); ALL.lock().unwrap().push(l.clone()); l }; pub static T0: Cell<u64> = const { Cell::new(0) }; }
pub fn at(i: Instant) -> u64 { (i - *ZERO).as_nanos() as u64 }
pub fn now() -> u64 { at(Instant::now()) }
pub fn rec(name: &'static str, ns: u64) { if LATEST.load(Relaxed) > 0 { LOG.with(|l| l.lock().unwrap().push((name, ns))) } }
pub fn mark(name: &'static str) { if T0.get() > 0 { rec(name, now() - T0.get()) } }
pub fn since_latest(name: &'static str) { rec(name, now().saturating_sub(LATEST.load(Relaxed))) }
pub fn dump() {
    let mut by = std::collections::BTreeMap::<_, Vec<u64>>::new();
    for l in ALL.lock().unwrap().iter() { for &(n, v) in l.lock().unwrap().iter() { by.entry(n).or_default().push(v) } }
    let steps = by.get("1start").map_or(1, Vec::len) as f64;
    for (n, mut v) in by { v.sort(); let p = |q: usize| v[v.len() * q / 100] / 1000; let k = v.len() as f64 / steps;
        if (k - 1.0).abs() < 0.05 { eprint!("{n} {}; ", p(50)) } else { eprint!("{n} x{k:.1} {}/{}/{}; ", p(8), p(50), p(92)) } }
    eprintln!();
}
