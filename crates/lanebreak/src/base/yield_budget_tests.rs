use super::*;

/// The part of ten seconds that a thread gives away, if each pass takes 50 us and each yield `takes` so long.
fn part_given_away(takes: Duration) -> f64 {
    let (yield_budget, mut now, mut given) = (YieldBudget::<32>::default(), Time(0), Duration::ZERO);
    while now < Time(0) + Duration::from_secs(10) {
        now = now + Duration::from_micros(50);
        if yield_budget.may_yield(now) {
            yield_budget.on_yield(now, now + takes);
            (now, given) = (now + takes, given + takes);
        }
    }
    given.as_secs_f64() / 10.0
}

#[test]
fn short_calls_always_get_the_core() {
    assert!(part_given_away(Duration::from_micros(450)) > 0.89);
}

#[test]
fn a_thread_that_only_computes_gets_little_more_than_its_share() {
    assert!(part_given_away(Duration::from_millis(4)) < 0.04);
}
