use lanebreak::Doubt;

use super::*;
use crate::timing::SILENCE;

const LOST: Failure = Failure::Unknown(Doubt::TimedOut);

/// The bytes that 100 s move, where a call of so many bytes takes so long.
fn moved(time_for: impl Fn(usize) -> Duration) -> f64 {
    let (mut pace, start, mut moved) = (Pace::default(), Instant::now(), 0);
    let mut now = start;
    while now - start < Duration::from_secs(100) {
        let (bytes, took) = (pace.batch_bytes(), time_for(pace.batch_bytes()).min(SILENCE));
        now += took;
        if took < SILENCE {
            pace.handle_answer(bytes, took, now);
            moved += bytes;
        } else {
            pace.handle_failure(&LOST, bytes, took, now);
        }
    }
    moved as f64
}

#[test]
fn a_link_of_any_rate_is_kept_busy_with_calls_that_end_in_time() {
    for bytes_a_second in [2e3, 3e4, 5e5, 1e7, 1e9] {
        let moved = moved(|bytes| Duration::from_secs_f64(bytes as f64 / bytes_a_second));
        assert!(moved > 90.0 * bytes_a_second, "{moved} at {bytes_a_second}");
    }
}

#[test]
fn where_only_short_calls_get_through_most_of_the_time_goes_to_those() {
    let moved = moved(|bytes| if bytes <= 8_000 { Duration::from_millis(1) } else { Duration::MAX });
    assert!(moved > 70.0 * 1_000.0 * 4_000.0, "{moved}");
}
