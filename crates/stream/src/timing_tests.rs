use super::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn an_answer_that_may_have_been_held_counts_from_before_the_hold() {
    let asked_at = Instant::now() - 2 * HOLD;
    let heard = Heard::at(asked_at - MS);
    heard.renew_by_answer(asked_at, 100 * HOLD);
    assert!(*heard.last() < asked_at + HOLD);
    heard.renew_by_answer(asked_at, HOLD);
    let last = *heard.last();
    assert!(last >= asked_at + HOLD && last.elapsed() >= HOLD);
}

#[test]
fn a_held_answer_does_not_undo_a_later_one() {
    let now = Instant::now();
    let heard = Heard::at(now);
    heard.renew_by_answer(now - 10 * HOLD, 100 * HOLD);
    assert_eq!(*heard.last(), now);
}
