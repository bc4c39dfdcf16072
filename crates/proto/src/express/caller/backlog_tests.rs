use slotmap::SlotMap;

use super::*;

const MS: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_millis(1_600);
const START: Time = Time(1 << 32);

fn calls<const N: usize>() -> [CallHandle; N] {
    let mut calls = SlotMap::with_key();
    std::array::from_fn(|_| calls.insert(()))
}

/// A backlog in which one step has just expired, and another waits.
fn overloaded() -> (Backlog, Time) {
    let (mut backlog, [a, b]) = (Backlog::default(), calls());
    let step = backlog.push_step(START, &[a]);
    backlog.push_step(START, &[b]);
    backlog.shed(START + TIMEOUT, step, TIMEOUT);
    (backlog, START + TIMEOUT)
}

#[test]
fn a_step_is_shed_whole_or_not_at_all() {
    let (mut backlog, [a, b, c, d, e]) = (Backlog::default(), calls());
    let steps = [&[a, b][..], &[c, d], &[e]].map(|step| backlog.push_step(START, step));
    assert_eq!(backlog.pop(), Some(a));
    assert_eq!(backlog.shed(START, steps[0], TIMEOUT), []);
    assert_eq!(backlog.shed(START, steps[1], TIMEOUT), [c, d]);
    assert_eq!([(); 3].map(|()| backlog.pop()), [Some(b), Some(e), None]);
}

#[test]
fn nothing_is_shed_early_without_proof() {
    let (mut backlog, [a]) = (Backlog::default(), calls());
    let step = backlog.push_step(START, &[a]);
    // Its time was spent elsewhere.
    backlog.shed(START + MS, step, TIMEOUT);
    assert!(!backlog.should_shed(1_500 * MS, TIMEOUT));
}

#[test]
fn an_expiry_keeps_the_wait_short_for_steps_that_have_no_more_time() {
    let (backlog, _) = overloaded();
    assert!(backlog.should_shed(101 * MS, TIMEOUT) && !backlog.should_shed(99 * MS, TIMEOUT));
    assert!(!backlog.should_shed(1_000 * MS, TIMEOUT + MS));
}

#[test]
fn an_overload_is_over_once_the_queue_is_empty_and_nothing_has_been_shed_for_a_while() {
    for (is_emptied, calm, is_over) in
        [(true, CALM_AFTER, true), (true, MS, false), (false, CALM_AFTER, false)]
    {
        let (mut backlog, now) = overloaded();
        if is_emptied {
            backlog.pop();
        }
        backlog.push_step(now + calm, &calls::<1>());
        assert_eq!(backlog.should_shed(TIMEOUT / 2, TIMEOUT), !is_over);
    }
}
