use super::{CallerLoad, Time};

const MS: u64 = 1_000_000;

#[test]
fn calling_partitions_are_opened_at_once_and_left_only_after_seconds() {
    let mut load = CallerLoad::default();
    let mut in_use = |now_ms, busy_ms| load.balance(Time(now_ms * MS), 4, || busy_ms * MS);
    assert_eq!([in_use(10, 2), in_use(15, 7), in_use(20, 9)], [Some(1), None, Some(3)]);
    assert_eq!([in_use(30, 29), in_use(5_000, 29), in_use(5_030, 29)], [Some(4), Some(4), Some(1)]);
}
