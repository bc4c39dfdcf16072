//! TRIAL: explicit credits, by Breakwater's law for the pool. The pool is the process's, and is split evenly among its callers.

use std::sync::Mutex;
use std::time::Duration;

use crate::express::bundles::caller::gate::K;
use crate::units::Time;

/// The pool, its callers, and when it last changed.
static POOL: Mutex<(f32, f32, Time)> = Mutex::new((0.0, 1.0, Time(0)));

pub fn count_callers(callers: usize) {
    if K.credits > 0.0 {
        POOL.lock().unwrap().1 = callers.max(1) as f32;
    }
}

pub fn grant(now: Time, delay: Duration) -> Duration {
    if K.credits == 0.0 {
        return Duration::ZERO;
    }
    let (pool, callers, changed_at) = &mut *POOL.lock().unwrap();
    if *pool == 0.0 {
        *pool = 256.0;
    }
    // Breakwater changes its pool once in a round trip of tens of microseconds, for a target of about ten round trips.
    if (now - *changed_at).as_secs_f32() >= K.credits / 10.0 {
        let excess = delay.as_secs_f32() / K.credits - 1.0;
        *pool = if excess < 0.0 { (*pool + (*pool / 50.0).max(1.0)).min(20_000.0) } else { (*pool * (1.0 - 0.02 * excess).max(0.5)).max(1.0) };
        *changed_at = now;
    }
    Duration::from_secs_f32(*pool / *callers / 1e3)
}
