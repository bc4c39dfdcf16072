use super::*;

const SLOW: Method = Method::named("slow");

fn after_taking(millis: u64) -> ServiceTimes {
    let times = ServiceTimes::default();
    (0..100).for_each(|_| times.record(SLOW, Duration::from_millis(millis)));
    times
}

/// For a request that had 1.8 s.
fn decide(times: &ServiceTimes, method: Method, waited_millis: u64) -> Decision {
    let at = |millis| Time(0) + Duration::from_millis(millis);
    times.decide(method, at(0), at(waited_millis), at(1_800))
}

#[test]
fn a_request_needs_time_for_its_handler_and_for_the_way_back() {
    let decisions = [0, 440, 460, 1_540, 1_560].map(|waited| decide(&after_taking(200), SLOW, waited));
    use Decision::*;
    assert_eq!(decisions, [Start, Start, StartAndTime, StartAndTime, Refuse]);
}

#[test]
fn a_slow_method_costs_another_no_request() {
    assert_eq!(decide(&after_taking(200), Method::named("quick"), 1_740), Decision::StartAndTime);
}

#[test]
fn no_measurement_refuses_a_request_that_has_a_third_of_its_time_left() {
    assert_eq!(decide(&after_taking(60_000), SLOW, 1_200), Decision::StartAndTime);
}

#[test]
fn the_table_is_bounded() {
    let times = ServiceTimes::default();
    (0..3 * MAX_METHODS).for_each(|number| times.record(Method::named(&number.to_string()), Duration::ZERO));
    assert!(times.estimates().len() <= MAX_METHODS);
}
