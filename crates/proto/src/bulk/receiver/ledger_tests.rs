use proptest::prelude::*;

use super::*;

const WAIT: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    Ungranted,
    Granted(GrantNumber),
    Lost,
    Arrived,
}

/// Two grants of four chunks each, at these priorities.
fn two_grants(first: Priority, second: Priority) -> Ledger {
    let mut ledger = Ledger::new(Chunk(100));
    ledger.grant(Time(0), 4, first, false);
    ledger.grant(Time(0), 4, second, false);
    ledger
}

proptest! {
    /// Rule G2.
    #[test]
    fn every_chunk_is_in_exactly_one_place(
        length in 1..200_usize,
        steps in prop::collection::vec((0..10, 0..200_usize, 0..20_u32), 0..300),
    ) {
        let (mut ledger, mut places) = (Ledger::new(Chunk(length as u32)), vec![Place::Ungranted; length]);
        for (kind, index, number) in steps {
            let (number, chunk) = (GrantNumber(number), Chunk(index as u32));
            if kind < 2 && ledger.ungranted() > 0 {
                let first = [Place::Lost, Place::Ungranted].iter().find_map(|want| places.iter().position(|place| place == want));
                let mut grant = ledger.grant(Time(0), 1 + index / 2, Priority::TOP, false);
                prop_assert_eq!(Some(grant.chunks.first.0 as usize), first);
                prop_assert!((1..=1 + index / 2).contains(&grant.chunks.len()));
                while let Some(Chunk(chunk)) = grant.chunks.pop_first() {
                    let was = std::mem::replace(&mut places[chunk as usize], Place::Granted(grant.number));
                    prop_assert!(matches!(was, Place::Ungranted | Place::Lost));
                }
            } else if kind == 2 {
                let voided = places.iter_mut().filter(|place| matches!(place, Place::Granted(own) if *own >= number));
                prop_assert_eq!(ledger.void_from(number), voided.map(|place| *place = Place::Lost).count());
            } else {
                let wanted = matches!(places.get(index), Some(Place::Granted(_) | Place::Lost));
                prop_assert_eq!(ledger.wants(number, chunk), wanted);
                if wanted {
                    let is_late = matches!(ledger.arrive(Time(0), number, chunk), Arrival::Late(_));
                    prop_assert_eq!(is_late, places[index] != Place::Granted(number));
                    places[index] = Place::Arrived;
                }
            }
            let count = |is: fn(&&Place) -> bool| places.iter().filter(is).count();
            prop_assert_eq!(ledger.missing(), count(|place| **place != Place::Arrived));
            prop_assert_eq!(ledger.credit(), count(|place| matches!(place, Place::Granted(_))));
            prop_assert_eq!(ledger.lost.pieces() > 0, places.contains(&Place::Lost));
        }
    }
}

/// Rule G6.
#[test]
fn chunks_that_a_later_grant_overtook_are_lost_after_a_wait_and_granted_first() {
    let mut ledger = two_grants(Priority::TOP_SCHEDULED, Priority::TOP_SCHEDULED);
    for (number, chunk) in [(0, 0), (0, 2), (1, 4)] {
        ledger.arrive(Time(0), GrantNumber(number), Chunk(chunk));
    }
    assert_eq!(ledger.lose_overtaken(Time(0) + WAIT / 2, WAIT), 0);
    assert_eq!(ledger.lose_overtaken(Time(0) + WAIT, WAIT), 2);
    let again = ledger.grant(Time(0) + WAIT, 10, Priority::TOP_SCHEDULED, false);
    assert_eq!(again.chunks, Chunks { first: Chunk(1), bits: 0b101 });
}

/// Rule G6.
#[test]
fn a_grant_at_a_higher_priority_overtakes_nothing() {
    let mut ledger = two_grants(Priority::TOP_SCHEDULED.lowered(1), Priority::TOP_SCHEDULED);
    ledger.arrive(Time(0), GrantNumber(1), Chunk(4));
    assert_eq!(ledger.overtaken_at(), Time::NEVER);
}

/// Rule G5.
#[test]
fn a_nudge_is_outside_the_budget() {
    let mut ledger = Ledger::new(Chunk(100));
    ledger.grant(Time(0), 1, Priority::TOP, true);
    assert_eq!((ledger.credit(), ledger.ungranted()), (0, 99));
}

/// Rule G7.
#[test]
fn a_late_answer_is_timed_even_if_the_grants_given_up_before_it_are_never_answered() {
    let mut ledger = Ledger::new(Chunk(100));
    for number in 0..3 {
        ledger.grant(Time(number), 4, Priority::TOP_SCHEDULED, false);
        ledger.void_from(GrantNumber(0));
    }
    assert_eq!(ledger.arrive(Time(9), GrantNumber(1), Chunk(0)), Arrival::Late(Some(Time(1))));
    assert_eq!(ledger.arrive(Time(9), GrantNumber(2), Chunk(1)), Arrival::Late(None));
}
