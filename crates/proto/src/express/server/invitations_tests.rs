use super::*;
use crate::units::{Seq, SessionId};

const NOW: Time = Time(1_000_000_000);

fn crowd() -> Invitations {
    let mut invitations = Invitations::default();
    (0..1_000).for_each(|session| {
        invitations.wait(RequestId { session: SessionId(session), seq: Seq(0) }, Round(0))
    });
    invitations
}

fn invited(invitations: &mut Invitations, now: Time) -> usize {
    std::iter::from_fn(|| invitations.open_one(now)).count()
}

/// Rule R7.
#[test]
fn a_crowd_is_invited_as_fast_as_its_requests_come() {
    let mut invitations = crowd();
    assert_eq!(invited(&mut invitations, NOW), MAX_OPEN);
    (0..3).for_each(|_| invitations.close_one(NOW));
    assert_eq!(invited(&mut invitations, NOW), 3);
}

/// Rule R7.
#[test]
fn callers_that_never_come_do_not_keep_the_rest_waiting() {
    let mut invitations = crowd();
    invited(&mut invitations, NOW);
    assert_eq!(invitations.due(), NOW + LOST_AFTER);
    assert_eq!(invited(&mut invitations, NOW + LOST_AFTER), MAX_OPEN);
}
