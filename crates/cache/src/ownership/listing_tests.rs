use super::*;
use crate::ownership::LEASE;

#[test]
fn members_that_change_twice_between_rounds_do_not_pass_for_growth() {
    let listed = |count| {
        Vec::from_iter((0..count).map(|it| Listed {
            member: Member(it),
            addresses: Vec::new(),
            is_replaceable: true,
        }))
    };
    for (changes, since) in [(1, Duration::ZERO), (2, LEASE / 2)] {
        let mut vigil = Vigil::default();
        vigil.keep(true, Duration::ZERO);
        vigil.note_addresses(&listed(2), Duration::ZERO);
        (1..=changes).for_each(|nth| vigil.keep(false, LEASE / 4 * nth));
        vigil.note_addresses(&listed(3), LEASE / 2);
        assert_eq!(vigil.has_had_its_keys_since(Member(0)), since);
    }
}

#[test]
fn a_name_that_is_pointed_away_and_back_between_rounds_has_not_kept_its_keys() {
    let at = |port| {
        [Listed { member: Member(0), addresses: vec![([10, 0, 0, 1], port).into()], is_replaceable: true }]
    };
    let mut vigil = Vigil::default();
    vigil.note_addresses(&at(1), Duration::ZERO);
    vigil.note_moves(&at(2), LEASE / 4);
    vigil.note_addresses(&at(1), LEASE / 2);
    assert_eq!(vigil.has_had_its_keys_since(Member(0)), LEASE / 2);
}
