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

fn members(mut chunks: Chunks) -> impl Iterator<Item = Chunk> {
    std::iter::from_fn(move || chunks.pop_first())
}

proptest! {
    /// Rules G2 and G7. The sender may name any grant for any chunk, and claim to have held it for any time.
    #[test]
    fn every_chunk_stays_in_one_place_while_grants_are_taken_back_and_reopened(
        length in 1..60_u32,
        steps in prop::collection::vec((0..12, 0..60_u32, 0..6_u32, 0..8_u64), 0..300),
    ) {
        let (mut ledger, mut now) = (Ledger::new(Chunk(length)), Time(0));
        let mut arrived = vec![false; length as usize];
        for (kind, index, age, held_us) in steps {
            now = now + WAIT / 10;
            let (number, chunk) = (GrantNumber(ledger.next_number().0.saturating_sub(age)), Chunk(index));
            let may_grant = ledger.ungranted() > 0 && !ledger.is_overdue();
            match kind {
                0 | 1 if may_grant => _ = ledger.grant(now, 1 + index as usize / 4, Priority::TOP_SCHEDULED, false),
                2 if may_grant && ledger.oldest().is_none() => _ = ledger.grant(now, 1, Priority::TOP, true),
                3 => ledger.take_back(),
                4 => _ = ledger.void_from(number),
                5 => _ = ledger.lose_overtaken(now, WAIT),
                _ if ledger.wants(number, chunk) => {
                    prop_assert!(!std::mem::replace(&mut arrived[index as usize], true));
                    let asked_up_to = ledger.next;
                    if let Arrival::Late(_) = ledger.arrive(now, number, chunk) {
                        ledger.reopen_behind(now, number, chunk, Duration::from_micros(held_us));
                    }
                    prop_assert_eq!(ledger.next, asked_up_to);
                }
                _ => {}
            }
            let mut places: Vec<_> = (0..length)
                .map(|at| [arrived[at as usize], at >= ledger.next.0, ledger.lost.contains(at.into())])
                .map(|is_in| is_in.into_iter().filter(|&is_in| is_in).count())
                .collect();
            let asked = || ledger.open.iter().flat_map(|grant| members(grant.chunks));
            asked().for_each(|Chunk(at)| places[at as usize] += 1);
            prop_assert_eq!(places, vec![1; length as usize]);
            prop_assert!(ledger.open.iter().is_sorted_by(|one, next| one.number < next.number));
            let nudges = ledger.open.iter().filter(|grant| grant.nudge).count();
            prop_assert_eq!(ledger.credit(), asked().count() - nudges);
            prop_assert_eq!(ledger.ungranted() + asked().count(), arrived.iter().filter(|&&is_in| !is_in).count());
        }
    }
}

/// Rules G6 and G7.
#[test]
fn a_loss_among_reopened_grants_is_found_by_overtaking() {
    let mut ledger = late_chunk(10);
    for (number, chunk) in [(0, 2), (1, 4), (1, 5), (1, 6), (1, 7)] {
        ledger.arrive(Time(1_000_000), GrantNumber(number), Chunk(chunk));
    }
    assert_eq!(ledger.lose_overtaken(Time(1_000_000) + WAIT, WAIT), 1);
    assert!(!ledger.is_overdue());
}
