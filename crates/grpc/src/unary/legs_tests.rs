use super::*;

#[test]
fn a_second_leg_runs_only_if_the_first_was_refused() {
    let (legs, id) = (Legs::default(), HedgeId::generate());
    let first = legs.claim(id).unwrap();
    assert!(legs.claim(id).is_err());
    first.give_up();
    drop(legs.claim(id).unwrap());
    assert!(legs.claim(id).is_err());
}

#[test]
fn the_latest_legs_and_those_that_run_are_remembered_in_bounded_memory() {
    let (legs, count) = (Legs::default(), 2 * REMEMBERED as u64);
    let _running = legs.claim(HedgeId(0)).unwrap();
    (1..=count).for_each(|id| drop(legs.claim(HedgeId(id)).unwrap()));
    for (id, is_known) in [(0, true), (count / 2 + 1, true), (count, true), (count / 2, false)] {
        assert_eq!(legs.claim(HedgeId(id)).is_err(), is_known, "{id}");
    }
}
