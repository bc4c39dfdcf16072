use super::*;

/// The minutes of a day in which a transfer that asks once a minute is given `advice`.
fn minutes_of(advice: Advice, outlook: impl Fn(u64) -> Option<Outlook>) -> Vec<u64> {
    let now = Instant::now();
    let mut waiting = Waiting::new(now);
    let mut judge = |minute| waiting.judge(outlook(minute), now + Duration::from_secs(60 * minute));
    (0..24 * 60).filter(|&minute| judge(minute) == advice).collect()
}

fn serving(served: u64, recoveries: u64) -> Option<Outlook> {
    Some(Outlook::Serving(Counts { served, recoveries }))
}

#[test]
fn only_work_that_moves_is_waited_for_without_limit() {
    assert_eq!(minutes_of(Advice::GiveUp, |minute| serving(minute, 0)), []);
    assert_eq!(minutes_of(Advice::GiveUp, |minute| serving(minute.min(100), 0))[0], 161);
    assert_eq!(minutes_of(Advice::GiveUp, |_| Some(Outlook::Committing))[0], 61);
    assert_eq!(minutes_of(Advice::GiveUp, |_| None)[0], 61);
    assert_eq!(minutes_of(Advice::GiveUp, |_| Some(Outlook::Stuck))[0], 1);
}

#[test]
fn lost_calls_are_put_down_to_load_only_while_others_recover_from_them_and_not_for_ever() {
    assert_eq!(minutes_of(Advice::Crowded, |minute| serving(minute, 7)), []);
    assert_eq!(minutes_of(Advice::Crowded, |minute| serving(minute, minute)), Vec::from_iter(1..10));
}
