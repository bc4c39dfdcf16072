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

/// Two grants of four chunks that were taken back, and then a nudge. Chunk 1 comes after a millisecond, of which its
/// sender had the grant for `held_us`.
fn late_chunk(held_us: u64) -> Ledger {
    let mut ledger = two_grants(Priority::TOP_SCHEDULED, Priority::TOP_SCHEDULED);
    ledger.take_back();
    ledger.grant(Time(500_000), 1, Priority::TOP, true);
    ledger.arrive(Time(1_000_000), GrantNumber(0), Chunk(1));
    ledger.reopen_behind(Time(1_000_000), GrantNumber(0), Chunk(1), Duration::from_micros(held_us));
    ledger
}

/// Rule G7.
#[test]
fn the_chunks_behind_one_that_was_only_queued_are_expected_again() {
    let mut ledger = late_chunk(10);
    assert_eq!((ledger.credit(), ledger.ungranted(), ledger.is_overdue()), (6, 93, true));
    for (number, chunk) in [(0, 2), (0, 3), (1, 4), (1, 5), (1, 6), (1, 7)] {
        assert_eq!(ledger.arrive(Time(1_000_000), GrantNumber(number), Chunk(chunk)), Arrival::Overdue);
    }
    assert!(!ledger.is_overdue());
    assert_eq!(ledger.grant(Time(1_000_000), 4, Priority::TOP, false).chunks, Chunks::run(Chunk(0), 1));
}

/// Rule G7. It will have dropped them when the nudge came.
#[test]
fn those_of_a_sender_that_was_itself_slow_are_not() {
    assert_eq!(late_chunk(900).credit(), 0);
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
