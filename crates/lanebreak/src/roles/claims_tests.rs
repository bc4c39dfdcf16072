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
fn a_former_members_name_passes_to_a_server_that_starts_over_a_minute_later() {
    let (address, name, now) =
        ("10.0.0.1:7400".parse::<SocketAddr>().unwrap(), "host:7400".into(), Instant::now());
    for (delay, keeps_role) in [(LINGER / 2, true), (2 * LINGER, false)] {
        let mut claims = Claims::default();
        let kv = claims.new_claimant("kv", true);
        claims.claim(kv, &[address.into()]);
        claims.meet(address, &name, OwnRole::Given(kv.role), now);
        claims.unlist(kv, now);
        claims.meet(address, &name, OwnRole::Presumed(kv.role), now + delay);
        assert_eq!(claims.role_of_found(address, Way::Name(Some(&name))).is_some(), keeps_role);
    }
}
