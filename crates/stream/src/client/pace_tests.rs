use super::*;
use crate::timing::SILENCE;
use crate::wire::NO_PLACE;

const LOST: Failure = Failure::Unknown(Doubt::TimedOut);
const REFUSED: Failure = Failure::NotExecuted(NO_PLACE);

/// The bytes that 100 s move, where a call of so many bytes takes so long.
fn moved(time_for: impl Fn(usize) -> Duration) -> f64 {
    let (mut pace, start, mut moved) = (Pace::new(STALL_LIMIT), Instant::now(), 0);
    let mut now = start;
    while now - start < Duration::from_secs(100) {
        let (bytes, took) = (pace.part_bytes(), time_for(pace.part_bytes()).min(SILENCE));
        now += took;
        if took < SILENCE {
            pace.handle_answer(bytes, took, now);
            moved += bytes;
        } else {
            pace.handle_failure(&LOST, bytes, took, now).unwrap();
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

#[test]
fn only_an_answer_renews_the_limit_and_only_a_loss_uses_it_up() {
    let (mut pace, now) = (Pace::new(STALL_LIMIT), Instant::now());
    let fail = |pace: &mut Pace, failure, took| pace.handle_failure(failure, SHORTEST_BYTES, took, now);
    fail(&mut pace, &LOST, STALL_LIMIT - SILENCE).unwrap();
    pace.handle_answer(1, SILENCE, now);
    fail(&mut pace, &LOST, STALL_LIMIT - SILENCE).unwrap();
    fail(&mut pace, &REFUSED, 100 * STALL_LIMIT).unwrap();
    assert_eq!(fail(&mut pace, &LOST, SILENCE), Err(Failure::Unknown(Doubt::Stalled)));
}

#[test]
fn an_idle_stream_keeps_the_length_of_its_parts() {
    let mut pace = Pace::new(STALL_LIMIT);
    for (bytes, took) in [(0, HOLD), (0, IDLE_HOLD), (0, IDLE_HOLD), (10, IDLE_HOLD)] {
        pace.handle_pulled(bytes, took, Instant::now());
    }
    assert_eq!(pace.part_bytes(), WHOLE_FIRST_BYTES);
}
