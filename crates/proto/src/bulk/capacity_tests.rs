use super::*;
use crate::bulk::plan::PLAN_EVERY;

/// Rule A3.
#[test]
fn the_dependable_rate_follows_a_lasting_dip_but_not_a_short_one_or_cold_memory() {
    let (mut capacity, mut now, mut total) = (Capacity::default(), Time(0), 0);
    let mut carry = |capacity: &mut Capacity, samples, bytes| {
        for _ in 0..samples {
            (now, total) = (now + PLAN_EVERY, total + bytes);
            capacity.sample(now, total);
        }
        capacity.dependable()
    };
    let [fast, slow] = [9_000, 3_000].map(|bytes| Some(Rate::of(bytes, PLAN_EVERY)));
    assert_eq!(carry(&mut capacity, 100, 9_000), fast);
    assert_eq!(carry(&mut capacity, 10, 3_000), fast);
    assert_eq!(carry(&mut capacity, 10, 3_000), slow);
    capacity.on_cold_memory();
    assert_eq!(carry(&mut capacity, 10, 9_000), None);
    assert_eq!(carry(&mut capacity, 20, 9_000), fast);
}
