//! A number that one process raises and others wait for.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};
use zerocopy::FromBytes;

#[derive(FromBytes)]
pub struct Level(AtomicU32);

impl Level {
    /// Back to 0, which nobody waits for.
    pub fn reset(&self) {
        self.0.store(0, Release);
    }

    pub fn raise(&self, level: impl Into<u32>) {
        self.0.fetch_max(level.into(), Release);
        let _ = futex::wake(&self.0, Flags::empty(), i32::MAX as u32);
    }

    pub fn has_reached(&self, level: impl Into<u32>) -> bool {
        self.0.load(Acquire) >= level.into()
    }

    /// Sleeps until it has reached `level`.
    pub fn wait_for(&self, level: impl Into<u32> + Copy) {
        while !self.wait_briefly_for(level, Duration::from_secs(1)) {}
    }

    /// Sleeps until it changes, for `timeout` at most, and says whether it has reached `level`.
    pub fn wait_briefly_for(&self, level: impl Into<u32> + Copy, timeout: Duration) -> bool {
        let seen = self.0.load(Acquire);
        if seen < level.into() {
            // Every error means the same: look again.
            let _ = futex::wait(&self.0, Flags::empty(), seen, Timespec::try_from(timeout).ok().as_ref());
        }
        self.has_reached(level)
    }
}
