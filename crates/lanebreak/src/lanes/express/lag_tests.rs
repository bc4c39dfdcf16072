use lanebreak_proto::reading::{grace, lease};

use super::*;

#[test]
fn after_a_hold_up_5000_prompt_reads_bring_the_takeover_back_to_4_ms() {
    let (lag, gaps, mut now) = (Lag::default(), Gaps::default(), Time(0));
    let mut takeover_after = |reads, gap| {
        for _ in 0..reads {
            now = now + gap;
            lag.on_read(gap);
            gaps.on_read(now);
        }
        lease(true, lag.mean(), gaps.longest(), Duration::ZERO) + grace(lag.mean())
    };
    assert!(takeover_after(1, LEASE) > LEASE);
    assert!(takeover_after(5_000, Duration::from_micros(100)) <= Duration::from_millis(4));
}
