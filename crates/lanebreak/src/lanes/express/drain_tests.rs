use super::*;
use crate::lanes::slot::Slot;

fn ms(count: u64) -> Time {
    Time(count * 1_000_000)
}

#[test]
fn a_drain_lingers_in_full_after_a_handler_that_answers_between_two_checks() {
    let mut drain = Drain::default();
    drain.add_waiter(ms(0), Ending::new(Slot::until(Time::NEVER)).into());
    for (at, unfinished_requests) in [(0, 1), (49, 0), (98, 0)] {
        assert_eq!(drain.check(ms(at), unfinished_requests).count(), 0);
    }
    assert_eq!(drain.due(), Some(ms(99)));
    assert_eq!(drain.check(ms(99), 0).count(), 1);
    assert!(drain.due().is_none());
}

#[test]
fn a_drain_waits_for_the_handlers_of_one_way_messages_as_long_as_for_a_call() {
    let mut drain = Drain::default();
    drain.add_waiter(ms(500), Ending::new(Slot::until(Time::NEVER)).into());
    assert_eq!([2_399, 2_400].map(|at| drain.awaited(ms(at), &3.into())), [3, 0]);
}

#[test]
fn a_second_drain_gives_the_handlers_of_one_way_messages_no_more_time() {
    let mut drain = Drain::default();
    for at in [500, 1_500] {
        drain.add_waiter(ms(at), Ending::new(Slot::until(Time::NEVER)).into());
    }
    assert_eq!([2_399, 2_400].map(|at| drain.awaited(ms(at), &3.into())), [3, 0]);
}
