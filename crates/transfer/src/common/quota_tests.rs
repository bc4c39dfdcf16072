use super::*;

#[test]
fn a_peer_gets_its_share_while_there_is_some_left_and_leaves_no_trace() {
    let (quota, peer) = (Quota::new(2, 3), |port| SocketAddr::from(([127, 0, 0, 1], port)));
    let permits = [1, 1, 1, 2, 3].map(|port| quota.take(peer(port)));
    assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false, true, false]);
    drop(permits);
    let taken = lock(&quota.taken);
    assert!(taken.in_all == 0 && taken.by_peer.is_empty());
}
