use super::*;

fn names(count: usize) -> Vec<String> {
    let mut names = Vec::from_iter((0..count).map(|nth| format!("10.0.{}.{}:7400", nth / 250, nth % 250)));
    names.sort();
    names
}

#[test]
fn the_order_is_that_of_the_ranks_with_or_without_a_table() {
    for count in [1, 2, MAX_WITHOUT_TABLE, MAX_WITHOUT_TABLE + 1, 2_400] {
        let placement = Placement::new(&names(count));
        for slot in (0..SLOTS).step_by(97).chain([SLOTS - 1]).map(KeySlot) {
            let mut sorted = Vec::from_iter(0..count);
            sorted.sort_by_cached_key(|&member| placement.ranks[member].at(slot));
            assert!(placement.order(slot).take(4).eq(sorted.into_iter().take(4)), "{count}, {slot:?}");
        }
    }
}

#[test]
fn every_member_owns_about_as_many_slots() {
    for (count, tolerance) in [(2, 0.01), (8, 0.02), (100, 0.06), (2_400, 0.3)] {
        let (placement, mut owned) = (Placement::new(&names(count)), vec![0.0_f64; count]);
        (0..SLOTS).for_each(|slot| owned[placement.order(KeySlot(slot)).next().unwrap()] += 1.0);
        let errors = owned.iter().map(|slots| (slots * count as f64 / SLOTS as f64 - 1.0).abs());
        let worst = errors.fold(0.0, f64::max);
        assert!(worst < tolerance, "one of {count} members is off by {worst}");
    }
}
