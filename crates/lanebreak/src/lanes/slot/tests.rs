use lanebreak_proto::MAX_TIMEOUT;

use super::*;

#[test]
fn a_buffer_that_is_filled_just_as_its_call_fails_is_not_kept() {
    let (slot, owners) = (Slot::until(Time(0) + MAX_TIMEOUT), Arc::new(()));
    slot.fill(Err(Failure::Unknown(Doubt::TimedOut)));
    slot.keep_filled_loan(owners.clone());
    assert_eq!(Arc::strong_count(&owners), 1);
}

#[test]
fn a_response_that_comes_after_its_call_was_given_up_changes_nothing() {
    let slot = Slot::until(Time(0) + MAX_TIMEOUT);
    let ending = Ending::new(slot.clone());
    assert!(ending.may_leave(Time(1)));
    slot.expire();
    ending.end(Ok(Bytes::new()));
    assert_eq!(slot.take_result().unwrap().unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
}

#[test]
fn a_call_is_overdue_20_ms_after_its_deadline() {
    let at = |ms| Time(0) + Duration::from_millis(ms);
    let slot = Slot::until(at(100));
    assert_eq!([119, 120].map(|ms| slot.is_overdue(at(ms))), [false, true]);
}

#[test]
fn a_steps_latch_is_filled_with_the_last_of_its_calls_and_expires_those_that_are_open() {
    for expires in [false, true] {
        let latch = Slot::latch(Time(0), [None; 3].into_iter());
        let [first, second, third] = [0, 1, 2].map(|call| Ending::new(latch.of_call(call)));
        third.end(Ok("third".into()));
        first.end(Ok("first".into()));
        assert!(!latch.has_ended());
        if expires {
            latch.expire()
        } else {
            second.end(Ok("second".into()))
        }
        assert!(latch.has_ended());
        assert_eq!(
            [0, 1, 2].map(|call| latch.of_call(call).take_result().unwrap().is_ok()),
            [true, !expires, true]
        );
    }
}

#[test]
fn a_response_that_nobody_waits_for_does_not_last_as_long_as_its_step() {
    let (latch, response) = (Slot::latch(Time(0), [None; 3].into_iter()), Bytes::from(vec![0; 100]));
    latch.of_call(0).abandon();
    (0..2).for_each(|call| _ = latch.of_call(call).fill(Ok(response.clone())));
    latch.of_call(1).abandon();
    assert!(response.is_unique());
}

#[test]
fn calls_that_end_together_get_their_own_results_whatever_their_steps_and_outcomes() {
    let [one, other] = [(); 2].map(|()| Slot::latch(Time(0), [None; 3].into_iter()));
    other.of_call(0).expire();
    other.of_call(1).set_role(false, lanebreak_proto::RoleId::FIRST_KEY);
    let lost = || Err(Failure::Unknown(Doubt::SessionLost));
    let results = [
        (&one, 2, Ok("c")),
        (&one, 0, lost()),
        (&other, 0, Ok("late")),
        (&other, 1, Ok("e")),
        (&one, 1, Ok("b")),
    ];
    let mut ended = Vec::from(
        results.map(|(step, call, result)| (Ending::new(step.of_call(call)), result.map(Bytes::from))),
    );
    Ending::end_all(&mut ended);
    assert!(one.has_ended() && !other.has_ended());
    other.expire();
    let responses = |step: &Slot| Vec::from_iter(step.take_results(|it| it).into_iter().map(Result::ok));
    assert_eq!(responses(&one), [None, Some("b".into()), Some("c".into())]);
    assert_eq!(responses(&other), [None, Some("e".into()), None]);
}
