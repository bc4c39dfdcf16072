use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;

proptest! {
    /// Rule O3.
    #[test]
    fn a_number_is_recorded_for_good_once_it_has_been_or_a_floor_has_passed_it(
        changes in prop::collection::vec((0..8, 0..60_u64, 0..4_u64), 0..40),
    ) {
        let (mut records, mut recorded) = (DuplicateTable::default(), BTreeSet::new());
        for (kind, start, length) in changes {
            if kind == 0 {
                records.raise_floor(Seq(start / 2));
                recorded.extend(0..start / 2);
            } else {
                prop_assert_eq!(records.record(Seq(start)..Seq(start + length)), Ok(()));
                recorded.extend(start..start + length);
            }
            prop_assert!((0..70).all(|seq| records.is_recorded(Seq(seq)) == recorded.contains(&seq)));
        }
    }
}

/// Rule O2.
#[test]
fn with_too_many_gaps_only_records_that_make_no_new_one_are_taken() {
    let mut records = DuplicateTable::default();
    let mut record = |seq| records.record(Seq(seq)..Seq(seq + 1));
    let refused = (0..).step_by(2).find(|&seq| record(seq) == Err(Dropped::NoRoom)).unwrap();
    assert_eq!(refused, 2 * (MAX_GAPS as u64 + 1));
    assert_eq!(record(1), Ok(()));
    assert!(!records.is_recorded(Seq(refused)));
    records.raise_floor(Seq(100));
    assert_eq!(records.record(Seq(refused)..Seq(refused + 1)), Ok(()));
}
