use super::*;

/// Counts steps of four calls, given as milliseconds due, milliseconds ended, answered and unknown.
/// The measurement lasts from 3 s to 6 s.
fn count(steps: &[(u64, u64, u64, u64)]) -> Goodput {
    let zero = Instant::now();
    let at = |milliseconds| zero + Duration::from_millis(milliseconds);
    let one = |&(due, ended, answered, unknown)| {
        let mut goodput = Goodput::default();
        goodput.count(
            &Step { due: at(due), ended: at(ended), calls: 4, answered, unknown },
            &(at(3_000)..at(6_000)),
        );
        goodput
    };
    steps.iter().map(one).fold(Goodput::default(), Add::add)
}

#[test]
fn a_call_is_good_only_if_it_ends_in_time_and_during_the_measurement() {
    assert_eq!(count(&[(2_000, 3_500, 4, 0)]).good, 4);
    assert_eq!(count(&[(2_000, 2_999, 4, 0), (3_000, 5_001, 4, 0), (5_900, 6_001, 4, 0)]).good, 0);
}

#[test]
fn whole_steps_and_unknown_outcomes_are_counted_apart() {
    let goodput = count(&[(3_000, 3_001, 4, 0), (3_000, 3_001, 1, 2), (0, 2_000, 0, 4)]);
    assert_eq!((goodput.made, goodput.good, goodput.whole, goodput.unknown), (12, 5, 4, 6));
}

#[test]
fn recovery_lasts_until_the_last_slow_or_failed_step_was_due() {
    let recovery = |steps| count(steps).recovery.as_millis();
    assert_eq!(recovery(&[(2_900, 4_500, 0, 4), (5_000, 5_100, 4, 0)]), 0);
    assert_eq!(recovery(&[(3_700, 3_801, 4, 0), (3_200, 3_201, 3, 0)]), 700);
    assert_eq!(recovery(&[(3_700, 3_801, 4, 0), (4_200, 4_201, 3, 0)]), 1_200);
}
