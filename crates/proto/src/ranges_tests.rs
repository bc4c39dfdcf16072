use std::collections::BTreeSet;

use proptest::prelude::*;

use super::Ranges;

proptest! {
    #[test]
    fn ranges_hold_what_a_plain_set_would(changes in prop::collection::vec((any::<bool>(), 0..40_u64, 0..8_u64), 0..40)) {
        let (mut ranges, mut set) = (Ranges::default(), BTreeSet::new());
        for (insert, start, length) in changes {
            let range = start..start + length;
            prop_assert_eq!(ranges.covers(&range), range.clone().all(|value| set.contains(&value)));
            if insert {
                set.extend(range.clone());
                ranges.insert(range);
            } else {
                set.retain(|value| !range.contains(value));
                ranges.remove(range);
            }
            prop_assert!((0..50).all(|value| ranges.contains(value) == set.contains(&value)));
            prop_assert_eq!(ranges.pieces(), set.iter().filter(|&value| !set.contains(&(value + 1))).count());
            prop_assert_eq!(ranges.first().map(|range| range.start), set.first().copied());
            prop_assert_eq!(ranges.last().map(|range| range.end - 1), set.last().copied());
        }
    }
}

#[test]
fn to_insert_values_together_is_to_insert_each() {
    let mut rng = fastrand::Rng::with_seed(0);
    for _ in 0..300 {
        let (mut together, mut apart) = (Ranges::default(), Ranges::default());
        for _ in 0..20 {
            let first = rng.u64(..100);
            let values = Vec::from_iter((first..first + 8).filter(|_| rng.bool()));
            together.insert_each(first..first + 8, values.iter().copied());
            values.iter().for_each(|&value| apart.insert(value..value + 1));
            assert!(together.iter().eq(apart.iter()));
        }
    }
}
