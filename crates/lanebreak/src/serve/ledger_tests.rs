use super::*;

#[test]
fn peers_and_responses_that_have_come_and_gone_leave_no_charge_and_a_bounded_table() {
    let ledger = Arc::new(Ledger::new(&Config::default()));
    let (mut accounts, memory) = (Accounts::new(ledger.clone()), Bytes::from(vec![0; 110_000]));
    let lasting = accounts.charge_request(([10, 0, 0, 0], 1).into(), 0);
    for nth in 0..100_000 {
        let peer = (std::net::Ipv4Addr::from_bits(nth as u32), 2).into();
        let answer =
            accounts.charge_request(peer, 0).settle(Answer::Response(memory.slice(nth..nth + 10_000)));
        assert_eq!(ledger.held_bytes(), lasting.bytes + 10_000, "{answer:?}");
    }
    assert!(accounts.by_peer.len().max(ledger.responses.lock().unwrap().len()) < 2 * PRUNE_ABOVE);
    assert_eq!((ledger.held_bytes(), Arc::strong_count(&lasting.account)), (lasting.bytes, 2));
}
