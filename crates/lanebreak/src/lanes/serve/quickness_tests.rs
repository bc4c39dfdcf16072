use super::*;

fn after_quick_runs(bytes: usize, runs: usize) -> Quickness {
    let quickness = Quickness::default();
    (0..runs).for_each(|_| quickness.record(bytes, BATCH_TIME / 2));
    quickness
}

#[test]
fn a_handler_is_quick_after_sixteen_quick_runs_and_until_a_slow_one() {
    assert!(!after_quick_runs(16_000, 15).is_quick(16_000));
    let quickness = after_quick_runs(16_000, 16);
    assert!(quickness.is_quick(16_000));
    quickness.record(16_000, BATCH_TIME);
    assert!(!quickness.is_quick(16_000));
}

#[test]
fn quick_runs_say_nothing_of_a_much_longer_request() {
    assert!(!after_quick_runs(16_000, 100).is_quick(32_000));
}

#[test]
fn no_handler_of_a_very_long_request_is_quick() {
    let quick =
        [MAX_BYTES, MAX_BYTES + 1, 64 << 20].map(|bytes| after_quick_runs(bytes, 100).is_quick(bytes));
    assert_eq!(quick, [true, false, false]);
}
