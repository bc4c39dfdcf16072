use super::*;

fn peer(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

#[test]
fn a_store_is_stuck_while_a_request_is_overdue_that_waits_for_no_commit() {
    let (workload, now) = (Workload::default(), Instant::now());
    let outlook = |name| workload.outlook(peer(1), NameHash::of(name), now + 10 * STUCK_AFTER);
    let serving = |served| Outlook::Serving(Counts { served, recoveries: 0 });
    let _commit = workload.begin(peer(1), Verb::Commit, "large", now);
    let _behind_the_commit = workload.begin(peer(1), Verb::Write, "large", now);
    assert_eq!([outlook("large"), outlook("other")], [Outlook::Committing, serving(0)]);

    let mut read = workload.begin(peer(1), Verb::Read, "third", now);
    assert_eq!(workload.outlook(peer(1), NameHash::of("other"), now + STUCK_AFTER), serving(0));
    assert_eq!([outlook("large"), outlook("other")], [Outlook::Committing, Outlook::Stuck]);
    read.has_succeeded = true;
    drop(read);
    assert_eq!(outlook("other"), serving(1));
}

#[test]
fn a_request_that_syncs_a_draft_which_was_left_over_may_take_as_long_as_a_commit() {
    let (workload, now) = (Workload::default(), Instant::now());
    let outlook = || workload.outlook(peer(1), NameHash::of("large"), now + 10 * STUCK_AFTER);
    let _begin = workload.begin(peer(1), Verb::Begin, "large", now);
    as_a_commit(|| {
        assert_eq!(outlook(), Outlook::Committing);
        Ok(())
    })
    .unwrap();
    assert_eq!(outlook(), Outlook::Stuck);
}

#[test]
fn a_request_that_is_overdue_ends_no_transfer_of_another_name_while_bytes_move_past_it() {
    let (workload, now) = (Workload::default(), Instant::now());
    let stuck = |at| {
        [(1, "slow"), (1, "other"), (2, "other")]
            .map(|(port, name)| workload.outlook(peer(port), NameHash::of(name), at) == Outlook::Stuck)
    };
    let serve = |port, verb| workload.begin(peer(port), verb, "quick", now).has_succeeded = true;
    let _slow = workload.begin(peer(1), Verb::Read, "slow", now - 2 * STUCK_AFTER);
    serve(1, Verb::Claim);
    assert_eq!(stuck(now), [true, true, true]);
    serve(3, Verb::Write);
    assert_eq!(stuck(now), [true, true, false]);
    serve(1, Verb::Read);
    assert_eq!(stuck(now), [true, false, false]);
    assert_eq!(stuck(Instant::now() + 2 * STUCK_AFTER), [true, true, true]);
}
