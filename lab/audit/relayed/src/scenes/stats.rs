//! `stats()` is at most a millisecond old, even if the lanes have gone to sleep since.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{bind, echoing};

const LOOKS: u64 = 300;
const AGE: Duration = Duration::from_millis(1);
/// A lane that is kept off its core cannot publish. That may spoil one look in twenty, but not for longer than this.
const SLACK: Duration = Duration::from_millis(50);

pub fn stats_are_fresh(spoilt: bool) -> Result<String> {
    let (server, caller) = (bind(echoing())?, bind(echoing())?);
    let (mut stale, mut calls, mut long_bytes) = (0, 0, 0);
    for look in 0..LOOKS {
        let before = [caller.stats(), server.stats()];
        let length = if look % 2 == 0 { 100 } else { 100_000 };
        for _ in 0..=look % 3 {
            caller.call(server.address(), "echo", vec![0; length]).wait()?;
            calls += 1;
            long_bytes += length.saturating_sub(1_500) as u64;
        }
        let is_fresh_after = |wait| {
            sleep(wait);
            let [ours, theirs] = if spoilt { before.clone() } else { [caller.stats(), server.stats()] };
            [ours.counters.calls_ok, theirs.counters.requests_dispatched] == [calls; 2]
                && ours.unfinished_calls == 0
                && [ours, theirs].iter().all(|stats| stats.counters.bulk_bytes_received >= long_bytes)
        };
        if !is_fresh_after(AGE) {
            stale += 1;
            ensure!(is_fresh_after(SLACK), "still stale after {SLACK:?}");
        }
        sleep(Duration::from_millis(look % 7));
    }
    ensure!(stale <= LOOKS / 20, "{stale} of {LOOKS} looks were stale");
    Ok(format!("{stale} of {LOOKS} looks were stale after {AGE:?}"))
}
