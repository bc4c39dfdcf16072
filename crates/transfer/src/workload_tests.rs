use super::*;

#[test]
fn a_store_is_stuck_while_a_request_is_overdue_that_waits_for_no_commit() {
    let (workload, now) = (Workload::default(), Instant::now());
    let outlook = |name| workload.outlook(NameHash::of(name), now + 10 * STUCK_AFTER);
    let serving = |served| Outlook::Serving(Counts { served, recoveries: 0 });
    let _commit = workload.begin(Verb::Commit, "large", now);
    let _behind_the_commit = workload.begin(Verb::Write, "large", now);
    assert_eq!([outlook("large"), outlook("other")], [Outlook::Committing, serving(0)]);

    let mut read = workload.begin(Verb::Read, "third", now);
    assert_eq!(workload.outlook(NameHash::of("other"), now + STUCK_AFTER), serving(0));
    assert_eq!([outlook("large"), outlook("other")], [Outlook::Committing, Outlook::Stuck]);
    read.has_succeeded = true;
    drop(read);
    assert_eq!(outlook("other"), serving(1));
}

#[test]
fn a_request_that_syncs_a_draft_which_was_left_over_may_take_as_long_as_a_commit() {
    let (workload, now) = (Workload::default(), Instant::now());
    let outlook = || workload.outlook(NameHash::of("large"), now + 10 * STUCK_AFTER);
    let _begin = workload.begin(Verb::Begin, "large", now);
    as_a_commit(|| {
        assert_eq!(outlook(), Outlook::Committing);
        Ok(())
    })
    .unwrap();
    assert_eq!(outlook(), Outlook::Stuck);
}
