use lanebreak_test_support::expect_failure;

use super::*;

#[test]
fn a_member_that_has_left_keeps_its_role_for_a_minute_and_outranks_no_other_claim() {
    let (mut claims, peers, now) = (Claims::default(), [Addressee::from("10.0.0.1:7400")], Instant::now());
    let [older, newer] = ["older", "newer"].map(|role| claims.new_claimant(role, true));
    assert!(claims.claim(older, &peers) && claims.claim(newer, &peers) && !claims.claim(older, &peers));
    assert_eq!(claims.role_of(&peers[0]), Some(newer.role));
    assert!(claims.retire(newer, &FxHashSet::default(), now));
    assert_eq!(claims.role_of(&peers[0]), Some(older.role));
    assert!(claims.withdraw(older));
    assert_eq!((claims.role_of(&peers[0]), claims.next_lapse()), (Some(newer.role), Some(now + LINGER)));
    assert!(claims.retire(newer, &FxHashSet::default(), now + LINGER));
    assert!(claims.by_peer.is_empty());
}

/// Those of a service whose source has listed nobody for ten minutes, and which so keeps its one member.
fn of_an_emptied_service() -> (Claims, Claimant, SocketAddr, Instant) {
    let (mut claims, address) = (Claims::default(), "10.0.0.1:7400".parse::<SocketAddr>().unwrap());
    let (kv, now) = (claims.new_claimant("kv", true), Instant::now() + 10 * LINGER);
    claims.claim(kv, &[address.into()]);
    claims.unlist(kv);
    claims.retire(kv, &FxHashSet::from_iter([address.into()]), now);
    (claims, kv, address, now)
}

#[test]
fn a_name_that_leads_to_an_unlisted_member_is_refused_until_that_is_listed_again() {
    let (mut claims, kv, address, _) = of_an_emptied_service();
    assert_eq!(claims.role_of_found(address, Way::Name), Some(AMBIGUOUS_ROLE));
    claims.relist(kv, &[address.into()]);
    assert_eq!(claims.role_of_found(address, Way::Name), Some(kv.role));
}

#[test]
fn a_name_that_leads_to_a_replaced_member_is_refused_for_a_minute() {
    let (mut claims, kv, address, now) = of_an_emptied_service();
    for (time, role) in
        [(now, Some(AMBIGUOUS_ROLE)), (now + LINGER / 2, Some(AMBIGUOUS_ROLE)), (now + LINGER, None)]
    {
        claims.retire(kv, &FxHashSet::default(), time);
        assert_eq!(claims.role_of_found(address, Way::Name), role);
    }
}

#[test]
fn a_service_that_was_scaled_to_zero_frees_its_hosts_names() {
    let (claims, _, address, _) = of_an_emptied_service();
    expect_failure("bug-a-service-that-lists-nobody-blocks-its-hosts-names", "refused", || {
        assert!(claims.role_of_found(address, Way::Name).is_none(), "the name is still refused");
    });
}
