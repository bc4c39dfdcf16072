use super::*;

#[test]
fn a_buffer_that_is_filled_just_as_its_call_fails_is_not_kept() {
    let (slot, owners) = (Slot::default(), Arc::new(()));
    // The express lane has stored the failure and let go of the lock, but has yet to set `ended`.
    slot.contents().result = Some(Err(Box::new(Failure::Unknown(Doubt::TimedOut))));
    slot.put_buffer(Box::new(owners.clone()));
    assert_eq!(Arc::strong_count(&owners), 1);
}
