use super::*;

const LOW: Priority = Priority::TOP_SCHEDULED.lowered(2);
const FOUND: Time = Time(1_000_000);

fn clogged() -> Clog {
    let mut clog = Clog::default();
    clog.on_starved(FOUND, LOW);
    clog
}

#[test]
fn grants_stay_low_until_one_that_was_made_since_comes_through_at_that_level() {
    let mut clog = clogged();
    clog.on_answer(Time(0), LOW);
    clog.on_answer(FOUND, Priority::TOP_SCHEDULED);
    assert_eq!(clog.ceiling(), Some(LOW));
    clog.on_answer(FOUND, LOW);
    assert_eq!(clog.ceiling(), None);
}

#[test]
fn a_level_that_others_starve_does_not_hold_shorter_messages_down_with_it() {
    let mut clog = clogged();
    clog.advance(FOUND + DRAIN_FOR);
    clog.on_starved(FOUND + DRAIN_FOR, LOW);
    assert!(clog.ceiling().is_none() && clog.strands(LOW) && !clog.strands(Priority::TOP_SCHEDULED));
    clog.advance(FOUND + RETRY_AFTER);
    clog.on_starved(FOUND + RETRY_AFTER, LOW);
    assert_eq!(clog.ceiling(), Some(LOW));
}
