use super::*;

fn us(count: u64) -> Time {
    Time(count * 1_000)
}

#[test]
fn a_lane_sleeps_at_once_after_sparse_work_and_polls_amid_dense_work() {
    let mut lane = Wakefulness::new();
    lane.worked(us(1_000));
    assert!(!lane.should_poll(us(1_010)));
    lane.worked(us(1_100));
    assert!(lane.should_poll(us(1_240)) && !lane.should_poll(us(1_250)));
}

#[test]
fn work_that_is_expected_is_polled_for_whatever_comes_first() {
    let mut lane = Wakefulness::new();
    lane.expect_work_at(us(1_400));
    lane.worked(us(1_000));
    lane.worked(us(1_010));
    assert!(lane.should_poll(us(1_500)));
}

#[test]
fn a_lane_that_lost_its_core_by_yielding_does_not_poll_for_a_while() {
    let mut lane = Wakefulness::new();
    lane.expect_work_at(us(200_000));
    lane.yielded(us(1_000), Duration::from_micros(30));
    assert!(lane.should_poll(us(1_030)));
    lane.yielded(us(2_000), Duration::from_millis(3));
    assert!(!lane.should_poll(us(5_000)) && lane.should_poll(us(102_000)));
}

#[test]
fn a_lane_knows_when_it_will_sleep() {
    let mut lane = Wakefulness::new();
    lane.worked(us(1_000));
    assert!(lane.sleeps_at() <= us(1_000));
    lane.worked(us(1_100));
    assert_eq!(lane.sleeps_at(), us(1_250));
    lane.yielded(us(1_100), CROWDED_YIELD * 2);
    assert!(lane.sleeps_at() <= us(1_100));
}
