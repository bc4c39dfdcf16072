use super::*;
use crate::slot::Slot;

fn ms(count: u64) -> Time {
    Time(count * 1_000_000)
}

#[test]
fn a_drain_lingers_in_full_after_a_handler_that_answers_between_two_checks() {
    let (mut drain, slot) = (Drain::default(), Slot::take());
    drain.add_waiter(ms(0), Ending::new(slot.clone()));
    drain.check(ms(0), 1);
    drain.check(ms(49), 0);
    drain.check(ms(98), 0);
    assert!(!slot.has_ended());
    assert_eq!(drain.due(), Some(ms(99)));
    drain.check(ms(99), 0);
    assert!(slot.has_ended() && drain.due().is_none());
}
