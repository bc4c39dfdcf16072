use std::ops::Range;

use super::*;

/// Has one waiter follow another. Returns how many polled, if the nth gets its reply in time when it `is_quick`.
fn count_polling(pollers: &Pollers, waits: Range<u32>, is_quick: impl Fn(u32) -> bool) -> usize {
    let wait = |&nth: &u32| {
        let (mut polls, now) = (Polls::default(), Time(0) + 2 * POLL_FOR * nth);
        let has_polled = pollers.go_on(&mut polls, now, 2);
        assert!(is_quick(nth) || !pollers.go_on(&mut polls, now + POLL_FOR, 2));
        pollers.end(&mut polls);
        has_polled
    };
    waits.filter(wait).count()
}

#[test]
fn waiters_go_on_polling_through_runs_of_failures() {
    assert_eq!(count_polling(&Pollers::default(), 0..1_000, |nth| nth % 20 >= 10), 1_000);
}

#[test]
fn waiters_for_slow_handlers_seldom_poll_and_begin_again_when_those_are_quick() {
    let pollers = Pollers::default();
    count_polling(&pollers, 0..100, |_| true);
    assert!(pollers.succeed());
    assert!(count_polling(&pollers, 100..10_000, |nth| nth % 10 == 0) < 10_000 / 20);
    assert!(!pollers.succeed());
    assert!(count_polling(&pollers, 10_000..11_000, |_| true) > 900);
}

#[test]
fn pollers_leave_half_of_the_cores_and_a_forgotten_one_loses_its_seat() {
    for (cores, seats) in [(1, 0), (2, 1), (5, 2), (64, MAX_SEATS)] {
        let pollers = Pollers::default();
        for now in [Time(0), Time(0) + POLL_FOR] {
            assert_eq!((0..10).filter(|_| pollers.go_on(&mut Polls::default(), now, cores)).count(), seats);
        }
    }
}
