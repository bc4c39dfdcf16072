//! The switch's clock: `CLOCK_MONOTONIC`, which every process on the machine shares.

use std::time::Duration;

use nix::time::ClockId;

pub(crate) fn now_ns() -> u64 {
    let now = ClockId::CLOCK_MONOTONIC.now().expect("Linux has a monotonic clock");
    Duration::from(now).as_nanos() as u64
}
