use super::*;
use crate::slot::{Ending, Slot};

fn message() -> Bytes {
    lend(vec![7; 100].into())
}

#[test]
fn whoever_is_lent_a_short_message_never_holds_its_last_reference() {
    let messages: Vec<_> = (0..100).map(|_| message()).collect();
    assert!(!messages.iter().any(Bytes::is_unique));
}

#[test]
fn a_thread_frees_what_a_burst_left_even_behind_a_message_that_is_still_in_use() {
    let _in_use = message();
    drop((0..100).map(|_| message()).collect::<Vec<_>>());
    (0..200).for_each(|_| drop(message()));
    assert!(MESSAGES.with_borrow(VecDeque::len) <= 3);
}

#[test]
fn a_message_that_others_hold_is_not_kept() {
    let shared = Bytes::from(vec![7; 100]);
    drop([lend(shared.clone()), lend(Bytes::from_static(b"static"))]);
    assert!(MESSAGES.with_borrow(VecDeque::is_empty));
}

#[test]
fn a_bundle_that_no_lane_takes_still_ends_its_calls() {
    let slot = Slot::take();
    drop(Bundle::new(vec![Command::Drain(Ending::new(slot.clone()))]));
    assert!(slot.has_ended());
}
