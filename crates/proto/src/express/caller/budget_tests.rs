use super::*;

const NOW: Time = Time(5_000_000_000);

fn answered() -> Budget {
    let mut budget = Budget::default();
    budget.earn(Earning::FirstTry);
    budget
}

/// Spends all that a peer may, and returns how much that was.
fn drain(budget: &mut Budget, now: Time, peer_is_silent: bool) -> u32 {
    let mut spent = 0;
    while budget.ready_at(peer_is_silent) <= now {
        budget.spend(now);
        spent += 1;
    }
    spent
}

#[test]
fn a_caller_that_has_never_had_an_answer_retries_one_try_at_a_time() {
    let mut budget = Budget::default();
    assert_eq!([NOW, NOW + TOKEN].map(|now| drain(&mut budget, now, false)), [1, 1]);
}

#[test]
fn silent_peers_leave_half_of_the_bucket_to_the_others() {
    let mut budget = answered();
    assert_eq!((drain(&mut budget, NOW, true), drain(&mut budget, NOW, false)), (32, 32));
}

#[test]
fn answers_refill_it_by_what_they_show() {
    let mut budget = answered();
    drain(&mut budget, NOW, false);
    for (earning, tokens) in [(Earning::FirstTry, 2), (Earning::StillWorking, 20), (Earning::Repair, 40)] {
        (0..20).for_each(|_| budget.earn(earning));
        assert_eq!(drain(&mut budget, NOW, false), tokens);
    }
}

#[test]
fn without_answers_it_allows_a_hundred_retries_a_second() {
    let mut budget = answered();
    drain(&mut budget, NOW, true);
    let spent: u32 = (1..=1_000).map(|ms| drain(&mut budget, NOW + Duration::from_millis(ms), true)).sum();
    assert_eq!(spent, 100);
}

#[test]
fn good_times_are_not_saved_up() {
    let mut budget = answered();
    (0..10_000).for_each(|_| budget.earn(Earning::Repair));
    assert_eq!(drain(&mut budget, NOW, false), CAPACITY);
}
