use super::*;

#[test]
fn a_held_answer_does_not_undo_a_later_one() {
    let now = Instant::now();
    let heard = Heard::at(now);
    heard.renew(now - 10 * HOLD);
    assert_eq!(*heard.last(), now);
}
