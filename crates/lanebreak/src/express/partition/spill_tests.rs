use super::*;

#[test]
fn only_small_sockets_are_spilled_and_only_while_full_reads_go_on() {
    let (small, large, start) = (Spilling::new(true), Spilling::new(false), Time(1));
    assert!(!large.renew(start) && !large.is_on(start));
    assert!(!small.is_on(start) && small.renew(start));
    let later = start + SPILL_FOR * 3 / 4;
    assert!(!small.renew(later), "the background thread is awake already");
    assert!(small.is_on(later + SPILL_FOR / 2) && !small.is_on(later + SPILL_FOR));
    assert!(small.renew(later + SPILL_FOR));
}
