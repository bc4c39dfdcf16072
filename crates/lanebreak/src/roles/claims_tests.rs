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

#[test]
fn a_name_that_leads_to_an_unlisted_member_has_no_role_for_a_minute_or_until_that_is_listed_again() {
    let (address, now) = ("10.0.0.1:7400".parse::<SocketAddr>().unwrap(), Instant::now());
    let mut claims = Claims::default();
    let kv = claims.new_claimant("kv", true);
    claims.claim(kv, &[address.into()]);
    claims.unlist(kv, now);
    claims.unlist(kv, now + LINGER / 2);
    assert_eq!(claims.role_of_found(address, Way::Name, now + LINGER / 2), Some(AMBIGUOUS_ROLE));
    assert_eq!(claims.role_of_found(address, Way::Name, now + LINGER), None);
    claims.relist(kv, &[address.into()]);
    assert_eq!(claims.role_of_found(address, Way::Name, now), Some(kv.role));
}
