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

#[test]
fn a_pause_of_the_machine_during_a_yield_stops_the_yields_for_seconds_at_most() {
    for pause in [100, 300, 60_000].map(Duration::from_millis) {
        let (yield_budget, resumed_at) = (YieldBudget::<128>::default(), Time(0) + pause);
        yield_budget.on_yield(Time(0), resumed_at);
        assert!(yield_budget.may_yield(resumed_at + Duration::from_secs(3)), "after a pause of {pause:?}");
    }
}
