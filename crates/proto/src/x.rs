#![allow(missing_docs)]
use std::sync::{LazyLock, Mutex};
use std::collections::BTreeMap;
pub fn get(name: &str) -> Option<f64> {
    std::env::var("X").ok()?.split(',').find_map(|w| { let (n, v) = w.split_once(':').unwrap_or((w, "1")); (n == name).then(|| v.parse().unwrap()) })
}
#[macro_export]
macro_rules! x { ($n:literal) => {{ static V: std::sync::LazyLock<Option<f64>> = std::sync::LazyLock::new(|| $crate::x::get($n)); *V }} }
pub static ON: LazyLock<bool> = LazyLock::new(|| get("all").is_some() || get("trace").is_some() && std::env::args().any(|a| a == format!("seed={}", get("trace").unwrap() - 1.0) || a == "me=0"));
static T: Mutex<(u64, BTreeMap<&'static str, (f64, f64)>)> = Mutex::new((0, BTreeMap::new()));
pub fn note(now: crate::Time, name: &'static str, v: f64) {
    if !*ON { return }
    let mut t = T.lock().unwrap();
    if now.0 / 500_000_000 > t.0 {
        let line: String = std::mem::take(&mut t.1).iter().map(|(k, (n, s))| if *s == 0.0 && k.starts_with('#') { format!(" {k}={n}") } else { format!(" {k}={:.0}", s / n) }).collect();
        eprintln!("{:.1}{line}", t.0 as f64 / 2.0);
        t.0 = now.0 / 500_000_000;
    }
    let e = t.1.entry(name).or_default(); e.0 += 1.0; e.1 += v;
}
pub fn ms(now: crate::Time, name: &'static str, v: std::time::Duration) { note(now, name, v.as_secs_f64() * 1e3) }
pub fn reset() { *T.lock().unwrap() = Default::default(); }
