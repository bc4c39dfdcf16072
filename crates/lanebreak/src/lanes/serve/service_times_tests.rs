use super::Decision::*;
use super::*;

const SLOW: Method = Method::named("slow");
const QUICK: Method = Method::named("quick");

fn at(millis: u64) -> Time {
    Time(0) + Duration::from_millis(millis)
}

/// The last request to each method must start by this time.
fn after_taking(millis: u64, youngest_millis: u64) -> ServiceTimes {
    let times = ServiceTimes::default();
    (0..100).for_each(|_| times.record(SLOW, Duration::from_millis(millis)));
    [SLOW, QUICK].into_iter().for_each(|method| times.on_queued(method, at(youngest_millis)));
    times
}

/// For a request that had 1.8 s.
fn decide(times: &ServiceTimes, method: Method, waited_millis: u64) -> Decision {
    times.decide(method, at(0), at(waited_millis), at(1_800), || true)
}

#[test]
fn a_request_needs_time_for_its_handler_and_for_the_way_back() {
    let decisions = [0, 390, 410, 1_540, 1_560].map(|waited| decide(&after_taking(200, 3_000), SLOW, waited));
    assert_eq!(decisions, [Start, Start, StartAndTime, StartAndTime, Refuse]);
}

#[test]
fn a_slow_method_costs_another_no_request() {
    assert_eq!(decide(&after_taking(200, 3_000), QUICK, 1_740), StartAndTime);
}

#[test]
fn no_measurement_refuses_a_request_of_a_load_that_fits() {
    let times = after_taking(60_000, 3_000);
    for start_by in [1_201, 1_500, 1_900] {
        assert_eq!(times.decide(SLOW, at(0), at(1_200), at(start_by), || true), StartAndTime);
    }
}

#[test]
fn a_request_is_refused_only_for_a_younger_one_that_has_time() {
    assert_eq!(decide(&after_taking(200, 1_810), SLOW, 1_555), StartAndTime);
    assert_eq!(decide(&after_taking(200, 1_850), SLOW, 1_700), StartAndTime);
    assert_eq!(after_taking(200, 3_000).decide(SLOW, at(0), at(1_700), at(1_800), || false), StartAndTime);
}

#[test]
fn the_table_is_bounded() {
    let times = ServiceTimes::default();
    (0..3 * MAX_METHODS).for_each(|number| times.record(Method::named(&number.to_string()), Duration::ZERO));
    assert!(times.estimates().len() <= MAX_METHODS);
}
