use super::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn the_delay_is_outlasted_by_one_recent_call_in_fifty() {
    let mut policy = HedgePolicy::default();
    for unit in [MS, MS / 10] {
        (0..2 * SAMPLES as u32).for_each(|nth| policy.sample(unit * (1 + nth * 37 % 100)));
        assert!((unit * 97..unit * 100).contains(&policy.delay()), "{:?}", policy.delay());
    }
}

#[test]
fn the_first_call_sets_the_delay() {
    let mut policy = HedgePolicy::default();
    policy.sample(300 * MS);
    assert_eq!(policy.delay().as_millis(), 300);
}

#[test]
fn if_every_call_wants_a_hedge_one_in_twenty_five_gets_one_after_a_bounded_burst() {
    let mut policy = HedgePolicy::default();
    (0..100_000).for_each(|_| policy.earn());
    let hedges = (0..10_000).filter(|_| {
        policy.earn();
        policy.try_spend()
    });
    assert_eq!(hedges.count(), 40 + 399);
}
