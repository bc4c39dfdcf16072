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
