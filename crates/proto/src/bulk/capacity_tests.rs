use super::*;
use crate::bulk::plan::PLAN_EVERY;

/// Rule A3.
#[test]
fn the_further_a_link_is_below_its_stated_rate_the_less_of_it_is_depended_on() {
    let mut capacity = Capacity::default();
    for count in 0..100 {
        capacity.sample(Time(0) + PLAN_EVERY * count, 6_000 * u64::from(count));
    }
    let dependable_bytes = |stated_bytes: Option<usize>| {
        let stated = stated_bytes.map(|bytes| Rate::of(bytes, PLAN_EVERY));
        capacity.dependable(stated).unwrap().bytes_in(PLAN_EVERY).next_multiple_of(10)
    };
    let stated = [Some(5_000), Some(6_000), Some(7_200), Some(60_000), None];
    assert_eq!(stated.map(dependable_bytes), [6_000, 6_000, 5_000, 3_000, 3_000]);
}

/// Rule A3.
#[test]
fn a_marked_link_may_yet_give_twice_what_it_has_but_no_more_than_is_stated() {
    let best_bytes = |marks_each: u64, stated_bytes: Option<usize>| {
        let mut capacity = Capacity::default();
        for count in 0..100 {
            capacity.sample(Time(0) + PLAN_EVERY * count, 6_000 * u64::from(count));
            capacity.count_marks(marks_each * u64::from(count));
        }
        let stated = stated_bytes.map(|bytes| Rate::of(bytes, PLAN_EVERY));
        capacity.best(stated).unwrap().bytes_in(PLAN_EVERY).next_multiple_of(10)
    };
    let stated = [Some(6_000), Some(10_000), Some(60_000), None];
    assert_eq!(stated.map(|stated| best_bytes(1, stated)), [6_000, 9_000, 12_000, 6_000]);
    assert_eq!(stated.map(|stated| best_bytes(0, stated)), [6_000; 4]);
}
