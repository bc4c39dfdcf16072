//! Ctrl-C during a run of the lab.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

/// Runs `work` with a flag that Ctrl-C or SIGTERM sets, so that it can end its processes and wait for them.
/// Afterwards those signals end this process, as they usually do. Call it once.
pub fn catching<T>(work: impl FnOnce(&AtomicBool) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let (asked, over) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, Arc::clone(&over))?;
        flag::register(signal, Arc::clone(&asked))?;
    }
    let result = work(&asked);
    over.store(true, SeqCst);
    result
}
