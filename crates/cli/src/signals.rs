//! Dying of a signal. The kernel spares a container's first process all signals that it does not catch, so that one exits instead,
//! with the code by which a shell reports the signal.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::flag;

fn is_spared() -> bool {
    std::process::id() == 1
}

/// The process outlives the first of `signals` that comes, and dies of the second.
pub fn die_of_the_second(signals: &[i32]) -> io::Result<()> {
    let stopping = Arc::<AtomicBool>::default();
    for &signal in signals {
        match is_spared() {
            true => flag::register_conditional_shutdown(signal, 128 + signal, stopping.clone())?,
            false => flag::register_conditional_default(signal, stopping.clone())?,
        };
        flag::register(signal, stopping.clone())?;
    }
    Ok(())
}

pub fn die_of(signal: i32) -> ! {
    if !is_spared() {
        let _ = signal_hook::low_level::emulate_default_handler(signal);
    }
    std::process::exit(128 + signal)
}
