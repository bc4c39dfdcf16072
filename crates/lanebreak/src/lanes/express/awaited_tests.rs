use super::*;

#[test]
fn overlapping_steps_are_awaited_together_and_stray_batches_owe_nothing() {
    let (awaited, start) = (Awaited::default(), Time(0) + Duration::from_secs(1));
    awaited.on_sends(start, 10);
    awaited.on_read(4);
    awaited.on_sends(start + FORGET_AFTER / 2, 9);
    assert_eq!(awaited.left(), 15);
    awaited.on_read(20);
    awaited.on_sends(start + FORGET_AFTER, 3);
    assert_eq!(awaited.left(), 3);
}

#[test]
fn answers_that_never_came_are_forgotten() {
    let (awaited, start) = (Awaited::default(), Time(0) + Duration::from_secs(1));
    awaited.on_sends(start, 10);
    awaited.on_sends(start + 2 * FORGET_AFTER, 5);
    assert_eq!(awaited.left(), 5);
}

#[test]
fn steps_count_as_wide_only_soon_after_shared_sends() {
    let (awaited, start) = (Awaited::default(), Time(0) + WIDE_FOR / 2);
    assert!(!awaited.has_wide_steps(start));
    awaited.on_sends(start, 10);
    awaited.on_read(10);
    assert!(awaited.has_wide_steps(start + WIDE_FOR / 2));
    assert!(!awaited.has_wide_steps(start + WIDE_FOR));
}
